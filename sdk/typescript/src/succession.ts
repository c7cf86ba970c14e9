// An effect may follow another, its base: it replaces it, is swapped for it, or amends it.
import type { Claim } from "./claim.js";
import type { Effect, Policy } from "./effect.js";
import { invalid, LedgerError } from "./errors.js";
import { Succession } from "./gen/intentledger/v1/ledger_pb.js";
import { tokenOf } from "./needs.js";

export interface Follows {
  token: string;
  how: Succession;
}

/** Whether an effect that differs is to make way. */
export function displaces(policy: Policy): boolean {
  return policy === "replace" || policy === "swap";
}

export function inPlaceOf(token: string, policy: Policy): Follows {
  return { token, how: policy === "swap" ? Succession.SWAP : Succession.REPLACE };
}

/** Undefined unless the effect names its base. */
export function followsOf({ amends, replaces }: Pick<Effect<unknown>, "amends" | "replaces">, policy: Policy): Follows | undefined {
  if (amends === undefined) return replaces === undefined ? undefined : inPlaceOf(tokenOf("replaces", replaces), policy);
  if (replaces !== undefined || displaces(policy)) throw invalid("an effect with amends changes another in place, so it cannot also replace or swap one");
  return { token: tokenOf("amends", amends), how: Succession.AMEND };
}

/** Makes a failure say that an effect was cancelled on the way. A tool's own error stays the same object, so that it can still be caught. */
export function afterCancelling(cancelled: Claim, error: unknown): unknown {
  const what = `${describe(cancelled)} was cancelled`;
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

/** Makes a failure say that a swap's new effect stands. */
export function afterSwapping(made: Claim, error: unknown): unknown {
  if (!(error instanceof LedgerError)) return error;
  const { code, message, claims, parked, cause } = error;
  return new LedgerError(code, `${describe(made)} was made, but the effect that it takes the place of is not cancelled: ${message}`, { claims, parked, cause, made });
}

function describe({ intent, provider, token }: Claim): string {
  return `${JSON.stringify(intent.kind)} at ${JSON.stringify(provider)} (token ${token})`;
}
