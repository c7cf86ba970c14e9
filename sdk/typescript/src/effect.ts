import type { Claim, Intent } from "./claim.js";
import type { AnyProvider } from "./provider.js";

/** What to do if the slot already holds an effect with another provider, request or amount. */
export const POLICIES = ["refuse", "keep", "replace"] as const;
export type Policy = (typeof POLICIES)[number];

/** The right to make one provider call. */
export interface Grant {
  /**
   * Gives the token that goes with the call, as its idempotency key or reference. Await it just before
   * sending. At an idempotent or fencing provider, a call that throws, is aborted or dies before this
   * has sent nothing, so no check makes it. From then on this throws `sealed`. After a wait, as for an
   * approval, it takes one write to the ledger.
   */
  readonly readToken: () => PromiseLike<string>;
  /** @deprecated Use `readToken`. Destructuring hides when this is read, so at an idempotent provider it throws. */
  readonly token: string;
  /** Grows with every claim in the task. */
  readonly fence: number;
  /** Aborts if the attempt is fenced or ends. Pass it to the call. */
  readonly signal: AbortSignal;
  /** Records the actual amount, if it is not the one that was claimed. */
  readonly charged: (amount: number) => void;
}

/** A provider call to be made at most once for its intent. */
export interface Effect<Receipt> {
  intent: Intent;
  /** A provider's name, or the provider itself, whose chores this process then serves. */
  provider: string | AnyProvider;
  /** Journaled before the call. It must be enough for the provider's check to look the call up or to repeat it. */
  request?: unknown;
  budget?: string;
  /** In minor units. */
  amount?: number;
  /** Default "refuse", which throws `differs`. "keep" returns the existing effect; "replace" cancels it first, if the ledger would grant the new claim. */
  ifDiffers?: Policy;
  /** Runs before anything is claimed or cancelled, and what it throws reaches the caller. It is the place for approvals and other guards. */
  before?: () => unknown;
  /**
   * Sends the request once, carrying the grant's token, and returns the provider's receipt.
   * Anything that it throws means that the provider may have acted, except a Declined, and at an
   * idempotent or fencing provider, anything from before `readToken`.
   */
  call: (grant: Grant) => Receipt | Promise<Receipt>;
  /**
   * Marks the step's last effect, and gives the step's result. The commit then also finishes
   * the step if it can, which saves a write. Otherwise the step finishes in the usual way.
   */
  finish?: (receipt: Receipt) => unknown;
  /** Stops the waiting and aborts the call, but leaves the attempt alive. */
  signal?: AbortSignal;
}

/** The committed effect in a slot. */
export interface Performed<Receipt> {
  /** As stored, so it is the same on the first attempt as on a retry. */
  receipt: Receipt;
  claim: Claim<unknown, Receipt>;
  /** It was there already, and `call` was not run. */
  existed: boolean;
  /** It is not what was asked for, and was kept because `ifDiffers` says so. */
  differs: boolean;
}
