// The review queue: how many claims wait where, and each of them, longest in its state first.

import { badge, empty, field, form, h, href, line, link, muted, name, notice, pager, table } from "./dom.js";
import { downloadButton } from "./download.js";
import { fenceButton } from "./fence.js";
import { claimCells } from "./found.js";
import { listButton, manyButtons } from "./gather.js";
import { waitingPages } from "./pages.js";
import { settleButton } from "./settle.js";
import { answerColumns, waitingColumns } from "./sheet.js";
import { tickBox, tickCount } from "./ticks.js";
import { count, counted, duration, effect, hold, outages, stateBadge, stateOf, timelineOf, token, unreached } from "./words.js";

/** @typedef {{provider: string, state: string, age: string, pending: string}} Filter */

const pageSize = 50;
const shownBacklogs = 6;
/** Waits that look like others, but that no worker will end. */
const waitsForAPerson = new Map([["WAIT_SEARCH_ONLY", "never repeated"], ["WAIT_HELD", "held"]]);
const ages = new Map([["", "any time"], ["10000", "10 seconds"], ["60000", "a minute"], ["3600000", "an hour"], ["86400000", "a day"]]);
const states = ["IN_DOUBT", "FOUND", "CANCELLING", "STRAY", "DUPLICATE", "CLAIMED", "COMMITTED", "COMPENSATED", "VOID"];

/** @param {Context} context */
export async function queuePage(context) {
  const { params, who, call } = context;
  const filter = { provider: params.get("provider") ?? "", state: params.get("state") ?? "", age: params.get("age") ?? "", pending: params.get("pending") ?? "" };
  if (filter.state && !states.includes(filter.state)) return empty("There is no such state", link(href("queue"), "Show all waiting claims."));
  const cursor = params.get("cursor") ?? "";
  const query = queryOf(filter);
  const [page, unknownProvider, counts, status] = await Promise.all([
    call("Review/ListWaiting", { ...query, cursor, limit: pageSize }),
    filter.provider !== "" && isUnknown(call, filter.provider),
    // The claims matter more than their counts, and than the hold.
    call("Review/CountWaiting", { pending: query.pending }).catch(() => undefined),
    call("Admin/Status").catch(() => undefined),
  ]);
  if (unknownProvider) {
    return [filters(filter, ""), empty("There is no such provider", `The namespace ${who.namespace} has none named `, name(filter.provider),
      ". Names must match exactly. ", link(href("queue"), "Show all waiting claims."))];
  }
  const { claims = [] } = page;
  const backlogs = counts?.backlogs ?? [];
  const uncounted = !counts || counts.unreached !== undefined;
  const elsewhere = backlogs.some((b) => b.namespace !== who.namespace) || (who.choosesNamespace && uncounted);
  const usually = outages(status, who).length > 0 ? "" : " Most leave by themselves within seconds.";
  const where = page.unreached ? " in the partitions that answered." : `${who.keyless ? "" : ` in ${who.namespace}`}.${usually}`;
  const many = who.role === "operator" && Number(page.total ?? 0) > 1;
  const ticks = tickCount(claims.map((waiting) => waiting.claim), who.namespace);
  const matching = Number(page.total ?? 0) - Number(page.younger ?? 0);
  return [
    hold(status),
    outages(status, who),
    unreached(page.unreached ?? [], "claims"),
    uncounted && !page.unreached && notice("warn", "Not all claims could be counted.", who.choosesNamespace && " More may wait in other namespaces."),
    line((backlogs.length > 1 || elsewhere) && backlogTables(backlogs, filter, who)),
    filters(filter, `${counted(matching, "claim")} waiting${filter.age && ` for at least ${duration(filter.age)}`}${where}`),
    claims.length > 0 && who.role !== "operator" && notice("info", `This key has the ${who.role} role. Settling by hand needs an operator's.`),
    many ? manyButtons(() => matchOf(typedOver(filter)), ticks, context) : who.role === "operator" && claims.length > 0 && h("div", { className: "many" }, listButton(context)),
    claims.length > 0 && h("div", { className: "queue" }, table(["Waiting", "Claim", "Why it waits", "What would free it", ""], claims.map((waiting) => row(waiting, many, context)))),
    claims.length === 0 && !page.unreached && nothing(page.total, filter, who, elsewhere),
    pager(cursor && link(href("queue", filter), "← Longest waiting"), page.nextCursor && link(href("queue", { ...filter, cursor: page.nextCursor }), "Next page →")),
    claims.length > 0 && downloadButton("Download as CSV", "waiting.csv", [...waitingColumns, ...answerColumns], () => allWaiting(call, query)),
  ];
}

/** @param {Call} call @param {object} query */
async function allWaiting(call, query) {
  const rows = [];
  for await (const { claims = [], unreached: silent } of waitingPages(call, query)) {
    if (silent) throw new Error("some partitions do not answer");
    rows.push(...claims.map(({ claim, why, remedy }) => [...claimCells(claim), why ?? "", remedy ?? "", ...answerColumns.map(() => "")]));
  }
  return rows;
}

/** @param {Filter} filter */
const queryOf = ({ provider, state, age, pending }) => ({ provider, state: `CLAIM_STATE_${state || "UNSPECIFIED"}`, minAgeMs: age || 0, pending: pending !== "" });

/** @param {Filter} filter @returns {import("./gather.js").Match} */
function matchOf(filter) {
  const { provider, state, age, pending } = filter;
  const terms = [provider ? `the provider “${provider}”` : "every provider", pending && "pending", state || "any state", age && `waiting for at least ${duration(age)}`];
  return { query: queryOf(filter), words: `The filter: ${terms.filter(Boolean).join(", ")}.` };
}

/** The filter as its fields now have it. @param {Filter} applied @returns {Filter} */
function typedOver(applied) {
  const fields = new FormData(/** @type {HTMLFormElement} */ (document.querySelector(".filters form")));
  return { ...applied, ...Object.fromEntries(fields) };
}

/** @param {Call} call @param {string} provider */
async function isUnknown(call, provider) {
  const { providers = [] } = await call("Review/ListProviders");
  return !providers.some((p) => p.name === provider);
}

/** @param {Backlog[]} backlogs Largest first. @param {Filter} filter @param {Identity} who */
function backlogTables(backlogs, { pending }, who) {
  /** @param {(backlog: Backlog) => string} nameOf @param {(name: string) => string} addressOf */
  function totals(nameOf, addressOf) {
    const sums = [...Map.groupBy(backlogs, nameOf)].map(([key, parts]) => ({ key, claims: parts.reduce((sum, b) => sum + Number(b.claims), 0) }));
    return h("p", { className: "counts" }, sums.sort((a, b) => b.claims - a.claims).map(({ key, claims }) => link(addressOf(key), `${key} `, h("strong", {}, count(claims)))));
  }
  const rows = backlogs.map((b) => [
    link(href("queue", { ns: b.namespace, provider: b.provider, state: stateOf(b), pending }), h("strong", {}, count(b.claims)), ` ${stateOf(b)} at `, name(b.provider)),
    b.namespace,
    duration(b.longestMs),
  ]);
  const rest = rows.splice(shownBacklogs);
  const headings = ["Largest backlogs", "Namespace", "Longest wait"];
  return h("div", { className: "backlogs" },
    who.choosesNamespace && totals((b) => b.namespace, (ns) => href("queue", { ns, pending })),
    backlogs.every((b) => b.namespace === who.namespace) && totals(stateOf, (state) => href("queue", { state, pending })),
    rows.length > 0 && table(headings, rows),
    rest.length > 0 && h("details", {}, h("summary", {}, `${count(rest.length)} more`), table(headings, rest)));
}

/** @param {string | undefined} total @param {Filter} filter @param {Identity} who @param {boolean} elsewhere Claims may wait in other namespaces. */
function nothing(total, { provider, state, pending }, who, elsewhere) {
  if (total) return empty("No claim matches", `${count(total)} wait, but for less long, or on an earlier page.`);
  if (state) return empty("No claim matches", `None is ${state}. `, link(href("queue"), "Show all waiting claims."));
  if (pending) return empty("No claim matches", "No effect is pending.");
  if (provider) return empty("No claim matches", "None at ", name(provider), " waits. ", link(href("queue"), "Show all providers."));
  if (elsewhere) return empty(`No claim of ${who.namespace} waits`, "Choose another namespace above.");
  return empty(who.keyless ? "Nothing waits" : `Nothing waits in ${who.namespace}`, "No claim is unresolved or has a loose end, and no call hangs. Every partition answered.");
}

/** @param {Filter} filter @param {string} total */
function filters(filter, total) {
  const provider = h("input", { name: "provider", value: filter.provider, placeholder: "all", spellcheck: false });
  const state = h("select", { name: "state" }, ["", ...states].map((value) => h("option", { value, selected: value === filter.state }, value || "any")));
  const choices = ages.has(filter.age) ? [...ages] : [...ages, [filter.age, duration(filter.age)]];
  const age = h("select", { name: "age" }, choices.map(([value, text]) => h("option", { value, selected: value === filter.age }, text)));
  const apply = () => (location.hash = href("queue", typedOver(filter)));
  const otherList = link(href("queue", { ...filter, state: "", pending: filter.pending ? "" : 1 }), filter.pending ? "Show claims that wait" : "Show pending effects");
  return h("div", { className: "filters" },
    form(apply, field("Provider", provider), field("State", state), field("Waiting for at least", age), h("button", {}, "Filter")),
    muted(total, " ", otherList));
}

/** @param {WaitingClaim} waiting @param {boolean} tickable @param {Context} context */
function row({ claim, ageMs, wait, why, remedy }, tickable, context) {
  return [
    [line(tickable && tickBox(claim), h("strong", {}, duration(ageMs))), stateBadge(claim)],
    [line(link(timelineOf(claim), name(claim.task)), " ", muted(name(claim.step), `/${claim.epoch}`)), claim.provider && [line(effect(claim)), token(claim)]],
    [waitsForAPerson.has(wait) && line(badge("bad", waitsForAPerson.get(wait) ?? "")), why],
    remedy,
    [wait !== "WAIT_TURN_TO_CANCEL" && settleButton(claim, context), fenceButton(claim, context)],
  ];
}
