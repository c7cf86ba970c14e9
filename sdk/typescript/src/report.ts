import type { Bridge } from "./bridge.js";
import { type Claim, claimOf } from "./claim.js";
import { encode } from "./codec.js";
import { must } from "./errors.js";
import { Report } from "./gen/intentledger/v1/ledger_pb.js";
import { integer, oneOf, text } from "./inputs.js";

/** The effect exists and is final; it has failed, lapsed or been cancelled, for good; its cancellation has failed after all. */
const OUTCOMES = ["confirmed", "ended", "undo_failed"] as const;
export type ReportOutcome = (typeof OUTCOMES)[number];

export interface ReportOptions {
  /** With "confirmed", if it is new. */
  receipt?: unknown;
  /** The same. */
  amount?: number;
  /** Needed only for a token that was imported, or that the first release granted. */
  task?: string;
  signal?: AbortSignal;
}

export async function report(bridge: Bridge, token: string, outcome: ReportOutcome, { receipt, amount, task, signal }: ReportOptions): Promise<Claim> {
  const request = {
    token: text("token", token),
    outcome: Report[oneOf("the outcome", outcome, OUTCOMES).toUpperCase() as Uppercase<ReportOutcome>],
    receipt: receipt === undefined ? undefined : encode(bridge.codec, "receipt", receipt),
    amount: amount === undefined ? undefined : integer("the amount", amount, 0n),
    task: text("task", task ?? ""),
  };
  return claimOf(bridge.codec, must(await bridge.send("report", request, { signal })).claim);
}
