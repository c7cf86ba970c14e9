// Sending a person's finding, and learning whether it is the one that stands.

import { keyOf } from "./claims.js";
import { historyPages } from "./pages.js";
import { ownAmount } from "./words.js";

/**
 * By namespace and claim, the findings that this tab has sent and not seen confirmed. Any of them may have landed
 * after the event `before`. They outlast their dialog, since a person may close it and begin again.
 * @type {Map<string, {before: string, sent: Finding[]}>}
 */
const unconfirmed = new Map();

/**
 * The ledger ignores a finding that comes too late, and answers with the claim as it is. That may be
 * the very state which the finding asked for, so only the history tells whose word stands.
 * @param {Finding} finding @param {Context} context
 * @returns {Promise<{now: Claim, recorded: Finding | undefined}>} What is recorded may be an earlier send, or none.
 */
export async function sendFinding(finding, { call, who }) {
  const key = `${who.namespace} ${keyOf(finding)}`;
  const sends = unconfirmed.get(key) ?? { before: await lastEventId(call, finding.task), sent: [] };
  unconfirmed.set(key, sends);
  sends.sent.push(finding);
  const [now] = (await call("Ledger/Settle", { findings: [finding] })).claims;
  const events = await manualEvents(call, finding.task, sends.before);
  const recorded = sends.sent.findLast((sent) => events.some((e) => e.actor === who.name && e.note === sent.note && states(e, sent) && (e.payload ?? "") === (sent.receipt ?? "")));
  unconfirmed.delete(key);
  return { now, recorded };
}

/** @param {Call} call @param {string} task */
async function lastEventId(call, task) {
  const { events } = await call("Review/GetHistory", { task, newestFirst: true, limit: 1 });
  return events?.[0]?.id ?? "0";
}

/** What people have stated in a task. @param {Call} call @param {string} task @param {string} [after] An event's id. */
export async function manualEvents(call, task, after) {
  /** @type {TaskEvent[]} */
  const manual = [];
  for await (const { events = [] } of historyPages(call, { task, cursor: after })) manual.push(...events.filter((e) => e.manual));
  return manual;
}

/** Whether an event gives a claim this outcome, and this amount if there is one.
 * @param {TaskEvent} e @param {Pick<Finding, "token" | "outcome" | "amount">} finding */
export function states(e, { token, outcome, amount }) {
  const recorded = outcome === "OUTCOME_EXISTS" ? ownAmount(e.claim) : e.fee;
  return e.claim?.token === token && e.outcome === outcome && (amount === undefined || BigInt(amount) === BigInt(recorded ?? 0));
}
