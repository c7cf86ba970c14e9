import { abortable, ignore, type Signal, sleep } from "./signals.js";

/** Parallel calls go in this order while an inherited effect is owed. */
export enum Rank {
  /** A keep, a cancel, or a claim that meets or follows an effect. */
  Accounting,
  /** The ledger would refuse it as things stand. */
  Refused,
  /** The ledger grants it unless another was refused first. */
  New,
}

/** How long a claim waits for calls that were started along with it to show up. */
const GATHER_MS = 50;

/**
 * A retry that is refused over an effect which it inherited may start nothing else, such as the charge
 * for that hotel. The ledger sees to that. This orders parallel calls, so that the refusal reaches the
 * ledger before the charge, whichever was made first.
 */
export class Precedence {
  readonly #calls = new Set<{ rank: Promise<Rank>; over: Promise<void> }>();

  /** Runs the work once the calls of lower ranks are over. */
  inOrder<T>(rank: Promise<Rank>, signal: Signal, work: () => Promise<T>): Promise<T> {
    const done = this.#wait(rank, signal).then(work).finally(() => this.#calls.delete(call));
    const call = { rank: rank.catch(() => Rank.New), over: done.then(ignore, ignore) };
    this.#calls.add(call);
    return done;
  }

  async #wait(ranking: Promise<Rank>, signal: Signal): Promise<void> {
    const rank = await ranking;
    if (rank === Rank.Accounting) return;
    await sleep(GATHER_MS, signal);
    for (const other of this.#calls) if ((await other.rank) < rank) await abortable(other.over, signal);
  }
}
