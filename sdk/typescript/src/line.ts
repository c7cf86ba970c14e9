// Orders an attempt's parallel calls, with no timer. The ledger itself lets no money move while a booking is owed.
//
// - A call goes after the changes of what it needs that were started before it, or it would pay for what is about to go.
// - While a retry owes effects, calls that bear on those go first. A refusal over one then holds back all that is new.
// - A call that is `drift` asks again once a parallel call has got on, which may have repeated what was owed.
import { AsyncLocalStorage } from "node:async_hooks";
import { ADVICE } from "./advice.js";
import { type Claim, type Intent, isSameName, overlap } from "./claim.js";
import { isCode, LedgerError } from "./errors.js";
import { IfDiffers } from "./gen/intentledger/v1/ledger_pb.js";
import type { Plan } from "./plan.js";
import { abortable, type Signal, within } from "./signals.js";

/** Lets a call with no patience still wait for a parallel one that is as good as answered. */
const LEAST_WAIT_MS = 1_000;

/** How directly a call bears on the effects that are owed. */
enum Bearing {
  None,
  SameKind,
  /** It keeps, cancels or changes an effect, or asks for the slot of one that is owed. */
  Direct,
}

/** A call's place, from its start to its end. */
export interface Place {
  readonly arrival: number;
  /** A keep or a cancel has none. */
  readonly plans: readonly Plan[];
  /** That of the call whose guard or tool makes this one. */
  readonly outer: Place | undefined;
  /** The ledger has answered its claim, or it has ended. */
  answered: boolean;
  /** It waits here for other calls. */
  waiting: boolean;
  hasGuard?: boolean;
}

const current = new AsyncLocalStorage<Place>();

/** An attempt's calls that are under way. */
export class Line {
  readonly #places = new Set<Place>();
  #arrivals = 0;
  /** Counts the calls that have been answered or have ended. */
  #progress = 0;
  #wakers: (() => void)[] = [];

  constructor(
    private readonly patienceMs: number,
    private readonly owed: () => readonly Claim[],
  ) {}

  /** Whether the caller is the guard or the tool of a call that is under way. */
  get isInCall(): boolean {
    return this.#places.has(current.getStore() as Place);
  }

  /** What the calls with guards ask for, until their claims are answered. */
  get guarded(): readonly Plan[] {
    return [...this.#places].flatMap(({ hasGuard, answered, plans }) => (hasGuard && !answered ? plans : []));
  }

  async hold<T>(plans: readonly Plan[], work: (place: Place) => Promise<T>): Promise<T> {
    const place = { arrival: this.#arrivals++, plans, outer: current.getStore(), answered: false, waiting: false };
    this.#places.add(place);
    try {
      return await current.run(place, work, place);
    } finally {
      this.#places.delete(place);
      this.#advance(place);
    }
  }

  /** Sends a call's claim when its time has come, and again while that may help. */
  async claim<T>(place: Place, signal: Signal, send: () => Promise<T>): Promise<T> {
    const [changes, nearer] = [this.#changesAhead(place), this.#nearer(place)];
    const inTime = await this.#wait(place, signal, () => changes.every((change) => !this.#places.has(change)) && (nearer.every(({ answered }) => answered) || this.#noneCanGetOn()));
    if (!inTime) throw new LedgerError("drift", "DRIFT: a parallel call must go first, and has outlasted the step's patience", { advice: ADVICE.guardAhead });
    for (;;) {
      const progress = this.#progress;
      try {
        const answer = await send();
        this.#advance(place);
        return answer;
      } catch (error) {
        if (isCode(error, "drift")) await this.#wait(place, signal, () => this.#progress !== progress || this.#noneCanGetOn());
        if (!isCode(error, "drift") || this.#progress === progress) throw error;
      }
    }
  }

  #changesAhead(place: Place): Place[] {
    const needs = place.plans.flatMap((plan) => plan.neededIntents);
    if (needs.length === 0) return [];
    return [...this.#places].filter((other) => other.arrival < place.arrival && !isWithin(place, other) && other.plans.some((plan) => mayChange(plan, needs)));
  }

  /** The calls that bear more directly on what is owed, and do not wait for this one. */
  #nearer(place: Place): Place[] {
    const owed = this.owed().map(({ intent }) => intent);
    const own = owed.length > 0 ? bearingOf(place, owed) : Bearing.Direct;
    if (own === Bearing.Direct) return [];
    const waitsForThis = (other: Place): boolean => isWithin(place, other) || this.#changesAhead(other).some(waitsForThis);
    return [...this.#places].filter((other) => bearingOf(other, owed) > own && !waitsForThis(other));
  }

  /** Whether every call is waiting here, itself or through a call of its own. */
  #noneCanGetOn(): boolean {
    const waiting = [...this.#places].filter((place) => place.waiting);
    return [...this.#places].every((place) => waiting.some((inner) => isWithin(inner, place)));
  }

  /** The wait is bounded, since a guard or a tool may itself be waiting for this call. Returns whether the condition came true. */
  async #wait(place: Place, signal: Signal, isMet: () => boolean): Promise<boolean> {
    if (isMet()) return true;
    place.waiting = true;
    this.#wake();
    try {
      return await within(Math.max(this.patienceMs, LEAST_WAIT_MS), signal, async (patient) => {
        while (!isMet()) await abortable(new Promise<void>((resolve) => this.#wakers.push(resolve)), patient);
        place.waiting = false; // At once, so that only one of several stuck calls goes on.
        return true;
      });
    } catch {
      place.waiting = false;
      signal.throwIfAborted();
      return false;
    }
  }

  #advance(place: Place): void {
    place.answered = true;
    this.#progress++;
    this.#wake();
  }

  #wake(): void {
    for (const wake of this.#wakers.splice(0)) wake();
  }
}

/** Whether a call is the other, or is made by its guard or its tool. */
function isWithin(own: Place | undefined, other: Place): boolean {
  return own !== undefined && (own === other || isWithin(own.outer, other));
}

function bearingOf({ plans }: Place, owed: readonly Intent[]): Bearing {
  if (plans.length === 0 || plans.some(({ intent, changes }) => changes !== undefined || owed.some((other) => overlap(intent, other)))) return Bearing.Direct;
  return plans.some(({ intent }) => owed.some(({ kind }) => isSameName(kind, intent.kind))) ? Bearing.SameKind : Bearing.None;
}

function mayChange({ intent, changes, slot: { ifDiffers } }: Plan, needs: readonly Intent[]): boolean {
  if (changes === undefined && (ifDiffers === IfDiffers.REFUSE || ifDiffers === IfDiffers.KEEP)) return false;
  const changed = changes === undefined ? intent : { ...intent, span: undefined }; // Its base may have another span.
  return needs.some((need) => overlap(changed, need));
}
