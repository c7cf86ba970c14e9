import { isDeepStrictEqual } from "node:util";
import type { MessageInitShape } from "@bufbuild/protobuf";
import type { Bridge } from "./bridge.js";
import { type Claim, claimOf, type ClaimState } from "./claim.js";
import { decodeReceipt, encode } from "./codec.js";
import { LedgerError, must } from "./errors.js";
import { type FindingSchema, Outcome } from "./gen/intentledger/v1/ledger_pb.js";
import { text } from "./inputs.js";
import { type Finding, wireFinding } from "./provider.js";
import { eventsNewestFirst } from "./reads.js";
import { readTask } from "./task.js";

/** For each outcome that a person can state, the states in which it holds. */
const AGREEING_STATES: Partial<Record<Finding["outcome"], ClaimState[]>> = {
  exists: ["found", "committed", "cancelling", "stray", "duplicate", "amended"],
  barred: ["void"],
  cancelled: ["compensated", "void"],
  ended: ["compensated", "void"],
  kept: ["found", "committed", "duplicate"],
};

/** What is left out stays as it is. */
export interface Correction {
  receipt?: unknown;
  amount?: number;
}

type About = Pick<Claim, "task" | "token">;

/** The receipt to be replaced is named by its stored bytes. Those are the codec's, unless a person typed it. */
export async function correctByHand(bridge: Bridge, seen: About & Pick<Claim, "receipt">, right: Correction, note: string, signal?: AbortSignal): Promise<Claim> {
  const stated = wireFinding(bridge.codec, { outcome: "exists", receipt: right.receipt, amount: right.amount }, ["exists"]);
  const correct = (corrects: Uint8Array) => sendByHand(bridge, seen, { ...stated, corrects }, note, signal);
  // An unknown outcome changes nothing, and shows the claim whole.
  const { receipt } = await sendByHand(bridge, seen, { outcome: Outcome.UNKNOWN }, note, signal);
  const unchanged = isDeepStrictEqual(decodeReceipt(bridge.codec, receipt), seen.receipt);
  return claimOf(bridge.codec, await correct(unchanged ? receipt : encode(bridge.codec, "receipt", seen.receipt)));
}

async function sendByHand(bridge: Bridge, { task, token }: About, stated: MessageInitShape<typeof FindingSchema> & { $typeName?: never }, note: string, signal?: AbortSignal) {
  const findings = [{ ...stated, task: text("task", task), token: text("token", token), manual: true, note: text("note", note) }];
  const [recorded] = must(await bridge.send("settle", { findings }, { signal })).claims;
  if (!recorded) throw new Error("intentledger: an answer lacks its claim");
  return recorded;
}

/** The ledger ignores a finding that does not fit the claim's state, so its answer is compared with what was stated. */
export async function settleByHand(bridge: Bridge, about: About, finding: Finding, note: string, signal?: AbortSignal): Promise<Claim> {
  const stated = wireFinding(bridge.codec, finding, Object.keys(AGREEING_STATES) as Finding["outcome"][]);
  // To keep an effect that has gone is to accept its loss, which only takes it off the list.
  const listed = finding.outcome === "kept" ? (await readTask(bridge, about.task, signal)).open.find(({ token }) => token === about.token) : undefined;
  const recorded = await sendByHand(bridge, about, stated, note, signal);
  const claim = claimOf(bridge.codec, recorded);
  const conflict = (why: string) => new LedgerError("conflict", `CONFLICT: ${about.token} ${why}`, { claims: [claim] });
  const lossAccepted = listed !== undefined && claim.looseEnds.length === 0 && (claim.state === "compensated" || claim.state === "void");
  if (!lossAccepted && !AGREEING_STATES[finding.outcome]?.includes(claim.state)) throw conflict(`is ${claim.state}, which ${finding.outcome} does not change`);
  // Compared as values, since the same receipt may have been typed as plain text.
  const otherReceipt = stated.receipt.length > 0 && !isDeepStrictEqual(bridge.codec.decode(stated.receipt), claim.receipt);
  const otherAmount = stated.amount !== undefined && Number(stated.amount) !== Math.abs(claim.ownAmount);
  if (finding.outcome === "exists" && (otherReceipt || otherAmount)) throw conflict("is already on record with another receipt or amount, which stands until it is corrected");
  if (claim.looseEnds.length > 0 && listed?.state === claim.state && isDeepStrictEqual(listed.looseEnds, claim.looseEnds)) {
    throw conflict("is still listed: kept does not clear that, or its note was used before");
  }
  if (finding.outcome === "cancelled" && stated.amount !== undefined) {
    const fee = await feeOf(bridge, claim, signal);
    if (fee !== stated.amount) throw conflict(`is already on record with a fee of ${fee}`);
  }
  return claim;
}

/** The latest fee on record for a claim's cancellation, or 0. Only the history shows it. */
async function feeOf(bridge: Bridge, { task, token }: About, signal?: AbortSignal): Promise<bigint> {
  for await (const { fee, claim } of eventsNewestFirst(bridge, task, signal)) if (fee !== 0n && claim?.token === token) return fee;
  return 0n;
}
