import { describe } from "../advice.js";
import type { Claim, Intent } from "../claim.js";
import type { Performed } from "../effect.js";
import { LedgerError } from "../errors.js";
import type { Plan } from "../performer.js";
import { readTask } from "../reads.js";
import type { Signal } from "../signals.js";
import type { ToolCall } from "./call.js";
import type { Conversation } from "./conversation.js";
import { AwaitsApproval, type Member, type Turn } from "./turn.js";

/** One tool call of a conversation, from its start to its answer. */
export class ModelCall implements ToolCall {
  readonly life;
  readonly #effects: Performed<unknown>[] = [];
  #failed = false;
  #mayHaveEndedBase = false;

  constructor(
    readonly conversation: Conversation,
    private readonly turn: Turn,
    private readonly member: Member,
    readonly signal: AbortSignal | undefined,
  ) {
    this.life = conversation.attempt.parts.life;
    turn.move(member, "started");
  }

  admit(plan: Plan | undefined, signal: Signal): Promise<void> {
    return this.turn.admit(this.member, plan, signal);
  }

  performed(result: Performed<unknown>): void {
    this.#effects.push(result);
    this.#mayHaveEndedBase ||= result.claim.follows !== undefined;
    this.conversation.missed.performed(this.member.tool, result);
  }

  failed(intent: Intent | undefined, error: unknown): void {
    const { attempt, missed } = this.conversation;
    const inTheWay = error instanceof LedgerError ? error.claims : [];
    const blockers = inTheWay.filter(({ state }) => state === "committed").map(({ token }) => token);
    const rivals = attempt.parts.turns.owed().map(({ token }) => token).filter((token) => blockers.includes(token));
    missed.add({ tool: this.member.tool, intent, blockers, rivals });
    this.conversation.lastFailure = error;
    this.#failed = true;
    this.member.missed ||= !(error instanceof AwaitsApproval);
    this.#mayHaveEndedBase ||= error instanceof LedgerError && (error.cancelled ?? error.made) !== undefined;
  }

  kept(claim: Claim): void {
    this.#effects.push({ claim, receipt: undefined, existed: true, differs: false });
  }

  cancelled({ token }: Claim): void {
    this.conversation.missed.forget(token);
    this.#mayHaveEndedBase = true;
  }

  /** For a tool that has answered. Returns what the model must hear beside that answer. */
  async answered(): Promise<string[]> {
    this.turn.move(this.member, "ended");
    for (const { claim } of this.#effects) this.conversation.told.add(claim.token);
    const notes = this.#effects.filter(({ differs }) => differs).map(({ claim }) => `Your request was not carried out, because this already stands: ${describe(claim)}`);
    if (this.#effects.some(({ claim }) => claim.pending)) notes.push("The provider has yet to confirm this. Do not repeat it, and do not call it done.");
    return [...notes, ...(await this.#unfounded())];
  }

  /** For a tool that has thrown. Returns what the model must hear beside that error. */
  threw(error: unknown): Promise<string[]> {
    const { state, role } = this.member;
    const beforeClaim = state === "started" && (role !== "plain" || this.#failed);
    const madeNoIntent = beforeClaim && role === "claims" && !this.#failed;
    if (madeNoIntent) this.failed(undefined, error);
    this.turn.move(this.member, beforeClaim ? "failed" : "ended");
    return this.#unfounded();
  }

  /** The finish would be refused over these when the model can no longer act, so it hears of them now. */
  async #unfounded(): Promise<string[]> {
    if (!this.#mayHaveEndedBase) return [];
    const { open } = await readTask(this.life.bridge, this.life.ref.task, this.life.signal);
    const claims = open.filter(({ unfounded, state }) => unfounded && state === "committed");
    return claims.length > 0 ? [new LedgerError("unfounded", "", { claims }).advice ?? ""] : [];
  }
}
