// The top of a task's page: its totals, what stands, and what was cancelled.

import { countedBase, sumsOf } from "./books.js";
import { h, href, line, link, muted, name, notice, table, tiles } from "./dom.js";
import { count, counted, intent, moment, payload, stateBadge, stateOf, timelineOf, token } from "./words.js";

/** @typedef {import("./books.js").Books} Books */

const shownEffects = 25;

/** @param {Books} books @param {Budget[]} budgets */
export function statement(books, budgets) {
  const claims = [...books.claims.values()];
  const needs = new Map(books.standing.map((effect) => [effect.claim.token, effect.needs ?? []]));
  const standing = claims.filter((claim) => needs.has(claim.token) || stateOf(claim) === "DUPLICATE");
  const effects = standing.filter((claim) => !countedBase(claim, books.claims)).length;
  const cancelled = claims.filter((claim) => stateOf(claim) === "COMPENSATED");
  const sums = books.whole ? sumsOf(books) : [];
  return [
    budgets.length > 0 && tiles(budgets.map((budget) => budgetTile(budget, books))),
    !books.whole && notice("info", "This task is too large to add up here, so only its first effects are shown. ", h("code", {}, "intentledger task standing"), " lists all, with totals."),
    sums.length > 0 && section("sums", "Totals, in minor units", ["Kind", "Budget", "Spent", "Of which fees", "Pending", "Not settled"], sums.map(sumsRow)),
    section("standing", `What stands: ${books.whole ? "" : "at least "}${counted(effects, "effect")}`, ["Effect", "Provider", "Amount", "Receipt", "Depends on"],
      standing.map((claim) => [what(claim), name(claim.provider), amount(claim), receipts(claim, books), relations(claim, needs.get(claim.token) ?? [], books)])),
    cancelled.length > 0 && section("cancelled", `Cancelled or ended: ${counted(cancelled.length, "effect")}`, ["Effect", "Provider", "Amount", "Fee kept", "Receipt", "Gone since"],
      cancelled.map((claim) => [what(claim), name(claim.provider), amount(claim), count(books.fees.get(claim.token)), receipts(claim, books), gone(claim, books)])),
  ];
}

/** @param {string} className @param {string} title @param {string[]} headings @param {Child[][]} rows */
function section(className, title, headings, rows) {
  const rest = rows.slice(shownEffects);
  return h("section", { className }, h("h2", {}, title), rows.length > 0 && table(headings, rows.slice(0, shownEffects)),
    rest.length > 0 && h("details", {}, h("summary", {}, `${count(rest.length)} more`), table(headings, rest)));
}

/** The ledger charges a pending effect to its budget. A person is not told that it is spent.
 * @param {Budget} budget @param {Books} books @returns {[string, Child, boolean]} */
function budgetTile({ name: title, spent = "0", reserved = "0", limit = "0" }, { whole, standing }) {
  const pendingClaims = standing.map((effect) => effect.claim).filter((claim) => whole && claim.pending && claim.budget === title);
  const pending = pendingClaims.reduce((sum, claim) => sum + BigInt(claim.amount ?? 0), 0n);
  const rest = [whole ? "spent" : "spent or pending", pending > 0n && `, ${count(pending)} pending`, `, ${count(reserved)} reserved`];
  const overspent = BigInt(spent) + BigInt(reserved) > BigInt(limit); // An actual amount is recorded even past the limit.
  return [`Budget ${title}`, [`${count(BigInt(spent) - pending)} of ${count(limit)} `, muted(rest)], overspent];
}

/** @param {import("./books.js").Sums} sums */
function sumsRow({ kind, budget, spent, fees, pending, unsettled, unknown }) {
  const total = [h("strong", {}, count(spent + fees)), unknown > 0 && ` and ${counted(unknown, "unknown amount")}`];
  return [name(kind), budget ? name(budget) : muted("none"), total, count(fees), count(pending), count(unsettled)];
}

/** @param {Claim} claim */
const what = (claim) => [line(intent(claim)), line(link(timelineOf(claim), token(claim)), " ", stateBadge(claim))];

/** @param {Claim} claim */
const amount = (claim) => (claim.amountUnknown ? "unknown" : count(claim.amount));

/** An amended effect has one for each of its calls, the first call's first. @param {Claim} claim @param {Books} books @returns {Child} */
function receipts(claim, books) {
  /** @param {Claim} part @returns {Claim[]} */
  function partsUpTo(part) {
    const base = part.follows?.how === "SUCCESSION_AMEND" && books.claims.get(part.follows.token);
    return base ? [...partsUpTo(base), part] : [part];
  }
  const parts = partsUpTo(claim);
  return parts.map((part) => {
    const receipt = part.receipt ?? books.receipts.get(part.token);
    return line(receipt && payload(receipt), parts.length > 1 && muted(` total ${amount(part)}`));
  });
}

/** When a cancelled effect went, and what took its place. @param {Claim} claim @param {Books} books */
function gone(claim, { claims, movedAt }) {
  const heir = [...claims.values()].findLast((other) => other.follows?.token === claim.token && other.commitSeq);
  return [line(moment(movedAt.get(claim.token)).full), heir && line("Replaced by ", link(timelineOf(heir), token(heir)))];
}

/** @type {Record<string, string>} */
const successions = { SUCCESSION_REPLACE: "Replaces ", SUCCESSION_SWAP: "Replaces ", SUCCESSION_AMEND: "Amends " };

/** @param {Claim} claim @param {string[]} needs @param {Books} books */
function relations(claim, needs, { claims, bases }) {
  /** @param {string} verb @param {string} other A token. */
  function relation(verb, other) {
    const known = claims.get(other);
    const words = known ? [intent(known), " at ", name(known.provider)] : h("code", { className: "token" }, other);
    return line(verb, link(href("task", { name: claim.task, claim: other }), words));
  }
  /** @param {string} base */
  const hasGone = (base) => ["COMPENSATED", "AMENDED", "CANCELLING"].includes(stateOf(claims.get(base) ?? claim));
  const lost = claim.unfounded ? [...new Set(bases.get(claim.token))].filter(hasGone) : [];
  return [
    needs.filter((base) => !lost.includes(base)).map((base) => relation("Needs ", base)),
    lost.map((base) => h("div", { className: "risk" }, relation("Has lost ", base))),
    claim.follows && relation(successions[claim.follows.how] ?? "Follows ", claim.follows.token),
  ];
}
