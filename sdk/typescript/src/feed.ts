// A namespace's entries, effects and loose ends, as they happen.
import type { Bridge } from "./bridge.js";
import type { ClaimState, LooseEnd } from "./claim.js";
import { must } from "./errors.js";
import * as v1 from "./gen/intentledger/v1/feed_pb.js";
import * as claims from "./gen/intentledger/v1/ledger_pb.js";
import { text } from "./inputs.js";
import { entryOf, type MoneyEntry } from "./money.js";
import type { Signal } from "./signals.js";

/** A claim has moved money, or has a new state, amount or loose ends. It may come again, even after later events of its task. */
export interface ClaimEvent {
  kind: "claim";
  task: string;
  /** Of two events of one claim, that with the higher id is the later. */
  id: number;
  /** With `task` and `id` it names the event, even across a restore. */
  atMs: number;
  token: string;
  provider: string;
  intentKind: string;
  state: ClaimState;
  amount: number;
  currency: string;
  budget: string;
  pending: boolean;
  /** Empty unless the claim is assumed. */
  assumedBy: string;
  looseEnds: LooseEnd[];
  /** The money that moved, if any did. */
  entry: MoneyEntry | undefined;
  /** The name of the key that caused it, or empty if none did. */
  actor: string;
}

export type FeedEvent =
  | ClaimEvent
  | { kind: "erased"; task: string; atMs: number }
  | { kind: "replaying"; reason: "new" | "expired" | "restored" }
  | { kind: "replayed" };

export interface FeedPage {
  events: FeedEvent[];
  /** Save it together with what you make of the events. */
  cursor: string;
  /** Every change that was acknowledged before the call is on this page or an earlier one. */
  caughtUp: boolean;
}

const WAIT_MS = 1000;

export async function readFeed(bridge: Bridge, from: string, signal?: Signal): Promise<FeedPage> {
  const { events, cursor, caughtUp } = must(await bridge.review("readFeed", "", { cursor: text("cursor", from), waitMs: WAIT_MS }, signal));
  return { events: events.map(eventOf), cursor, caughtUp };
}

function eventOf(e: v1.FeedEvent): FeedEvent {
  const { task, token, provider, intentKind, currency, budget, pending, assumedBy, actor } = e;
  if (e.kind === v1.FeedKind.ERASED) return { kind: "erased", task, atMs: Number(e.atMs) };
  if (e.kind === v1.FeedKind.REPLAYING) return { kind: "replaying", reason: v1.ReplayReason[e.reason].toLowerCase() as "new" | "expired" | "restored" };
  if (e.kind === v1.FeedKind.REPLAYED) return { kind: "replayed" };
  return {
    kind: "claim",
    ...{ task, id: Number(e.id), atMs: Number(e.atMs), token, provider, intentKind, amount: Number(e.amount), currency, budget, pending, assumedBy, actor },
    state: claims.ClaimState[e.state].toLowerCase() as ClaimState,
    looseEnds: e.looseEnds.map((end) => (claims.LooseEnd[end] as string | undefined)?.toLowerCase() as LooseEnd),
    entry: e.paid !== 0n || e.held !== 0n ? entryOf({ ...e, token: e.part, kind: intentKind }) : undefined,
  };
}
