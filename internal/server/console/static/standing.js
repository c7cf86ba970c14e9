// The top of a task's page: its totals, what stands, what was cancelled, and its entries.

import { countedBase } from "./books.js";
import { badge, h, href, line, link, muted, name, notice, table, tiles } from "./dom.js";
import { sumsOf } from "./sums.js";
import { count, counted, currency, intent, moment, partWords, payload, purposeWord, saleWords, stateBadge, stateOf, timelineOf, token } from "./words.js";

/** @typedef {import("./books.js").Books} Books */
/** @typedef {import("./sums.js").Sums} Sums */

const shownEffects = 25;

/** @param {Books} books @param {Budget[]} budgets @param {string} task */
export function statement(books, budgets, task) {
  const claims = [...books.claims.values()];
  const needs = new Map(books.standing.map((effect) => [effect.claim.token, effect.needs ?? []]));
  const standing = claims.filter((claim) => needs.has(claim.token) || stateOf(claim) === "DUPLICATE");
  const effects = standing.filter((claim) => !countedBase(claim, books.claims)).length;
  const cancelled = claims.filter((claim) => stateOf(claim) === "COMPENSATED" && !isBesideSale(claim));
  const undone = claims.filter((claim) => stateOf(claim) === "COMPENSATED" && isBesideSale(claim));
  const { entries } = books;
  const sums = entries ? sumsOf(books) : [];
  return [
    budgets.length > 0 && tiles(budgets.map((budget) => budgetTile(budget, sums, entries !== undefined))),
    !books.whole && notice("info", "This task is too large to add up here, so only its first effects are shown. ", h("code", {}, "intentledger task standing"), " lists all, with totals."),
    books.whole && !entries && notice("info", "Totals and entries come once every node is upgraded."),
    sums.length > 0 && section("sums", "Totals, in minor units", ["Kind", "Currency", "Budget", "Paid", "Held", "Refunded", "Of paid, fees", "Of paid, pending", "In doubt"], sums.map(sumsRow)),
    claims.filter((claim) => isBesideSale(claim) && ["IN_DOUBT", "FOUND", "CANCELLING"].includes(stateOf(claim))).slice(0, shownEffects).map(uncounted),
    section("standing", `What stands: ${books.whole ? "" : "at least "}${counted(effects, "effect")}`, ["Effect", "Provider", "Amount", "Calls and receipts", "Depends on"],
      standing.map((claim) => [what(claim), name(claim.provider), saleWords(claim), receipts(claim, books), relations(claim, needs.get(claim.token) ?? [], books)])),
    cancelled.length > 0 && section("cancelled", `Cancelled or ended: ${counted(cancelled.length, "effect")}`, ["Effect", "Provider", "Amount", "Fee kept", "Calls and receipts", "Gone since"],
      cancelled.map((claim) => [what(claim), name(claim.provider), saleWords(claim), count(books.fees.get(claim.token)), receipts(claim, books), gone(claim, books)])),
    undone.length > 0 && section("undone", `Undone, without their sales: ${counted(undone.length, "call")}`, ["Sale", "Provider", "Call", "Fee kept", "Undone since"],
      undone.map((claim) => [what(claim), name(claim.provider), [callLine(claim, books, true), cancellation(claim, books)], count(books.fees.get(claim.token)), gone(claim, books)])),
    entries && entries.length > 0 && section("entries", "Entries", ["UTC", "Call", "Kind", "Provider", "Paid", "Held", "Told by"], entries.map((entry) => entryRow(entry, task))),
  ];
}

/** A follow-up joins its sale, and its money counts, only once it is committed. @param {Claim} claim */
const isBesideSale = (claim) => claim.follows?.how === "SUCCESSION_AMEND" && !claim.commitSeq;

/** @param {Claim} claim */
function uncounted(claim) {
  const call = claim.part?.stated ? partWords(claim.part) : ["new total of ", saleWords(claim)];
  const why = stateOf(claim) === "IN_DOUBT" ? "Nobody knows yet whether it has happened." : "It has happened, and counts once a retry, a close or a person keeps it.";
  return notice("warn", "Paid, Held and Refunded leave out the ", link(timelineOf(claim), call), " at ", name(claim.provider), ". ", why);
}

/** @param {string} className @param {string} title @param {string[]} headings @param {Child[][]} rows */
function section(className, title, headings, rows) {
  const rest = rows.slice(shownEffects);
  return h("section", { className }, h("h2", {}, title), rows.length > 0 && table(headings, rows.slice(0, shownEffects)),
    rest.length > 0 && h("details", {}, h("summary", {}, `${count(rest.length)} more`), table(headings, rest)));
}

/** The ledger charges what is pending or held to its budget. A person is not told that it is spent.
 * @param {Budget} budget @param {Sums[]} sums @param {boolean} whole @returns {[string, Child, boolean]} */
function budgetTile(budget, sums, whole) {
  const { name: title, spent = "0", reserved = "0", limit = "0" } = budget;
  /** @param {"pending" | "held"} column */
  const total = (column) => sums.reduce((sum, row) => sum + (row.budget === title && row[column] > 0n ? row[column] : 0n), 0n);
  const [pending, held] = [total("pending"), total("held")];
  const rest = [whole ? "spent" : "spent, held or pending", pending > 0n && `, ${count(pending)} pending`, held > 0n && `, ${count(held)} held`, `, ${count(reserved)} reserved`];
  const overspent = BigInt(spent) + BigInt(reserved) > BigInt(limit); // An actual amount is recorded even past the limit.
  return [`Budget ${title}`, [`${count(BigInt(spent) - pending - held)} of ${count(limit)}`, currency(budget), " ", muted(rest)], overspent];
}

/** @param {Sums} sums */
function sumsRow({ kind, currency: unit, budget, paid, held, refunded, fees, pending, doubtful, unknown }) {
  const total = [h("strong", {}, count(paid)), unknown > 0 && ` and ${counted(unknown, "unknown amount")}`];
  return [name(kind), ...[unit, budget].map((text) => (text ? name(text) : muted("none"))), total, ...[held, refunded, fees, pending, doubtful].map(count)];
}

/** @type {Record<string, string>} */
const sources = { SOURCE_ANSWER: "the call's answer", SOURCE_CHECK: "a worker", SOURCE_REPORT: "a report", SOURCE_PERSON: "a person", SOURCE_OPENING: "an earlier release" };

/** @param {MoneyEntry} entry @param {string} task */
function entryRow(entry, task) {
  /** @param {string | undefined} change */
  const signed = (change) => change && h("span", { className: "unbroken" }, BigInt(change) > 0n && "+", count(change), currency(entry));
  const call = link(href("task", { name: task, claim: entry.token }), purposeWord(entry.purpose), entry.key && [" (", name(entry.key), ")"]);
  return [moment(entry.atMs).full.replace(" UTC", ""), call, name(entry.kind), name(entry.provider), signed(entry.paid), signed(entry.held), sources[entry.source]];
}

/** @param {Claim} claim */
const what = (claim) => [line(intent(claim)), line(link(timelineOf(claim), token(claim)), " ", stateBadge(claim))];

/** A sale has a line for each of its calls, in order. @param {Claim} claim @param {Books} books @returns {Child} */
function receipts(claim, books) {
  /** @param {Claim} part @returns {Claim[]} */
  function partsUpTo(part) {
    const base = part.follows?.how === "SUCCESSION_AMEND" && books.claims.get(part.follows.token);
    return base ? [...partsUpTo(base), part] : [part];
  }
  const parts = partsUpTo(claim);
  return [parts.map((part) => callLine(part, books, parts.length > 1)), cancellation(claim, books)];
}

/** @param {Claim} part @param {Books} books @param {boolean} ofSeveral */
function callLine(part, books, ofSeveral) {
  const receipt = part.receipt ?? books.receipts.get(part.token);
  const call = part.part?.stated ? partWords(part.part) : ofSeveral && ["total ", saleWords(part)];
  return line(call && muted(call, " "), part.part?.failed && [badge("bad", "failed"), " "], receipt && payload(receipt));
}

/** @param {Claim} claim @param {Books} books */
function cancellation(claim, books) {
  const receipt = books.cancellations.get(claim.token);
  return receipt && line(muted("cancellation "), payload(receipt));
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
    claim.follows && !(claim.part?.stated && claim.follows.how === "SUCCESSION_AMEND") && relation(successions[claim.follows.how] ?? "Follows ", claim.follows.token),
  ];
}
