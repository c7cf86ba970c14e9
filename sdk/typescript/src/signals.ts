/** How long the SDK outlasts an abort to tell the ledger how a claim ended. It covers a failover. */
export const GRACE_MS = 2_000;

/** Monotonic milliseconds, on a clock that all threads share. */
export function now(): number {
  const [seconds, nanoseconds] = process.hrtime();
  return seconds * 1e3 + nanoseconds / 1e6;
}

/** A moment, on the monotonic clock and on the wall clock. */
export class Moment {
  readonly monotonic = now();
  readonly #wall = Date.now();

  /** The monotonic clock stops while the machine is suspended, and the wall clock can be set back. So the greater count is taken. */
  get elapsedMs(): number {
    return Math.max(now() - this.monotonic, Date.now() - this.#wall);
  }
}

/**
 * An AbortController and its signal in one. A request needs several, and Node's own are slow
 * to make, so one of those exists only once the caller's code asks for it.
 */
export class Stop {
  aborted = false;
  reason: unknown;
  watchers: Set<{ react: () => void }> | undefined;
  #native: AbortController | undefined;

  get native(): AbortSignal {
    if (!this.#native) follow((this.#native = new AbortController()), this);
    return this.#native.signal;
  }

  /** The first reason stands. */
  abort(reason?: unknown): void {
    if (this.aborted) return;
    this.aborted = true;
    this.reason = reason;
    for (const { react } of this.watchers ?? []) react();
  }

  throwIfAborted(): void {
    if (this.aborted) throw this.reason;
  }
}

export type Signal = AbortSignal | Stop;

/** A caller's signal gets one listener, however many attempts share it. */
const mirrors = new WeakMap<AbortSignal, Stop>();

function mirrorOf(signal: AbortSignal): Stop {
  const mirror = mirrors.get(signal) ?? new Stop();
  if (!mirrors.has(signal)) signal.addEventListener("abort", () => mirror.abort(signal.reason));
  mirrors.set(signal, mirror);
  return mirror;
}

/** Runs `react` when the signal aborts, or at once if it has, and returns a way to stop watching. */
export function onAbort(signal: Signal | undefined, react: () => void): () => void {
  if (signal?.aborted) react();
  if (!signal || signal.aborted) return ignore;
  const watchers = ((signal instanceof Stop ? signal : mirrorOf(signal)).watchers ??= new Set());
  const watcher = { react };
  watchers.add(watcher);
  return () => {
    watcher.react = ignore; // For the reason that Table gives.
    watchers.delete(watcher);
  };
}

/** Makes the controller abort with the signal, until the result is called. */
export function follow(controller: Stop | AbortController, signal: Signal | undefined): () => void {
  return onAbort(signal, () => controller.abort(signal?.reason));
}

/** Stops waiting for the promise when the signal aborts, and throws its reason. */
export function abortable<T>(promise: Promise<T>, signal: Signal | undefined): Promise<T> {
  return new Promise((resolve, reject) => {
    const unwatch = onAbort(signal, () => reject(signal?.reason as Error));
    void promise.then(resolve, reject).then(unwatch);
  });
}

/** Returns early, without an error, if the signal aborts. An idle sleep does not keep the process alive. */
export function sleep(ms: number, signal?: Signal, idle = false): Promise<void> {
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

/** Makes `late` abort a grace period after the signal, until the result is called. */
export function followLate(late: Stop, signal: Signal): () => void {
  let timer: NodeJS.Timeout | undefined;
  const unwatch = onAbort(signal, () => (timer = setTimeout(() => late.abort(signal.reason), GRACE_MS)));
  return () => {
    unwatch();
    clearTimeout(timer);
  };
}

/** Runs `work` with a signal that aborts a grace period after the given one. */
export async function lingering<T>(signal: Signal, work: (late: Signal) => Promise<T>): Promise<T> {
  const late = new Stop();
  const unfollow = followLate(late, signal);
  try {
    return await work(late);
  } finally {
    unfollow();
  }
}

/** Runs `work` with a signal that aborts with the given one, or after `ms`. */
export async function within<T>(ms: number, signal: Signal | undefined, work: (limited: Stop) => Promise<T>): Promise<T> {
  const limited = new Stop();
  const timer = setTimeout(() => limited.abort(new DOMException(`no answer in ${ms} ms`, "TimeoutError")), ms);
  const unfollow = follow(limited, signal);
  try {
    return await work(limited);
  } finally {
    unfollow();
    clearTimeout(timer);
  }
}

/** For a failure that something else makes up for. */
export function ignore(): undefined {
  return undefined;
}
