import { AsyncLocalStorage } from "node:async_hooks";
import { ADVICE } from "./advice.js";
import { LedgerError } from "./errors.js";
import { abortable, ignore, type Signal, sleep, within } from "./signals.js";

/** Parallel calls go in this order while an inherited effect is owed. */
export enum Rank {
  /** A keep, a cancel, or a claim that meets or changes an effect. Charges beside it may need what it makes. */
  Accounting,
  /** The guard of such a claim makes it, and it may be granted. */
  Lent,
  /** A change that has needs, and so may pay for what another call is refused. */
  Changing,
  /** The ledger would refuse it as things stand. */
  Refused,
  /** The ledger grants it unless another was refused first. */
  New,
}

/** How long a claim waits for calls that were started along with it to show up. */
const GATHER_MS = 50;

/** What decides a call's place in that order. */
export interface Position {
  rank: Rank;
  kinds: readonly string[];
  /** Its guard has made a call, which cannot wait for it. */
  lends?: boolean;
}

/**
 * It goes by rank, with one exception. A change goes before the refused calls of its own kind, which it may
 * make grantable. But it goes after those that no change could, since their refusal must hold it back.
 */
function waitsFor(own: Position, other: Position, all: Position[]): boolean {
  const sharesKind = ({ kinds }: Position) => kinds.some((kind) => other.kinds.includes(kind));
  if (own.rank === Rank.Lent && other.rank === Rank.Accounting) return other.lends !== true;
  if (own.rank === Rank.Refused && other.rank === Rank.Changing) return sharesKind(own);
  if (own.rank === Rank.Changing && other.rank === Rank.Refused) return !all.some((one) => one.rank === Rank.Changing && sharesKind(one));
  return other.rank < own.rank;
}

interface Place {
  position: Promise<Position>;
  over: Promise<unknown>;
  isGuard: boolean;
}

/** Set in a guard that holds a place. Its own calls cannot wait for that, so they share its position. */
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
  guard(position: Promise<Position>, guard: () => Promise<void>): Promise<void> {
    // The place outlasts the guard by a timer's turn, in which the call takes its next one.
    return this.#hold(this.#withinGuard(position), true, (place) => guarding.run(place, guard), () => sleep(0));
  }

  /** Runs the work once the calls that must go first are over. */
  inOrder<T>(position: Promise<Position>, signal: Signal, work: () => Promise<T>): Promise<T> {
    const own = this.#withinGuard(position);
    return this.#hold(own, false, () => this.#wait(own, signal).then(work), ignore);
  }

  async #withinGuard(position: Promise<Position>): Promise<Position> {
    const guard = guarding.getStore();
    if (!guard || !this.#places.has(guard)) return position;
    const [own, ofGuard] = await Promise.all([position, guard.position]);
    if (own.rank === Rank.Accounting || ofGuard.rank === Rank.New) return own;
    ofGuard.lends = true;
    return { rank: ofGuard.rank === Rank.Accounting ? Rank.Lent : ofGuard.rank, kinds: ofGuard.kinds };
  }

  async #hold<T>(position: Promise<Position>, isGuard: boolean, work: (place: Place) => Promise<T>, linger: () => unknown): Promise<T> {
    let end: (value?: unknown) => void = ignore;
    const place = { position: position.catch(() => ({ rank: Rank.New, kinds: [] })), over: new Promise((resolve) => (end = resolve)), isGuard };
    this.#places.add(place);
    try {
      return await work(place);
    } finally {
      void Promise.resolve(linger()).then(() => end(this.#places.delete(place)));
    }
  }

  async #wait(position: Promise<Position>, signal: Signal): Promise<void> {
    const own = await position;
    if (own.rank === Rank.Accounting) return;
    await sleep(GATHER_MS, signal);
    for (let other; (other = await this.#placeBefore(own)); ) await (other.isGuard ? this.#awaitGuard(other, signal) : abortable(other.over, signal));
  }

  async #placeBefore(own: Position): Promise<Place | undefined> {
    const places = [...this.#places];
    const all = await Promise.all(places.map(({ position }) => position));
    return places[all.findIndex((other) => waitsFor(own, other, all))];
  }

  /** The wait is bounded, since the guard may itself be waiting for this call. */
  async #awaitGuard({ over }: Place, signal: Signal): Promise<void> {
    await within(Math.max(this.patienceMs, GATHER_MS), signal, (patient) => abortable(over, patient)).catch(() => {
      signal.throwIfAborted();
      throw new LedgerError("drift", "DRIFT: a parallel call that concerns an inherited effect must go first, and its guard has outlasted the step's patience", { advice: ADVICE.guardAhead });
    });
  }
}
