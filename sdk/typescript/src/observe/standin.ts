import { create } from "@bufbuild/protobuf";
import type { Bridge, Channel, Method, RequestOf, ResponseOf } from "../bridge.js";
import { invalid, isCode, LedgerError } from "../errors.js";
import * as v1 from "../gen/intentledger/v1/ledger_pb.js";
import { PartSchema, Purpose } from "../gen/intentledger/v1/money_pb.js";
import { type Op, OpSchema, ResultSchema } from "../gen/intentledger/v1/stream_pb.js";
import { isFollowUp } from "../money.js";
import type { Observer } from "./observer.js";
import { newToken } from "./token.js";

const MAY_CANCEL = [v1.IfDiffers.REPLACE, v1.IfDiffers.SWAP, v1.IfDiffers.KEEP_OR_SWAP];

/** Answers an attempt's requests in observe-only mode: in this process, and with a grant for every claim but a change. Its lease cannot be lost. */
export class StandIn implements Channel {
  readonly codec;
  readonly closed;
  readonly probe = undefined;
  /** This attempt's calls, by token. */
  readonly #calls = new Map<string, { asked: v1.ClaimRequest; claim: v1.Claim }>();
  readonly #decisions = new Map<string, v1.Decision>();

  constructor(
    bridge: Bridge,
    private readonly observer: Observer,
  ) {
    this.codec = bridge.codec;
    this.closed = bridge.closed;
  }

  async send<M extends Method>(method: M, value: RequestOf<M>): Promise<ResponseOf<M> | LedgerError> {
    const answer = await this.#answer(create(OpSchema, { request: { case: method, value } as never })).catch((error: unknown) => error as LedgerError);
    return answer instanceof Error ? answer : (create(ResultSchema, { response: { case: method, value: answer } as never }).response.value as never);
  }

  newLease = (): number => 0;
  dropLease = (): void => undefined;
  confirmLease = (): Promise<number> => Promise.resolve(Infinity);
  catchUp = (): void => undefined;

  /** Returns the fields of the response that are not empty. */
  async #answer({ request }: Op): Promise<object> {
    switch (request.case) {
      case "begin":
        return { attempt: { task: request.value.task, step: request.value.step, epoch: 1n }, paused: [{ id: request.value.approval, memo: Buffer.from(request.value.approval) }] };
      case "claim":
        return this.#grant(request.value);
      case "claimAll":
        return { claims: await Promise.all(request.value.claims.map((member) => this.#grant(member))) };
      case "mark":
        if (!request.value.read && request.value.amount === undefined) this.observer.withoutToken(this.#callOf(request.value.token).claim);
        return { claim: this.#update(request.value) };
      case "commit":
        return { claim: this.#record(request.value), finished: request.value.finish };
      case "fail":
        if (request.value.declined) return {};
        return { claim: this.#record(request.value, { tokenRead: !request.value.tokenUnread }) };
      case "resolve":
        if (request.value.resolution === v1.Resolution.CANCEL) throw changeRefused();
        return { claim: this.#callOf(request.value.token).claim };
      case "pauseTurn":
        // No question is stored, so the approval of a guard's is its memo. The ledger takes "0" for an approval whose id is lost.
        return { turn: Buffer.from(request.value.memo).toString() || "0" };
      case "decide":
        return this.#decide(request.value);
      default:
        return {};
    }
  }

  async #grant(asked: v1.ClaimRequest): Promise<object> {
    const { attempt: { task = "", step, epoch } = {}, intent, provider, request, budget, amount, terms } = asked;
    if (asked.follows) throw changeRefused();
    const shown = await this.#preview(task, asked);
    // A need that is not on record is shown as a claim with no token. Left out, it would make a total too low.
    const needs = asked.needs.length > 0 && shown.needs.length === 0 ? [create(v1.ClaimSchema, { intent: {} })] : shown.needs;
    if (asked.dry) return { granted: true, needs, refunded: shown.refunded };
    if (shown.differs && MAY_CANCEL.includes(asked.ifDiffers)) throw changeRefused();
    const token = await newToken(task);
    const amountUnknown = amount === 0n && !asked.amountIsZero && !followsUp(asked) && needs.some((need) => need.amount > 0n);
    const claim = shown.claim ?? create(v1.ClaimSchema, { provider, amount, state: v1.ClaimState.CLAIMED });
    Object.assign(claim, { task, step, epoch, intent, request, budget, amountUnknown, token });
    claim.part ??= terms && create(PartSchema, { purpose: terms.purpose, stated: terms.purpose !== Purpose.UNSPECIFIED, currency: terms.currency.toLowerCase(), amount, key: terms.key, releasesRest: terms.releasesRest });
    this.#calls.set(token, { asked, claim });
    return { granted: true, claim, needs };
  }

  /** Empty if the call depends on no other, or the ledger does not answer. That stops only an outright change. */
  async #preview(task: string, asked: v1.ClaimRequest): Promise<v1.ClaimResponse> {
    const mayCancel = MAY_CANCEL.includes(asked.ifDiffers) && !followsUp(asked);
    try {
      if (asked.needs.length > 0 || mayCancel || followsUp(asked)) return await this.observer.preview(task, asked);
    } catch (error) {
      if (mayCancel && !(asked.ifDiffers === v1.IfDiffers.KEEP_OR_SWAP && isCode(error, "unavailable"))) throw error;
    }
    return create(v1.ClaimResponseSchema);
  }

  #update({ token, amount }: { token: string; amount?: bigint }): v1.Claim {
    const { claim } = this.#callOf(token);
    if (amount !== undefined && claim.part) claim.part.amount = claim.part.amount < 0n ? -amount : amount;
    return Object.assign(claim, amount !== undefined && { amount, amountUnknown: false });
  }

  #record(ending: { token: string; amount?: bigint; receipt?: Uint8Array; pending?: boolean }, doubt?: { tokenRead: boolean }): v1.Claim {
    const { receipt = new Uint8Array(), pending = false } = ending;
    const claim = Object.assign(this.#update(ending), { receipt, pending, state: v1.ClaimState.COMMITTED });
    this.observer.record(this.#callOf(claim.token).asked, claim, doubt);
    return claim;
  }

  #callOf(token: string) {
    const call = this.#calls.get(token);
    if (!call) throw new LedgerError("not_found", `observe-only mode knows only of this attempt's calls, and none has the token ${token}`);
    return call;
  }

  #decide({ decision }: v1.DecideRequest): object {
    if (decision && !this.#decisions.has(decision.key)) this.#decisions.set(decision.key, decision);
    return { decision: decision && this.#decisions.get(decision.key) };
  }
}

function followsUp({ terms }: v1.ClaimRequest): boolean {
  return isFollowUp(terms && Purpose[terms.purpose].toLowerCase());
}

function changeRefused(): LedgerError {
  return invalid("observe-only mode cannot cancel, replace, swap or amend an effect: make this change with a protected client");
}
