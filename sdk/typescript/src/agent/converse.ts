// Turns and pauses for an agent framework that has no adapter. docs/any-framework.md is the guide.
import { randomUUID } from "node:crypto";
import { invalid, isForTheModel, LedgerError } from "../errors.js";
import type { Ledger } from "../ledger.js";
import type { Step } from "../step.js";
import { currentToolCall } from "./call.js";
import { type AgentStep, Conversation, needRequires } from "./conversation.js";
import { isProtected, memberOf } from "./member.js";
import { ModelCall } from "./modelcall.js";
import { asJson, packParsed, unpack } from "./parsed.js";
import { wordingOf } from "./pause.js";
import { type Member, Turn } from "./turn.js";

/** A tool call in a model's message. Its `args` are undefined if they are malformed, or the agent has no tool of that name. */
export interface Call {
  id: string;
  name: string;
  args: unknown;
}

/** What a person is asked about. It is JSON, so store it until they answer. */
export interface Question {
  id: string;
  calls: Call[];
  /** Only in observe-only mode, which stores no pause: the arguments that JSON would change. */
  parsed?: Record<string, string>;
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
  readonly #turns = new Set<Promise<unknown>>();
  readonly #pauses = new Set<Promise<unknown>>();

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
    while (this.#pauses.size > 0) await Promise.allSettled(this.#pauses);
    return counted(this.#turns, this.#make(new Turn(this.conversation, this.#membersOf(calls))));
  }

  /** In place of `turn`: stores the message's protected calls as a question, and ends the run with `paused`. */
  async pause(calls: readonly Call[]): Promise<never> {
    // The question records how each call ended, so none may be in flight. But a tool cannot wait for its own turn.
    while (this.#turns.size > (currentToolCall.getStore() ? 1 : 0)) await Promise.race(this.#turns).catch(() => undefined);
    return counted(this.#pauses, this.#ask(calls));
  }

  async #ask(calls: readonly Call[]): Promise<never> {
    const members = this.#membersOf(calls);
    if (!members.some(({ isProtected }) => isProtected)) throw invalid("pause needs a call of one of the tools that converse was given");
    const parsed = packParsed(members);
    for (const member of members) if (member.state === "waiting") member.state = "paused";
    const [turn, id] = [new Turn(this.conversation, members), randomUUID()];
    const { all, malformed } = this.conversation.attempt.parts.outcomes;
    const beforeQuestion = { outcomes: all.length, malformed: [...malformed] };
    this.conversation.closeTurn(turn);
    await this.conversation.pause([id], turn, (_, input) => input, { parsed, beforeQuestion });
    this.question = { id, calls: members.map(({ id, tool, input }) => ({ id, name: tool, args: asJson(input) })) };
    if (this.conversation.attempt.parts.life.observed) this.question.parsed = parsed;
    throw (this.#failure = new LedgerError("paused", "the step waits for an approval"));
  }

  /** @internal A framework may catch an error and go on, wrap it, or return as if all were well. */
  throwIfStopped(): void {
    if (this.#failure !== undefined) throw this.#failure as Error;
    this.conversation.stopped.throwIfAborted();
  }

  /** @internal Makes or rejects the question's calls, and returns what the next model is to be told of them. */
  async takeAnswer(question: Question, isYes: boolean): Promise<string[]> {
    const { conversation } = this;
    await conversation.open(new Set([question.id]), true);
    const shown = this.#membersOf(question.calls);
    const { observed } = conversation.attempt.parts.life;
    if (!observed && !this.#wasAsked(shown)) throw new LedgerError("stale", "no pause of this step asked that question");
    const worded = ({ tool, input }: Member) => `${tool} ${JSON.stringify(input)}`;
    const own = shown.filter(({ isProtected }) => isProtected);
    if (!isYes) {
      for (const { id } of shown) await conversation.rejected(id);
      return own.map((member) => `A person said no to ${worded(member)}. Do not ask for it again.`);
    }
    const parsed = new Map(Object.entries((observed ? question : conversation.resumed)?.parsed ?? {}).map(([id, packed]) => [id, unpack(packed)]));
    const members = this.#membersOf(question.calls.map((call) => ({ ...call, args: call.args === undefined ? undefined : (parsed.get(call.id) ?? call.args) })));
    const toldBefore = new Set(conversation.told);
    const answers = await this.#make(new Turn(conversation, members, { approval: conversation.resumed?.approval }));
    for (const token of conversation.told) if (!toldBefore.has(token)) conversation.approved.add(token);
    return own.map((member) => `A person approved ${worded(member)}. Its answer: ${asText(answers.get(member.id))}`);
  }

  /** Whether these are the calls of the resumed pause, all of them, and as they were shown. */
  #wasAsked(members: readonly Member[]): boolean {
    const { approval, order = [], shown = [] } = this.conversation.resumed ?? {};
    const asShown = ({ id, tool, input, state }: Member, at: number) => id === order[at] && (state === "rejected" || shown.includes(wordingOf(id, tool, input)));
    return approval !== undefined && members.length === order.length && members.every(asShown);
  }

  #membersOf(calls: readonly Call[]): Member[] {
    this.throwIfStopped();
    const toolOf = (name: string) => (Object.hasOwn(this.tools, name) ? this.tools[name] : undefined);
    // A malformed call stops its turn under any name, since the model may have misspelt that of a payment.
    const own = calls.filter(({ name, args }) => toolOf(name) !== undefined || args === undefined);
    if (new Set(own.map(({ id }) => id)).size < own.length) throw invalid("each call of a turn needs an id of its own");
    return own.map(({ id, name, args }) => memberOf(this.conversation.attempt, toolOf(name), { id, tool: name, input: args, invalid: args === undefined }));
  }

  async #make(turn: Turn): Promise<Map<string, unknown>> {
    const answers = await Promise.all(turn.members.filter(({ isProtected }) => isProtected).map(async (member) => [member.id, await this.#answer(turn, member)] as const));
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

function counted<T>(underway: Set<Promise<unknown>>, work: Promise<T>): Promise<T> {
  const ended: Promise<T> = work.finally(() => underway.delete(ended));
  underway.add(ended);
  return ended;
}

const asText = (output: unknown) => (typeof output === "string" ? output : JSON.stringify(output));

/** Runs `work` as one attempt at a step, unless that is done. What it returns is the step's result. */
export async function converse(ledger: Ledger, step: ConversationStep, work: (talk: Talk) => Promise<unknown>): Promise<ConversationEnding> {
  const { tools, approved, rejected, ...own } = step;
  needRequires(own satisfies Step);
  if (approved && rejected) throw invalid("a question is either approved or rejected");
  if (!Object.values(tools).every(isProtected)) throw invalid("tools must be functions that ledger.protect returned. Leave the others to the framework");
  // The answer has an attempt of its own. The model that follows is a new one, so to the ledger it must be a retry.
  const question = approved ?? rejected;
  const first = question && (await ledger.begin(own));
  if (first?.done) return { result: first.result };
  let talk: Talk | undefined;
  try {
    const answered = first && new Conversation(first);
    const told = question && answered ? await new Talk(ledger, answered, tools).takeAnswer(question, question === approved) : [];
    // A release in between would list the step as stopped.
    const result = await ledger.run(first ? { ...own, takeover: true } : own, async (attempt) => {
      const conversation = new Conversation(attempt);
      const briefing = await (answered ? conversation.follow(answered, question === approved) : conversation.open(new Set(), false));
      conversation.briefed();
      const begun = (talk = new Talk(ledger, conversation, tools));
      begun.briefing = [briefing, ...told].filter(Boolean).join("\n");
      return conversation.finish(await currentToolCall.run(undefined, () => work(begun)).finally(() => begun.throwIfStopped()));
    });
    return { result };
  } catch (error) {
    if (talk?.question) return { question: talk.question };
    throw error;
  } finally {
    await first?.release();
  }
}
