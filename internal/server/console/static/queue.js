// The review queue: every waiting claim, longest in its state first.

import { call } from "./api.js";
import { badge, empty, field, form, h, href, line, link, muted, name, notice, pager, table } from "./dom.js";
import { fenceButton } from "./fence.js";
import { settleButton } from "./settle.js";
import { count, counted, duration, effect, hold, stateBadge, timelineOf, token, unreached } from "./words.js";

/** @typedef {{provider: string, age: string, pending: string}} Filter */

const pageSize = 50;
const namedNamespaces = 10;
/** Waits that look like others, but that no worker will end. */
const waitsForAPerson = new Map([["WAIT_SEARCH_ONLY", "never repeated"], ["WAIT_HELD", "held"]]);
const ages = new Map([["", "any time"], ["10000", "10 seconds"], ["60000", "a minute"], ["3600000", "an hour"], ["86400000", "a day"]]);

/** @param {Context} context */
export async function queuePage(context) {
  const { params, who } = context;
  const filter = { provider: params.get("provider") ?? "", age: params.get("age") ?? "", pending: params.get("pending") ?? "" };
  const cursor = params.get("cursor") ?? "";
  const [page, unseen, unknownProvider, status] = await Promise.all([
    call("Review/ListWaiting", { provider: filter.provider, minAgeMs: filter.age || 0, pending: filter.pending !== "", cursor, limit: pageSize }),
    unseenNamespaces(who),
    filter.provider !== "" && isUnknown(filter.provider),
    call("Admin/Status").catch(() => undefined), // The claims matter more than the hold.
  ]);
  if (unknownProvider) {
    return [filters(filter, ""), empty("There is no such provider", `The namespace ${who.namespace} has none named `, name(filter.provider),
      ". Names must match exactly. ", link(href("queue"), "Show all waiting claims."))];
  }
  const rows = (page.claims ?? []).map((waiting) => row(waiting, context));
  const where = page.unreached ? " in the partitions that answered." : `${who.keyless ? "" : ` in ${who.namespace}`}. Most leave by themselves within seconds.`;
  return [
    filters(filter, `${counted(page.total, "claim")} waiting${where}`),
    hold(status),
    unreached(page.unreached ?? []),
    unseen && notice("warn", h("strong", {}, `This key shows only the namespace ${who.namespace}. `), `Claims may wait in ${unseen}. Sign in with a key of each to see them.`),
    rows.length > 0 && who.role !== "operator" && notice("info", `This key has the ${who.role} role. Settling by hand needs an operator's.`),
    rows.length > 0 && h("div", { className: "queue" }, table(["Waiting", "Claim", "Why it waits", "What would free it", ""], rows)),
    rows.length === 0 && !page.unreached && nothing(page.total, filter, who, unseen !== ""),
    pager(cursor && link(href("queue", filter), "← Longest waiting"), page.nextCursor && link(href("queue", { ...filter, cursor: page.nextCursor }), "Next page →")),
  ];
}

/** @param {string} provider */
async function isUnknown(provider) {
  const { providers = [] } = await call("Review/ListProviders");
  return !providers.some((p) => p.name === provider);
}

/**
 * An operator of * answers for the whole cluster, but reads only the namespace default. The keys that
 * it can list name the others. Any other key lists none but its own namespace's.
 * @param {Identity} who @returns {Promise<string>} Their names in words, or "" if there are none.
 */
async function unseenNamespaces(who) {
  if (who.keyless || who.role !== "operator" || who.namespace !== "default") return "";
  const listed = await call("Admin/ListKeys").catch(() => undefined);
  if (!listed) return "other namespaces, which could not be listed";
  const others = [...new Set(listed.keys?.map((key) => key.namespace))].filter((other) => other !== "*" && other !== who.namespace).sort();
  const rest = others.splice(namedNamespaces);
  return others.join(", ") + (rest.length > 0 ? ` and ${count(rest.length)} more` : "");
}

/** @param {string | undefined} total @param {Filter} filter @param {Identity} who @param {boolean} partial */
function nothing(total, { provider, pending }, who, partial) {
  if (total) return empty("No claim matches", `${count(total)} wait, but for less long, or on an earlier page.`);
  if (pending) return empty("No claim matches", "No effect is pending.");
  if (provider) return empty("No claim matches", "None at ", name(provider), " waits. ", link(href("queue"), "Show all providers."));
  if (partial) return empty(`No claim of ${who.namespace} waits`, "Other namespaces are not shown.");
  return empty(who.keyless ? "Nothing waits" : `Nothing waits in ${who.namespace}`, "No claim is unresolved, unfounded or a duplicate, and no call hangs. Every partition answered.");
}

/** @param {Filter} filter @param {string} total */
function filters(filter, total) {
  const provider = h("input", { value: filter.provider, placeholder: "all", spellcheck: false });
  const choices = ages.has(filter.age) ? [...ages] : [...ages, [filter.age, duration(filter.age)]];
  const age = h("select", {}, choices.map(([value, text]) => h("option", { value, selected: value === filter.age }, text)));
  const apply = () => (location.hash = href("queue", { ...filter, provider: provider.value, age: age.value }));
  const otherList = link(href("queue", { ...filter, pending: filter.pending ? "" : 1 }), filter.pending ? "Show claims that wait" : "Show pending effects");
  return h("div", { className: "filters" },
    form(apply, field("Provider", provider), field("Waiting for at least", age), h("button", {}, "Filter")),
    muted(total, " ", otherList));
}

/** @param {WaitingClaim} waiting @param {Context} context */
function row({ claim, ageMs, wait, why, remedy }, context) {
  return [
    [line(h("strong", {}, duration(ageMs))), stateBadge(claim)],
    [line(link(timelineOf(claim), name(claim.task)), " ", muted(name(claim.step), `/${claim.epoch}`)), line(effect(claim)), token(claim)],
    [waitsForAPerson.has(wait) && line(badge("bad", waitsForAPerson.get(wait) ?? "")), why],
    remedy,
    [settleButton(claim, context), fenceButton(claim, context)],
  ];
}
