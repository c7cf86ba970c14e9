// Keeps the ledger from taking a call for made that was not, and from asking a person about one that was: which errors show no send, and word of a call's end until it is heard.
import type { Bridge, RequestOf } from "./bridge.js";
import { isAFrameworksOwn, isCode, isControlFlow, LedgerError, messageOf } from "./errors.js";
import { abortable, GRACE_MS, ignore, type Signal, sleep, within } from "./signals.js";
import { MIN_ROUND_MS } from "./wait.js";

/**
 * True of a framework's pause or error, the SDK's own error and a mistake in the program. The tool may have sent first, so a person must look.
 * A call that is cancelled is like one that timed out. So is a failed `fetch`, whose TypeError has another kind of error as its cause.
 */
export function showsNoSend(error: unknown): boolean {
  if (!(error instanceof Error) || error.name === "CancelledFailure") return false;
  return isControlFlow(error) || isAFrameworksOwn(error) || error instanceof LedgerError || error instanceof ReferenceError || (error instanceof TypeError && (error.cause === undefined || error.cause instanceof TypeError));
}

/** The Commits and Fails that their callers have stopped waiting for: at most one for each call that an outage has met. */
export class UnheardReports {
  readonly #byTask = new Map<string, Map<string, Promise<void>>>();

  constructor(
    private readonly bridge: Pick<Bridge, "send" | "warn">,
    private readonly retryMs: number,
  ) {}

  /** Sends it in the background, for as long as the client is open. */
  add<M extends "commit" | "fail">(task: string, method: M, request: RequestOf<M>): void {
    const { token = "" } = request as { token?: string };
    const reports = this.#byTask.get(task) ?? new Map<string, Promise<void>>();
    if (reports.has(token)) return;
    const heard = this.#persist(method, request).catch((error: unknown) => this.bridge.warn(`intentledger: the ledger never heard how the call under ${token} of task ${JSON.stringify(task)} ended, and may take it for made: ${messageOf(error)}`));
    const forget = () => {
      if (reports.delete(token) && reports.size === 0) this.#byTask.delete(task);
    };
    this.#byTask.set(task, reports.set(token, heard.finally(forget)));
  }

  has(task: string): boolean {
    return this.#byTask.has(task);
  }

  /** Until then the end of their attempt could have their calls assumed, or left to a person. */
  async heard(task: string, signal: Signal): Promise<void> {
    const reports = [...(this.#byTask.get(task)?.values() ?? [])];
    await within(this.retryMs, signal, (limited) => abortable(Promise.all(reports), limited)).catch((cause: unknown) => {
      signal.throwIfAborted();
      throw new LedgerError("unavailable", "the ledger has not answered word of how an earlier call of the task ended", { cause });
    });
  }

  async drain(): Promise<void> {
    const all = [...this.#byTask.values()].flatMap((reports) => [...reports.values()]);
    if (all.length > 0) await within(GRACE_MS, undefined, (brief) => abortable(Promise.all(all), brief)).catch(ignore);
  }

  /** It is heeded even if it is refused as fenced. */
  async #persist<M extends "commit" | "fail">(method: M, request: RequestOf<M>): Promise<void> {
    for (;;) {
      try {
        await this.bridge.send(method, request, { idle: true });
        return;
      } catch (error) {
        if (!isCode(error, "unavailable", "overloaded")) throw error;
        await sleep(MIN_ROUND_MS, undefined, true);
      }
    }
  }
}
