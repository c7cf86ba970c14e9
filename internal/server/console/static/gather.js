// Choosing many claims to settle: those that are ticked, all that match the queue's filter, or those of a list.

import { aFewAtOnce } from "./api.js";
import { openBulkDialog } from "./bulk.js";
import { findByToken, keyOf } from "./claims.js";
import { actions, field, form, h, line, muted, notice, openDialog } from "./dom.js";
import { waitingPages } from "./pages.js";
import { manualEvents, states } from "./record.js";
import { mostBytes, mostRows, readSheet } from "./sheet.js";
import { tickedClaims, untickAll } from "./ticks.js";
import { count, stateOf, timelineOf } from "./words.js";

/** @typedef {import("./bulk.js").Entry} Entry */

/** @typedef {{query: object, words: string}} Match What the queue's filter matches: for ListWaiting, and for a person. */

/** @param {() => Match} match Reads the filter as it is typed, whether or not it has been applied. @param {Node} ticks @param {Context} context */
export function manyButtons(match, ticks, context) {
  /** @param {Claim} claim @returns {Entry} */
  const entryOf = (claim) => ({ claim, timeline: timelineOf(claim, context.namespace), token: claim.token, outcome: "", receipt: "", amount: "", note: "" });
  async function all() {
    const { query, words } = match();
    const { claims, remarks } = await allMatching(context.call, query);
    openBulkDialog(claims.map(entryOf), [words, ...remarks], context, untickAll);
  }
  return h("div", { className: "many" },
    h("button", { value: "ticked", onclick: () => openBulkDialog(tickedClaims().map(entryOf), [], context, untickAll) }, "Settle the ticked…"),
    h("button", { value: "all", onclick: () => all().catch((error) => context.settled(notice("bad", error.message))) }, "Settle all that match…"),
    h("button", { value: "list", onclick: () => openListDialog(context) }, "Settle from a list…"),
    ticks);
}

const silentPartitions = "Some partitions did not answer, so their claims are left out.";

/** @param {Call} call @param {object} query */
async function allMatching(call, query) {
  /** @type {Map<string, Claim>} A claim that moves may be on two pages. */
  const byKey = new Map();
  /** @type {Set<string>} */
  const remarks = new Set();
  for await (const page of waitingPages(call, query)) {
    for (const { claim } of page.claims ?? []) byKey.set(keyOf(claim), claim);
    if (page.unreached) remarks.add(silentPartitions);
    if (byKey.size > mostRows) {
      remarks.add(`These are the ${count(mostRows)} that have waited longest. Settle the rest afterwards.`);
      break;
    }
  }
  return { claims: [...byKey.values()].slice(0, mostRows), remarks: [...remarks] };
}

/** Looks the tokens up among all that wait or are pending. @param {string} text @param {Context} context */
async function entriesOfList(text, { call, namespace, who }) {
  const { rows, unread } = readSheet(text);
  /** @type {Map<string, Claim>} */
  const byKey = new Map();
  const tokens = new Set(rows.map((row) => row.token));
  const remarks = new Set(unread.length > 0 ? [`These columns were not read: ${unread.join(", ")}.`] : []);
  for (const pending of [false, true]) {
    for await (const page of waitingPages(call, { pending })) {
      for (const { claim } of page.claims ?? []) if (tokens.has(claim.token)) byKey.set(keyOf(claim), claim);
      if (page.unreached) remarks.add(silentPartitions);
    }
  }
  const byToken = Map.groupBy(byKey.values(), (claim) => claim.token);
  /** @type {Entry[]} */
  const entries = rows.map((row) => {
    const claims = byToken.get(row.token) ?? [];
    const [claim] = claims;
    if (claims.length <= 1) return { ...row, claim, timeline: claim && timelineOf(claim, namespace) };
    const tasks = claims.map((c) => c.task).sort().join(" and ");
    return { ...row, problem: row.problem ?? `The tasks ${tasks} each have a claim with this token. Settle the one that you mean from its row of the queue.` };
  });
  await markRepeats(call, who.namespace, entries);
  return { entries, remarks: [...remarks] };
}

/**
 * An outcome means different things in different states, so a row that has been recorded must not reach the state that
 * its claim has gone on to. No claim goes back to IN_DOUBT. One that moves after this has another version.
 * @param {Call} call @param {string} namespace @param {Entry[]} entries Each that has been recorded gets its `repeats`.
 */
async function markRepeats(call, namespace, entries) {
  /** @type {{entry: Entry, claim: Claim}[]} */
  const suspects = [];
  await aFewAtOnce(entries.filter((entry) => entry.outcome && !entry.problem), async (entry) => {
    const found = entry.claim ? { claim: entry.claim, namespace } : await findByToken(call, entry.token);
    if (found.claim && found.namespace === namespace && stateOf(found.claim) !== "IN_DOUBT") suspects.push({ entry, claim: found.claim });
  });
  await aFewAtOnce([...Map.groupBy(suspects, ({ claim }) => claim.task)], async ([task, ofTask]) => {
    const events = await manualEvents(call, task);
    for (const { entry, claim } of ofTask) {
      const said = events.findLast((e) => states(e, { token: claim.token, outcome: `OUTCOME_${entry.outcome}`, amount: entry.amount || undefined }));
      if (said) entry.repeats = `${said.actor} has already recorded this (${said.note}).`;
    }
  });
}

/** @param {Context} context */
function openListDialog(context) {
  const text = h("textarea", { required: true, rows: 10, spellcheck: false, wrap: "off", placeholder: "token,outcome,receipt,amount,note" });
  const file = h("input", { type: "file", accept: ".csv,.tsv,.txt", onchange: load });
  const problem = line();
  /** @param {string} message */
  const refuse = (message) => problem.replaceChildren(notice("bad", message));

  function load() {
    const [chosen] = file.files ?? [];
    if (!chosen) return;
    if (chosen.size > mostBytes) return refuse("The file is over 2 MiB. Split it.");
    const reader = new FileReader();
    reader.onload = () => (text.value = String(reader.result));
    reader.onerror = () => refuse("The file could not be read.");
    reader.readAsText(chosen);
  }

  async function check() {
    try {
      const { entries, remarks } = await entriesOfList(text.value, context);
      if (dialog.open) openBulkDialog(entries, remarks, context, () => dialog.close());
    } catch (error) {
      refuse(/** @type {Error} */ (error).message);
    }
  }

  const dialog = openDialog("Settle from a list",
    h("p", {}, "Give tokens alone, or a table with the column token and any of outcome, receipt, amount and note. ",
      muted("The outcomes are exists, barred, ended, cancelled and kept. Amounts are in minor units.")),
    form(() => void check(), field("Paste the list", text), field("Or choose a CSV file", file), problem,
      actions("Nothing is settled yet.", h("button", { className: "primary" }, "Check the list"))));
}
