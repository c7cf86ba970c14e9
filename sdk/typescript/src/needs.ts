// How an effect names others: those that it needs, and the one that it follows.
import { type Claim, type Intent, wireIntent } from "./claim.js";
import { invalid } from "./errors.js";
import { getters } from "./getters.js";
import { text } from "./inputs.js";

/** An effect: its token, its claim, or what `perform` returned for it. */
export type EffectRef = string | Pick<Claim, "token"> | { claim: Pick<Claim, "token"> };

/** One effect, or all that overlap an intent, of which there must be at least one. */
export type Need = EffectRef | Intent;

/** In `after`: the refund, addition or capture with this key, of the sale in an intent's slot. */
export interface Keyed {
  sale: Intent;
  key: string;
}

export function tokenOf(field: string, effect: unknown): string {
  const { claim, token = claim?.token } = (typeof effect === "string" ? { token: effect } : (effect ?? {})) as { claim?: Claim | null; token?: unknown };
  if (token === undefined || token === "") throw invalid(`${field} must be an effect's token, its claim, or what perform returned`);
  return text(field, token);
}

export function wireNeeds(needs: readonly (Need | Keyed)[], field = "needs") {
  if (!Array.isArray(needs)) throw invalid(`${field} must be an array`);
  return needs.map((need) => {
    if (isIntent(need)) return { intent: wireIntent(need) };
    if (!isKeyed(need)) return { token: tokenOf(`each of ${field} that is not an intent`, need) };
    if (!need.key) throw invalid(`the key in ${field} is empty`); // It would pass on the sale alone.
    return { intent: wireIntent(need.sale), key: text("key", need.key) };
  });
}

/** A claim has a `sale` too, which is a token. */
function isKeyed(need: unknown): need is Keyed {
  return typeof need === "object" && need !== null && "sale" in need && isIntent(need.sale);
}

export function isIntent(need: unknown): need is Intent {
  return typeof need === "object" && need !== null && "kind" in need;
}

/** What an amount or a request may be worked out from. */
export interface Basis {
  /** The effects that the call needs, oldest first, with their actual amounts. */
  readonly needs: readonly Claim[];
  /** The sum of their amounts. Reading it throws if one is unknown, or if they are of different budgets or currencies. */
  readonly total: number;
  /** For a replacement: what was given back of the effects that it replaces. With a purpose, the ledger subtracts it. */
  readonly refunded: number;
}

/** What the ledger shows for a Basis. */
export interface Shown {
  needs: readonly Claim[];
  refunded: number;
}

export function basisOf(shown: () => Shown): Basis {
  return withBasis(shown, {});
}

const withBasis = getters({
  needs: (shown: () => Shown) => needsIn(shown()),
  refunded: (shown: () => Shown) => shown().refunded,
  total: (shown: () => Shown) => totalOf(needsIn(shown())),
});

export function needsIn({ needs }: Shown): Shown["needs"] {
  if (needs.every(({ token }) => token)) return needs;
  throw invalid("observe-only mode cannot show the needs: the ledger has no record of one, or did not answer");
}

export function totalOf(needs: Shown["needs"]): number {
  const priced = needs.filter(({ amount }) => amount !== 0);
  const unknown = priced.find(({ amount }) => Number.isNaN(amount));
  if (unknown) throw invalid(`the needs have no total, because the amount of ${unknown.token} is unknown`);
  const units = { budgets: priced.map(({ budget }) => budget), currencies: priced.flatMap(({ currency }) => currency || []) };
  for (const [unit, all] of Object.entries(units)) {
    const names = [...new Set(all)];
    if (names.length > 1) throw invalid(`the needs have no total, because they are of the ${unit} ${JSON.stringify(names)}: pay for each with a call of its own`);
  }
  return priced.reduce((sum, { amount }) => sum + amount, 0);
}
