// A task's books: what stands, what was cancelled, and the money in each.

import { call } from "./api.js";
import { stateOf } from "./words.js";

/** A task with more claims is not read whole at every refresh. */
const mostClaims = 1000;
const mostHistoryPages = 10;
/** The states of a claim that has acted, or may have, whether or not it was ever committed. */
const unsettledStates = ["CLAIMED", "IN_DOUBT", "FOUND", "CANCELLING", "STRAY", "DUPLICATE"];

/**
 * `claims` has each claim as it is now, `bases` all that a claim was ever made to need, and `fees` what its provider kept.
 * All are by token. Unless `whole`, only the first of the effects that stand were read, and nothing else.
 * @typedef {{whole: boolean, standing: StandingEffect[], claims: Map<string, Claim>, bases: Map<string, string[]>, fees: Map<string, bigint>}} Books
 */

/** @param {string} task @param {TaskSummary} summary @returns {Promise<Books>} */
export async function readBooks(task, summary) {
  const small = Number(summary.claims ?? 0) <= mostClaims;
  const standing = await readStanding(task, small);
  const events = small ? await readHistory(task) : undefined;
  /** @type {Books} */
  const books = { whole: events !== undefined, standing, claims: claimsAfter(events ?? []), bases: new Map(), fees: new Map() };
  for (const { claim, related, fee } of events ?? []) {
    if (!claim) continue;
    if (related && related !== claim.follows?.token) books.bases.set(claim.token, [...(books.bases.get(claim.token) ?? []), related]);
    if (fee) books.fees.set(claim.token, (books.fees.get(claim.token) ?? 0n) + BigInt(fee));
  }
  // The history was read last, so it knows of an effect that has gone in between.
  books.standing = standing.filter(({ claim }) => !["COMPENSATED", "AMENDED"].includes(stateOf(books.claims.get(claim.token) ?? claim)));
  for (const { claim } of books.standing) books.claims.set(claim.token, claim);
  return books;
}

/** Each claim as the events have left it, by token. An event that does not move a claim shows it as it once was.
 * @param {TaskEvent[]} events @returns {Map<string, Claim>} */
export function claimsAfter(events) {
  const moves = events.filter(({ kind }) => kind === "EVENT_KIND_GRANTED" || kind === "EVENT_KIND_MOVED");
  return new Map(moves.flatMap(({ claim }) => (claim ? [/** @type {const} */ ([claim.token, claim])] : [])));
}

/** @param {string} task @param {boolean} allPages */
async function readStanding(task, allPages) {
  /** @type {StandingEffect[]} */
  const effects = [];
  /** @type {string | undefined} */
  let afterSeq = "0";
  while (afterSeq) {
    /** @type {Standing} */
    const page = await call("Ledger/GetStanding", { task, afterSeq });
    effects.push(...(page.effects ?? []));
    afterSeq = allPages ? page.nextSeq : undefined;
  }
  return effects;
}

/** Nothing, if it is too long. @param {string} task */
async function readHistory(task) {
  /** @type {TaskEvent[]} */
  const events = [];
  /** @type {string | undefined} */
  let cursor = "0";
  for (let pages = 0; cursor && pages < mostHistoryPages; pages++) {
    /** @type {Responses["Review/GetHistory"]} */
    const page = await call("Review/GetHistory", { task, cursor, limit: 1000 });
    events.push(...(page.events ?? []));
    cursor = page.nextCursor;
  }
  return cursor ? undefined : events;
}

/** @typedef {{kind: string, budget: string, spent: bigint, fees: bigint, pending: bigint, unsettled: bigint, unknown: number}} Sums */

/** By budget and kind. Two budgets may be in two currencies, and a payment may be for a booking, so these are never added up.
 * @param {Books} books @returns {Sums[]} */
export function sumsOf({ claims, fees }) {
  /** @type {Map<string, Sums>} */
  const byName = new Map();
  for (const claim of claims.values()) {
    const column = columnOf(claim);
    const fee = fees.get(claim.token) ?? 0n;
    if (!column && fee === 0n) continue;
    const { budget = "", intent: { kind } } = claim;
    const key = JSON.stringify([budget, kind]);
    const sums = byName.get(key) ?? { kind, budget, spent: 0n, fees: 0n, pending: 0n, unsettled: 0n, unknown: 0 };
    byName.set(key, sums);
    sums.fees += fee;
    if (column && claim.amountUnknown) sums.unknown++;
    else if (column) sums[column] += BigInt(claim.amount ?? 0);
  }
  return [...byName.values()].sort((a, b) => a.budget.localeCompare(b.budget) || a.kind.localeCompare(b.kind));
}

/** @param {Claim} claim @returns {"spent" | "pending" | "unsettled" | undefined} */
function columnOf(claim) {
  const state = stateOf(claim);
  if (state === "COMMITTED") return claim.pending ? "pending" : "spent";
  if (state === "DUPLICATE" && claim.writtenOff) return "spent";
  return unsettledStates.includes(state) ? "unsettled" : undefined;
}
