import { AsyncLocalStorage } from "node:async_hooks";
import { setImmediate, setTimeout } from "node:timers/promises";
import { ADVICE } from "./advice.js";
import { LedgerError } from "./errors.js";
import { Line, type Place, type Position, Rank } from "./line.js";
import type { Slot } from "./plan.js";
import { abortable, ignore, type Signal, sleep, within } from "./signals.js";

/** How long a claim waits for calls that were started along with it to show up. */
const GATHER_MS = 50;

/** Set in a guard. Its own calls cannot wait for its place, so they share its position. */
const guarding = new AsyncLocalStorage<Place>();

/** Holds an attempt's parallel calls to the order that line.ts gives. */
export class Precedence {
  readonly #line = new Line();
  #arrivals = 0;
  #reordered?: { promise: Promise<unknown>; resolve: (value?: unknown) => void };

  constructor(private readonly patienceMs: number) {}

  /** Notes that a call has started. It holds up no other until its guard runs, or it is to be sent. */
  arrive(slots: readonly Slot[] = []): Place {
    const guard = guarding.getStore();
    return { arrival: this.#arrivals++, slots, rank: Rank.None, kinds: [], guard: guard && this.#line.places.has(guard) ? guard : undefined };
  }

  /** Holds a call's place while its guard runs, so that a slow one lets no later call overtake it. */
  async guard(call: Place, position: Promise<Position> | undefined, guard: () => Promise<void>): Promise<void> {
    const place = { ...call, withCaller: true };
    this.#take(place, position).catch(ignore);
    try {
      await guarding.run(place, guard);
    } finally {
      // The place outlasts the guard by a turn of the event loop, in which the call takes its next one.
      void setTimeout(0).then(() => this.#leave(place));
    }
  }

  /** Runs the work once the calls that must go first are over. There is no position if nothing is owed. */
  async inOrder<T>(place: Place, position: Promise<Position> | undefined, signal: Signal, work: () => Promise<T>): Promise<T> {
    try {
      await this.#take(place, position);
      if (place.rank > Rank.Accounting) await sleep(GATHER_MS, signal);
      await this.#wait(place, signal);
      return await work();
    } finally {
      this.#leave(place);
    }
  }

  /** For a granted change whose base still stands during its call. Calls that need that wait until the result is called. */
  calling(call: Place): () => void {
    const place = { ...call, rank: Rank.None, withCaller: true };
    this.#line.places.add(place);
    return () => this.#leave(place);
  }

  async #take(place: Place, position: Promise<Position> | undefined): Promise<void> {
    if (position) place.rank = Rank.Accounting; // Until its rank is known, it holds up all others.
    this.#line.places.add(place);
    this.#wake();
    if (!position) return;
    place.ranked = this.#rank(place, position);
    await place.ranked;
  }

  async #rank(place: Place, position: Promise<Position>): Promise<void> {
    const { guard } = place;
    try {
      const [own] = await Promise.all([position, guard?.ranked]);
      const shares = guard && guard.rank !== Rank.New && guard.rank !== Rank.None && own.rank !== Rank.Accounting;
      if (shares) guard.lends = true;
      Object.assign(place, shares ? { rank: guard.rank === Rank.Accounting ? Rank.Lent : guard.rank, kinds: guard.kinds } : own);
    } catch (error) {
      place.rank = Rank.New;
      throw error;
    } finally {
      this.#wake();
    }
  }

  #leave(place: Place): void {
    this.#line.places.delete(place);
    this.#wake();
  }

  /** Has the waiting calls look again. Many changes in a row cost them one look. */
  #wake(): void {
    if (this.#reordered) void setImmediate().then(this.#reordered.resolve);
    this.#reordered = undefined;
  }

  #nextChange(): Promise<unknown> {
    if (this.#reordered) return this.#reordered.promise;
    let resolve: (value?: unknown) => void = ignore;
    const promise = new Promise((settle) => (resolve = settle));
    this.#reordered = { promise, resolve };
    return promise;
  }

  async #wait(place: Place, signal: Signal): Promise<void> {
    const limit = performance.now() + Math.max(this.patienceMs, GATHER_MS);
    for (let ahead; (ahead = this.#line.ahead(place)).length > 0; ) {
      const changed = this.#nextChange();
      await (ahead.some(({ withCaller }) => withCaller) ? awaitCaller(changed, limit, signal) : abortable(changed, signal));
    }
  }
}

/** The wait is bounded, since a guard or a tool may itself be waiting for this call. */
async function awaitCaller(changed: Promise<unknown>, limit: number, signal: Signal): Promise<void> {
  await within(Math.max(Math.ceil(limit - performance.now()), GATHER_MS), signal, (patient) => abortable(changed, patient)).catch(() => {
    signal.throwIfAborted();
    throw new LedgerError("drift", "DRIFT: a parallel call must go first, and has outlasted the step's patience", { advice: ADVICE.guardAhead });
  });
}
