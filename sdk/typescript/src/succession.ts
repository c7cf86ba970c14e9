// The failures of a replacement or a swap that got halfway.
import { ADVICE, describe as lineOf, listing } from "./advice.js";
import type { Claim } from "./claim.js";
import { LedgerError } from "./errors.js";

/** Makes a failure say that an effect was cancelled on the way. A tool's own error stays the same object, so that it can still be caught. */
export function afterCancelling(cancelled: Claim, error: unknown): unknown {
  const what = `${describe(cancelled)} was cancelled`;
  if (error instanceof LedgerError) {
    // The ledger's own advice already says so.
    const advice = error.cancelled ? error.advice : error.advice && `${error.advice}\nThis was cancelled to make room, and no longer stands: ${lineOf(cancelled)}`;
    return error.saying(`${what}, and then its replacement failed: ${error.message}`, { cancelled, advice });
  }
  if (error instanceof Error) {
    // These fail quietly on a frozen error, which must still reach the caller.
    Reflect.defineProperty(error, "cancelled", { value: cancelled, configurable: true });
    Reflect.set(error, "message", `${error.message} (before that, ${what})`);
  }
  return error;
}

/** Makes a failure say that a swap's new effect stands. */
export function afterSwapping(made: Claim, error: unknown): unknown {
  if (!(error instanceof LedgerError)) return error;
  const advice = error.advice && `${listing(error.code === "kept" ? ADVICE.swapKept : ADVICE.swapUnresolved, error.claims)}\nThis stands now: ${lineOf(made)}`;
  return error.saying(`${describe(made)} was made, but the effect that it takes the place of is not cancelled: ${error.message}`, { made, advice });
}

function describe({ intent, provider, token }: Claim): string {
  return `${JSON.stringify(intent.kind)} at ${JSON.stringify(provider)} (token ${token})`;
}
