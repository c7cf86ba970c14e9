// What a model is told of a refusal. test/conformance/advice.json holds every SDK to the same words.
import { bullets, claimLine, data, DATA_NOTICE, intentLine, LINES_SHOWN } from "./briefing.js";
import { type Claim, type ClaimState, wireIntent, wireOf } from "./claim.js";
import { Declined, type ErrorCode, type LedgerError } from "./errors.js";

const MEND_UNFOUNDED = "Cancel it, amend it, or keep it and name what it is for now.";

const HEADLINES: Partial<Record<ErrorCode, (error: LedgerError) => string>> = {
  busy: () => "Not done: another run is working on this step. Leave it to that run.",
  conflict,
  differs: ({ claims }) =>
    claims.some(({ unfounded }) => unfounded)
      ? `Not done: what is below already stands, but something that it was for has gone. ${MEND_UNFOUNDED}`
      : "Not done: this need is already met in another way, below. Keep that, or cancel it and ask again.",
  drift: () => "Not done: an earlier run already did what is below. Keep or cancel each, then ask again if need be.",
  kept: ({ made }) =>
    made
      ? "The new one was made, but the provider will not undo the old one, so both stand. Tell the user."
      : "Not cancelled: the provider will not undo what is below. Plan around it.",
  not_performed: notPerformed,
  over_budget: ({ message }) => `Not done: it is over the budget. Choose something cheaper, or cancel something else. ${data(message)}`,
  task_closed: () => "This task has been closed. Do nothing more for it.",
  undone: () => "This was done once, but what is below has since been cancelled. Ask the user before doing it again.",
  unfounded: () => `Not finished: what is below was for something that has now gone. ${MEND_UNFOUNDED}`,
  unmet,
  unresolved,
  withheld: () => "Not done: another action of this turn was refused. Deal with that first, then ask again if need be.",
};

/** It shows the start of the requests and receipts in the way. */
export function advise(error: LedgerError): string | undefined {
  const headline = HEADLINES[error.code]?.(error);
  if (headline === undefined) return undefined;
  const standing = error.made ? [error.made] : error.standing.slice(0, LINES_SHOWN);
  const lines = [headline, ...bullets(error.claims.map(describe)), ...standing.map((claim) => `This stands now: ${describe(claim)}`)];
  if (error.cancelled) lines.push(`This was cancelled to make room, and no longer stands: ${describe(error.cancelled)}`);
  const text = lines.join("\n");
  return text.includes("<data>") ? `${text}\n${DATA_NOTICE}` : text;
}

/** One line about a claim, for a model. */
export function describe(claim: Claim): string {
  const wire = wireOf(claim);
  return wire ? claimLine(wire, claim.state.replace("_", " ")) : `token ${claim.token}`;
}

function conflict({ claims }: LedgerError): string {
  if (anyIn(claims, "cancelling", "compensated", "amended")) return "Not done: another request has already changed what is below. Do not book again; tell the user.";
  if (claims.some(({ pending }) => pending)) return "Not done: it conflicts with what is below, which its provider has yet to confirm. Try again later.";
  return "Not done: it conflicts with what is below. Ask only for what that leaves open, or cancel it first.";
}

function notPerformed({ cause }: LedgerError): string {
  const headline = "Not done: the provider did not carry it out. It is safe to try again, here or elsewhere.";
  // Only a decline's words were written to be shown. Other errors may hold URLs or keys.
  return cause instanceof Declined && cause.message ? `${headline} Its reason: ${data(cause.message)}` : headline;
}

function unmet({ claims, missing, message }: LedgerError): string {
  if (missing) return `Not finished: this is still to be done: ${intentLine(wireIntent(missing))}`;
  if (claims.length === 0) return `Not done: something else must be done first. ${data(message)}`; // The ledger's message names the kind.
  const mayPass = claims.some(({ pending }) => pending) || anyIn(claims, "claimed", "in_doubt", "found");
  if (mayPass) return "Not done: it needs what is below, which is not confirmed yet. Try again later.";
  if (claims.some(({ disputed }) => disputed)) return "Not done: it needs what is below, part of which may have failed. Tell the user.";
  return "Not done: it needs what is below, which no longer stands. Name what stands now, or book that first.";
}

function unresolved({ made, parked }: LedgerError): string {
  if (made) return "The new one was made, and the old one, below, is still being cancelled. Do not book again.";
  if (parked) return "Nobody can tell yet whether the actions below happened. Do not try an alternative; tell the user.";
  return "The outcome of the actions below is not known yet. Do not try an alternative; try again later.";
}

function anyIn(claims: readonly Claim[], ...states: ClaimState[]): boolean {
  return claims.some(({ state }) => states.includes(state));
}
