import { ADVICE, listing } from "./advice.js";
import type { LedgerError } from "./errors.js";
import { now, type Signal, sleep } from "./signals.js";
import type { StepSettings } from "./step.js";

/** Bounds one request's wait_ms. */
const MAX_SLICE_MS = 30_000;
/** Keeps a refusal that the ledger does not park from being repeated in a tight loop. */
export const MIN_ROUND_MS = 50;
/** Kept back from a deadline, so that the caller gets the refusal, with its claims, rather than a timeout. */
const ANSWER_MS = 250;
/** A caller that has been told of a parked claim more often than this asks in a loop, so its further looks last a whole slice. */
const QUICK_LOOKS = 4;
const timesParked = new WeakMap<Set<string>, number>();

/**
 * Spends a step's patience on one refusal. The waiting itself is done by the ledger, in
 * slices; between two of them the SDK can clear what is in the way.
 */
export class Wait {
  readonly #start = now();
  readonly #limit: number;
  readonly #slice: number;
  /** The limit is the whole patience, not what the deadline leaves. */
  readonly #patient: boolean;
  #roundBegan = 0;
  #refused = false;

  constructor(
    step: StepSettings,
    deadline: number,
    /** Shared by an attempt's waits, so that they spend the patience on a claim only once. */
    private readonly parked: Set<string>,
    readonly signal: Signal,
  ) {
    const left = Math.max(deadline - this.#start, 0);
    this.#limit = Math.min(step.patienceMs, left - Math.min(left / 5, ANSWER_MS));
    this.#patient = step.patienceMs > 0 && this.#limit === step.patienceMs;
    // A step that will be retried has usually been within two leases. Half the limit makes
    // sure that even a hurried caller gets to adopt what one that won't has left.
    this.#slice = Math.min(2 * step.leaseMs, this.#limit / 2, MAX_SLICE_MS);
  }

  get long(): boolean {
    return this.#elapsed >= this.#slice;
  }

  /** The wait_ms of the next request. */
  next(): number {
    this.#roundBegan = this.#elapsed;
    if (this.parked.size > 0 && !this.#refused && (timesParked.get(this.parked) ?? 0) <= QUICK_LOOKS) {
      return 0; // What is in the way may be parked already.
    }
    return Math.ceil(Math.max(Math.min(this.#slice, this.#limit - this.#roundBegan), 0));
  }

  /** Returns if there is patience left for another request, and otherwise throws the refusal. */
  async again(refusal: LedgerError): Promise<void> {
    this.#refused = true;
    const spent = this.#elapsed >= this.#limit;
    const inDoubt = refusal.code === "unresolved" ? refusal.claims.filter(({ state, pending }) => state === "in_doubt" && !pending) : [];
    const noCheck = this.#limit > 0 && inDoubt.some((claim) => claim.noCheck);
    if ((spent && this.#patient) || noCheck) for (const { token } of inDoubt) this.parked.add(token);
    if (inDoubt.some(({ token }) => this.parked.has(token))) {
      timesParked.set(this.parked, (timesParked.get(this.parked) ?? 0) + 1);
      const message = `parked: ${refusal.message}. ${noCheck ? "Its provider has no check, so" : "If no check can decide it,"} a person must settle it: see intentledger claims`;
      throw refusal.saying(message, { parked: true, advice: listing(ADVICE.parked, refusal.claims) });
    }
    if (spent) throw refusal;
    const pause = Math.min(this.#roundBegan + MIN_ROUND_MS, this.#limit) - this.#elapsed;
    if (pause > 0) await sleep(pause, this.signal);
    this.#roundBegan = this.#elapsed;
  }

  get #elapsed(): number {
    return now() - this.#start;
  }
}
