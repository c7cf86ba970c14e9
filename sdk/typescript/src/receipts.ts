// A chore has room for only so many bytes of an amended effect's receipts. The task's history has the rest.
import type { Bridge } from "./bridge.js";
import type { Claim } from "./gen/intentledger/v1/ledger_pb.js";
import { EventKind } from "./gen/intentledger/v1/review_pb.js";
import { eventsNewestFirst } from "./reads.js";
import type { Signal } from "./signals.js";

/** Gives each part of the claim its receipt, since a cancel cannot undo a part that it cannot name. */
export async function fetchReceipts(bridge: Bridge, claim: Claim | undefined, signal: Signal): Promise<void> {
  const lacking = new Map(claim?.amended.filter((part) => part.receiptLeftOut).map((part) => [part.token, part]));
  if (!claim || lacking.size === 0) return;
  for await (const { kind, claim: about, payload } of eventsNewestFirst(bridge, claim.task, signal)) {
    const part = kind === EventKind.MOVED && payload.length > 0 && lacking.get(about?.token ?? "");
    if (!part) continue;
    Object.assign(part, { receipt: payload, receiptLeftOut: false });
    lacking.delete(part.token);
    if (lacking.size === 0) return;
  }
}
