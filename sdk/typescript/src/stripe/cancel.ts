// Undoes a whole sale: it releases what is held, and refunds what is paid.
import { randomUUID } from "node:crypto";
import type Stripe from "stripe";
import type { Claim } from "../claim.js";
import type { CancelFinding } from "../provider.js";
import { hasFailed, paymentOf, refundsOf, release } from "./calls.js";
import { fromStripe } from "./units.js";

type Outcome = "cancelled" | "kept" | "unknown";

export async function cancel(stripe: Stripe, claim: Claim): Promise<CancelFinding> {
  const payments = [...new Set([...claim.amended, claim].map(paymentOf).filter(Boolean))];
  for (const payment of payments) {
    const outcome = await undo(stripe, claim, payment).catch(outcomeOfRefusal);
    if (outcome === "kept" && payment !== payments[0]) {
      const paid = await Promise.all(payments.map((id) => stillPaid(stripe, id))); // The earlier ones have gone back.
      const left = paid.reduce((sum, each) => sum + each) - lostInDisputes(claim);
      return left > 0 ? { outcome, amount: left } : { outcome: "cancelled" };
    }
    if (outcome !== "cancelled") return { outcome };
  }
  return { outcome: payments.length > 0 || claim.amount === 0 ? "cancelled" : "unknown" };
}

/** What a payment has taken, less its refunds that have not failed. */
export async function stillPaid(stripe: Stripe, id: string): Promise<number> {
  const { amount_received: taken, currency } = await stripe.paymentIntents.retrieve(id);
  const returned = (await refundsOf(stripe, id)).reduce((sum, refund) => sum + (hasFailed(refund) ? 0 : refund.amount), 0);
  return fromStripe(taken - returned, currency);
}

/** Those that the ledger has on record. Stripe does not count them among a payment's refunds. */
function lostInDisputes(claim: Claim): number {
  return [...claim.amended, claim].reduce((sum, part) => sum + (part.purpose === "refund" && /^d[pu]_/.test(part.key) ? part.ownAmount : 0), 0);
}

function outcomeOfRefusal(error: unknown): Outcome {
  const { code } = error as { code?: string };
  if (code === "charge_disputed") return "kept";
  if (code === "charge_already_refunded") return "unknown"; // Someone else's refund may be pending, and the next look will show how it ends.
  throw error;
}

/** Looks first, since a part may have been refunded before, and a pending refund may yet fail. */
async function undo(stripe: Stripe, { token, failedCancels }: Claim, id: string): Promise<Outcome> {
  const { status, amount_received: paid } = await release(stripe, id);
  if (status !== "succeeded" && status !== "canceled") return "unknown";
  const refunds = await refundsOf(stripe, id);
  const returned = refunds.reduce((sum, refund) => sum + (refund.status === "succeeded" ? refund.amount : 0), 0);
  if (returned >= paid) return "cancelled";
  if (refunds.some((refund) => refund.status === "pending" || refund.status === "requires_action")) return "unknown";
  // A failure that the ledger has counted is of an earlier cancellation, which this one tries again.
  if (refunds.filter((refund) => hasFailed(refund) && refund.metadata?.slot_token === token).length > failedCancels) return "kept";
  // With no amount Stripe refunds what is left, so this can never return too much. So each try has a key of
  // its own. Under one key Stripe would answer all with the first one's error, for a day.
  const refund = await stripe.refunds.create({ payment_intent: id, metadata: { slot_token: token } }, { idempotencyKey: `${token}-refund-${randomUUID()}` });
  if (hasFailed(refund)) return "kept";
  return refund.status === "succeeded" && returned + refund.amount >= paid ? "cancelled" : "unknown";
}
