import type { Bridge } from "./bridge.js";
import { type Claim, claimOf } from "./claim.js";
import { encode } from "./codec.js";
import { must } from "./errors.js";
import { Report } from "./gen/intentledger/v1/ledger_pb.js";
import { flag, integer, oneOf, text } from "./inputs.js";
import { FOLLOW_UPS, type FollowUp, type Terms, wireTerms } from "./money.js";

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

export interface RecordOptions extends ReportOptions, Pick<Terms, "releasesRest"> {
  /** The provider's id for it. */
  key: string;
  /** Its own: 80 for a refund of 80. An `add` that lowers the price is below 0. */
  amount?: number;
  /** It has failed after all. */
  failed?: boolean;
}

export function record(bridge: Bridge, token: string, purpose: FollowUp, { key, failed = false, releasesRest, ...options }: RecordOptions): Promise<Claim> {
  const terms = { purpose: oneOf("the purpose", purpose, FOLLOW_UPS), key: text("key", key), releasesRest };
  return report(bridge, token, flag("failed", failed) ? "ended" : "confirmed", options, terms);
}

export async function report(bridge: Bridge, token: string, outcome: ReportOutcome, { receipt, amount, task, signal }: ReportOptions, terms: Terms = {}): Promise<Claim> {
  const request = {
    token: text("token", token),
    outcome: Report[oneOf("the outcome", outcome, OUTCOMES).toUpperCase() as Uppercase<ReportOutcome>],
    receipt: receipt === undefined ? undefined : encode(bridge.codec, "receipt", receipt),
    amount: amount === undefined ? undefined : integer("the amount", amount, terms.purpose === "add" ? undefined : 0n),
    task: text("task", task ?? ""),
    terms: wireTerms(terms),
  };
  return claimOf(bridge.codec, must(await bridge.send("report", request, { signal })).claim);
}
