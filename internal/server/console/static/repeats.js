// Comparing a list's rows with what is on record. A list may be sent twice, or be sent again with a correction.

import { aFewAtOnce } from "./api.js";
import { findByToken } from "./claims.js";
import { storedReceipt } from "./receipt.js";
import { manualEvents, states } from "./record.js";
import { count, ownAmount, payload, stateOf, stateWords, timelineOf } from "./words.js";

/** @typedef {import("./bulk.js").Entry} Entry */

/**
 * An outcome means different things in different states, so a row that has been recorded must not reach the state that
 * its claim has gone on to. No claim goes back to IN_DOUBT. One that moves after this has another version.
 * @param {Context} context @param {Entry[]} entries Each whose claim has left IN_DOUBT may get `repeats` and `contradicts`.
 */
export async function compareWithRecord({ call, who, namespace }, entries) {
  /** @type {{entry: Entry, claim: Claim}[]} */
  const suspects = [];
  await aFewAtOnce(entries.filter((entry) => entry.outcome && !entry.problem), async (entry) => {
    const found = entry.claim ? { claim: entry.claim, namespace: who.namespace } : await findByToken(call, entry.token);
    if (found.claim && found.namespace === who.namespace && stateOf(found.claim) !== "IN_DOUBT") suspects.push({ entry, claim: found.claim });
  });
  await aFewAtOnce([...Map.groupBy(suspects, ({ claim }) => claim.task)], async ([task, ofTask]) => {
    const events = await manualEvents(call, task);
    for (const { entry, claim } of ofTask) {
      const own = events.filter((e) => e.claim?.token === claim.token && e.outcome);
      Object.assign(entry, { task, timeline: timelineOf(claim, namespace) }, compare(entry, claim, own));
    }
  });
}

/** @param {Entry} entry @param {Claim} claim @param {TaskEvent[]} events What people have stated of the claim. @returns {Pick<Entry, "repeats" | "contradicts">} */
function compare({ outcome, amount, receipt }, claim, events) {
  const stated = { token: claim.token, outcome: `OUTCOME_${outcome}`, amount: amount || undefined };
  const said = events.findLast((e) => states(e, stated));
  const repeats = said && `${said.actor} has already recorded this (${said.note}).`;
  const alike = events.filter((e) => e.outcome === stated.outcome);
  const latest = alike.at(-1);
  if (!latest) {
    const other = events.at(-1);
    if (other) return { contradicts: `This was settled as ${other.outcome?.replace("OUTCOME_", "")} by ${other.actor} (${other.note}), and is ${stateWords(claim)}. ${whatNow(outcome, claim)}` };
    return { contradicts: `It was settled without a person, and is ${stateWords(claim)}. ${whatNow(outcome, claim)}` };
  }
  const cure = outcome === "EXISTS" ? "To change it, choose Correct on its timeline." : "See its timeline.";
  const onRecord = alike.findLast((e) => e.payload)?.payload;
  if (receipt !== "" && !["text", "typed"].some((reading) => storedReceipt(receipt, reading) === onRecord)) {
    return { repeats, contradicts: [`${latest.actor} has settled this with `, onRecord ? ["another receipt, ", payload(onRecord)] : "no receipt", `. ${cure}`] };
  }
  if (states(latest, stated)) return { repeats };
  return { repeats, contradicts: `${latest.actor} has settled this with another amount, ${count(outcome === "EXISTS" ? ownAmount(latest.claim) : latest.fee)}. ${cure}` };
}

/** @param {string} outcome @param {Claim} claim */
function whatNow(outcome, claim) {
  const freed = outcome === "EXISTS" && ["VOID", "COMPENSATED"].includes(stateOf(claim));
  return freed ? "If it exists after all, a retry may have made a second one. See its timeline." : "See its timeline.";
}
