// Comparing a caller's intents with those on record, whose names the ledger has normalized.
import type { Claim, Intent } from "./claim.js";
import { free } from "./dates.js";

/** Both sides go through this, so it need only erase the differences that the ledger erases. */
function fold(name = ""): string {
  return name
    .normalize("NFKC")
    .toLowerCase()
    .toUpperCase()
    .normalize("NFKC")
    .replace(/\p{White_Space}/gu, " ")
    .replace(/[\p{Cc}\p{Cf}\p{Default_Ignorable_Code_Point}]/gu, "")
    .replace(/\p{Dash}/gu, "-")
    .replace(/[‘’‛ʼ]/gu, "'")
    .replace(/ +/g, " ")
    .trim();
}

export function sameKind(a: Intent, b: Intent): boolean {
  return fold(a.kind) === fold(b.kind);
}

export function sameSlot(a: Intent, b: Intent): boolean {
  const bounds = ({ span }: Intent) => span && `${span.from},${span.to}`;
  return bounds(a) === bounds(b) && sameKind(a, b) && sameSubject(a, b);
}

export function sameSubject(a: Intent, b: Intent): boolean {
  return fold(a.subject) === fold(b.subject);
}

function overlapsButForSpan(a: Intent, b: Intent): boolean {
  const [one, other] = [fold(a.subject), fold(b.subject)];
  return sameKind(a, b) && (one === "" || other === "" || one === other);
}

export function overlap(a: Intent, b: Intent): boolean {
  const sharePoint = !a.span || !b.span || (a.span.from < b.span.to && b.span.from < a.span.to);
  return sharePoint && overlapsButForSpan(a, b);
}

/** Whether effects of the need's kind and subject together cover its span. */
export function covered(need: Intent, effects: readonly Claim[]): boolean {
  const fitting = effects.filter(({ intent }) => overlapsButForSpan(need, intent));
  return need.span ? free(need.span, fitting).length === 0 : fitting.length > 0;
}

export function describeIntent({ kind, subject, span }: Intent): string {
  const whose = subject ? ` for ${JSON.stringify(subject)}` : "";
  return `${JSON.stringify(kind)}${whose}${span ? ` over [${span.from}, ${span.to})` : ""}`;
}
