// Passes Stripe's events on to the ledger. They come late, twice and out of order, so an event only names an object, which is read afresh.
import type Stripe from "stripe";
import { isCode } from "../errors.js";
import type { Ledger } from "../ledger.js";
import { hasFailed, isOwnCancellation } from "./calls.js";
import { stillPaid } from "./cancel.js";
import { fromStripe } from "./units.js";

export async function passOn(stripe: Stripe, ledger: Ledger, { type, data }: Stripe.Event): Promise<void> {
  try {
    if (type === "payment_intent.canceled" || type === "payment_intent.succeeded") await paymentEnded(ledger, await stripe.paymentIntents.retrieve(data.object.id));
    if (type === "refund.created" || type === "refund.updated" || type === "refund.failed") await refundMoved(stripe, ledger, await stripe.refunds.retrieve(data.object.id));
    if (type === "charge.dispute.closed") await disputeClosed(stripe, ledger, await stripe.disputes.retrieve(data.object.id));
  } catch (error) {
    // Another ledger made it, or its task has shrunk to a tombstone.
    if (!isCode(error, "not_found", "task_closed")) throw error;
  }
}

async function paymentEnded(ledger: Ledger, payment: Stripe.PaymentIntent): Promise<void> {
  const { id, status, metadata: { slot_token: token, capture_token: captured } } = payment;
  if (!token) return;
  if (status === "canceled" && !isOwnCancellation(payment)) await ledger.report(token, "ended");
  if (status === "succeeded" && payment.capture_method === "manual" && !captured) {
    await ledger.record(token, "capture", { key: id, amount: fromStripe(payment.amount_received, payment.currency), receipt: { id }, releasesRest: true });
  }
}

async function refundMoved(stripe: Stripe, ledger: Ledger, refund: Stripe.Refund): Promise<void> {
  const { slot_token: cancelled, refund_token: own } = refund.metadata ?? {};
  const receipt = { id: refund.id, payment: typeof refund.payment_intent === "string" ? refund.payment_intent : "" };
  const failed = hasFailed(refund);
  if (cancelled) {
    // A later try, or a refund by hand, may have made up for it.
    if (failed && (await stillPaid(stripe, receipt.payment)) > 0) await ledger.report(cancelled, "undo_failed", { receipt, amount: fromStripe(refund.amount, refund.currency) });
  } else if (own) {
    if (failed) await ledger.report(own, "ended");
    else if (refund.status === "succeeded") await ledger.report(own, "confirmed", { receipt });
  } else if (receipt.payment) {
    const sale = (await stripe.paymentIntents.retrieve(receipt.payment)).metadata.slot_token;
    if (sale) await ledger.record(sale, "refund", { key: refund.id, amount: fromStripe(refund.amount, refund.currency), receipt, failed });
  }
}

/** A dispute that is lost has returned the money for good, as a refund does. */
async function disputeClosed(stripe: Stripe, ledger: Ledger, { id, status, amount, currency, payment_intent: payment }: Stripe.Dispute): Promise<void> {
  if (status !== "lost" || typeof payment !== "string") return;
  const sale = (await stripe.paymentIntents.retrieve(payment)).metadata.slot_token;
  if (sale) await ledger.record(sale, "refund", { key: id, amount: fromStripe(amount, currency), receipt: { id, payment, dispute: true } });
}
