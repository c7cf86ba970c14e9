// What a model is told of the failures that only this process knows of. The ledger words all of its own refusals.
import type { Claim } from "./claim.js";

const CHARACTERS_SHOWN = 160;

export const ADVICE = {
  notPerformed: "Not done: the provider did not carry it out. It is safe to try again, here or elsewhere.",
  parked: "Nobody can tell yet whether the actions below happened. Do not try an alternative; tell the user.",
  made: "Before that failure, what is below was done, and it stands. Do not try an alternative; ask for the same again, or tell the user.",
  swapKept: "The new one was made, but the provider will not undo the old one, so both stand. Tell the user.",
  swapUnresolved: "The new one was made, and the old one, below, is still being cancelled. Do not book again.",
  withheld: "Not done: another action of this turn was refused. Deal with that first, then ask again if need be.",
  awaitsAnswer: "Not done: another call of this turn had yet to be answered. Read that answer, and ask for this again if it should still be done.",
  awaitsApproval: "Not done yet: another action of this turn awaits an approval. If that is given, this is done too, and its answer comes with that one's.",
  guardAhead: "Not done: another action must go first, and is still under way or awaits its approval. Ask again once that has its answer.",
  cutOff: "Not finished: that agent was stopped before it had ended its work.",
  secondWish: "Not done: this run has already asked for something else for the same need. That stands, and is below.",
  partlyApproved: "Not done: another action of this turn has not been approved along with it. Ask again for all that is still wanted.",
  unknownApproval: "Not done: this approval is not on record, so no action that waited for it was done either. Ask again for all that is still wanted.",
  pending: "The provider has yet to confirm this. Do not repeat it, and do not call it done.",
  unfounded: "Not finished: what is below was for something that has now gone. Cancel it, amend it, or keep it and name what it is for now.",
};

export function listing(headline: string, claims: readonly Claim[]): string {
  return [headline, ...claims.slice(0, 5).map((claim) => `- ${describe(claim)}`)].join("\n");
}

/** One line about a claim. Only some of the ledger's answers have a summary. */
export function describe({ summary, intent, token }: Claim): string {
  return summary || `${data(intent.kind)}, token ${token}`;
}

/** Others' text can neither close its tag nor start a line, so it cannot pass for ours. */
export function data(text: string): string {
  const shown = Array.from(text).slice(0, CHARACTERS_SHOWN).join("");
  return `<data>${shown.replace(/[\p{Cc}\u2028\u2029]/gu, " ").replaceAll("<", "[").replaceAll(">", "]")}</data>`;
}
