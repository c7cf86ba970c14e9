import { ADVICE, listing } from "../advice.js";
import type { Claim } from "../claim.js";
import { LedgerError } from "../errors.js";
import type { TurnRef } from "../life.js";
import type { Signal } from "../signals.js";
import { readTask } from "../task.js";
import type { Ask, ToolCall } from "./call.js";
import type { Conversation } from "./conversation.js";
import type { Member, Turn } from "./turn.js";

/** One tool call of a conversation, from its start to its answer. */
export class ModelCall implements ToolCall {
  readonly id;
  readonly life;
  /** The runs of sub-agents whose latest message was not the end of their work. */
  readonly unfinishedRuns = new Set<string>();
  /** What the call has obtained, and has not since cancelled or changed. */
  #effects: Claim[] = [];
  readonly #notes: string[] = [];
  #admitted: Promise<TurnRef | undefined> | undefined;
  #failed = false;
  #mayHaveEndedBase = false;

  constructor(
    readonly conversation: Conversation,
    private readonly turn: Turn,
    readonly member: Member,
    readonly signal: AbortSignal | undefined,
    /** For a sub-agent's call: the tool call in which that agent runs. */
    private readonly outer?: ToolCall,
  ) {
    this.id = member.id;
    this.life = conversation.attempt.parts.life;
    turn.move(member, "started");
  }

  /** The turn judges only the first protected call. The tool's others share its verdict. */
  async admit(ask: Ask, signal: Signal): Promise<TurnRef | undefined> {
    if (this.life.observed) return undefined;
    const outer = await this.outer?.admit(ask, signal);
    const isFirst = !this.#admitted;
    const ref = await (this.#admitted ??= this.turn.admit(this.member, ask, signal, outer));
    // A call that a protected tool makes from its `call` must not end that tool's place.
    return isFirst || this.member.openEnded ? ref : undefined;
  }

  accepts(refusal: unknown): Promise<boolean> {
    return this.turn.accepts(refusal);
  }

  obtained(claim: Claim, advice?: string): void {
    this.#effects = this.#effects.filter(({ token }) => token !== claim.token && token !== claim.follows?.token);
    if (claim.state === "committed") this.#effects.push(claim);
    if (claim.pending) this.#notes.push(ADVICE.pending);
    if (advice !== undefined) this.#notes.push(advice);
    this.member.missed ||= advice !== undefined || claim.disputed;
    this.#mayHaveEndedBase ||= claim.follows !== undefined || claim.state === "compensated";
    this.conversation.attempt.parts.outcomes.malformed.delete(this.member.tool);
    this.outer?.obtained(claim, advice);
  }

  failed(error: unknown): void {
    this.#failed = true;
    if (error instanceof LedgerError) this.#effects = this.#effects.filter(({ token }) => token !== error.cancelled?.token);
    this.conversation.attempt.parts.outcomes.lastFailure = error;
    this.member.missed ||= !this.member.deferred;
    this.#mayHaveEndedBase ||= error instanceof LedgerError && (error.cancelled ?? error.made) !== undefined;
    this.outer?.failed(error);
  }

  mention(advice: string): void {
    this.#notes.push(advice);
    this.#mayHaveEndedBase = true;
    this.outer?.mention(advice);
  }

  /** For a tool that has answered. Returns what the model must hear beside that answer. */
  async answered(): Promise<string[]> {
    if (this.unfinishedRuns.size > 0) {
      // It has failed, as if it had thrown, though it returns half an answer.
      const cutOff = new Error("a sub-agent was stopped before its model had ended its work: raise its limit, or end it with a tool that has no execute");
      this.failed(cutOff);
      return [ADVICE.cutOff, ...(await this.threw(cutOff))];
    }
    await this.turn.end(this.member);
    for (const { token } of this.#effects) this.conversation.told.add(token);
    return [...this.#notes, ...(await this.#unfounded())];
  }

  /** For a tool that has thrown. Returns what the model must hear beside that error. */
  async threw(error: unknown): Promise<string[]> {
    if (this.member.isProtected && !this.#failed) {
      this.conversation.neverMade(this.member);
      this.failed(error);
    }
    // The model has no answer for what the tool did before it threw.
    for (const { intent } of this.#effects) this.conversation.attempt.parts.outcomes.missed(intent);
    this.member.missed ||= this.#effects.length > 0;
    await this.turn.end(this.member);
    const made = this.#effects.length > 0 ? [listing(ADVICE.made, this.#effects)] : [];
    return [...made, ...this.#notes, ...(await this.#unfounded())];
  }

  /** The finish would be refused over these when the model can no longer act, so it hears of them now. */
  async #unfounded(): Promise<string[]> {
    if (!this.#mayHaveEndedBase || this.life.step.leaveUnfounded) return [];
    const { open } = await readTask(this.life.bridge, this.life.ref.task, this.life.signal);
    const claims = open.filter(({ unfounded, state }) => unfounded && state === "committed");
    return claims.length > 0 ? [listing(ADVICE.unfounded, claims)] : [];
  }
}
