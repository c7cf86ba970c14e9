// A pause as release 0.2.0 journals it. While workers are upgraded, either release may resume what the other paused.
import { type Claim, type Intent, wireIntent } from "../claim.js";
import { CallEnd } from "../gen/intentledger/v1/ledger_pb.js";
import type { CallOutcome } from "../outcomes.js";
import type { Pause } from "./pause.js";

export interface OldPause extends Pick<Pause, "marks" | "told" | "turnRefused" | "order" | "deferred"> {
  missed: MissedCall[];
}

interface MissedCall {
  tool?: string;
  intent?: Omit<Intent, "span"> & { span?: { from: string; to: string } };
  /** The effects that were in its way. */
  blockers?: string[];
  /** Those of them that an earlier attempt chose. */
  rivals?: string[];
  /** The token of an effect whose cancellation makes it good. */
  about?: string;
}

/** It has no view, so its order is left out, which voids its approvals. */
export function upgraded({ marks, told, missed, deferred }: OldPause): Partial<Pause> {
  const outcomes = missed.flatMap(({ intent, blockers }): CallOutcome[] => {
    const span = intent?.span && { from: BigInt(intent.span.from), to: BigInt(intent.span.to) };
    return intent ? [{ end: CallEnd.FAILED, intent: wireIntent({ ...intent, span }), inTheWay: blockers }] : [];
  });
  return { marks, told, outcomes, deferred, malformed: missed.flatMap(({ intent, tool }) => (intent ? [] : (tool ?? []))) };
}

/** `effects` are the task's. Release 0.2.0 would take one that the model has itself cancelled for lost, so those are left out. */
export function downgraded({ marks, told, outcomes, malformed, turnRefused, order, deferred }: Pause, effects: readonly Claim[], inherited: readonly Claim[]): OldPause {
  const stands = (token: string | undefined) => effects.some((effect) => effect.token === token && effect.state === "committed");
  const missed = outcomes.flatMap(({ end, intent, token, inTheWay = [] }): MissedCall[] => {
    if (end === CallEnd.CANCEL_FAILED && stands(token)) return [{ tool: "cancel_effect", about: token }];
    if (end !== CallEnd.FAILED || !intent) return [];
    const span = intent.span && { from: String(intent.span.from ?? 0), to: String(intent.span.to ?? 0) };
    const blockers = [...inTheWay, token ?? ""].filter(stands);
    const rivals = inTheWay.filter((blocker) => inherited.some((claim) => claim.token === blocker));
    return [{ intent: { kind: intent.kind ?? "", subject: intent.subject, span }, blockers, rivals }];
  });
  return { marks, told: told.filter(stands), missed: [...missed, ...malformed.map((tool) => ({ tool }))], turnRefused, order, deferred };
}
