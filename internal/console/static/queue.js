// The review queue: every waiting claim, longest in its state first.

import { call } from "./api.js";
import { empty, field, form, h, href, line, link, muted, name, notice, pager, table } from "./dom.js";
import { settleButton } from "./settle.js";
import { count, counted, duration, effect, stateBadge, timelineOf, token, unreached } from "./words.js";

const pageSize = 50;
const ages = new Map([["", "any time"], ["10000", "10 seconds"], ["60000", "a minute"], ["3600000", "an hour"], ["86400000", "a day"]]);

/** @param {Context} context */
export async function queuePage(context) {
  const { params, who } = context;
  const filter = { provider: params.get("provider") ?? "", age: params.get("age") ?? "" };
  const cursor = params.get("cursor") ?? "";
  const page = await call("Review/ListWaiting", { provider: filter.provider, minAgeMs: filter.age || 0, cursor, limit: pageSize });
  const claims = page.claims ?? [];
  const rows = claims.map((waiting) => row(waiting, context));
  return [
    filters(filter, `${counted(page.total, "claim")} waiting${page.unreached ? " in the partitions that answered." : ". Most leave by themselves within seconds."}`),
    unreached(page.unreached ?? []),
    rows.length > 0 && who.role !== "operator" && notice("info", `This key has the ${who.role} role. Settling by hand needs an operator's.`),
    rows.length > 0 && h("div", { className: "queue" }, table(["Waiting", "Claim", "Why it waits", "What would free it", ""], rows)),
    rows.length === 0 && !page.unreached && nothing(page.total, filter.provider),
    pager(cursor && link(href("queue", filter), "← Longest waiting"), page.nextCursor && link(href("queue", { ...filter, cursor: page.nextCursor }), "Next page →")),
  ];
}

/** @param {string | undefined} total @param {string} provider */
function nothing(total, provider) {
  if (total) return empty("No claim matches", `${count(total)} wait, but for less long, or on an earlier page.`);
  return empty("Nothing waits", "No claim ", provider && ["at ", name(provider), " "], "is unresolved or a duplicate. Every partition answered.");
}

/** @param {{provider: string, age: string}} filter @param {string} total */
function filters(filter, total) {
  const provider = h("input", { value: filter.provider, placeholder: "all", spellcheck: false });
  const choices = ages.has(filter.age) ? [...ages] : [...ages, [filter.age, duration(filter.age)]];
  const age = h("select", {}, choices.map(([value, text]) => h("option", { value, selected: value === filter.age }, text)));
  const apply = () => (location.hash = href("queue", { provider: provider.value, age: age.value }));
  return h("div", { className: "filters" },
    form(apply, field("Provider", provider), field("Waiting for at least", age), h("button", {}, "Filter")),
    muted(total));
}

/** @param {WaitingClaim} waiting @param {Context} context */
function row({ claim, ageMs, why, remedy }, context) {
  return [
    [line(h("strong", {}, duration(ageMs))), stateBadge(claim)],
    [line(link(timelineOf(claim), name(claim.task)), " ", muted(name(claim.step), `/${claim.epoch}`)), line(effect(claim)), token(claim)],
    why,
    remedy,
    settleButton(claim, context),
  ];
}
