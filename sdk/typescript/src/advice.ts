import type { Claim } from "./claim.js";
import { dateOf, looksLikeDay } from "./dates.js";
import { Declined, type LedgerError } from "./errors.js";

const MAX_CLAIMS = 3;
const MAX_QUOTE = 120;

/** Words a failure for a model. It never shows a request or a receipt. */
export function advise(error: LedgerError): string | undefined {
  if (error.made) return adviseOnSwap(error.made, error);
  const advice = adviseOnCode(error);
  return advice && error.cancelled ? `The earlier ${describe(error.cancelled)} was cancelled, and is gone. ${advice}` : advice;
}

function adviseOnSwap(made: Claim, { code, claims }: LedgerError): string | undefined {
  const done = `Done: ${describe(made)} stands. Do not book it again.`;
  if (code === "kept") return `${done} But the provider will not undo ${describeAll(claims)}, so both stand. Tell the user.`;
  return code === "unresolved" ? `${done} The cancellation of ${describeAll(claims)} is still under way.` : undefined;
}

function adviseOnCode(error: LedgerError): string | undefined {
  const held = describeAll(error.claims);
  switch (error.code) {
    case "differs":
      if (error.claims.some(({ unfounded }) => unfounded)) return `Not done: ${held} already exists, but what it was for has changed. Amend or cancel it.`;
      return `Not done: ${held} already exists, with other details. Use that one, or cancel it before asking for this.`;
    case "conflict":
      if (error.claims.length === 0) return undefined;
      if (error.claims.every(({ state }) => state === "compensated" || state === "amended" || state === "cancelling")) {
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
    case "unmet":
      return `Not done: it needs ${error.claims.length > 0 ? held : "something"} that is not in place, or not confirmed yet. See to that first.`;
    case "unfounded":
      return `Not finished: ${held} was for something that has since been changed or cancelled. Amend or cancel it first.`;
    case "withheld":
      return "Not done: another action of this turn was refused. Deal with that first, then ask again if need be.";
    case "task_closed":
      return "This task has been closed. Do nothing more for it.";
    case "busy":
      return "Not done: another worker is on this step. Repeat this same request later.";
    case "not_performed": {
      const failed = error.claims.some(({ ended }) => ended) ? "the provider took the call, but it then failed" : "the call had no effect";
      const why = error.cause instanceof Declined ? `the provider declined (${quote(error.cause.message)})` : failed;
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

export function describe({ intent: { kind, subject, span }, provider, token }: Claim): string {
  const whose = subject ? ` for ${quote(subject)}` : "";
  const when = span ? ` from ${point(span.from)} to ${point(span.to)}` : "";
  return `${quote(kind)}${whose}${when} at ${quote(provider)} (token ${token})`;
}

function point(n: number | bigint): string {
  return looksLikeDay(n) ? `${n} (${dateOf(n)})` : String(n);
}

/** Keeps a name on one line, and visibly apart from the advice. */
function quote(text: string): string {
  return JSON.stringify(text.length > MAX_QUOTE ? `${text.slice(0, MAX_QUOTE)}...` : text);
}
