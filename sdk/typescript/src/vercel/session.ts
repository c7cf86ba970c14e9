import type { Instructions, LanguageModelCallEndEvent, ModelMessage, Tool, ToolExecutionOptions, ToolSet } from "ai";
import { currentToolCall } from "../agent/call.js";
import { Conversation } from "../agent/conversation.js";
import { ModelCall } from "../agent/modelcall.js";
import { type Member, Turn } from "../agent/turn.js";
import type { Attempt } from "../attempt.js";
import type { Ledger } from "../ledger.js";
import { follow, Stop } from "../signals.js";
import { foresight } from "../tool.js";
import { type Approvals, overhearing, overhearingTool } from "./approvals.js";
import { type AskedCall, deferredCalls, tellOf } from "./deferred.js";
import { execute, modelOutput } from "./execute.js";
import { answeredCalls, marksOf, messagesOf } from "./messages.js";
import { keepEffect, resolving } from "./tools.js";

type OnModelCallStart = (event: unknown) => unknown;
type OnModelCallEnd = (event: LanguageModelCallEndEvent) => unknown;

/** Those of the AI SDK's options that the adapter reads or changes. The rest pass through. */
export interface Settings {
  prompt?: string | ModelMessage[];
  messages?: ModelMessage[];
  instructions?: Instructions;
  system?: Instructions;
  tools?: ToolSet;
  activeTools?: string[];
  toolsContext?: Record<string, unknown>;
  toolApproval?: Approvals;
  output?: unknown;
  onError?: (event: { error: unknown }) => unknown;
  onLanguageModelCallStart?: OnModelCallStart;
  experimental_onLanguageModelCallStart?: OnModelCallStart;
  onLanguageModelCallEnd?: OnModelCallEnd;
  experimental_onLanguageModelCallEnd?: OnModelCallEnd;
}

/** Ties one call of the AI SDK to one attempt. */
export class Session {
  readonly conversation: Conversation;
  /** Aborts when the attempt ends, or a tool fails in a way that no model can mend. */
  readonly stopped = new Stop();
  /** The caller's own, once `adapt` has seen them. */
  settings: Settings = {};

  /** The calls of the model's latest message. They become a turn once their approvals are known. */
  #asked: AskedCall[] = [];
  #turn: Turn | undefined;
  /** By call id, for the calls that will not start. */
  readonly #blocked = new Map<string, "paused" | "rejected">();
  /** The calls that a person has approved. The AI SDK asks about them again, and only a denial then counts. */
  readonly #approved = new Set<string>();
  /** The calls that waited for another's approval, and have yet to start. */
  #deferred: AskedCall[] = [];
  readonly #notes = new Map<string, string[]>();

  constructor(
    private readonly ledger: Ledger,
    private readonly attempt: Attempt,
  ) {
    this.conversation = new Conversation(attempt);
    follow(this.stopped, attempt.parts.life.signal);
  }

  /** Returns the options to call the AI SDK with. */
  async adapt<Options>(options: Options): Promise<Options> {
    const given = options as Settings;
    const messages = messagesOf(given);
    const briefing = await this.conversation.open(marksOf(messages));
    this.settings = this.attempt.earlier.length > 0 ? withKeepTool(given) : given;
    await this.#resumeTurn(messages);
    const onModelCallStart = given.onLanguageModelCallStart ?? given.experimental_onLanguageModelCallStart;
    const onModelCallEnd = given.onLanguageModelCallEnd ?? given.experimental_onLanguageModelCallEnd;
    const adapted: Settings = {
      ...this.settings,
      ...(briefing && { instructions: withBriefing(given.instructions ?? given.system, briefing), system: undefined }),
      tools: this.settings.tools && Object.fromEntries(Object.entries(this.settings.tools).map(([name, tool]) => [name, this.#adaptTool(name, tool)])),
      toolApproval: overhearing(given.toolApproval, this.#hearApproval),
      onLanguageModelCallEnd: (event) => {
        this.#asked = event.content.filter((part) => part.type === "tool-call");
        return onModelCallEnd?.(event);
      },
      // A streamed call's approval is settled before its message ends, so a turn is closed before the next message starts.
      onLanguageModelCallStart: (event) => {
        this.closeTurn();
        return onModelCallStart?.(event);
      },
    };
    return adapted as Options;
  }

  /** The calls that the last message answers, and those that waited for them, are a resumed run's first turn. */
  async #resumeTurn(messages: ModelMessage[]): Promise<void> {
    const answered = answeredCalls(messages);
    if (answered.length === 0) return;
    for (const { call, approved } of answered) {
      this.conversation.missed.forget(call.toolCallId); // It is missed again if it does not succeed now.
      if (approved) this.#approved.add(call.toolCallId);
      else this.#blocked.set(call.toolCallId, "rejected");
    }
    const { order, deferred } = this.conversation.lastTurn;
    const isOfPausedTurn = answered.some(({ call }) => order.includes(call.toolCallId));
    const waited = isOfPausedTurn ? await deferredCalls(deferred, this.settings.tools) : [];
    this.#deferred = waited.filter(({ invalid }) => !invalid);
    this.#asked = [...answered.map(({ call }) => call), ...waited].sort((a, b) => order.indexOf(a.toolCallId) - order.indexOf(b.toolCallId));
  }

  closeTurn(): void {
    this.conversation.closeTurn(this.#currentTurn());
    this.#asked = [];
    this.#deferred = [];
    this.#turn = undefined;
    this.#blocked.clear();
    this.#approved.clear();
  }

  readonly #hearApproval = (callId: string, status: string | undefined): void => {
    if (status === "denied") this.#blocked.set(callId, "rejected");
    if (status === "user-approval" && !this.#approved.has(callId)) this.#blocked.set(callId, "paused");
  };

  #currentTurn(): Turn {
    const resume = this.#approved.size > 0 ? { refusal: this.conversation.refusalOfApproved } : undefined;
    return (this.#turn ??= new Turn(this.attempt, this.#asked.map((call) => this.#memberOf(call)), resume));
  }

  #memberOf({ toolCallId: id, toolName: name, input, invalid }: AskedCall): Member {
    const execute: object | undefined = this.settings.tools?.[name]?.execute;
    const effectOf = execute && foresight.get(execute);
    const foresee = () => {
      try {
        return effectOf && !invalid ? this.attempt.parts.performer.plan(effectOf(input, this.settings.toolsContext?.[name])) : undefined;
      } catch {
        return undefined; // The call itself will fail so, and be dealt with then.
      }
    };
    const role = effectOf ? "claims" : execute && resolving.has(execute) ? "resolves" : "plain";
    const state = invalid ? "rejected" : (this.#blocked.get(id) ?? (execute ? "waiting" : "ended"));
    return { id, tool: name, input, role, state, foresee };
  }

  #adaptTool(name: string, tool: Tool): Tool {
    if (!tool.execute) return tool;
    return {
      ...tool,
      ...overhearingTool(tool, this.#hearApproval),
      execute: (input: unknown, options: ToolExecutionOptions<unknown>) => this.#execute({ toolCallId: options.toolCallId, toolName: name, input }, options),
      toModelOutput: (result) => modelOutput(tool, result, this.#notes.get(result.toolCallId) ?? []),
    } as Tool;
  }

  #execute(asked: AskedCall, options: ToolExecutionOptions<unknown>): ReturnType<typeof execute> {
    const tool = this.settings.tools?.[asked.toolName] as Tool;
    const call = this.#start(asked, options.abortSignal);
    const execution = {
      call,
      enter: <T>(work: () => T) => this.ledger.within(this.attempt, () => currentToolCall.run(call, work)),
      note: (notes: string[]) => this.#notes.set(asked.toolCallId, notes),
      stop: (error: unknown) => this.stopped.abort(error),
      ofDeferred: this.#executeDeferred(options),
    };
    return execute(execution, () => tool.execute?.(asked.input, options));
  }

  /** The first approved call to start takes them along. If none is approved, they are never made. */
  #executeDeferred(options: ToolExecutionOptions<unknown>): Promise<string[]> {
    const told = this.#deferred.splice(0).map((asked) => {
      const own = { ...options, toolCallId: asked.toolCallId, context: this.settings.toolsContext?.[asked.toolName] };
      return tellOf(asked, this.#execute(asked, own), () => this.#notes.get(asked.toolCallId) ?? []);
    });
    return Promise.all(told);
  }

  /** A call that no message of the model shows, such as one that another tool makes, is a turn by itself. */
  #start(asked: AskedCall, signal: AbortSignal | undefined): ModelCall {
    const turn = this.#currentTurn();
    const member = turn.members.find(({ id, state }) => id === asked.toolCallId && state === "waiting");
    if (member) return new ModelCall(this.conversation, turn, member, signal);
    const alone = this.#memberOf(asked);
    return new ModelCall(this.conversation, new Turn(this.attempt, [alone]), alone, signal);
  }
}

/** Without it, a model that was refused over an inherited effect could not go on to pay for that one. */
function withKeepTool(settings: Settings): Settings {
  const { tools = {}, activeTools } = settings;
  if (Object.values(tools).includes(keepEffect) || "keep_effect" in tools) return settings;
  return { ...settings, tools: { ...tools, keep_effect: keepEffect }, activeTools: activeTools && [...activeTools, "keep_effect"] };
}

function withBriefing(instructions: Instructions | undefined, briefing: string): Instructions {
  if (instructions === undefined) return briefing;
  if (typeof instructions === "string") return `${instructions}\n\n${briefing}`;
  return [instructions, { role: "system" as const, content: briefing }].flat();
}
