// Choosing many claims to settle: those that are ticked, all that match the queue's filter, or those of a list.

import { openBulkDialog } from "./bulk.js";
import { keyOf } from "./claims.js";
import { actions, field, form, h, line, muted, notice, openDialog, whileBusy } from "./dom.js";
import { waitingPages } from "./pages.js";
import { compareWithRecord } from "./repeats.js";
import { mostBytes, mostRows, readSheet } from "./sheet.js";
import { tickedClaims, untickAll } from "./ticks.js";
import { count, timelineOf } from "./words.js";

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
  const allButton = h("button", { value: "all" }, "Settle all that match…");
  allButton.onclick = () => whileBusy(allButton, "Reading them…", all).catch((error) => context.settled(notice("bad", error.message)));
  return h("div", { className: "many" },
    h("button", { value: "ticked", onclick: () => openBulkDialog(tickedClaims().map(entryOf), [], context, untickAll) }, "Settle the ticked…"),
    allButton,
    listButton(context),
    ticks);
}

/** @param {Context} context */
export const listButton = (context) => h("button", { value: "list", onclick: () => openListDialog(context) }, "Settle from a list…");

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
async function entriesOfList(text, context) {
  const { call, namespace } = context;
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
  await compareWithRecord(context, entries);
  return { entries, remarks: [...remarks] };
}

/** @param {Context} context */
function openListDialog(context) {
  const text = h("textarea", { required: true, rows: 10, spellcheck: false, wrap: "off", placeholder: "token,outcome,receipt,amount,note" });
  const file = h("input", { type: "file", accept: ".csv,.tsv,.txt", onchange: load });
  const problem = line();
  const confirm = h("button", { className: "primary" }, "Check the list");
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
    form(() => void whileBusy(confirm, "Checking…", check), field("Paste the list", text), field("Or choose a CSV file", file), problem,
      actions("Nothing is settled yet.", confirm)));
}
