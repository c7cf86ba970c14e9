import { create } from "@bufbuild/protobuf";
import type { Bridge, Channel, Method, RequestOf, ResponseOf } from "../bridge.js";
import { invalid, LedgerError } from "../errors.js";
import * as v1 from "../gen/intentledger/v1/ledger_pb.js";
import { Purpose } from "../gen/intentledger/v1/money_pb.js";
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
        return { attempt: { task: request.value.task, step: request.value.step, epoch: 1n } };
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
        this.#callOf(request.value.token).claim.amountUnknown = true; // It may not have happened, so it is listed for a person.
        return { claim: this.#record(request.value) };
      case "resolve":
        if (request.value.resolution === v1.Resolution.CANCEL) throw changeRefused();
        return { claim: this.#callOf(request.value.token).claim };
      case "pauseTurn":
        return { turn: "0" }; // The ledger takes this for an approval whose id is lost.
      case "decide":
        return this.#decide(request.value);
      default:
        return {};
    }
  }

  async #grant(asked: v1.ClaimRequest): Promise<object> {
    const { attempt: { task = "", step, epoch } = {}, intent, provider, request, budget, amount, terms } = asked;
    if (asked.follows) throw changeRefused();
    const needs = (await Promise.all(asked.needs.map((need) => this.#meeting(task, need)))).flat();
    if (asked.dry) return { granted: true, needs };
    const sale = followsUp(asked) ? await this.#saleOf(task, asked) : undefined;
    const holders = !followsUp(asked) && MAY_CANCEL.includes(asked.ifDiffers) ? await this.observer.standing(task, intent) : [];
    if (!holders.every((holder) => isRepeat(asked, holder))) throw changeRefused();
    const token = await newToken(task);
    const amountUnknown = amount === 0n && !asked.amountIsZero && needs.some((need) => need.amount > 0n);
    const part = terms && { purpose: terms.purpose, stated: terms.purpose !== Purpose.UNSPECIFIED, currency: terms.currency.toLowerCase(), amount, key: terms.key, releasesRest: terms.releasesRest };
    const claim = create(v1.ClaimSchema, { task, step, epoch, intent, provider, request, budget, amount, amountUnknown, part, token, state: v1.ClaimState.CLAIMED });
    if (sale && claim.part) {
      claim.amended = [...sale.amended, create(v1.AmendedSchema, { token: sale.token, receipt: sale.receipt, amount: sale.amount, request: sale.request, part: sale.part })];
      claim.part.currency ||= sale.part?.currency ?? "";
      claim.part.sale = claim.amended[0]?.token ?? "";
    }
    this.#calls.set(token, { asked, claim });
    return { granted: true, claim, needs };
  }

  /** Undefined if it is not on record, as for a hold from before the roll-out. The call goes out all the same. */
  async #saleOf(task: string, { intent, terms }: v1.ClaimRequest): Promise<v1.Claim | undefined> {
    const standing = await this.observer.standing(task, intent).catch(() => []);
    const sales = standing.filter((claim) => !terms?.of || [claim, ...claim.amended].some(({ token }) => token === terms.of));
    return sales.length === 1 ? sales[0] : undefined;
  }

  /** A need that is not on record is shown as a claim with no token. Left out, it would make a total too low. */
  async #meeting(task: string, { token, intent }: v1.Need): Promise<v1.Claim[]> {
    const standing = await this.observer.standing(task, intent).catch(() => []);
    const bases = standing.filter((claim) => intent ?? claim.token === token);
    return bases.length > 0 ? bases : [create(v1.ClaimSchema, { intent: {} })];
  }

  #update({ token, amount }: { token: string; amount?: bigint }): v1.Claim {
    const { claim } = this.#callOf(token);
    if (amount !== undefined && claim.part) claim.part.amount = claim.part.amount < 0n ? -amount : amount;
    return Object.assign(claim, amount !== undefined && { amount, amountUnknown: false });
  }

  #record(ending: { token: string; amount?: bigint; receipt?: Uint8Array; pending?: boolean }): v1.Claim {
    const { receipt = new Uint8Array(), pending = false } = ending;
    const claim = Object.assign(this.#update(ending), { receipt, pending, state: v1.ClaimState.COMMITTED });
    const { asked } = this.#callOf(claim.token);
    if (followsUp(asked)) this.observer.recordFollowUp(claim);
    else this.observer.record(asked, claim);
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

/** Compares a call with an effect that the ledger says overlaps it. */
function isRepeat(call: v1.ClaimRequest, holder: v1.Claim): boolean {
  const [a, b] = [call.intent?.span, holder.intent?.span];
  return a?.from === b?.from && a?.to === b?.to && call.provider === holder.provider && Buffer.from(call.request).equals(holder.request);
}

function changeRefused(): LedgerError {
  return invalid("observe-only mode cannot cancel, replace, swap or amend an effect: make this change with a protected client");
}
