import { toolCallOf } from "./agent/call.js";
import { Caller } from "./caller.js";
import { type Claim, type Intent, wireIntent } from "./claim.js";
import type { Answer, Claimer, Slot } from "./claimer.js";
import { encode } from "./codec.js";
import { type Batch, type Effect, type Grant, type Member, type Performed, POLICIES, type Policy } from "./effect.js";
import { Declined, invalid, LedgerError } from "./errors.js";
import { Succession } from "./gen/intentledger/v1/ledger_pb.js";
import { integer, oneOf, text } from "./inputs.js";
import type { Journal } from "./journal.js";
import type { Flight, Life } from "./life.js";
import { isIntent, wireNeeds } from "./needs.js";
import type { ProviderKind } from "./provider.js";
import type { Requirements } from "./requires.js";
import type { Resolver } from "./resolver.js";
import type { Resumption } from "./resume.js";
import { abortable, follow } from "./signals.js";
import { afterCancelling, afterSwapping, displaces, type Follows, followsOf, inPlaceOf } from "./succession.js";
import type { TraceSpan } from "./tracing.js";
import type { Turns } from "./turns.js";

/** An effect that has been checked and encoded, and is ready to be claimed. */
export interface Plan {
  intent: Intent;
  /** Those of its needs that are intents, which another call may be about to meet. */
  neededIntents: Intent[];
  slot: Slot;
  policy: Policy;
  follows: Follows | undefined;
}

/** How far one perform has got with the effect that it follows. */
interface Course {
  follows: Follows | undefined;
  /** The base of a replacement, once it is known to be gone. */
  cancelled?: Claim;
}

/** Takes effects from claim, through one call, to their end. */
export class Performer {
  readonly #caller: Caller;

  constructor(
    private readonly life: Life,
    private readonly journal: Journal,
    private readonly resolver: Resolver,
    private readonly claimer: Claimer,
    private readonly turns: Turns,
    private readonly requirements: Requirements,
    private readonly resumption: Resumption,
  ) {
    this.#caller = new Caller(life, resolver);
  }

  plan<R>(effect: Effect<R>): Plan {
    if (typeof effect.call !== "function") throw invalid("the effect has no call");
    const slot = this.#slotOf(effect, effect.provider);
    const policy = oneOf("ifDiffers", effect.ifDiffers ?? "refuse", POLICIES);
    return { intent: effect.intent, neededIntents: (effect.needs ?? []).filter(isIntent), slot, policy, follows: followsOf(effect, policy) };
  }

  async perform<R>(flight: Flight, effect: Effect<R>, kind: ProviderKind | undefined, span: TraceSpan): Promise<Performed<R>> {
    const plan = this.plan(effect);
    const { slot, policy } = plan;
    span.set({ kind: plan.intent.kind, provider: slot.provider ?? "" });
    const course: Course = { follows: plan.follows };
    const toolCall = toolCallOf(this.life);
    const unfollow = follow(flight, toolCall?.signal);
    try {
      await this.#prepare(flight, effect);
      this.resumption.takeUp(effect.intent);
      const earlier = await this.resumption.sinceAmended(plan, flight);
      if (earlier) {
        const handed = performed<R>({ granted: false, differs: false }, earlier);
        toolCall?.performed(handed);
        return handed;
      }
      if (this.resumption.repeatsItsBase(plan)) course.follows = undefined;
      if (toolCall && !this.life.observed) await toolCall.admit({ ...plan, follows: course.follows }, flight);
      const answer = await this.turns.claiming([effect.intent], course.follows?.token, flight, () => this.#claim(flight, slot, policy, course));
      this.life.observed?.called(plan, answer.claim.token);
      // A swap's caller must hear whether the old effect went, so its commit does not finish the step.
      const lastWord = effect.finish && policy !== "swap" ? (receipt: unknown) => this.#lastWord(effect, receipt as R) : undefined;
      const held = answer.granted ? await this.#caller.call(flight, answer, kind, (grant) => effect.call(grant), lastWord) : answer.claim;
      if (policy === "swap") await this.#awaitSwap(flight, held);
      const result = performed<R>(answer, held);
      toolCall?.performed(result);
      return result;
    } catch (cause) {
      const error = course.cancelled ? afterCancelling(course.cancelled, cause) : cause;
      this.#failed(effect.intent, error);
      throw error;
    } finally {
      unfollow();
    }
  }

  async performAll<R>(flight: Flight, batch: Batch<R>, kind: ProviderKind | undefined): Promise<PromiseSettledResult<Performed<R>>[]> {
    if (typeof batch.call !== "function") throw invalid("the batch has no call");
    const members = Array.from(batch.effects, (effect) => ({ intent: effect.intent, slot: this.#slotOf(effect, batch.provider), policy: policyInBatch(effect), follows: undefined }));
    if (members.length === 0) return [];
    const intents = batch.effects.map(({ intent }) => intent);
    const toolCall = toolCallOf(this.life);
    const unfollow = follow(flight, toolCall?.signal);
    try {
      await this.#prepare(flight, batch);
      for (const intent of intents) this.resumption.takeUp(intent);
      if (toolCall && !this.life.observed) await toolCall.admit(undefined, flight);
      const answers = await this.turns.claiming(intents, undefined, flight, () => this.#claimAll(flight, members));
      for (const [i, member] of members.entries()) this.life.observed?.called(member, (answers[i] as Answer).claim.token);
      const group = answers.filter(({ granted }) => granted);
      const indexes = answers.flatMap(({ granted }, index) => (granted ? [index] : []));
      const call = (grants: Grant[]) => batch.call(grants.map((grant, i) => Object.assign(grant, { index: indexes[i] as number })));
      const called = group.length > 0 ? await this.#caller.callAll(flight, group, kind, call) : [];
      return answers.map((answer, index) => {
        const result = (answer.granted ? called.shift() : undefined) ?? { status: "fulfilled", value: answer.claim };
        if (result.status === "rejected") {
          this.#failed(intents[index] ?? answer.claim.intent, result.reason);
          return result;
        }
        const value = performed<R>(answer, result.value);
        toolCall?.performed(value);
        return { ...result, value };
      });
    } catch (error) {
      for (const intent of intents) this.#failed(intent, error);
      throw error;
    } finally {
      unfollow();
    }
  }

  #failed(intent: Intent, error: unknown): void {
    this.requirements.failed(intent, error);
    toolCallOf(this.life)?.failed(intent, error);
  }

  /** Does what must come before any claim. */
  async #prepare(flight: Flight, work: Pick<Effect<unknown>, "before">): Promise<void> {
    await this.resolver.adoptInherited(flight);
    if (work.before) await abortable(runGuard(work), flight);
  }

  /** Returns a grant, or the effect in the slot if the policy takes it. */
  async #claim(flight: Flight, slot: Slot, policy: Policy, course: Course): Promise<Answer> {
    for (;;) {
      const answer = await this.#claimOnce(flight, slot, course);
      if (answer.granted) return answer;
      if (answer.claim.token === course.follows?.token) throw invalid("the cluster is too old to replace, swap or amend an effect: upgrade it first");
      if (answer.differs && displaces(policy)) {
        course.follows = inPlaceOf(answer.claim.token, policy);
        continue;
      }
      const held = await this.#existing(flight, answer, policy);
      if (held.state === "committed") return { ...answer, claim: held };
    }
  }

  /** For a replacement, it also finds out whether the ledger has cancelled the base. */
  async #claimOnce(flight: Flight, slot: Slot, course: Course): Promise<Answer> {
    const { follows } = course;
    if (follows?.how !== Succession.REPLACE) return this.claimer.claim(flight, { ...slot, follows });
    await this.resumption.journalReplacement(follows.token, slot, flight);
    const lookAtBase = async () => {
      const base = await this.resolver.glance(follows.token);
      if (base?.state === "compensated") course.cancelled = base;
    };
    try {
      const answer = await this.claimer.claim(flight, { ...slot, follows });
      if (answer.granted) await lookAtBase();
      return answer;
    } catch (error) {
      // The base is then kept, is still being cancelled, or is another step's to replace.
      const aboutBase = error instanceof LedgerError && error.claims.some((claim) => claim.token === follows.token || claim.follows?.token === follows.token);
      if (!aboutBase) await lookAtBase();
      throw error;
    }
  }

  /** After a failure no grant is left. */
  async #claimAll(flight: Flight, members: { slot: Slot; policy: Policy }[]): Promise<Answer[]> {
    for (;;) {
      const answers = await this.claimer.claimAll(flight, members.map(({ slot }) => slot));
      let usable = false;
      try {
        for (const [i, answer] of answers.entries()) {
          if (!answer.granted) answer.claim = await this.#existing(flight, answer, members[i]?.policy ?? "refuse");
        }
        usable = answers.every(({ granted, claim }) => granted || claim.state === "committed");
        if (usable) return answers;
      } finally {
        if (!usable) await this.#caller.decline(flight, answers.filter(({ granted }) => granted));
      }
    }
  }

  #slotOf({ intent, request, budget, amount, needs, onLoss }: Omit<Member, "ifDiffers">, provider: Effect<unknown>["provider"]): Slot {
    return {
      intent: wireIntent(intent),
      provider: text("provider", typeof provider === "object" ? provider.name : provider),
      request: encode(this.life.bridge.codec, "request", request),
      budget: text("budget", budget ?? ""),
      amount: integer("amount", amount ?? 0),
      needs: wireNeeds(needs ?? []),
      cancelOnLoss: oneOf("onLoss", onLoss ?? "list", ["list", "cancel"]) === "cancel",
    };
  }

  /** Refuses or keeps the effect in the slot, and returns its claim as it then is. */
  async #existing(flight: Flight, { claim: held, differs }: Answer, policy: Policy): Promise<Claim> {
    const { token } = held;
    if (differs && policy !== "keep") throw differing(held);
    // A claim that differs does not account for an inherited effect.
    const owed = differs && this.turns.owed().some((claim) => claim.token === token);
    // Only a Resolve with a higher seq disarms a late copy of a cancel.
    const resolves = owed || this.resolver.mayBeCancelled(token);
    const claim = resolves ? await this.resolver.resolve(this.life.wait(flight), token, "keep") : held;
    this.turns.accountFor(token);
    return claim;
  }

  /** Waits for the cancellation that a swap's commit began. */
  async #awaitSwap(flight: Flight, made: Claim): Promise<void> {
    if (made.follows?.how !== "swap") return;
    try {
      // A swapped effect can never be adopted, so this only waits. To ask for its cancellation would
      // make a step that was handed another's swap count as a rival of that one.
      await this.resolver.resolve(this.life.wait(flight), made.follows.token, "hold");
    } catch (error) {
      throw afterSwapping(made, error);
    }
  }

  /** The step's result, if the commit may also finish the step. */
  #lastWord<R>({ finish }: Effect<R>, receipt: R): Uint8Array | undefined {
    if (!finish || this.requirements.any || !this.life.alone || this.journal.unsent.length > 0) return undefined;
    try {
      return encode(this.life.bridge.codec, "result", finish(receipt));
    } catch {
      return undefined; // A bad result must not cost the commit. The step finishes in the usual way.
    }
  }
}

export function differing(held: Claim): LedgerError {
  const what = `${JSON.stringify(held.intent.kind)} is already committed at ${JSON.stringify(held.provider)} under token ${held.token}`;
  const why = held.unfounded ? "and an effect that it needs has gone" : "with another provider, request or amount";
  return new LedgerError("differs", `DIFFERS: ${what}, ${why}; keep or replace it`, { claims: [held] });
}

function performed<R>({ granted, differs }: Pick<Answer, "granted" | "differs">, held: Claim): Performed<R> {
  return { receipt: held.receipt as R, claim: held as Claim<unknown, R>, existed: !granted, differs };
}

function policyInBatch(member: Member): Policy {
  const misplaced = ["provider", "call", "before", "finish", "replaces", "amends"].find((field) => Reflect.get(member, field) !== undefined);
  if (misplaced) throw invalid(`an effect of a batch can have no ${misplaced} of its own`);
  return oneOf("ifDiffers in a batch", member.ifDiffers ?? "refuse", ["refuse", "keep"]);
}

async function runGuard(work: Pick<Effect<unknown>, "before">): Promise<void> {
  try {
    await work.before?.();
  } catch (cause) {
    // Bare, it could pass through an enclosing call and void that one's claim.
    throw cause instanceof Declined ? new LedgerError("not_performed", `the effect did not happen: ${cause.message}`, { cause }) : cause;
  }
}
