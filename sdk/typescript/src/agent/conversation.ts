import { randomUUID } from "node:crypto";
import { Attempt } from "../attempt.js";
import { type Claim, isSameName, wireIntent } from "../claim.js";
import { invalid, isCode, isForTheModel, LedgerError, must } from "../errors.js";
import { IfDiffers, TurnCallEnd } from "../gen/intentledger/v1/ledger_pb.js";
import { follow, Stop } from "../signals.js";
import type { Step } from "../step.js";
import { type Ask, wireId } from "./call.js";
import { failuresBefore, type Pause, recallPause, storePause, wordingOf } from "./pause.js";
import type { Member, Turn } from "./turn.js";

export interface AgentStep extends Step {
  /** What the step is for, or none if it may only talk. Nothing else shows whether a model that has stopped has done all of its job. */
  requires: NonNullable<Step["requires"]>;
}

export function needRequires(step: Step): void {
  if (!step.requires) throw invalid('say what the step is for, as in requires: [{ kind: "payment" }], or give requires: [] if it may only talk');
}

/** What a model has been told of an attempt's effects, and what it has left undone. It knows of no framework. */
export class Conversation {
  /** Aborts when the attempt ends, or a tool fails in a way that no model can mend. A framework would hand any error to the model, and go on. */
  readonly stopped = new Stop();
  /** The tokens of the effects that the model counts on. */
  readonly told = new Set<string>();
  /** Under the hooks, the effects that a person has said yes to. */
  readonly approved = new Set<string>();
  /** The pause that the conversation carries on from. */
  resumed: Pause | undefined;
  /** The tokens of the effects that the briefing showed as standing. */
  readonly #briefed = new Set<string>();
  /** The view that is in force until the model has read its briefing. */
  #resumedView: string | undefined;

  constructor(readonly attempt: Attempt) {
    // Its tools would not find this copy's turns, and would go unheld.
    if (!(attempt instanceof Attempt)) throw invalid("the ledger comes from another copy of the intentledger package than this adapter. Bundle or install only one");
    follow(this.stopped, attempt.parts.life.signal);
  }

  /**
   * Takes up the pause that these marks belong to, if any, and returns the briefing on what earlier attempts left.
   * It first waits for the checks, as the model's first call would, so that the model is told what they found.
   */
  async open(marks: ReadonlySet<string>, answers: boolean): Promise<string> {
    return this.#open(recallPause(this.attempt, marks, answers));
  }

  /**
   * In place of `open`, for a new model that follows the attempt which took a question's answer. It remembers nothing,
   * so it owes every effect, as any retry does. It also answers for the failures, except for the calls that a person has just said no to.
   */
  async follow(answered: Conversation, saidYes: boolean): Promise<string> {
    const { resumed, attempt: { parts: { outcomes } } } = answered;
    const known = resumed && { ...resumed, told: [], approved: [], outcomes: outcomes.all, malformed: [...outcomes.malformed] };
    const briefing = await this.#open(saidYes ? known : known && failuresBefore(known));
    if (saidYes) this.attempt.parts.outcomes.lastFailure = outcomes.lastFailure;
    for (const token of answered.approved) this.approved.add(token);
    for (const token of [...answered.told, ...answered.#briefed]) this.#briefed.add(token); // A briefing has room for only some of them.
    return briefing;
  }

  async #open(resumed: Pause | undefined): Promise<string> {
    await this.attempt.inherited().catch((error: unknown) => {
      if (!isCode(error, "unresolved")) throw error;
    });
    this.resumed = resumed;
    const { briefing, briefed } = resumed ? await this.#resume(resumed) : this.attempt.parts.begun;
    for (const token of [...briefed, ...(resumed?.briefed ?? [])]) this.#briefed.add(token);
    return briefing;
  }

  /** Notes that the model is being called. It then reads the briefing, which tells it what has changed during a pause. */
  briefed(): void {
    const { life, begun } = this.attempt.parts;
    if (life.seen === this.#resumedView) life.seen = begun.view;
  }

  /** Notes the calls of a turn that the framework never ran. */
  closeTurn({ members }: Turn): void {
    for (const member of members) if (member.isProtected && member.state !== "ended") this.neverMade(member);
  }

  neverMade({ tool, ask }: Member): void {
    const { outcomes } = this.attempt.parts;
    for (const plan of ask?.plans ?? []) if (!outcomes.leftUnmade(plan)) outcomes.missed(plan.intent, plan.changes, undefined, plan.slot.terms);
    if (ask?.cancel) outcomes.missed(undefined, ask.cancel);
    else if (!ask) outcomes.malformed.add(tool);
  }

  /** `asWritten` gives a call's input as the model wrote it. */
  async pause(marks: string[], { members, refused }: Turn, asWritten: (tool: string, input: unknown) => unknown, ofHooks?: Pick<Pause, "parsed" | "beforeQuestion">): Promise<void> {
    const { outcomes } = this.attempt.parts;
    await storePause(this.attempt, {
      marks,
      told: [...this.told],
      briefed: [...this.#briefed],
      approved: [...this.approved],
      ...ofHooks,
      outcomes: outcomes.all,
      malformed: [...outcomes.malformed],
      turnRefused: refused,
      order: members.map(({ id }) => id),
      awaited: members.filter(({ state }) => state === "paused").map(({ id }) => id),
      shown: members.filter(({ state }) => state === "paused").flatMap(({ id, tool, input }) => [input, asWritten(tool, input)].map((form) => wordingOf(id, tool, form))),
      deferred: members.filter(({ deferred }) => deferred).map(({ id, tool, input }) => ({ id, tool, input: asWritten(tool, input) })),
    }, members.filter(({ state, deferred }) => state === "paused" || deferred));
  }

  /** Records a person's no, which then holds even if a later message approves the same call. */
  async rejected(call: string): Promise<void> {
    const { life } = this.attempt.parts;
    const turn = this.resumed?.approval;
    if (turn) must(await life.send("endTurnCall", { call: { turn, call: wireId(call) }, end: TurnCallEnd.REJECTED }, life.signal));
  }

  /**
   * A model that was briefed on an effect, and goes on to pay, keeps it. But not if its turn asks for anything of that
   * kind, or a call of it has been refused over that effect. Returns whether the claims are now all kept.
   */
  async keepBriefed(claims: readonly Claim[], asks: readonly Ask[]): Promise<boolean> {
    const { outcomes, resolver } = this.attempt.parts;
    const isOwed = ({ token }: Claim) => resolver.owed().some((owed) => owed.token === token);
    const isDoubted = ({ token, intent }: Claim) =>
      asks.some(({ plans = [], cancel }) => cancel === token || plans.some((plan) => plan.changes === token || isSameName(plan.intent.kind, intent.kind))) ||
      outcomes.all.some((call) => call.token === token || (call.inTheWay?.includes(token) && isSameName(call.intent?.kind, intent.kind)));
    if (!claims.some(isOwed) || !claims.every((claim) => this.#briefed.has(claim.token) && !isDoubted(claim))) return false;
    await Promise.all(claims.map(({ token }) => this.#keep(token)));
    return !claims.some(isOwed);
  }

  /** Returns the step's result once it is stored. Unless that is allowed, it throws `unmet` if a call was left undone. */
  async finish(result: unknown): Promise<unknown> {
    const { resolver } = this.attempt.parts;
    // A model that was briefed on an effect, and has ended its work without cancelling it, has kept it.
    await Promise.all(resolver.owed().filter(({ token }) => this.#briefed.has(token)).map(({ token }) => this.#keep(token)));
    return this.attempt.finish(result);
  }

  async #resume(pause: Pause) {
    const { life, outcomes, resolver } = this.attempt.parts;
    outcomes.all = pause.outcomes;
    for (const tool of pause.malformed) outcomes.malformed.add(tool);
    for (const token of pause.approved ?? []) this.approved.add(token);
    for (const token of [...pause.told, ...this.approved]) this.told.add(token);
    // The model will not ask for these again.
    await Promise.all(resolver.owed().filter(({ token }) => this.told.has(token)).map(({ token }) => this.#keep(token)));
    await this.#restoreDrift();
    const begun = await life.fly(undefined, (signal) => life.beginAgain(signal, pause.approval));
    life.seen = this.#resumedView = begun.view;
    return begun;
  }

  /**
   * The ledger lets an attempt that was refused over an inherited effect start nothing else. A resume is a new attempt,
   * so it has itself refused in the same way, by a dry claim that differs. Otherwise a pause would lift the guard.
   */
  async #restoreDrift(): Promise<void> {
    const { life, outcomes, resolver } = this.attempt.parts;
    const inTheWay = outcomes.all.flatMap((outcome) => outcome.inTheWay ?? []);
    for (const { intent, provider } of resolver.owed().filter(({ token }) => inTheWay.includes(token))) {
      const claim = { intent: wireIntent(intent), provider, request: Buffer.from(randomUUID()), claimId: randomUUID(), ifDiffers: IfDiffers.REFUSE };
      const answer = await life.send("claim", { ...claim, strict: true, dry: {}, waitMs: life.wait(life.signal).next() }, life.signal);
      if (answer instanceof LedgerError && !["differs", "conflict", "drift"].includes(answer.code)) throw answer;
    }
  }

  /** Unlike the model's own keep, this makes no failed call good. If it is refused, so is the finish. */
  async #keep(token: string): Promise<void> {
    const { life, resolver } = this.attempt.parts;
    await resolver.resolve(life.wait(life.signal), token, "keep").catch((error: unknown) => {
      if (!isForTheModel(error)) throw error;
    });
  }
}
