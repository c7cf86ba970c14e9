import type { Claim } from "./claim.js";
import { dateOf } from "./dates.js";
import { Declined, type LedgerError } from "./errors.js";

const MAX_CLAIMS = 3;
const MAX_QUOTE = 120;

/** Words a failure for a model. It never shows a request or a receipt. */
export function advise(error: LedgerError): string | undefined {
  const advice = adviseOnCode(error);
  return advice && error.cancelled ? `The earlier ${describe(error.cancelled)} was cancelled, and is gone. ${advice}` : advice;
}

function adviseOnCode(error: LedgerError): string | undefined {
  const held = describeAll(error.claims);
  switch (error.code) {
    case "differs":
      return `Not done: ${held} already exists, with other details. Use that one, or cancel it before asking for this.`;
    case "conflict":
      if (error.claims.length === 0) return undefined;
      if (error.claims.every(({ state }) => state === "compensated" || state === "cancelling")) {
        return `Not done: someone else has already changed ${held}. ${whatStands(error)} Do not book another; tell the user.`;
      }
      return `Not done: it overlaps ${held}. Use what exists, ask only for the part that is not covered, or cancel it first.`;
    case "drift":
      return `Not done: an earlier try already made ${held}. Keep or cancel that before going on.`;
    case "unresolved":
      return `Not confirmed: the outcome of ${held} is not known yet. Do not arrange a substitute. ${
        error.parked ? "Tell the user that a person must check with the provider." : "Repeat this same request later."
      }`;
    case "over_budget":
      return `Not done: ${quote(error.message)}. Choose something cheaper, or ask the user for more budget.`;
    case "kept":
      return `Not cancelled: the provider will not undo ${held}. It stands, so plan around it.`;
    case "undone":
      return `This was done earlier, but ${held} has since been cancelled, so the earlier result no longer holds. ${whatStands(error)} Do not pay for or confirm what was cancelled, and do not book it again unless the user asks.`;
    case "task_closed":
      return "This task has been closed. Do nothing more for it.";
    case "busy":
      return "Not done: another worker is on this step. Repeat this same request later.";
    case "not_performed": {
      const why = error.cause instanceof Declined ? `the provider declined (${quote(error.cause.message)})` : "the call had no effect";
      return `Not done: ${why}. It is safe to try again, or to choose something else.`;
    }
    default:
      return undefined;
  }
}

function whatStands({ standing }: LedgerError): string {
  return standing.length > 0 ? `What stands now is ${describeAll(standing)}.` : "Nothing stands in its place.";
}

function describeAll(claims: readonly Claim[]): string {
  const more = claims.length > MAX_CLAIMS ? ` and ${claims.length - MAX_CLAIMS} more` : "";
  return claims.slice(0, MAX_CLAIMS).map(describe).join(", ") + more || "an earlier call";
}

function describe({ intent: { kind, subject, span }, provider, token }: Claim): string {
  const whose = subject ? ` for ${quote(subject)}` : "";
  const when = span ? ` from ${point(span.from)} to ${point(span.to)}` : "";
  return `${quote(kind)}${whose}${when} at ${quote(provider)} (token ${token})`;
}

/** The ledger does not know a span's unit. Numbers that would be days of 2000 to 2099 are shown as both. */
function point(n: number | bigint): string {
  const isDay = n >= 10_957 && n < 47_482;
  return isDay ? `${n} (${dateOf(n)})` : String(n);
}

/** Keeps a name on one line, and visibly apart from the advice. */
function quote(text: string): string {
  return JSON.stringify(text.length > MAX_QUOTE ? `${text.slice(0, MAX_QUOTE)}...` : text);
}
