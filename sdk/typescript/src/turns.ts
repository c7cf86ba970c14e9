import type { Claim, Intent } from "./claim.js";
import { isCode, LedgerError } from "./errors.js";
import { sameKind, sameSlot } from "./intents.js";
import { abortable, ignore, type Signal, sleep } from "./signals.js";

/** Parallel calls go in this order while an inherited effect is open, so that the outcome does not depend on which came first. */
const ACCOUNTING = 0; // A keep, a cancel, or a claim of exactly an inherited slot.
const SAME_KIND = 1; // The ledger may refuse it over an inherited effect.
const OTHER_KIND = 2; // The ledger would grant it regardless.

/** How long a claim waits for calls that were started along with it to show up. */
const GATHER_MS = 50;

/**
 * Keeps a retry that is at odds with what it inherited from starting anything else, such as the
 * charge for a hotel that it was just refused. The ledger's own guard covers only one kind.
 */
export class DriftGuard {
  /** Kept or claimed again, which satisfies the ledger's guard. */
  readonly #accounted = new Set<string>();
  /** Taken by the caller as they are. A claim that differs accounts, but does not accept. */
  readonly #accepted = new Set<string>();
  /** A perform was refused over them. */
  readonly #disputed = new Set<string>();
  readonly #turns = new Set<{ rank: number; over: Promise<void> }>();

  /** `inherited` gives the effects of earlier attempts that stand. */
  constructor(private readonly inherited: () => Claim[]) {}

  /** Notes that the attempt has met an effect, and either took it or wanted another. */
  met(token: string, accepted: boolean): void {
    this.#accounted.add(token);
    (accepted ? this.#accepted : this.#disputed).add(token);
  }

  refused(error: unknown): void {
    if (isCode(error, "conflict", "drift")) for (const { token } of error.claims) this.#disputed.add(token);
  }

  /** The effects over which the ledger would refuse a new claim of this normalized kind. */
  owed(kind: string): Claim[] {
    return this.inherited().filter(({ token, intent }) => intent.kind === kind && !this.#accounted.has(token));
  }

  /** Runs a keep or a cancel, ahead of any new claim. */
  accounting<T>(work: () => Promise<T>): Promise<T> {
    return this.#inTurn(ACCOUNTING, work);
  }

  /** Runs a claim when its turn has come, unless an inherited effect is disputed by then. */
  claiming<T>(intent: Intent, signal: Signal, work: () => Promise<T>): Promise<T> {
    const open = this.#open();
    if (open.length === 0) return work();
    if (this.inherited().some((claim) => sameSlot(claim.intent, intent))) return this.accounting(work);
    const rank = open.some((claim) => sameKind(claim.intent, intent)) ? SAME_KIND : OTHER_KIND;
    return this.#inTurn(rank, async () => {
      await sleep(GATHER_MS, signal);
      for (let ahead = this.#ahead(rank); ahead.length > 0; ahead = this.#ahead(rank)) await abortable(Promise.all(ahead), signal);
      const claims = this.#open().filter(({ token }) => this.#disputed.has(token));
      if (claims[0]) {
        const why = `this attempt was refused over the inherited effect ${claims[0].token}, and starts nothing else until that is kept or cancelled`;
        throw new LedgerError("drift", `DRIFT: ${why}`, { claims });
      }
      return work();
    });
  }

  #open(): Claim[] {
    return this.inherited().filter(({ token }) => !this.#accepted.has(token));
  }

  #ahead(rank: number): Promise<void>[] {
    return [...this.#turns].filter((turn) => turn.rank < rank).map(({ over }) => over);
  }

  #inTurn<T>(rank: number, work: () => Promise<T>): Promise<T> {
    const done = work().finally(() => this.#turns.delete(turn));
    const turn = { rank, over: done.then(ignore, ignore) };
    this.#turns.add(turn);
    return done;
  }
}
