import { type Codec, decodeReceipt } from "./codec.js";
import { invalid } from "./errors.js";
import * as v1 from "./gen/intentledger/v1/ledger_pb.js";
import { getters } from "./getters.js";
import { integer, MAX_NAME, text } from "./inputs.js";
import { type Part, partOf } from "./money.js";

/** A half-open range, such as the nights of a stay. A bound comes back as a bigint only if no number holds it. */
export interface Span {
  from: number | bigint;
  to: number | bigint;
}

/** What an effect is for. Intents overlap when kind, subject and span all do; an absent one overlaps any. */
export interface Intent {
  kind: string;
  subject?: string;
  span?: Span;
}

export type ClaimState = Lowercase<Exclude<keyof typeof v1.ClaimState, "UNSPECIFIED">>;

/** An earlier form of an amended effect. Its amount is the total that it then had. Only the original has its request. */
export interface Amended<Receipt = unknown> extends Pick<Claim<unknown, Receipt>, "token" | "request" | "receipt" | "amount">, Part {
  /** The answer had no room for the receipt, so reading that throws. Never so in a check or a cancel. */
  readonly receiptLeftOut: boolean;
}

/** Why a claim is listed for a person. docs/review.md explains each. */
export type LooseEnd = Lowercase<Exclude<keyof typeof v1.LooseEnd, "UNSPECIFIED">>;

/** The ledger's record of one provider call. */
export interface Claim<Request = unknown, Receipt = unknown> extends Part {
  /** What the call carries, as its idempotency key or reference. */
  readonly token: string;
  readonly task: string;
  readonly step: string;
  /** Of the attempt that claimed. */
  readonly epoch: number;
  readonly intent: Intent;
  /** Grows with every claim in the task. */
  readonly fence: number;
  readonly state: ClaimState;
  readonly provider: string;
  /** Undefined if it was imported without one. */
  readonly request: Request;
  /** Undefined until the effect is known to exist. */
  readonly receipt: Receipt;
  /** The answer had no room for `request`, `receipt` and `amended`. Never so in a check, or from `inherited`. */
  readonly payloadsLeftOut: boolean;
  readonly budget: string;
  readonly accounts: readonly string[];
  readonly exclusive: boolean;
  /**
   * What its sale has paid and holds, in minor units: reserved until known, then actual. In a check it is the grant's amount.
   * It is NaN if it is unknown, so that no sum can leave it out.
   */
  readonly amount: number;
  /** Its place among the task's effects; 0 if never committed. */
  readonly commitSeq: number;
  /** Of the attempt that committed or adopted it. */
  readonly commitEpoch: number;
  /** Unix time on the ledger's clock. If clocks disagree, a check that is not a ready one is shown an earlier time. */
  readonly claimedAtMs: number;
  /** No check may repeat its call, since it is void, or its age, amount or request cannot be told. */
  readonly searchOnly: boolean;
  /** The provider has accepted the call, and its result is still to come. */
  readonly pending: boolean;
  /** Nobody knows whether its call was made. It counts as made, by its provider's `ifUnknown`, and has no receipt. */
  readonly assumed: boolean;
  /** The name of the key that gave that order. */
  readonly assumedBy: string;
  /** It is in doubt, and its provider's worker cannot ask, so it waits for a person. */
  readonly noCheck: boolean;
  /** An effect that it needs has gone. */
  readonly unfounded: boolean;
  /** Its provider has said that it failed, lapsed or was cancelled there. */
  readonly ended: boolean;
  /** That was said of a part of this amended effect, so a person must look. */
  readonly disputed: boolean;
  readonly looseEnds: readonly LooseEnd[];
  /** What was given back, of it and of the effects that it replaces. */
  readonly refunded: number;
  /** The token of the first claim of the room or payment that this one continues, across amendments, replacements and cancellations. */
  readonly lineage: string;
  /** With the loose end "step_died": the step to retry. */
  readonly stoppedStep: string;
  /** One line for a model, on a claim that was refused over, kept or cancelled. Otherwise empty. */
  readonly summary: string;
  /** It was claimed by `performAll`. */
  readonly grouped: boolean;
  /** Of the OpenTelemetry trace in which it was claimed, or empty. */
  readonly traceId: string;
  /** The effect whose place it takes. */
  readonly follows: { token: string; how: "replace" | "swap" | "amend" } | undefined;
  /** For an amendment or a follow-up: the sale's earlier parts, the original first. A cancel must undo them all. */
  readonly amended: readonly Amended<Receipt>[];
  /** The idempotency key for a cancel of it. It is equal for the repeats of one cancellation, and new after one has failed. */
  readonly cancelKey: string;
  /** In a check: the greatest age that the claiming worker's clock, the cluster's and this one's suggest. */
  readonly ageMs?: number;
}

/** Takes a claim that the ledger always sends. Payloads are decoded when they are read. */
export function claimOf(codec: Codec, claim: v1.Claim | undefined): Claim {
  if (!claim?.intent) throw new Error("intentledger: an answer lacks its claim");
  const amount = claim.amountUnknown ? NaN : Number(claim.amount);
  const part = partOf(claim.token, amount, claim.part);
  const fields = {
    token: claim.token,
    task: claim.task,
    step: claim.step,
    epoch: Number(claim.epoch),
    intent: intentOf(claim.intent),
    fence: Number(claim.fence),
    state: v1.ClaimState[claim.state].toLowerCase() as ClaimState,
    provider: claim.provider,
    payloadsLeftOut: claim.payloadsLeftOut,
    budget: claim.budget,
    accounts: claim.accounts,
    exclusive: claim.exclusive,
    amount,
    commitSeq: Number(claim.commitSeq),
    commitEpoch: Number(claim.commitEpoch),
    claimedAtMs: Number(claim.claimedAtMs),
    searchOnly: claim.searchOnly || claim.amountUnknown || claim.requestUnknown,
    pending: claim.pending,
    assumed: claim.assumed,
    assumedBy: claim.assumedBy,
    noCheck: claim.noCheck,
    unfounded: claim.unfounded,
    ended: claim.ended,
    disputed: claim.disputed,
    looseEnds: claim.looseEnds.map((end) => (v1.LooseEnd[end] as string | undefined)?.toLowerCase() as LooseEnd),
    refunded: Number(claim.refunded),
    lineage: claim.lineage || claim.token,
    stoppedStep: claim.stoppedStep,
    summary: claim.summary,
    cancelKey: `${claim.token}-cancel-${claim.part?.failedCancels ?? 0}`,
    grouped: claim.grouped,
    traceId: claim.traceId,
    follows: claim.follows && { token: claim.follows.token, how: v1.Succession[claim.follows.how].toLowerCase() as "replace" | "swap" | "amend" },
    amended: claim.amended.map((earlier) => amendedOf(codec, earlier)),
    // One by one, since V8 would make a spread or an Object.assign of so many a hash table.
    purpose: part.purpose,
    ownAmount: part.ownAmount,
    currency: part.currency,
    key: part.key,
    sale: part.sale,
    paid: part.paid,
    held: part.held,
    releasesRest: part.releasesRest,
    failed: part.failed,
    failedCancels: part.failedCancels,
  };
  return withPayloads({ codec, claim }, fields);
}

interface Stored {
  codec: Codec;
  claim: v1.Claim;
}

const withPayloads = getters({
  request: ({ codec, claim }: Stored) => codec.decode(claim.request),
  receipt: ({ codec, claim }: Stored) => decodeReceipt(codec, claim.receipt),
});

function amendedOf(codec: Codec, part: v1.Amended): Amended {
  return {
    ...partOf(part.token, Number(part.amount), part.part),
    token: part.token,
    get request() {
      return codec.decode(part.request);
    },
    get receipt() {
      if (part.receiptLeftOut) throw invalid(`the receipt of ${part.token} was left out for want of room: the task's history has it`);
      return decodeReceipt(codec, part.receipt);
    },
    get receiptLeftOut() {
      return part.receiptLeftOut;
    },
    amount: Number(part.amount),
  };
}

/** Compares two kinds or two subjects. */
export function isSameName(a = "", b = ""): boolean {
  return a.toLowerCase() === b.toLowerCase();
}

/** Whether two intents are equal, but for case. */
export function isSameSlot(a: Intent, b: Intent): boolean {
  return isSameName(a.kind, b.kind) && isSameName(a.subject, b.subject) && a.span?.from === b.span?.from && a.span?.to === b.span?.to;
}

export function intentOf({ kind, subject, span }: v1.Intent): Intent {
  return { kind, ...(subject && { subject }), ...(span && { span: { from: exact(span.from), to: exact(span.to) } }) };
}

function exact(n: bigint): number | bigint {
  return Number.isSafeInteger(Number(n)) ? Number(n) : n;
}

/** Compares names less leniently than the ledger does. */
export function overlap(a: Intent, b: Intent): boolean {
  const spansMeet = !a.span || !b.span || (a.span.from < b.span.to && b.span.from < a.span.to);
  return isSameName(a.kind, b.kind) && (!a.subject || !b.subject || isSameName(a.subject, b.subject)) && spansMeet;
}

/** Whether the ledger would take the intent. */
export function namesSlot(intent: Intent): boolean {
  try {
    const { kind, subject, span } = wireIntent(intent);
    return kind.trim() !== "" && [kind, subject].every((name) => Buffer.byteLength(name) <= MAX_NAME) && (!span || span.from < span.to);
  } catch {
    return false;
  }
}

export function wireIntent(intent: Intent | undefined) {
  if (!intent) throw invalid("the effect has no intent");
  const { kind, subject, span } = intent;
  return {
    kind: text("intent.kind", kind),
    subject: text("intent.subject", subject ?? ""),
    span: span ? { from: integer("intent.span.from", span.from), to: integer("intent.span.to", span.to) } : undefined,
  };
}
