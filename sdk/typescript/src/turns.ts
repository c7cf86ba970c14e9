import type { Claim, Intent } from "./claim.js";
import { sameKind, sameSlot } from "./intents.js";
import { abortable, ignore, type Signal, sleep } from "./signals.js";

/** Parallel calls go in this order while an inherited effect is owed. */
const ACCOUNTING = 0; // A keep, a cancel, or a claim of exactly an inherited slot or of its successor.
const SAME_KIND = 1; // The ledger may refuse it over an inherited effect.
const OTHER_KIND = 2; // The ledger grants it unless another was refused first.

/** How long a claim waits for calls that were started along with it to show up. */
const GATHER_MS = 50;

/**
 * A retry that is refused over an effect which it inherited may start nothing else, such as the charge
 * for that hotel. The ledger sees to that. This orders parallel calls, so that the refusal reaches the
 * ledger before the charge, whichever was made first.
 */
export class Turns {
  /** Kept, or claimed again without differing. */
  readonly #accounted = new Set<string>();
  readonly #turns = new Set<{ rank: number; over: Promise<void> }>();

  /** `inherited` gives the effects of earlier attempts that stand. */
  constructor(private readonly inherited: () => Claim[]) {}

  accountFor(token: string): void {
    this.#accounted.add(token);
  }

  /** The inherited effects that the attempt has yet to keep or cancel. */
  owed(): Claim[] {
    return this.inherited().filter(({ token }) => !this.#accounted.has(token));
  }

  /** Runs a keep or a cancel, ahead of any new claim. */
  accounting<T>(work: () => Promise<T>): Promise<T> {
    return this.#inTurn(ACCOUNTING, work);
  }

  /** Runs a claim when its turn has come. `base` is the token of the effect that it follows. */
  claiming<T>(intents: readonly Intent[], base: string | undefined, signal: Signal, work: () => Promise<T>): Promise<T> {
    const owed = this.owed();
    if (owed.length === 0) return work();
    const accounts = this.inherited().some((claim) => claim.token === base || intents.some((intent) => sameSlot(claim.intent, intent)));
    if (accounts) return this.accounting(work);
    const rank = owed.some((claim) => intents.some((intent) => sameKind(claim.intent, intent))) ? SAME_KIND : OTHER_KIND;
    return this.#inTurn(rank, async () => {
      await sleep(GATHER_MS, signal);
      for (let ahead = this.#ahead(rank); ahead.length > 0; ahead = this.#ahead(rank)) await abortable(Promise.all(ahead), signal);
      return work();
    });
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
