// How an effect names others: those that it needs, and the one that it follows.
import { type Claim, type Intent, wireIntent } from "./claim.js";
import { invalid, type LedgerError } from "./errors.js";
import { text } from "./inputs.js";

/** An effect: its token, its claim, or what `perform` returned for it. */
export type EffectRef = string | Pick<Claim, "token"> | { claim: Pick<Claim, "token"> };

/** One effect, or all that overlap an intent, of which there must be at least one. */
export type Need = EffectRef | Intent;

export function tokenOf(field: string, effect: unknown): string {
  const { claim, token = claim?.token } = (typeof effect === "string" ? { token: effect } : (effect ?? {})) as { claim?: Claim | null; token?: unknown };
  if (token === undefined || token === "") throw invalid(`${field} must be an effect's token, its claim, or what perform returned`);
  return text(field, token);
}

export function wireNeeds(needs: readonly Need[]) {
  if (!Array.isArray(needs)) throw invalid("needs must be an array");
  return needs.map((need) => (isIntent(need) ? { intent: wireIntent(need) } : { token: tokenOf("each of needs that is not an intent", need) }));
}

export function isIntent(need: unknown): need is Intent {
  return typeof need === "object" && need !== null && "kind" in need;
}

/** Whether a refusal is over a needed effect that may yet become final. */
export function mayBeMet({ code, claims }: LedgerError): boolean {
  return code === "unmet" && claims.some(({ state }) => state === "claimed" || state === "in_doubt" || state === "found" || state === "committed");
}
