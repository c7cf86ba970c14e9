import { randomInt } from "node:crypto";
import { create } from "@bufbuild/protobuf";
import type { Bridge, Channel, Method, RequestOf, ResponseOf } from "../bridge.js";
import { intentOf } from "../claim.js";
import { invalid, LedgerError } from "../errors.js";
import * as v1 from "../gen/intentledger/v1/ledger_pb.js";
import { type Op, OpSchema, ResultSchema } from "../gen/intentledger/v1/stream_pb.js";
import { overlap } from "../intents.js";
import type { Shadow } from "./shadow.js";

const TOKEN_ALPHABET = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";
const TOKEN_LENGTH = 20;

/**
 * Answers an attempt's requests in observe-only mode: at once, in this process, and with a grant for every claim.
 * It knows only of that attempt's calls, and its lease cannot be lost.
 */
export class StandIn implements Channel {
  readonly codec;
  readonly closed;
  readonly probe = undefined;
  readonly background = false;
  readonly #claims = new Map<string, v1.Claim>();
  readonly #decisions = new Map<string, v1.Decision>();

  constructor(
    bridge: Bridge,
    private readonly shadow: Shadow,
  ) {
    this.codec = bridge.codec;
    this.closed = bridge.closed;
  }

  send<M extends Method>(method: M, value: RequestOf<M>): Promise<ResponseOf<M> | LedgerError> {
    const answer = this.#answer(create(OpSchema, { request: { case: method, value } as never }));
    if (answer instanceof LedgerError) return Promise.resolve(answer);
    return Promise.resolve(create(ResultSchema, { response: { case: method, value: answer } as never }).response.value as never);
  }

  newLease = (): number => 0;
  confirmLease = (): Promise<number> => Promise.resolve(Infinity);
  catchUp = (): void => undefined;

  /** An attempt drops its lease however it ends. If it has finished, the shadow has heard that first. */
  dropLease(): void {
    this.shadow.ended(false);
  }

  /** Returns the fields of the response that are not empty. */
  #answer({ request }: Op): object {
    switch (request.case) {
      case "begin":
        return { attempt: { task: request.value.task, step: request.value.step, epoch: 1n } };
      case "claim":
        return this.#grant(request.value);
      case "claimAll":
        return { claims: request.value.claims.map((member) => this.#grant(member)) };
      case "commit":
        return this.#commit(request.value);
      case "fail":
        if (request.value.declined) this.shadow.declined(request.value.token);
        return {};
      case "resolve":
        return this.#resolve(request.value);
      case "decide":
        return this.#decide(request.value);
      case "getStanding":
        return { effects: this.#effects().map((claim) => ({ claim })) };
      case "finish":
        this.shadow.ended(true);
        return {};
      default:
        return {};
    }
  }

  #grant({ attempt, intent, provider, request, budget, amount, follows, needs, dry }: v1.ClaimRequest): object {
    if (dry) return { granted: true };
    const token = Array.from({ length: TOKEN_LENGTH }, () => TOKEN_ALPHABET.charAt(randomInt(TOKEN_ALPHABET.length))).join("");
    const terms = { task: attempt?.task, step: attempt?.step, epoch: attempt?.epoch, intent, provider, request, budget, amount };
    const claim = create(v1.ClaimSchema, { ...terms, token, state: v1.ClaimState.CLAIMED });
    // An effect that is not known is shown with no token. Left out, it would make a total too low.
    const unknown = create(v1.ClaimSchema, { intent: {} });
    if (follows?.how === v1.Succession.AMEND) {
      const [base = unknown] = this.#named(follows);
      claim.amended = [...base.amended, create(v1.AmendedSchema, { token: base.token, receipt: base.receipt, amount: base.amount })];
    }
    this.#claims.set(token, claim);
    return { granted: true, claim, needs: needs.map((need) => this.#named(need)).flatMap((bases) => (bases.length > 0 ? bases : [unknown])) };
  }

  #effects(): v1.Claim[] {
    return [...this.#claims.values()].filter(({ state }) => state === v1.ClaimState.COMMITTED);
  }

  #named({ token, intent }: { token: string; intent?: v1.Intent }): v1.Claim[] {
    return this.#effects().filter((claim) => (intent && claim.intent ? overlap(intentOf(intent), intentOf(claim.intent)) : claim.token === token));
  }

  #commit({ token, receipt, amount, pending, finish }: v1.CommitRequest): object {
    const granted = this.#claims.get(token) as v1.Claim;
    const claim = { ...granted, state: v1.ClaimState.COMMITTED, receipt, pending, amount: amount ?? granted.amount };
    this.#claims.set(token, claim);
    for (const earlier of claim.amended) this.#claims.delete(earlier.token);
    if (finish) this.shadow.ended(true);
    return { claim, finished: finish };
  }

  #resolve({ token, resolution }: v1.ResolveRequest): object {
    if (resolution === v1.Resolution.CANCEL) return invalid("observe-only mode cancels nothing: ask the provider yourself");
    const [claim] = this.#named({ token });
    return claim ? { claim } : new LedgerError("not_found", `observe-only mode knows only of this attempt's calls, and none has the token ${token}`);
  }

  #decide({ decision }: v1.DecideRequest): object {
    if (decision && !this.#decisions.has(decision.key)) this.#decisions.set(decision.key, decision);
    return { decision: decision && this.#decisions.get(decision.key) };
  }
}
