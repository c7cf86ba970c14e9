// The Stripe call for each purpose: how to send it under a token, and how to find it once its key has expired.
// A call is worked out from its claim alone, so a check in another process, or in Python, repeats exactly the same one.
import type Stripe from "stripe";
import type { Amended } from "../claim.js";
import type { Order } from "../effect.js";
import { Declined, invalid } from "../errors.js";
import { Confirmed, Pending } from "../pending.js";
import { toStripe } from "./units.js";

/** Names a PaymentIntent, or a Refund and its `payment`. The id is empty if there was nothing left to charge. */
export interface StripeReceipt {
  id: string;
  payment?: string;
}

export type Made = StripeReceipt | Pending<StripeReceipt> | Confirmed<StripeReceipt>;

/** Each function throws Declined only if the call has not acted, and never will. */
export interface Call {
  send(token: string): Promise<Made>;
  find(token: string): Promise<Made | undefined>;
}

type Params = Stripe.PaymentIntentCreateParams;

const UNPAID = ["requires_payment_method", "requires_confirmation", "requires_action"];
/** These depend on the parameters alone, so no send of the same request can have acted. */
const BAD_PARAMETERS = /^(parameter_|amount_too_small|amount_too_large)/;

/** Throws `invalid` for what Stripe cannot do. It reads no token, so the claim is then void. */
export function planned(stripe: Stripe, order: Order): Call {
  const { purpose, amount, currency, amended: [sale] } = order;
  if (purpose === "charge" || purpose === "hold") return opening(stripe, order);
  if (!purpose || purpose === "book" || !sale) throw invalid('a call to Stripe needs a purpose: "charge", "hold", or one that follows those up');
  if (purpose === "capture" && order.held > 0 && !order.releasesRest) throw invalid("Stripe gives up the rest of a hold when it captures a part, so give releasesRest: true");
  if (purpose === "release" || (purpose === "capture" && amount === 0)) {
    return releasing(stripe, paymentOf(sale), sale.purpose !== "hold" || order.amended.some((part) => part.purpose === "capture" && !part.failed));
  }
  const units = toStripe(Math.abs(amount), currency);
  if (purpose === "capture") return capturing(stripe, paymentOf(sale), units);
  if (purpose === "add" && amount >= 0) return adding(stripe, paramsOf(sale.request), units, currency);
  return refunding(stripe, paymentWith(order.amended, Math.abs(amount)), units);
}

function opening(stripe: Stripe, { purpose, request, amount, currency, refunded }: Order): Call {
  const params = paramsOf(request);
  if (amount === 0 && refunded === 0 && params.amount) throw invalid("this call has no amount. Give it in the amount option, and not in the request");
  const holds = purpose === "hold";
  return paying(stripe, { ...params, amount: toStripe(amount, currency), currency, ...(holds && { capture_method: "manual" }) }, holds);
}

/** Charges the first payment's card, without that one's hold, fee or fixed transfer. */
function adding(stripe: Stripe, first: Partial<Params>, amount: number, currency: string): Call {
  const transfer = first.transfer_data && { ...first.transfer_data, amount: undefined };
  return paying(stripe, { ...first, capture_method: undefined, application_fee_amount: undefined, transfer_data: transfer, amount, currency }, false);
}

function paramsOf(request: unknown): Partial<Params> {
  if (typeof request === "object" && request !== null && "payment_method" in request) return request as Partial<Params>;
  throw invalid('the request of a charge or a hold must be its parameters, such as { payment_method: "pm_1" }');
}

/** The PaymentIntent that a part acted on, or "". A person who settles a claim may type the bare id. */
export function paymentOf({ receipt }: Pick<Amended, "receipt">): string {
  const { id = "", payment = id } = (typeof receipt === "string" ? { id: receipt } : (receipt ?? {})) as Partial<StripeReceipt>;
  return payment.startsWith("re_") ? "" : payment;
}

/** A rise in price is a PaymentIntent of its own, and a refund comes from just one: the first that has enough. */
function paymentWith(parts: readonly Amended[], amount: number): string {
  const left = new Map<string, number>();
  for (const part of parts.filter(({ failed, purpose }) => !failed && purpose !== "hold" && purpose !== "release")) {
    const payment = paymentOf(part) || paymentOf(parts[0] ?? part);
    left.set(payment, (left.get(payment) ?? 0) + (part.purpose === "refund" ? -part.ownAmount : part.ownAmount));
  }
  const [enough] = [...left].find(([, paid]) => paid >= amount) ?? [];
  if (enough) return enough;
  throw invalid(`no one payment of this sale has ${amount} left. Refund it in parts: ${JSON.stringify(Object.fromEntries(left))}`);
}

/**
 * Sends under the token, and declines only on an answer that holds for every such send. A 429 or a 401 does not: Stripe
 * gives those before it looks at the key, and its library resends by itself after a broken connection.
 */
async function once<T>(token: string, send: (options: Stripe.RequestOptions) => Promise<T>): Promise<T> {
  try {
    return await send({ idempotencyKey: token, maxNetworkRetries: 0 });
  } catch (cause) {
    const { type, code = "", param, statusCode, headers } = cause as Partial<Stripe.errors.StripeError>;
    if (type === "StripeCardError") throw new Declined(`the card was declined (${code})`, { cause }); // Stripe stores this under the key.
    // Some 400s are stored and some are not. Only a replay, which the check will get, tells which.
    // One that names a parameter is about the request itself, and a send that had acted would have been replayed.
    const isFinal = type === "StripeInvalidRequestError" && (headers?.["idempotent-replayed"] !== undefined || Boolean(param) || BAD_PARAMETERS.test(code));
    throw isFinal ? new Declined(`Stripe refused the request (${code || String(statusCode)})`, { cause }) : cause;
  }
}

function paying(stripe: Stripe, params: Params, holds: boolean): Call {
  const metadata = Object.entries(params.metadata ?? {});
  if (metadata.length > 47 || metadata.some(([key, value]) => key.length > 40 || Array.from(String(value)).length > 500)) {
    throw invalid("a payment's metadata can have 47 keys of 40 characters, with values of 500");
  }
  if (!params.currency) throw invalid("a call to Stripe needs a currency");
  // Earlier refunds have used up the price.
  if (params.amount === 0) return { send: () => Promise.resolve({ id: "" }), find: () => Promise.resolve({ id: "" }) };

  /** A replay shows a payment as it first was, and a search lags, so one that has not succeeded is read afresh. */
  async function receiptOf({ id, status }: Stripe.PaymentIntent, failure = "the payment failed"): Promise<StripeReceipt> {
    if (status !== "succeeded") ({ status } = await stripe.paymentIntents.retrieve(id));
    const onlyHeld = status === "requires_capture" && !holds;
    // Once it is cancelled, nothing can confirm it.
    if (onlyHeld || UNPAID.includes(status)) ({ status } = await cancelPayment(stripe, id));
    if (status === "canceled") throw new Declined(onlyHeld ? 'the request only holds the card, so give it the purpose "hold" or leave out its capture_method' : failure);
    if (status !== "succeeded" && status !== "requires_capture") throw new Error(`payment ${id} is ${status}`); // In doubt, until a check sees it end.
    return { id };
  }

  return {
    async send(token) {
      // Without a list of types, confirming needs a return URL.
      const whole: Params = { allowed_payment_method_types: ["card"], ...params, confirm: true, error_on_requires_action: true, metadata: { ...params.metadata, slot_token: token } };
      return once(token, (options) => stripe.paymentIntents.create(whole, options)).then(receiptOf, (error: unknown) => {
        // A declined payment stays, and its customer could still confirm it.
        const declined = error instanceof Declined && (error.cause as Stripe.errors.StripeError).payment_intent;
        if (!declined) throw error;
        return receiptOf(declined, error.message);
      });
    },
    async find(token) {
      const [hit] = (await stripe.paymentIntents.search({ query: `metadata['slot_token']:'${token}'` })).data;
      return hit && receiptOf(hit);
    },
  };
}

function capturing(stripe: Stripe, id: string, amount: number): Call {
  /** A hold is captured only once, so one that has ended in another way bars this call. */
  async function find(token: string) {
    const { status, metadata } = await stripe.paymentIntents.retrieve(id);
    if (status === "succeeded" && metadata.capture_token === token) return { id };
    if (status === "succeeded" || status === "canceled") throw new Declined("the hold has lapsed, or someone else has captured or released it");
    return undefined;
  }

  async function send(token: string) {
    await once(token, (options) => stripe.paymentIntents.capture(id, { amount_to_capture: amount, metadata: { capture_token: token } }, options));
    const receipt = await find(token);
    if (!receipt) throw new Error(`the capture of ${id} has not ended`);
    return receipt;
  }

  return { send, find };
}

/** It needs no key, since a second release changes nothing. `isPaid` is what the ledger knows. */
function releasing(stripe: Stripe, id: string, isPaid: boolean): Call {
  function receiptOf({ status }: Stripe.PaymentIntent): StripeReceipt {
    if (status !== "canceled" && !isPaid) throw new Declined("someone else has captured the hold");
    return { id };
  }
  return {
    send: () => release(stripe, id).then(receiptOf),
    find: () => stripe.paymentIntents.retrieve(id).then((payment) => (payment.status === "requires_capture" ? undefined : receiptOf(payment))),
  };
}

export async function release(stripe: Stripe, id: string): Promise<Stripe.PaymentIntent> {
  const payment = await stripe.paymentIntents.retrieve(id);
  return payment.status === "requires_capture" ? cancelPayment(stripe, id) : payment;
}

async function cancelPayment(stripe: Stripe, id: string): Promise<Stripe.PaymentIntent> {
  await stripe.paymentIntents.update(id, { metadata: { cancelled_by_ledger: "true" } });
  return stripe.paymentIntents.cancel(id, { cancellation_reason: "abandoned" });
}

export function isOwnCancellation(payment: Stripe.PaymentIntent): boolean {
  return payment.cancellation_reason === "abandoned" && "cancelled_by_ledger" in payment.metadata;
}

function refunding(stripe: Stripe, payment: string, amount: number): Call {
  function receiptOf(refund: Stripe.Refund): Made {
    if (hasFailed(refund)) throw new Declined("the refund failed");
    const receipt = { id: refund.id, payment };
    return refund.status === "succeeded" ? new Confirmed(receipt) : new Pending(receipt);
  }

  return {
    async send(token) {
      const { id } = await once(token, (options) => stripe.refunds.create({ payment_intent: payment, amount, metadata: { refund_token: token } }, options));
      return receiptOf(await stripe.refunds.retrieve(id)); // A replay may show one that has failed since.
    },
    async find(token) {
      const own = (await refundsOf(stripe, payment)).find(({ metadata }) => metadata?.refund_token === token);
      return own && receiptOf(own);
    },
  };
}

export function refundsOf(stripe: Stripe, payment: string): Promise<Stripe.Refund[]> {
  return stripe.refunds.list({ payment_intent: payment, limit: 100 }).autoPagingToArray({ limit: 10_000 });
}

export function hasFailed({ status }: Stripe.Refund): boolean {
  return status === "failed" || status === "canceled";
}
