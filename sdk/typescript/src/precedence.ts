import { AsyncLocalStorage } from "node:async_hooks";
import { ADVICE } from "./advice.js";
import { LedgerError } from "./errors.js";
import { abortable, ignore, type Signal, sleep, within } from "./signals.js";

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

interface Place {
  rank: Promise<Rank>;
  over: Promise<unknown>;
  isGuard: boolean;
}

/** Set in a guard that holds a place. Its own calls cannot wait for that, so none ranks later. */
const guarding = new AsyncLocalStorage<Place>();

/**
 * A retry that is refused over an effect which it inherited may start nothing else, such as the charge
 * for that hotel. The ledger sees to that. This orders parallel calls, so that the refusal reaches the
 * ledger before the charge, whichever was made first.
 */
export class Precedence {
  readonly #places = new Set<Place>();

  constructor(private readonly patienceMs: number) {}

  /** Holds a call's place while its guard runs, so that a slow one lets no later call overtake it. */
  guard(rank: Promise<Rank>, guard: () => Promise<void>): Promise<void> {
    // The place outlasts the guard by a timer's turn, in which the call takes its next one.
    return this.#hold(this.#withinGuard(rank), true, (place) => guarding.run(place, guard), () => sleep(0));
  }

  /** Runs the work once the calls of lower ranks are over. */
  inOrder<T>(rank: Promise<Rank>, signal: Signal, work: () => Promise<T>): Promise<T> {
    const own = this.#withinGuard(rank);
    return this.#hold(own, false, () => this.#wait(own, signal).then(work), ignore);
  }

  async #withinGuard(rank: Promise<Rank>): Promise<Rank> {
    const guard = guarding.getStore();
    if (!guard || !this.#places.has(guard)) return rank;
    const [own, ofGuard] = await Promise.all([rank, guard.rank]);
    return own < ofGuard ? own : ofGuard;
  }

  async #hold<T>(rank: Promise<Rank>, isGuard: boolean, work: (place: Place) => Promise<T>, linger: () => unknown): Promise<T> {
    let end: (value?: unknown) => void = ignore;
    const place = { rank: rank.catch(() => Rank.New), over: new Promise((resolve) => (end = resolve)), isGuard };
    this.#places.add(place);
    try {
      return await work(place);
    } finally {
      void Promise.resolve(linger()).then(() => end(this.#places.delete(place)));
    }
  }

  async #wait(ranking: Promise<Rank>, signal: Signal): Promise<void> {
    const rank = await ranking;
    if (rank === Rank.Accounting) return;
    await sleep(GATHER_MS, signal);
    for (const other of this.#places) {
      if ((await other.rank) < rank) await (other.isGuard ? this.#awaitGuard(other, signal) : abortable(other.over, signal));
    }
  }

  /** The wait is bounded, since the guard may itself be waiting for this call. */
  async #awaitGuard({ over }: Place, signal: Signal): Promise<void> {
    await within(Math.max(this.patienceMs, GATHER_MS), signal, (patient) => abortable(over, patient)).catch(() => {
      signal.throwIfAborted();
      throw new LedgerError("drift", "DRIFT: a parallel call that concerns an inherited effect must go first, and its guard has outlasted the step's patience", { advice: ADVICE.guardAhead });
    });
  }
}
