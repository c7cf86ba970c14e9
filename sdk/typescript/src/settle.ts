import { isDeepStrictEqual } from "node:util";
import type { Bridge } from "./bridge.js";
import { type Claim, claimOf, type ClaimState } from "./claim.js";
import { LedgerError, must } from "./errors.js";
import { text } from "./inputs.js";
import { type Finding, wireFinding } from "./provider.js";

/** For each outcome that a person can state, the states in which it holds. */
const AGREEING_STATES: Partial<Record<Finding["outcome"], ClaimState[]>> = {
  exists: ["found", "committed", "cancelling", "stray", "duplicate"],
  barred: ["void"],
  cancelled: ["compensated"],
  kept: ["found", "committed", "duplicate"],
};

/** The ledger ignores a finding that does not fit the claim's state, so its answer is compared with what was stated. */
export async function settleByHand(bridge: Bridge, { task, token }: Pick<Claim, "task" | "token">, finding: Finding, note: string, signal?: AbortSignal): Promise<Claim> {
  const stated = wireFinding(bridge.codec, finding, Object.keys(AGREEING_STATES) as Finding["outcome"][]);
  const findings = [{ ...stated, task: text("task", task), token: text("token", token), manual: true, note: text("note", note) }];
  const [recorded] = must(await bridge.send("settle", { findings }, { signal })).claims;
  const claim = claimOf(bridge.codec, recorded);
  const conflict = (why: string) => new LedgerError("conflict", `CONFLICT: ${token} ${why}`, { claims: [claim] });
  if (!AGREEING_STATES[finding.outcome]?.includes(claim.state)) throw conflict(`is ${claim.state}, which ${finding.outcome} does not change`);
  // Compared as values, since the same receipt may have been typed as plain text.
  const otherReceipt = stated.receipt.length > 0 && !isDeepStrictEqual(bridge.codec.decode(stated.receipt), claim.receipt);
  const otherAmount = stated.amount !== undefined && stated.amount !== recorded?.amount;
  if (finding.outcome === "exists" && (otherReceipt || otherAmount)) throw conflict("is already on record with another receipt or amount, which stands");
  return claim;
}
