// Turns and pauses for an agent framework that has no adapter. docs/any-framework.md is the guide.
import { randomUUID } from "node:crypto";
import { invalid, isForTheModel, LedgerError } from "../errors.js";
import type { Ledger } from "../ledger.js";
import type { Step } from "../step.js";
import { currentToolCall } from "./call.js";
import { type AgentStep, Conversation, needRequires } from "./conversation.js";
import { isProtected, memberOf } from "./member.js";
import { ModelCall } from "./modelcall.js";
import { wordingOf } from "./pause.js";
import { type Member, Turn } from "./turn.js";

/** A tool call in a model's message. Its `args` are undefined if the framework has found them malformed. */
export interface Call {
  id: string;
  name: string;
  args: unknown;
}

/** What a person is asked about. It is JSON, so store it until they answer. */
export interface Question {
  id: string;
  calls: Call[];
}

export interface ConversationStep extends AgentStep {
  /** The protected functions, by the names that the model knows. */
  tools: Record<string, (args: never) => Promise<unknown>>;
  /** A pause's question, whose calls are made before the work starts. */
  approved?: Question;
  /** A pause's question, whose calls no later yes can make. */
  rejected?: Question;
}

/** The step's result as it is stored, or the question for which the step was released. */
export interface ConversationEnding {
  result?: unknown;
  question?: Question;
}

/** One run of an agent. */
export class Talk {
  /** For the model, before it acts: what earlier attempts left, and how the calls of an answered question ended. */
  briefing = "";
  /** @internal */
  question: Question | undefined;
  /** The first error that no model can mend. A guard's pause ends the attempt, whose own reason would hide it. */
  #failure: unknown;

  /** @internal */
  constructor(
    private readonly ledger: Ledger,
    private readonly conversation: Conversation,
    private readonly tools: ConversationStep["tools"],
  ) {}

  /**
   * Makes the protected calls of one message, and returns what the model is to be told of each, by its id.
   * None is sent unless all can be. They then go in order, up to the first failure.
   */
  async turn(calls: readonly Call[]): Promise<Map<string, unknown>> {
    return this.#make(new Turn(this.conversation, this.#membersOf(calls)));
  }

  /** In place of `turn`: stores the message's protected calls as a question, and ends the run with `paused`. */
  async pause(calls: readonly Call[]): Promise<never> {
    const members = this.#membersOf(calls);
    if (members.length === 0) throw invalid("pause needs a call of one of the tools that converse was given");
    for (const member of members) if (member.state === "waiting") member.state = "paused";
    const [turn, id] = [new Turn(this.conversation, members), randomUUID()];
    this.conversation.closeTurn(turn);
    await this.conversation.pause([id], turn, (_, input) => input);
    this.question = { id, calls: calls.filter(({ name }) => Object.hasOwn(this.tools, name)) };
    throw (this.#failure = new LedgerError("paused", "the step waits for an approval"));
  }

  /** @internal A framework may catch an error and go on, wrap it, or return as if all were well. */
  throwIfStopped(): void {
    if (this.#failure !== undefined) throw this.#failure as Error;
    this.conversation.stopped.throwIfAborted();
  }

  /** @internal */
  async begin({ approved, rejected }: ConversationStep): Promise<void> {
    const { briefing, members } = await this.#resume(approved);
    const answers = await this.#make(new Turn(this.conversation, members, { approval: this.conversation.resumed?.approval }));
    const worded = ({ tool, input }: Member) => `${tool} ${JSON.stringify(input)}`;
    this.conversation.briefed();
    this.briefing = [
      briefing,
      ...members.map((member) => `A person approved ${worded(member)}. Its answer: ${asText(answers.get(member.id))}`),
      ...this.#membersOf(rejected?.calls ?? []).map((member) => `A person said no to ${worded(member)}. Do not ask for it again.`),
    ].filter(Boolean).join("\n");
  }

  /** @internal */
  async reject(question: Question): Promise<void> {
    for (const { id } of (await this.#resume(question)).members) await this.conversation.rejected(id);
  }

  async #resume(question: Question | undefined): Promise<{ briefing: string; members: Member[] }> {
    const briefing = await this.conversation.open(new Set(question && [question.id]), question !== undefined);
    const members = this.#membersOf(question?.calls ?? []);
    if (question && !this.#wasAsked(members)) throw new LedgerError("stale", "no pause of this step asked that question");
    return { briefing, members };
  }

  /** Whether these are the calls of the resumed pause, all of them, and as they were shown. */
  #wasAsked(members: readonly Member[]): boolean {
    const { approval, order = [], shown = [] } = this.conversation.resumed ?? {};
    const asShown = ({ id, tool, input, state }: Member, at: number) => id === order[at] && (state === "rejected" || shown.includes(wordingOf(id, tool, input)));
    return approval !== undefined && members.length === order.length && members.every(asShown);
  }

  #membersOf(calls: readonly Call[]): Member[] {
    this.throwIfStopped();
    const own = calls.filter(({ name }) => Object.hasOwn(this.tools, name));
    if (new Set(own.map(({ id }) => id)).size < own.length) throw invalid("each call of a turn needs an id of its own");
    return own.map(({ id, name, args }) => memberOf(this.conversation.attempt, this.tools[name], { id, tool: name, input: args, invalid: args === undefined }));
  }

  async #make(turn: Turn): Promise<Map<string, unknown>> {
    const answers = await Promise.all(turn.members.map(async (member) => [member.id, await this.#answer(turn, member)] as const));
    this.conversation.closeTurn(turn);
    this.throwIfStopped();
    return new Map(answers);
  }

  /** It never throws. An error that no model can mend stops the conversation. */
  async #answer(turn: Turn, member: Member): Promise<unknown> {
    if (member.state === "rejected") return `Not done: the arguments do not fit ${member.tool}.`;
    const { attempt } = this.conversation;
    const call = new ModelCall(this.conversation, turn, member, undefined);
    try {
      const output = await this.ledger.within(attempt, () => currentToolCall.run(call, () => this.tools[member.tool]?.(member.input as never)));
      const notes = await call.answered();
      return notes.length > 0 ? [asText(output), ...notes].join("\n") : output;
    } catch (error) {
      const isAdvice = isForTheModel(error) && error.code !== "undone";
      if (!isAdvice) this.#failure ??= error;
      const notes = await call.threw(error).catch((failure: unknown) => ((this.#failure ??= failure), []));
      return isAdvice ? [error.advice ?? `Not done: ${error.message}`, ...notes].join("\n") : undefined;
    }
  }
}

const asText = (output: unknown) => (typeof output === "string" ? output : JSON.stringify(output));

/** Runs `work` as one attempt at a step, unless that is done. What it returns is the step's result. */
export async function converse(ledger: Ledger, step: ConversationStep, work: (talk: Talk) => Promise<unknown>): Promise<ConversationEnding> {
  const { tools, approved, rejected, ...own } = step;
  needRequires(own satisfies Step);
  if (approved && rejected) throw invalid("a question is either approved or rejected");
  if (!Object.values(tools).every(isProtected)) throw invalid("tools must be functions that ledger.protect returned. Leave the others to the framework");
  let toldNo: Conversation | undefined;
  if (rejected) {
    // In an attempt of its own. The one that resumes a question is held to its calls.
    const attempt = await ledger.begin(own);
    if (attempt.done) return { result: attempt.result };
    await new Talk(ledger, (toldNo = new Conversation(attempt)), tools).reject(rejected).finally(() => attempt.release());
  }
  let talk: Talk | undefined;
  try {
    const result = await ledger.run(own, async (attempt) => {
      const conversation = new Conversation(attempt);
      const begun = (talk = new Talk(ledger, conversation, tools));
      await begun.begin(step);
      if (toldNo) await conversation.countOn(toldNo.told);
      return conversation.finish(await currentToolCall.run(undefined, () => work(begun)).finally(() => begun.throwIfStopped()));
    });
    return { result };
  } catch (error) {
    if (talk?.question) return { question: talk.question };
    throw error;
  }
}
