// What a period's entries come to, by provider, kind and currency.

import { ApiError, whoami } from "./api.js";
import { empty, field, form, h, href, line, link, muted, name, nodes, notice, table, visit } from "./dom.js";
import { downloadButton } from "./download.js";
import { surveyPages } from "./pages.js";
import { preventedSection, preventionRule } from "./prevented.js";
import { count, counted, moment } from "./words.js";

const hourMs = 3_600_000;
const mostEntries = 500_000;
const figures = /** @type {const} */ (["paid", "pending", "held", "refunded", "entries", "duplicatesPrevented"]);

/** @typedef {{provider: string, fromMs: number, toMs: number, allowPartial: boolean}} Period */
/** @typedef {{provider: string, kind: string, currency: string, sums: bigint[]}} Total */
/** @typedef {{period: Period, readAtMs: number, totals: Total[], entries: number, prevented: number, erased: number, unsettled: number}} Report */

/** @param {Context} context */
export function spendingPage(context) {
  const { params, who, call } = context;
  const [provider, to] = [params.get("provider") ?? "", params.get("to") ?? ""];
  const from = params.get("from") ?? new Date(Date.now() - hourMs).toISOString().slice(0, 16);
  const period = { provider, fromMs: Date.parse(`${from}Z`), toMs: to ? Date.parse(`${to}Z`) : 0, allowPartial: params.has("partial") };
  const inputs = {
    provider: h("input", { value: provider, placeholder: "all", spellcheck: false }),
    from: h("input", { type: "datetime-local", value: from, required: true }),
    to: h("input", { type: "datetime-local", value: to }),
  };
  const apply = () => visit(href("spending", { provider: inputs.provider.value, from: inputs.from.value, to: inputs.to.value }));
  const results = line(muted("Adding up… This reads every task, unless the namespace's feed has kept the whole period."));
  const show = (/** @type {Child} */ content) => results.replaceChildren(...nodes(content));
  if (period.fromMs >= 0 && (!to || period.toMs > period.fromMs)) {
    const partial = href("spending", { provider, from, to, partial: 1 });
    addUp(context, period).then((report) => show([missingOf(report), resultsOf(report, who, call)]), (error) => show(noTotal(error, partial)));
  } else show(notice("bad", "The period must end after it begins."));
  const filters = form(apply, field("Provider", inputs.provider), field("From (UTC)", inputs.from), field("Until (UTC)", inputs.to), h("button", {}, "Add up"));
  const scope = who.choosesNamespace && notice("info", `Only the namespace ${who.namespace} is added up. Choose another at the top to add that up.`);
  return Promise.resolve([h("div", { className: "filters" }, filters), scope, h("div", { className: "spending" }, results)]);
}

/** @param {Error} error @param {string} partial The address of the same sum without erased tasks. */
function noTotal(error, partial) {
  if (!(error instanceof ApiError && error.message.startsWith("PARTIAL:"))) return notice("bad", "No total is shown. ", error.message);
  return notice("bad", "No total is shown. Tasks of this period have been erased, and no feed has kept their entries. ", link(partial, "Add up the tasks that are left."));
}

/** @param {Call} call @param {object} query */
async function* pagesWhileShown(call, query) {
  const shownAt = location.hash;
  for await (const page of surveyPages(call, "Review/ListSpending", query)) {
    if (location.hash !== shownAt) throw new Error("The page was left.");
    yield page;
  }
}

/** A period ends now at the latest, so that its entries are those of its totals whenever they are read.
 * @param {Context} context @param {Period} asked @returns {Promise<Report>} */
async function addUp({ call, namespace }, asked) {
  const { nowMs } = await whoami(namespace);
  const period = { ...asked, toMs: Math.max(Math.min(asked.toMs || Infinity, nowMs + 1), asked.fromMs + 1) };
  /** @type {Map<string, Total>} */
  const totals = new Map();
  let [entries, prevented, erased, unsettled] = [0, 0, 0, 0];
  for await (const page of pagesWhileShown(call, period)) {
    erased += Number(page.erasedTasks ?? 0);
    unsettled += Number(page.unsettledCalls ?? 0);
    for (const { provider, kind = "", currency = "", ...more } of page.totals ?? []) {
      const key = JSON.stringify([provider, kind, currency]);
      totals.set(key, { provider, kind, currency, sums: figures.map((figure, i) => (totals.get(key)?.sums[i] ?? 0n) + BigInt(more[figure] ?? 0)) });
      entries += Number(more.entries ?? 0);
      prevented += Number(more.duplicatesPrevented ?? 0);
    }
  }
  return { period, readAtMs: nowMs, totals: [...totals].sort(([a], [b]) => a.localeCompare(b)).map(([, total]) => total), entries, prevented, erased, unsettled };
}

/** @param {Report} report */
const missingOf = ({ erased, unsettled, period }) => [
  erased > 0 && notice("bad", `No feed has kept the whole period, so this lacks the entries of erased tasks (at most ${count(erased)}).`),
  unsettled > 0 && notice("warn", `This may lack the money of ${counted(unsettled, "call")} with no entry yet. See the `, link(href("queue", { provider: period.provider }), "review queue"), "."),
];

/** @param {Report} report @param {Identity} who @param {Call} call */
function resultsOf(report, who, call) {
  const { totals, period, readAtMs, erased, unsettled } = report;
  if (totals.length === 0) return empty("No entries", "None is on record for the period", who.choosesNamespace && [" in the namespace ", name(who.namespace)],
    period.provider && [" at ", name(period.provider), ". Names must match exactly"], ".");
  const file = (/** @type {string} */ list) => fileName(list, who.namespace, period);
  const coverage = [...[period.fromMs, period.toMs, readAtMs].map((ms) => new Date(ms).toISOString()), BigInt(erased), BigInt(unsettled)];
  return [
    table(["Provider", "Kind", "Currency", "Paid", "Of paid, pending", "Held", "Refunded", "Entries", "Duplicates prevented"], totals.map((t) => [name(t.provider), name(t.kind), name(t.currency), ...t.sums.map(count)])),
    h("p", {}, muted(`Until ${moment(String(period.toMs)).full}. Amounts are in minor units. Refunds and cancellations have been taken off what is paid. A pending call may still fail.`)),
    h("p", {}, muted(preventionRule)),
    downloadButton("Download the totals", file("spending"),
      ["provider", "currency", "paid", "held", "refunded", "entries", "duplicates_prevented", "kind", "from", "to", "read_at", "erased_tasks_left_out", "unsettled_calls", "pending", "namespace"],
      () => totals.map(({ provider, currency, kind, sums: [paid = 0n, pending = 0n, ...rest] }) => [provider, currency, paid, ...rest, kind, ...coverage, pending, who.namespace])),
    downloadButton("Download the entries", file("entries"), ["time", "task", "token", "provider", "kind", "purpose", "currency", "paid", "held", "refunded", "by"],
      async () => (await eventsOf(call, { ...period, withEntries: true }, report.entries)).map(entryCells)),
    report.prevented > 0 && preventedSection(() => eventsOf(call, { ...period, withPrevented: true }, report.prevented), file("prevented"), who.namespace),
  ];
}

/** Such as spending_travel_bank_2030-05-01T0000_2030-06-01T0000.csv. @param {string} list @param {string} namespace @param {Period} period */
function fileName(list, namespace, { provider, fromMs, toMs }) {
  const times = [fromMs, toMs].map((ms) => new Date(ms).toISOString().slice(0, 16).replace(":", ""));
  return `${[list, namespace, provider || "all-providers", ...times].map(encodeURIComponent).join("_")}.csv`;
}

/** Oldest first. @param {Call} call @param {object} query @param {number} expected What the totals have counted. */
async function eventsOf(call, query, expected) {
  /** @type {SpentEntry[]} */
  const events = [];
  for await (const page of pagesWhileShown(call, query)) {
    for (const event of page.entries ?? []) events.push(event);
    if (events.length > mostEntries) throw new Error(`there are more than ${count(mostEntries)}; use intentledger spending --csv, with --entries or --prevented`);
  }
  if (events.length !== expected) throw new Error("the entries on record are no longer those of these totals. Add up again.");
  return events.sort((a, b) => Number(a.madeAtMs ?? a.atMs) - Number(b.madeAtMs ?? b.atMs));
}

/** @param {SpentEntry} e */
const entryCells = (e) => [
  new Date(Number(e.madeAtMs ?? e.atMs)).toISOString(), e.task, e.part ?? e.token, e.provider, e.intentKind, (e.purpose ?? "opening").replace("PURPOSE_", "").toLowerCase(),
  e.currency ?? "", BigInt(e.paid ?? 0), BigInt(e.held ?? 0), BigInt(e.refunded ?? 0), e.actor ?? "",
];
