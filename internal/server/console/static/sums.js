// A task's totals. What is paid, held and refunded is the sum of its entries, and is worked out nowhere else.

import { countedBase } from "./books.js";
import { stateOf } from "./words.js";

/** @typedef {import("./books.js").Books} Books */
/**
 * `fees` and `pending` are parts of `paid`. `doubtful` is what claims with no entry yet may have added.
 * @typedef {{kind: string, currency: string, budget: string, paid: bigint, held: bigint, refunded: bigint, fees: bigint, pending: bigint, doubtful: bigint, unknown: number}} Sums
 */

/** By kind, currency and budget. A payment may be for a booking, so these are never added up. @param {Books} books @returns {Sums[]} */
export function sumsOf({ entries = [], claims, fees }) {
  /** @type {Map<string, Sums>} */
  const byName = new Map();
  /** @param {{kind: string, currency?: string, budget?: string}} of */
  function sumsFor({ kind, currency = "", budget = "" }) {
    const key = JSON.stringify([currency, budget, kind]);
    const sums = byName.get(key) ?? { kind, currency, budget, paid: 0n, held: 0n, refunded: 0n, fees: 0n, pending: 0n, doubtful: 0n, unknown: 0 };
    byName.set(key, sums);
    return sums;
  }
  for (const entry of entries) {
    const sums = sumsFor(entry);
    for (const column of /** @type {const} */ (["paid", "held", "refunded"])) sums[column] += BigInt(entry[column] ?? 0);
    const claim = claims.get(entry.token);
    if (claim?.pending && stateOf(claim) === "COMMITTED") sums.pending += BigInt(entry.paid ?? 0);
  }
  for (const claim of claims.values()) {
    const fee = fees.get(claim.token) ?? 0n;
    const counts = !["COMPENSATED", "VOID", "AMENDED"].includes(stateOf(claim));
    if (!counts && fee === 0n) continue;
    const sums = sumsFor({ kind: claim.intent.kind, currency: claim.part?.currency, budget: claim.budget });
    sums.fees += fee;
    if (counts && claim.amountUnknown) sums.unknown++;
    else if (counts) sums.doubtful += doubtfulRise(claim, claims);
  }
  return [...byName].sort(([a], [b]) => a.localeCompare(b)).map(([, sums]) => sums);
}

/** A refund in doubt has charged nothing. @param {Claim} claim @param {Map<string, Claim>} claims */
function doubtfulRise(claim, claims) {
  const base = countedBase(claim, claims);
  const hasNoEntry = ["CLAIMED", "IN_DOUBT"].includes(stateOf(claim)) || (base && stateOf(claim) !== "DUPLICATE");
  const rise = claim.part?.purpose === "PURPOSE_CAPTURE" ? BigInt(claim.part.amount ?? 0) : BigInt(claim.amount ?? 0) - BigInt(base?.amount ?? 0);
  return hasNoEntry && rise > 0n ? rise : 0n;
}
