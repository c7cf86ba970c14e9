/** How long the SDK outlasts an abort to tell the ledger how a claim ended. It covers a failover. */
export const GRACE_MS = 2_000;

/** Monotonic milliseconds, on a clock that all threads share. */
export function now(): number {
  return Number(process.hrtime.bigint()) / 1e6;
}

const watchers = new WeakMap<AbortSignal, Set<() => void>>();

/**
 * Runs `react` when the signal aborts, or at once if it has, and returns a way to stop
 * watching. A signal gets one listener however many attempts share it.
 */
export function onAbort(signal: AbortSignal | undefined, react: () => void): () => void {
  if (signal?.aborted) react();
  if (!signal || signal.aborted) return () => undefined;
  const all = watchers.get(signal) ?? new Set();
  if (!watchers.has(signal)) {
    watchers.set(signal, all);
    signal.addEventListener("abort", () => {
      for (const each of all) each();
    });
  }
  all.add(react);
  return () => all.delete(react);
}

/** Makes the controller abort with the signal, until the result is called. */
export function follow(controller: AbortController, signal: AbortSignal | undefined): () => void {
  return onAbort(signal, () => controller.abort(signal?.reason));
}

/** Stops waiting for the promise when the signal aborts, and throws its reason. */
export function abortable<T>(promise: Promise<T>, signal: AbortSignal | undefined): Promise<T> {
  return new Promise((resolve, reject) => {
    const unwatch = onAbort(signal, () => reject(signal?.reason as Error));
    void promise.then(resolve, reject).then(unwatch);
  });
}

/** Returns early, without an error, if the signal aborts. An idle sleep does not keep the process alive. */
export function sleep(ms: number, signal?: AbortSignal, idle = false): Promise<void> {
  return new Promise((resolve) => {
    let unwatch: (() => void) | undefined = undefined;
    const wake = () => {
      clearTimeout(timer);
      unwatch?.();
      resolve();
    };
    const timer = setTimeout(wake, Math.max(ms, 0));
    if (idle) timer.unref();
    unwatch = onAbort(signal, wake);
  });
}

/** Runs `work` with a signal that aborts a grace period after the given one. */
export async function lingering<T>(signal: AbortSignal, work: (late: AbortSignal) => Promise<T>): Promise<T> {
  const late = new AbortController();
  let timer: NodeJS.Timeout | undefined;
  const unwatch = onAbort(signal, () => (timer = setTimeout(() => late.abort(signal.reason), GRACE_MS)));
  try {
    return await work(late.signal);
  } finally {
    unwatch();
    clearTimeout(timer);
  }
}

/** Runs `work` with a signal that aborts with the given one, or after `ms`. */
export async function within<T>(ms: number, signal: AbortSignal | undefined, work: (limited: AbortSignal) => Promise<T>): Promise<T> {
  const limited = new AbortController();
  const timer = setTimeout(() => limited.abort(new DOMException(`no answer in ${ms} ms`, "TimeoutError")), ms);
  const unfollow = follow(limited, signal);
  try {
    return await work(limited.signal);
  } finally {
    unfollow();
    clearTimeout(timer);
  }
}

/** For a failure that something else makes up for. */
export function ignore(): undefined {
  return undefined;
}
