// Money as its callers state it. docs/money.md has the rules.
import type { Channel } from "./bridge.js";
import { invalid, must } from "./errors.js";
import * as v1 from "./gen/intentledger/v1/money_pb.js";
import { flag, oneOf, text } from "./inputs.js";
import { type EffectRef, tokenOf } from "./needs.js";
import type { Signal } from "./signals.js";

const SALES = ["book", "charge", "hold"] as const;
export const FOLLOW_UPS = ["capture", "release", "add", "refund"] as const;

/** A call that acts on a sale which stands. */
export type FollowUp = (typeof FOLLOW_UPS)[number];
/** What a call does with money. "book", "charge" and "hold" open a sale. */
export type Purpose = (typeof SALES)[number] | FollowUp;

/** What a caller states of a call's money. */
export interface Terms {
  /** With one, `amount` is the call's own, never a total: 80 for a refund of 80. Only "add" may be below 0, and "release" takes none. */
  purpose?: Purpose;
  /** Such as "usd". A follow-up has its sale's, and any call its budget's. */
  currency?: string;
  /** Names a follow-up, as the id of a return does. Any step that asks again is handed the first call. "refund" and "add" need one. */
  key?: string;
  /** For a follow-up: any part of its sale. Default: the sale that stands in the intent's slot. */
  of?: EffectRef;
  /** With "capture": the provider gives up the rest of the hold, as Stripe does. With "add" and `of`: what the intent leaves out. */
  releasesRest?: boolean;
  /** The amount already leaves out earlier refunds. Otherwise the ledger takes them off a charge or a first capture that has needs. */
  net?: boolean;
}

/** One provider call of a sale, and the sale's totals after it. */
export interface Part {
  /** Undefined unless the caller stated it. */
  readonly purpose: Purpose | undefined;
  /** What this call sends to its provider. With no purpose, it is the claim's amount. */
  readonly ownAmount: number;
  /** In lower case. Empty if nobody has named one. */
  readonly currency: string;
  readonly key: string;
  /** The token of the sale's first call. */
  readonly sale: string;
  readonly paid: number;
  readonly held: number;
  readonly releasesRest: boolean;
  /** It was made, and its provider has reported since that it failed. */
  readonly failed: boolean;
  /** How many cancellations of it have failed. */
  readonly failedCancels: number;
}

/** One move of money. It never changes: a correction is another entry. */
export interface MoneyEntry {
  /** Rises within the task, with gaps. */
  id: number;
  atMs: number;
  /** Of the call that moved it. */
  token: string;
  sale: string;
  purpose: Purpose | "cancel";
  key: string;
  /** Who told the ledger. */
  source: Lowercase<Exclude<keyof typeof v1.Source, "UNSPECIFIED">>;
  provider: string;
  kind: string;
  budget: string;
  accounts: readonly string[];
  currency: string;
  /** Signed changes. A refund of 80 has paid -80 and refunded 80. A capture of 300 has paid 300 and held -300. */
  paid: number;
  held: number;
  refunded: number;
}

export function isFollowUp(purpose: string | undefined): purpose is FollowUp {
  return FOLLOW_UPS.includes(purpose as FollowUp);
}

/** Undefined if nothing is stated. */
export function wireTerms({ purpose, currency, key, of, releasesRest, net }: Terms) {
  if ([purpose, currency, key, of, releasesRest, net].every((term) => term === undefined)) return undefined;
  if (currency === "" || key === "") throw invalid(`${key === "" ? "key" : "currency"} must not be empty`);
  return {
    purpose: purpose && v1.Purpose[oneOf("purpose", purpose, [...SALES, ...FOLLOW_UPS]).toUpperCase() as Uppercase<Purpose>],
    currency: text("currency", currency ?? ""),
    key: text("key", key ?? ""),
    of: of === undefined ? "" : tokenOf("of", of),
    releasesRest: flag("releasesRest", releasesRest ?? false),
    net: flag("net", net ?? false),
  };
}

/** `amount` is the claim's. A claim that states no terms and amends nothing has no part: it is a sale by itself. */
export function partOf(token: string, amount: number, part: v1.Part | undefined): Part {
  return {
    purpose: part?.stated ? (v1.Purpose[part.purpose].toLowerCase() as Purpose) : undefined,
    ownAmount: part?.stated && !Number.isNaN(amount) ? Number(part.amount) : amount,
    currency: part?.currency ?? "",
    key: part?.key ?? "",
    sale: part?.sale ? part.sale : token,
    paid: part && !Number.isNaN(amount) ? Number(part.paid) : amount,
    held: Number(part?.held ?? 0),
    releasesRest: part?.releasesRest ?? false,
    failed: part?.failed ?? false,
    failedCancels: part?.failedCancels ?? 0,
  };
}

export async function readEntries(bridge: Channel, task: string, after: bigint, signal?: Signal): Promise<MoneyEntry[]> {
  const all: MoneyEntry[] = [];
  for (let cursor = after; ; ) {
    const { entries, nextCursor } = must(await bridge.send("listEntries", { task: text("task", task), cursor }, { signal }));
    all.push(...entries.map(entryOf));
    if ((cursor = nextCursor) === 0n) return all;
  }
}

export function entryOf({ id, atMs, token, sale, purpose, key, source, provider, kind, budget, accounts, currency, paid, held, refunded }: Omit<v1.Entry, "$typeName">): MoneyEntry {
  return {
    ...{ id: Number(id), atMs: Number(atMs), token, sale, key, provider, kind, budget, accounts, currency },
    purpose: v1.Purpose[purpose].toLowerCase() as MoneyEntry["purpose"],
    source: v1.Source[source].toLowerCase() as MoneyEntry["source"],
    ...{ paid: Number(paid), held: Number(held), refunded: Number(refunded) },
  };
}
