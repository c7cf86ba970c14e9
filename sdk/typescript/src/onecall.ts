// A step that is one call claims with its Begin. If that grants nothing, the call claims in the usual way.
import { randomUUID } from "node:crypto";
import type { Channel, RequestOf } from "./bridge.js";
import { must } from "./errors.js";
import type { ClaimResponse } from "./gen/intentledger/v1/ledger_pb.js";
import { marksFor } from "./grant.js";
import type { Life } from "./life.js";
import { type Asked, type Plan, planOf } from "./plan.js";
import type { ProviderKind } from "./provider.js";
import { GRACE_MS, ignore, within } from "./signals.js";

/** The call that an attempt starts with. */
export interface FirstCall {
  readonly effect: Asked;
  readonly plan: Plan;
  readonly claim?: RequestOf<"claim">;
  /** Goes in its place if a guard or a price must come first. A finished step gives its result only to the call that it made. */
  readonly compare?: RequestOf<"claim">;
  /** The grant that came with the Begin, until the call takes it. */
  granted?: ClaimResponse;
}

/** The `finish` of such a call. */
export const itsReceipt = (receipt: unknown): unknown => receipt;

/** Undefined if the effect has an error, and the step's input can tell its jobs apart instead. */
export function firstCallOf(life: Life, effect: Asked, kind: ProviderKind | undefined, traceId: string): FirstCall | undefined {
  if (life.observed) return undefined;
  try {
    const plan = planOf(life, effect);
    const { slot } = plan;
    const workerTimeMs = BigInt(Math.floor(Date.now()));
    const claim = { claimId: randomUUID(), seq: 1n, raisesSeq: true, workerTimeMs, traceId, strict: true, standsAlone: life.standsAlone, ...marksFor(kind), ...slot };
    claim.follows &&= Object.assign({ seq: 1n }, claim.follows);
    if (plan.price) return { effect, plan, compare: { ...claim, request: plan.request, dry: { needsOnly: true } } };
    // An older node would ignore its order.
    return effect.before || slot.after?.length ? { effect, plan, compare: claim } : { effect, plan, claim };
  } catch (error) {
    if (life.step.input === undefined && !life.standsAlone) throw error;
    return undefined; // The attempt meets it again, unless the step is done.
  }
}

/** Makes sure that a Begin whose caller stopped waiting holds no slot. The only way to learn its token is to repeat it. */
export async function withdrawBegin(bridge: Channel, unanswered: RequestOf<"begin">): Promise<void> {
  await within(GRACE_MS, undefined, async (signal) => {
    const repeat = { ...unanswered, takeover: false, reopen: 0n, waitMs: 0, leaseMs: GRACE_MS }; // It may be the first copy to land.
    const { attempt, claim } = must(await bridge.send("begin", repeat, { signal }));
    if (!claim) return;
    await bridge.send("fail", { attempt, token: claim.claim?.token, declined: true }, { signal });
    await bridge.send("release", { attempt }, { signal });
  }).catch(ignore);
}
