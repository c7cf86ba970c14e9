// Choosing many claims to settle: those that are ticked, all that match the queue's filter, or those of a list.

import { call } from "./api.js";
import { openBulkDialog } from "./bulk.js";
import { actions, field, form, h, line, muted, notice, openDialog } from "./dom.js";
import { mostBytes, mostRows, readSheet } from "./sheet.js";
import { count } from "./words.js";

/** @typedef {import("./bulk.js").Entry} Entry */

/** @param {Claim} claim */
export const tickBox = (claim) => h("input", { type: "checkbox", className: "tick", value: claim.token, ariaLabel: `Select ${claim.token}` });

/** @param {Claim[]} shown @param {object} query The queue's, for ListWaiting. @param {Context} context */
export function manyButtons(shown, query, context) {
  const ticked = () => {
    const tokens = [...document.querySelectorAll(".tick:checked")].map((box) => box.getAttribute("value"));
    const claims = shown.filter((claim) => tokens.includes(claim.token));
    openBulkDialog(claims.map(entryOf), [], context);
  };
  const all = () => allMatching(query).then(
    ({ claims, remarks }) => openBulkDialog(claims.map(entryOf), remarks, context),
    (error) => context.settled(notice("bad", error.message)),
  );
  return h("div", { className: "many" },
    h("button", { value: "ticked", onclick: ticked }, "Settle the ticked…"),
    h("button", { value: "all", onclick: all }, "Settle all that match…"),
    h("button", { value: "list", onclick: () => openListDialog(context) }, "Settle from a list…"));
}

/** @param {Claim} claim @returns {Entry} */
const entryOf = (claim) => ({ claim, token: claim.token, outcome: "", receipt: "", amount: "", note: "" });

/** @param {object} query */
async function* pagesOf(query) {
  /** @type {string | undefined} */
  let cursor = "";
  while (cursor !== undefined) {
    /** @type {Responses["Review/ListWaiting"]} */
    const page = await call("Review/ListWaiting", { ...query, cursor, limit: 1000 });
    yield page;
    cursor = page.nextCursor;
  }
}

const silentPartitions = "Some partitions did not answer, so their claims are left out.";

/** @param {object} query */
async function allMatching(query) {
  /** @type {Map<string, Claim>} A claim that moves may be on two pages. */
  const byToken = new Map();
  /** @type {Set<string>} */
  const remarks = new Set();
  for await (const page of pagesOf(query)) {
    for (const { claim } of page.claims ?? []) byToken.set(claim.token, claim);
    if (page.unreached) remarks.add(silentPartitions);
    if (byToken.size > mostRows) {
      remarks.add(`These are the ${count(mostRows)} that have waited longest. Settle the rest afterwards.`);
      break;
    }
  }
  return { claims: [...byToken.values()].slice(0, mostRows), remarks: [...remarks] };
}

/** Looks the tokens up among all that wait or are pending. @param {string} text */
async function entriesOfList(text) {
  const { rows, unread } = readSheet(text);
  /** @type {Map<string, Claim>} */
  const byToken = new Map();
  const missing = new Set(rows.map((row) => row.token));
  const remarks = new Set(unread.length > 0 ? [`These columns were not read: ${unread.join(", ")}.`] : []);
  for (const pending of [false, true]) {
    for await (const page of pagesOf({ pending })) {
      for (const { claim } of page.claims ?? []) if (missing.delete(claim.token)) byToken.set(claim.token, claim);
      if (page.unreached) remarks.add(silentPartitions);
      if (missing.size === 0) break;
    }
  }
  return { entries: rows.map((row) => ({ ...row, claim: byToken.get(row.token) })), remarks: [...remarks] };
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
      const { entries, remarks } = await entriesOfList(text.value);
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
