// What a period's entries come to, by provider and currency.

import { empty, field, form, h, href, line, muted, name, nodes, notice, table } from "./dom.js";
import { downloadButton } from "./download.js";
import { surveyPages } from "./pages.js";
import { count, moment } from "./words.js";

const hourMs = 3_600_000;
const mostEntries = 500_000;
const figures = /** @type {const} */ (["paid", "held", "refunded", "entries", "duplicatesPrevented"]);

/** @typedef {{provider: string, fromMs: number, toMs: number}} Period */
/** @typedef {{provider: string, currency: string, sums: bigint[]}} Total */

/** @param {Context} context */
export function spendingPage({ params, call }) {
  const [provider, to] = [params.get("provider") ?? "", params.get("to") ?? ""];
  const from = params.get("from") ?? new Date(Date.now() - hourMs).toISOString().slice(0, 16);
  const period = { provider, fromMs: Date.parse(`${from}Z`), toMs: to ? Date.parse(`${to}Z`) : 0 };
  const inputs = {
    provider: h("input", { value: provider, placeholder: "all", spellcheck: false }),
    from: h("input", { type: "datetime-local", value: from, required: true }),
    to: h("input", { type: "datetime-local", value: to }),
  };
  const apply = () => (location.hash = href("spending", { provider: inputs.provider.value, from: inputs.from.value, to: inputs.to.value }));
  const results = line(muted("Adding up… This reads every task, unless the namespace's feed has kept the whole period."));
  const show = (/** @type {Child} */ content) => results.replaceChildren(...nodes(content));
  if (period.fromMs >= 0 && (!to || period.toMs > period.fromMs)) {
    totalsOf(call, period).then(({ totals, erased }) => show([missingOf(erased), resultsOf(totals, period, call)]), (error) => show(notice("bad", "No total is shown. ", error.message)));
  } else show(notice("bad", "The period must end after it begins."));
  const filters = form(apply, field("Provider", inputs.provider), field("From (UTC)", inputs.from), field("Until (UTC)", inputs.to), h("button", {}, "Add up"));
  return Promise.resolve([h("div", { className: "filters" }, filters), h("div", { className: "spending" }, results)]);
}

/** @param {Call} call @param {object} query */
async function* pagesWhileShown(call, query) {
  const shownAt = location.hash;
  for await (const page of surveyPages(call, "Review/ListSpending", query)) {
    if (location.hash !== shownAt) throw new Error("The page was left.");
    yield page;
  }
}

/** @param {Call} call @param {Period} period */
async function totalsOf(call, period) {
  /** @type {Map<string, Total>} */
  const totals = new Map();
  let erased = 0;
  for await (const page of pagesWhileShown(call, period)) {
    erased += Number(page.erasedTasks ?? 0);
    for (const { provider, currency = "", ...more } of page.totals ?? []) {
      const key = JSON.stringify([provider, currency]);
      totals.set(key, { provider, currency, sums: figures.map((figure, i) => (totals.get(key)?.sums[i] ?? 0n) + BigInt(more[figure] ?? 0)) });
    }
  }
  return { totals: [...totals].sort(([a], [b]) => a.localeCompare(b)).map(([, total]) => total), erased };
}

/** @param {number} erased */
const missingOf = (erased) => erased > 0 && notice("bad", `No feed has kept the whole period, so this lacks the entries of erased tasks (at most ${count(erased)}).`);

/** @param {Total[]} totals @param {Period} period @param {Call} call */
function resultsOf(totals, period, call) {
  if (totals.length === 0) return empty("No money has moved", "The period has no entry", period.provider && [" at ", name(period.provider), ". Names must match exactly"], ".");
  const { day } = moment(String(period.fromMs));
  return [
    table(["Provider", "Currency", "Paid", "Held", "Refunded", "Entries", "Duplicates prevented"], totals.map((t) => [name(t.provider), name(t.currency), ...t.sums.map(count)])),
    h("p", {}, muted("Amounts are in minor units. Refunds and cancellations have been taken off what is paid.")),
    downloadButton("Download the totals", `spending-${day}.csv`, ["provider", "currency", "paid", "held", "refunded", "entries", "duplicates_prevented"],
      () => totals.map((t) => [t.provider, t.currency, ...t.sums])),
    downloadButton("Download the entries", `entries-${day}.csv`, ["time", "task", "token", "provider", "kind", "purpose", "currency", "paid", "held", "refunded", "by"],
      () => entriesOf(call, period)),
  ];
}

/** @param {Call} call @param {Period} period */
async function entriesOf(call, period) {
  /** @type {SpentEntry[]} */
  const entries = [];
  for await (const page of pagesWhileShown(call, { ...period, withEntries: true })) {
    for (const entry of page.entries ?? []) entries.push(entry);
    if (entries.length > mostEntries) throw new Error(`there are more than ${count(mostEntries)}; use intentledger spending --entries --csv`);
  }
  return entries.sort((a, b) => Number(a.atMs) - Number(b.atMs)).map((e) => [
    new Date(Number(e.atMs)).toISOString(), e.task, e.part ?? e.token, e.provider, e.intentKind, (e.purpose ?? "opening").replace("PURPOSE_", "").toLowerCase(),
    e.currency ?? "", BigInt(e.paid ?? 0), BigInt(e.held ?? 0), BigInt(e.refunded ?? 0), e.actor ?? "",
  ]);
}
