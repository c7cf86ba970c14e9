import { advise } from "./advice.js";
import type { Claim } from "./claim.js";

/** Why a request failed. docs/typescript-sdk.md says what to do about each. */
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
  // Other failures of a request.
  | "invalid"
  | "not_found"
  | "denied"
  | "overloaded"
  | "unavailable"
  | "internal"
  // What the SDK finds by itself.
  | "differs"
  | "not_performed"
  | "deadline"
  | "ended"
  | "closed";

/** Every failure that the SDK reports, except that an aborted call throws its signal's reason. */
export class LedgerError extends Error {
  override readonly name = "LedgerError";
  /** The claims in the way. */
  readonly claims: readonly Claim[];
  /** The code is `unresolved`, and a claim was still in doubt after the step's whole patience. */
  readonly parked: boolean;

  constructor(
    readonly code: ErrorCode,
    message: string,
    details: ErrorOptions & { claims?: readonly Claim[]; parked?: boolean } = {},
  ) {
    super(message, details);
    this.claims = details.claims ?? [];
    this.parked = details.parked ?? false;
    Object.defineProperty(this, "claims", { enumerable: false }); // Keeps payloads out of logs.
  }

  /**
   * A short text that tells a model what happened and what to do next. It is undefined if
   * the failure is not the model's to handle, as when the attempt is fenced.
   */
  get advice(): string | undefined {
    return advise(this);
  }
}

/**
 * Thrown by an effect's `call` for a definite refusal: no send under this token has acted
 * or ever can. A timeout or a server error is never that.
 */
export class Declined extends Error {
  override readonly name = "Declined";
}

/** Thrown by a `check` or `cancel` to ask for the chore again later, and for fewer at once. */
export class Throttled extends Error {
  override readonly name = "Throttled";
}

export function isCode(value: unknown, ...codes: ErrorCode[]): value is LedgerError {
  return value instanceof LedgerError && codes.includes(value.code);
}

export function invalid(message: string, cause?: unknown): LedgerError {
  return new LedgerError("invalid", message, cause === undefined ? {} : { cause });
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Throws the ledger's answer if it is a failure. */
export function must<T>(answer: T | LedgerError): T {
  if (answer instanceof LedgerError) throw answer;
  return answer;
}
