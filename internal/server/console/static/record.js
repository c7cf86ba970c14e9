// Sending a person's finding, and learning whether it is the one that stands.

import { call } from "./api.js";

/**
 * By token, the findings that this tab has sent and not seen confirmed. Any of them may have landed
 * after the event `before`. They outlast their dialog, since a person may close it and begin again.
 * @type {Map<string, {before: string, sent: Finding[]}>}
 */
const unconfirmed = new Map();

/**
 * @param {Finding} finding @param {string} actor The key's name.
 * @returns {Promise<{now: Claim, recorded: Finding | undefined}>} What is recorded may be an earlier send, or none.
 */
export async function sendFinding(finding, actor) {
  const sends = unconfirmed.get(finding.token) ?? { before: await lastEventId(finding.task), sent: [] };
  unconfirmed.set(finding.token, sends);
  sends.sent.push(finding);
  const [now] = (await call("Ledger/Settle", { findings: [finding] })).claims;
  const recorded = await lastRecorded(sends.sent, actor, sends.before);
  unconfirmed.delete(finding.token);
  return { now, recorded };
}

/** @param {string} task */
async function lastEventId(task) {
  const { events } = await call("Review/GetHistory", { task, newestFirst: true, limit: 1 });
  return events?.[0]?.id ?? "0";
}

/**
 * The ledger ignores a finding that comes too late, and answers with the claim as it is. That may be
 * the very state which the finding asked for, so only the history tells whose word stands.
 * @param {Finding[]} sent @param {string} actor @param {string} after
 * @returns {Promise<Finding | undefined>} The last of those sent that the history has.
 */
async function lastRecorded(sent, actor, after) {
  /** @param {TaskEvent} e @param {Finding} finding */
  function records(e, finding) {
    const amount = finding.outcome === "OUTCOME_EXISTS" ? e.claim?.amount : e.fee;
    const sameAmount = finding.amount === undefined || BigInt(finding.amount) === BigInt(amount ?? 0);
    const sameWords = e.actor === actor && e.note === finding.note && (e.payload ?? "") === (finding.receipt ?? "");
    return e.claim?.token === finding.token && e.outcome === finding.outcome && sameWords && sameAmount;
  }
  /** @type {TaskEvent[]} */
  const manual = [];
  /** @type {string | undefined} */
  let cursor = after;
  while (cursor) {
    /** @type {Responses["Review/GetHistory"]} */
    const page = await call("Review/GetHistory", { task: sent[0]?.task, cursor, limit: 1000 });
    manual.push(...(page.events ?? []).filter((e) => e.manual));
    cursor = page.nextCursor;
  }
  return sent.findLast((finding) => manual.some((e) => records(e, finding)));
}
