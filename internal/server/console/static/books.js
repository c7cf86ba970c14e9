// A task's books: what stands, what was cancelled, and the money in each.

import { ApiError } from "./api.js";
import { entryPages, historyPages, standingPages } from "./pages.js";
import { stateOf } from "./words.js";

/** A task with more claims is not read whole at every refresh. */
const mostClaims = 1000;
const mostHistoryPages = 10;

/**
 * `claims` has each claim as it is now, `bases` all that a claim was ever made to need, and `fees` what its provider kept.
 * `receipts` has the last receipt of each claim's call, `cancellations` that of its cancellation, and `movedAt` the time at which it entered its state.
 * All are by token. Unless `whole`, only the first of the effects that stand were read, and nothing else.
 * @typedef {{whole: boolean, standing: StandingEffect[], entries: MoneyEntry[] | undefined, claims: Map<string, Claim>, bases: Map<string, string[]>, fees: Map<string, bigint>,
 *   receipts: Map<string, string>, cancellations: Map<string, string>, movedAt: Map<string, string>}} Books
 */

/** @param {Call} call @param {string} task @param {TaskSummary} summary @returns {Promise<Books>} */
export async function readBooks(call, task, summary) {
  const small = Number(summary.claims ?? 0) <= mostClaims;
  const standing = await readStanding(call, task, small);
  const events = small ? await readHistory(call, task) : undefined;
  const entries = events && (await readEntries(call, task).catch(unlessUpgrading));
  /** @type {Books} */
  const books = { whole: events !== undefined, standing, entries, claims: claimsAfter(events ?? []), bases: new Map(), fees: new Map(), receipts: new Map(), cancellations: new Map(), movedAt: new Map() };
  /** @type {Map<string, string>} */
  const states = new Map();
  for (const { kind, atMs, claim, payload, related, fee, outcome } of events ?? []) {
    if (!claim) continue;
    if (kind === "EVENT_KIND_MOVED") {
      if (payload) (outcome === "OUTCOME_CANCELLED" ? books.cancellations : books.receipts).set(claim.token, payload);
      if (states.get(claim.token) !== claim.state) books.movedAt.set(claim.token, atMs);
      states.set(claim.token, claim.state);
    }
    if (related && related !== claim.follows?.token) books.bases.set(claim.token, [...(books.bases.get(claim.token) ?? []), related]);
    if (fee) books.fees.set(claim.token, (books.fees.get(claim.token) ?? 0n) + BigInt(fee));
  }
  // The history was read later, so it knows of an effect that has gone in between.
  books.standing = standing.filter(({ claim }) => !["COMPENSATED", "AMENDED"].includes(stateOf(books.claims.get(claim.token) ?? claim)));
  for (const { claim } of books.standing) books.claims.set(claim.token, claim);
  return books;
}

/** Each claim as the events have left it, by token.
 * @param {TaskEvent[]} events @returns {Map<string, Claim>} */
export function claimsAfter(events) {
  const moves = events.filter(({ kind }) => kind === "EVENT_KIND_GRANTED" || kind === "EVENT_KIND_MOVED");
  return new Map(moves.flatMap(({ claim }) => (claim ? [/** @type {const} */ ([claim.token, claim])] : [])));
}

/** @param {Call} call @param {string} task @param {boolean} allPages */
async function readStanding(call, task, allPages) {
  /** @type {StandingEffect[]} */
  const effects = [];
  for await (const page of standingPages(call, task)) {
    effects.push(...(page.effects ?? []));
    if (!allPages) break;
  }
  return effects;
}

/** @param {Call} call @param {string} task */
async function readEntries(call, task) {
  /** @type {MoneyEntry[]} */
  const entries = [];
  for await (const page of entryPages(call, task)) entries.push(...(page.entries ?? []));
  return entries;
}

/** A cluster has no entries to give until every node is upgraded. @param {unknown} error */
function unlessUpgrading(error) {
  if (error instanceof ApiError && error.code === "unimplemented") return undefined;
  throw error;
}

/** Nothing, if it is too long. @param {Call} call @param {string} task */
async function readHistory(call, task) {
  /** @type {TaskEvent[]} */
  const events = [];
  let pages = 0;
  for await (const page of historyPages(call, { task })) {
    events.push(...(page.events ?? []));
    if (page.nextCursor && ++pages === mostHistoryPages) return undefined;
  }
  return events;
}

/**
 * An amendment's amount is its effect's new total. Until it is committed its base still counts, as may a retry's amendment of that base.
 * @param {Claim} claim @param {Map<string, Claim>} claims @returns {Claim | undefined} The base, if the claim is such an amendment.
 */
export function countedBase(claim, claims) {
  const base = claim.follows?.how === "SUCCESSION_AMEND" && !claim.commitSeq ? claims.get(claim.follows.token) : undefined;
  return base && stateOf(base) !== "COMPENSATED" ? base : undefined;
}
