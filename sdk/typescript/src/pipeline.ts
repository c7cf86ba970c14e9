// In a pipelined step, a plain call returns once its Commit is on its way. Nothing builds on that effect before the Commit is
// answered: the attempt makes no provider call, and sends nothing but plain claims. See journal/fewer-waits.md.
import type { Method, RequestOf } from "./bridge.js";
import { LedgerError, messageOf } from "./errors.js";
import { IfDiffers } from "./gen/intentledger/v1/ledger_pb.js";
import { Purpose } from "./gen/intentledger/v1/money_pb.js";
import { abortable, type Signal } from "./signals.js";

const READS: Method[] = ["getTask", "getStanding", "listEffects", "listEntries"];
const OPENS_SALE = [Purpose.UNSPECIFIED, Purpose.BOOK, Purpose.CHARGE, Purpose.HOLD];

/** A client's pipelined Commits that have no answer yet, each with the name of its task. */
export class CommitsOut extends Map<Promise<void>, string> {
  /** Those that a request must wait for, so that a pipelined step reads its own effects. */
  aheadOf(method: Method, task: string | undefined): Promise<unknown> | undefined {
    if (this.size === 0 || !READS.includes(method)) return undefined;
    return Promise.all([...this].flatMap(([commit, itsTask]) => (itsTask === task ? [commit] : [])));
  }
}

/** Those of one attempt. */
export class Pipeline {
  /** Once one has failed, the attempt can only be released. */
  failure: LedgerError | undefined;
  readonly #out = new Set<Promise<void>>();

  constructor(
    private readonly task: string,
    private readonly ofClient: CommitsOut,
  ) {}

  add(token: string, commit: Promise<void>): void {
    const out = commit.catch((cause: unknown) => this.fail(token, cause)).finally(() => {
      this.#out.delete(out);
      this.ofClient.delete(out);
    });
    this.#out.add(out);
    this.ofClient.set(out, this.task);
  }

  /** The cause is not thrown as it is, since it could pass for the refusal of a later call. */
  fail(token: string, cause: unknown): void {
    this.failure ??= new LedgerError("ended", `the call under ${token} has returned, and its commit has failed: ${messageOf(cause)}`, { cause });
  }

  async drain(signal: Signal): Promise<void> {
    if (this.#out.size > 0) await abortable(Promise.all(this.#out), signal);
    if (!this.failure) return;
    signal.throwIfAborted();
    throw this.failure;
  }
}

/**
 * Whether a request may be sent while its attempt's Commits are out. A claim may, unless it builds on an effect or could begin to
 * cancel one. If it meets one of their claims still open, its refusal is one that may pass, as between parallel calls.
 */
export function passesCommits(method: Method, request: object): boolean {
  if (method !== "claim") return ["commit", "fail", "mark", "release"].includes(method);
  const { dry, turn, follows, needs, ifDiffers, terms } = request as RequestOf<"claim">;
  return !dry && !turn && !follows && !needs?.length && ifDiffers !== IfDiffers.REPLACE && OPENS_SALE.includes(terms?.purpose ?? Purpose.UNSPECIFIED);
}
