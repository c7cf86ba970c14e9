// Cards on Stripe's official library. It is tested against a local server that follows Stripe's documentation, and has never met Stripe itself.
import type Stripe from "stripe";
import { idempotentCheck } from "../checks.js";
import type { Claim } from "../claim.js";
import type { Grant } from "../effect.js";
import { Declined, Throttled } from "../errors.js";
import { orderOf } from "../grant.js";
import type { Ledger } from "../ledger.js";
import type { CancelFinding, CheckFinding, Provider } from "../provider.js";
import { type Made, planned, type StripeReceipt } from "./calls.js";
import { cancel } from "./cancel.js";
import { passOn } from "./webhooks.js";

export type { StripeReceipt };

export interface StripeOptions {
  /** Default "stripe". Use one name for each account, since keys are an account's own. */
  name?: string;
  /** How long Stripe remembers a key. Default: 24 hours. */
  keyLifetimeMs?: number;
}

/** One Stripe account as a provider. */
export class StripeProvider implements Provider<unknown, StripeReceipt> {
  readonly name: string;
  readonly kind = "idempotent";
  /** Stripe allows 20 searches a second. */
  readonly maxChecksPerSecond = 15;
  readonly #stripe: Stripe;
  readonly #repeatOrSearch;

  constructor(stripe: Stripe, { name = "stripe", keyLifetimeMs = 24 * 3_600_000 }: StripeOptions = {}) {
    this.name = name;
    this.#stripe = stripe;
    this.#repeatOrSearch = idempotentCheck<unknown, StripeReceipt>({
      keyLifetimeMs,
      repeat: (_, grant) => planned(stripe, grant).send(grant.token).catch(throttled),
      isStoredDecline: (error) => error instanceof Declined,
      // The index lags, and a stored 500 may be completed at any time, so only a hit means anything.
      search: async (claim) => [(await planned(stripe, orderOf(claim, claim.request)).find(claim.token).catch(throttled)) ?? []].flat(),
    });
  }

  /**
   * Makes the Stripe call that the grant's purpose says. The request of a charge or a hold has the
   * PaymentIntent's parameters, such as `{ payment_method: "pm_1" }`.
   */
  readonly send = async (grant: Grant): Promise<Made> => {
    const call = planned(this.#stripe, grant);
    return call.send(await grant.readToken());
  };

  readonly check = (claim: Claim, signal: AbortSignal): Promise<CheckFinding<StripeReceipt>> =>
    this.#repeatOrSearch(claim, signal).catch((error: unknown) => {
      if (!(error instanceof Declined)) throw error;
      return { outcome: claim.pending ? "ended" : "barred" };
    });

  readonly cancel = (claim: Claim): Promise<CancelFinding> => cancel(this.#stripe, claim).catch(throttled);

  /**
   * Tells the ledger of a lapsed hold, of a capture or a refund by hand, and of how a refund has ended. `body` is the
   * raw one, and `signature` the Stripe-Signature header. If this throws, answer with an error, and Stripe sends it again.
   */
  async webhook(ledger: Ledger, body: string | Uint8Array, signature: string, secret: string): Promise<void> {
    await passOn(this.#stripe, ledger, await this.#stripe.webhooks.constructEventAsync(Buffer.from(body), signature, secret));
  }
}

function throttled(cause: unknown): never {
  throw (cause as { type?: string }).type === "StripeRateLimitError" ? new Throttled("Stripe has asked for fewer requests", { cause }) : cause;
}
