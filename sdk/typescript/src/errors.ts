import type { Account, Holder } from "./accounts.js";
import type { Claim, Intent } from "./claim.js";
import { sharedClass } from "./copies.js";

/** Why a request failed. docs/sdk.md says what to do about a refusal. */
export type ErrorCode =
  // The ledger's refusals.
  | "fenced"
  | "busy"
  | "unresolved"
  | "conflict"
  | "drift"
  | "over_budget"
  | "kept"
  | "task_closed"
  | "undone"
  | "unmet"
  | "unfounded"
  | "stale"
  | "differs"
  | "withheld"
  | "provider_down"
  // Other failures of a request.
  | "invalid"
  | "not_found"
  | "denied"
  | "overloaded"
  | "unavailable"
  | "internal"
  // What the SDK finds by itself.
  | "not_performed"
  | "paused"
  // The grant, the attempt's time, the attempt or the client is over. Send nothing, and leave the step to a retry.
  | "sealed"
  | "deadline"
  | "ended"
  | "closed";

/** A step whose work another step, a person or a provider has since changed. */
export interface Undone {
  readonly task: string;
  readonly step: string;
  /** Names this refusal to `reopen`. */
  readonly finish: number;
  /** What it finished with, if it had finished. Do not act on it. */
  readonly result: unknown;
  /** The steps that made the changes. A person's change has an empty name. */
  readonly changedBy: readonly string[];
}

interface Details extends ErrorOptions {
  claims?: readonly Claim[];
  standing?: readonly Claim[];
  parked?: boolean;
  cancelled?: Claim;
  made?: Claim;
  missing?: Intent;
  account?: Account;
  holder?: Holder;
  undone?: Undone;
  version?: number;
  approval?: string;
  key?: string;
  advice?: string;
  mayPass?: boolean;
  retryAfterMs?: number;
  view?: string;
}

/** Every failure that the SDK reports, except that an aborted call throws its signal's reason, or a copy that says how far a change got. */
export class LedgerError extends Error {
  override readonly name = "LedgerError";
  /** The claims in the way. */
  readonly claims: readonly Claim[];
  /** What stands now, where the claims in the way are effects that were cancelled. */
  readonly standing: readonly Claim[];
  /** Set if the code is `undone`. To run the step again on purpose, pass this error as its `reopen`. */
  readonly undone: Undone | undefined;
  /** Of a provider's settings, if `setProvider` had another. */
  readonly version: number | undefined;
  /** Set if the code is `paused`. Once a person has said yes, pass it as the step's `approval`. */
  readonly approval: string | undefined;
  /** With `paused`: the key of the question that this approval answers. Show it to the person. */
  readonly key: string | undefined;
  /** The code is `unresolved`, and a claim was still in doubt after the step's whole patience. */
  readonly parked: boolean;
  /** The effect that was cancelled in order to be replaced, before this failure. It is gone. */
  readonly cancelled: Claim | undefined;
  /** The new effect of a swap, which stands, though the old one is not known to be cancelled. */
  readonly made: Claim | undefined;
  /** With `unmet` from `finish`: what is still to be done. */
  readonly missing: Intent | undefined;
  /** With `over_budget`: the shared account that has no room, if it is not the task's budget. */
  readonly account: Account | undefined;
  /** With `conflict`: the other task that holds an exclusive slot. */
  readonly holder: Holder | undefined;
  /**
   * A short text that tells a model what happened and what to do next. It is undefined if
   * the failure is not the model's to handle, as when the attempt is fenced.
   */
  readonly advice: string | undefined;
  /** The same request may succeed later with no help from its caller. */
  readonly mayPass: boolean;
  /** With `provider_down`: how long to wait before asking again. */
  readonly retryAfterMs: number | undefined;
  /** @internal With `stale`: what the caller has seen, once it has this error. */
  readonly view: string | undefined;

  constructor(
    readonly code: ErrorCode,
    message: string,
    details: Details = {},
  ) {
    super(message, details);
    this.claims = details.claims ?? [];
    this.parked = details.parked ?? false;
    this.cancelled = details.cancelled;
    this.made = details.made;
    this.missing = details.missing;
    this.account = details.account;
    this.holder = details.holder;
    this.standing = details.standing ?? [];
    this.undone = details.undone;
    this.version = details.version;
    this.approval = details.approval;
    this.key = details.key;
    this.advice = details.advice;
    this.mayPass = details.mayPass ?? false;
    this.retryAfterMs = details.retryAfterMs;
    this.view = details.view;
    // Keeps payloads out of logs.
    for (const name of ["claims", "standing", "cancelled", "made", "undone", "advice"]) Object.defineProperty(this, name, { enumerable: false });
  }

  /** @internal A copy with another message, and more details. */
  saying(message: string, more: Details): LedgerError {
    const { claims, standing, undone, parked, cancelled, made, missing, account, holder, advice, retryAfterMs, view, cause } = this;
    return new LedgerError(this.code, message, { claims, standing, undone, parked, cancelled, made, missing, account, holder, advice, retryAfterMs, view, cause, ...more });
  }
}

/**
 * Thrown by an effect's `call` for a definite refusal: no send under this token has acted
 * or ever can. A timeout or a server error is never that. Nor is a 429 or a 401, if the client
 * may have sent the request twice, as stripe-node does by itself.
 */
export class Declined extends Error {
  override readonly name = "Declined";
}

/** Thrown by a `check` or `cancel` to ask for the chore again later, and for fewer at once. */
export class Throttled extends Error {
  override readonly name = "Throttled";
}

/** Thrown by a `check` or `cancel` if the provider took the call, and the effect has since failed, lapsed or been cancelled, for good. */
export class EndedAtProvider extends Error {
  override readonly name = "EndedAtProvider";
}

for (const [name, Class] of Object.entries({ LedgerError, Declined, Throttled, EndedAtProvider })) sharedClass(name, Class);

/** The names of the errors by which LangGraph and Temporal pause, hand over or cancel. */
const CONTROL_FLOW = ["GraphInterrupt", "NodeInterrupt", "ParentCommand", "CancelledFailure", "CompleteAsyncError"];

/** Whether an error is a framework's signal to itself, which neither a receipt nor another error may replace. */
export function isControlFlow(error: unknown): boolean {
  return error instanceof Error && (CONTROL_FLOW.includes(error.name) || Reflect.get(error, "is_bubble_up") === true);
}

/** Whether an agent framework has thrown it, as when the model that was to write a tool's mail is down. No provider has answered so. */
export function isAFrameworksOwn(error: Error): boolean {
  return error.name.startsWith("AI_") || "lc_error_code" in error || ["ToolException", "MastraError"].includes(error.constructor.name);
}

export function isCode(value: unknown, ...codes: ErrorCode[]): value is LedgerError {
  return value instanceof LedgerError && codes.includes(value.code);
}

export function hasAdvice(error: unknown): boolean {
  return error instanceof LedgerError && error.advice !== undefined;
}

/** Whether a failure is about the call, so that a model may mend it. All others end its run. */
export function isForTheModel(error: unknown): error is LedgerError {
  // A model may make up a token. A provider, a budget or an account that is not set is for a person to open.
  return hasAdvice(error) || isCode(error, "invalid") || (isCode(error, "not_found") && error.message.startsWith("token "));
}

export function invalid(message: string, cause?: unknown): LedgerError {
  return new LedgerError("invalid", message, cause === undefined ? {} : { cause });
}

export function messageOf(error: unknown): string {
  try {
    return String(error instanceof Error ? error.message : error);
  } catch {
    return "a value that has no text"; // Such as an object with no prototype.
  }
}

/** Throws the ledger's answer if it is a failure. */
export function must<T>(answer: T | LedgerError): T {
  if (answer instanceof LedgerError) throw answer;
  return answer;
}
