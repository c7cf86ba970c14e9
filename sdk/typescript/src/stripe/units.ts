// The ledger counts in the minor units of ISO 4217. Stripe counts three currencies in others.
import { invalid } from "../errors.js";

/** So many of Stripe's units make so many of the ledger's. */
const RATES = new Map<string, readonly [number, number]>([["isk", [100, 1]], ["ugx", [100, 1]], ["mga", [1, 100]]]);

export function toStripe(amount: number, currency: string): number {
  const [atStripe, inLedger] = RATES.get(currency) ?? [1, 1];
  return whole((amount * atStripe) / inLedger, currency);
}

export function fromStripe(amount: number, currency: string): number {
  const [atStripe, inLedger] = RATES.get(currency) ?? [1, 1];
  return whole((amount * inLedger) / atStripe, currency);
}

function whole(amount: number, currency: string): number {
  if (!Number.isInteger(amount)) throw invalid(`Stripe moves only whole ${currency.toUpperCase()}, so round the amount`);
  return amount;
}
