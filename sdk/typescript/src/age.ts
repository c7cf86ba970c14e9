// A check repeats a call only while the provider still remembers its key, so a claim must never look younger than it is.
import type { Claim } from "./claim.js";
import type { Chore } from "./gen/intentledger/v1/ledger_pb.js";
import { now } from "./signals.js";

/** How far a claim's stamp may be ahead of this clock before one of them must be wrong. */
const FUTURE_TOLERANCE_MS = 5_000;
/** How much older than its stamp a claim may seem with no wrong clock, as after a long poll. */
const STAMP_TOLERANCE_MS = 60_000;

export function stampedInFuture({ claim }: Chore): boolean {
  return Number(claim?.claimedAtMs) - Date.now() > FUTURE_TOLERANCE_MS;
}

/**
 * Gives a chore's claim its age. `polledAt` is when its poll was sent. A check that was written by
 * hand may go by `claimedAtMs` alone, so it is shown a stamp that agrees with that age.
 */
export function withAge(claim: Claim, chore: Chore, polledAt: number, handWritten: boolean): Claim {
  const earliestStamp = claim.claimedAtMs - Number(chore.claim?.workerLagMs);
  const ageMs = () => Math.max(Number(chore.ageMs) + now() - polledAt, Date.now() - earliestStamp);
  const searchOnly = claim.searchOnly || stampedInFuture(chore);
  const earliest = searchOnly ? 0 : Math.floor(Date.now() - ageMs());
  const misleads = claim.claimedAtMs - earliest > STAMP_TOLERANCE_MS;
  Object.assign(claim, { searchOnly, claimedAtMs: handWritten && misleads ? earliest : claim.claimedAtMs });
  return Object.defineProperty(claim, "ageMs", { get: ageMs, enumerable: true });
}
