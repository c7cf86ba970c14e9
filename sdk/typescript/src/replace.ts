// Replacing an effect: judging the new claim before the old effect is cancelled, and owning up afterwards.
import type { Claim } from "./claim.js";
import type { Slot } from "./claimer.js";
import { LedgerError } from "./errors.js";
import type { Life } from "./life.js";
import { readTask } from "./reads.js";
import type { Signal } from "./signals.js";

/**
 * Throws the refusal that the slot would get once `held` is cancelled, as far as that can be
 * foreseen. The ledger has already judged its fields and provider, and the gate. A cancellation
 * fee, or another step's claim, can still take the room in the budget.
 */
export async function judgeReplacement(life: Life, slot: Slot, held: Claim, owed: Claim[], signal: Signal): Promise<void> {
  if (owed[0]) {
    throw new LedgerError("drift", `DRIFT: an earlier attempt's effect ${owed[0].token} must be kept or cancelled first; nothing was cancelled`, { claims: owed });
  }
  if (!slot.budget) return;
  const name = JSON.stringify(slot.budget);
  const { budgets } = await readTask(life.bridge, life.ref.task, signal);
  const budget = budgets.find((other) => other.name === slot.budget);
  if (!budget) throw new LedgerError("not_found", `the task has no budget ${name}; nothing was cancelled`);
  const refund = held.budget === slot.budget ? held.amount : 0;
  const left = budget.limit - budget.reserved - budget.spent + refund;
  const amount = Number(slot.amount);
  if (amount > left) {
    const why = `${amount} does not fit budget ${name}, which would have ${Math.max(left, 0)} left without the effect to be replaced`;
    throw new LedgerError("over_budget", `OVER_BUDGET: ${why}; nothing was cancelled`);
  }
}

/** Makes a failure say that an effect was cancelled on the way. A tool's own error stays the same object, so that it can still be caught. */
export function afterCancelling(cancelled: Claim, error: unknown): unknown {
  const what = `${JSON.stringify(cancelled.intent.kind)} at ${JSON.stringify(cancelled.provider)} (token ${cancelled.token}) was cancelled`;
  if (error instanceof LedgerError) {
    const { code, message, claims, parked, cause } = error;
    return new LedgerError(code, `${what}, and then its replacement failed: ${message}`, { claims, parked, cause, cancelled });
  }
  if (error instanceof Error) {
    // These fail quietly on a frozen error, which must still reach the caller.
    Reflect.defineProperty(error, "cancelled", { value: cancelled, configurable: true });
    Reflect.set(error, "message", `${error.message} (before that, ${what})`);
  }
  return error;
}
