import type { Claim } from "./claim.js";
import { LedgerError } from "./errors.js";

/** Makes a failure say that an effect was cancelled on the way. A tool's own error stays the same object, so that it can still be caught. */
export function afterCancelling(cancelled: Claim, error: unknown): unknown {
  const what = `${JSON.stringify(cancelled.intent.kind)} at ${JSON.stringify(cancelled.provider)} (token ${cancelled.token}) was cancelled`;
  if (error instanceof LedgerError) {
    const { code, message, claims, standing, parked, cause } = error;
    return new LedgerError(code, `${what}, and then its replacement failed: ${message}`, { claims, standing, parked, cause, cancelled });
  }
  if (error instanceof Error) {
    // These fail quietly on a frozen error, which must still reach the caller.
    Reflect.defineProperty(error, "cancelled", { value: cancelled, configurable: true });
    Reflect.set(error, "message", `${error.message} (before that, ${what})`);
  }
  return error;
}
