import type { Instructions, LanguageModelCallEndEvent, ModelMessage, Tool, ToolExecutionOptions } from "ai";
import { ADVICE } from "../advice.js";
import { currentToolCall } from "../agent/call.js";
import { Conversation } from "../agent/conversation.js";
import { ModelCall } from "../agent/modelcall.js";
import { wordingOf } from "../agent/pause.js";
import { type Member, Turn, withheld } from "../agent/turn.js";
import type { Attempt } from "../attempt.js";
import { LedgerError } from "../errors.js";
import type { Ledger } from "../ledger.js";
import { type Approvals, overhearing, overhearingTool } from "./approvals.js";
import { withRequests } from "./asked.js";
import { deferredCalls, type LatePart, latePartOf, tellOf } from "./deferred.js";
import type { StopWhen } from "./ending.js";
import { execute, modelOutput } from "./execute.js";
import { type Parsers, WrittenInputs } from "./inputs.js";
import { type AskedCall, memberOf } from "./members.js";
import { answeredCalls, marksOf, messagesOf } from "./messages.js";
import { keepEffect } from "./tools.js";

type OnModelCallStart = (event: unknown) => unknown;
type OnModelCallEnd = (event: LanguageModelCallEndEvent) => unknown;

/** Those of the AI SDK's options that the adapter reads or changes. The rest pass through. */
export interface Settings extends Parsers {
  prompt?: string | ModelMessage[];
  messages?: ModelMessage[];
  instructions?: Instructions;
  system?: Instructions;
  activeTools?: string[];
  toolsContext?: Record<string, unknown>;
  toolApproval?: Approvals;
  output?: unknown;
  stopWhen?: StopWhen;
  onError?: (event: { error: unknown }) => unknown;
  onLanguageModelCallStart?: OnModelCallStart;
  experimental_onLanguageModelCallStart?: OnModelCallStart;
  onLanguageModelCallEnd?: OnModelCallEnd;
  experimental_onLanguageModelCallEnd?: OnModelCallEnd;
}

/** Ties one call of the AI SDK to one attempt. */
export class Session {
  readonly conversation: Conversation;
  readonly inputs = new WrittenInputs();
  /** How the deferred calls ended, until a stream takes them. */
  readonly late: LatePart[] = [];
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
  /** What the calls of a resumed turn get, if they must not be sent after all. */
  #refusal: LedgerError | undefined;
  /** The id of the paused turn that the present one answers. */
  #approval: string | undefined;
  readonly #notes = new Map<string, string[]>();

  constructor(
    private readonly ledger: Ledger,
    private readonly attempt: Attempt,
  ) {
    this.conversation = new Conversation(attempt);
  }

  /** Returns the options to call the AI SDK with. */
  async adapt<Options>(options: Options): Promise<Options> {
    const given = options as Settings;
    const messages = messagesOf(given);
    const briefing = await this.conversation.open(marksOf(messages), answeredCalls(messages).length > 0);
    this.settings = this.inputs.noting(this.attempt.earlier.length > 0 ? withKeepTool(given) : given);
    await this.#resumeTurn(messages);
    const earlier = [...this.attempt.parts.resolver.standing(), ...this.attempt.earlier, ...this.attempt.cancelledEarlier].filter((claim) => !claim.payloadsLeftOut);
    const onModelCallStart = given.onLanguageModelCallStart ?? given.experimental_onLanguageModelCallStart;
    const onModelCallEnd = given.onLanguageModelCallEnd ?? given.experimental_onLanguageModelCallEnd;
    const adapted: Settings = {
      ...this.settings,
      ...(briefing && { instructions: withBriefing(given.instructions ?? given.system, await withRequests(briefing, earlier, this.settings)), system: undefined }),
      tools: this.settings.tools && Object.fromEntries(Object.entries(this.settings.tools).map(([name, tool]) => [name, this.#adaptTool(name, tool)])),
      toolApproval: overhearing(given.toolApproval, this.#hearApproval),
      onLanguageModelCallEnd: (event) => {
        this.#asked = event.content.filter((part) => part.type === "tool-call");
        return onModelCallEnd?.(event);
      },
      // A streamed call's approval is settled before its message ends, so a turn is closed before the next message starts.
      onLanguageModelCallStart: (event) => {
        this.closeTurn();
        this.conversation.briefed();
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
      if (approved) this.#approved.add(call.toolCallId);
      else this.#blocked.set(call.toolCallId, "rejected");
    }
    const { approval, marks = [], order = [], awaited = [], shown = [], deferred = [], turnRefused } = this.conversation.resumed ?? {};
    // Without its pause, nobody knows what had been booked when the approval was asked for.
    const isOfPause = answered.every(({ approvalId }) => marks.includes(approvalId));
    const onRecord = approval !== undefined && isOfPause && answered.every(({ call }) => order.includes(call.toolCallId));
    const asShown = answered.every(({ call, approved }) => !approved || shown.includes(wordingOf(call.toolCallId, call.toolName, call.input)));
    // The AI SDK runs the calls that the last message approves, whatever became of the turn's other questions.
    const whole = awaited.every((id) => answered.some(({ call }) => call.toolCallId === id));
    if (!onRecord || !asShown) this.#refusal = new LedgerError("withheld", "not sent, because no pause of this step asked for its approval", { advice: ADVICE.unknownApproval });
    else if (turnRefused) this.#refusal = withheld();
    else if (!whole) this.#refusal = new LedgerError("withheld", "not sent, because the turn's approvals were not answered together", { advice: ADVICE.partlyApproved });
    this.#approval = approval;
    // Those of a refused turn get its refusal, so the model hears that each was not made after all.
    const waited = isOfPause ? await deferredCalls(deferred, this.settings) : [];
    this.#deferred = waited.filter(({ invalid }) => !invalid);
    this.#asked = [...answered.map(({ call }) => call), ...waited].sort((a, b) => order.indexOf(a.toolCallId) - order.indexOf(b.toolCallId));
    const denied = onRecord ? answered.filter(({ approved }) => !approved) : [];
    for (const { call } of denied) await this.conversation.rejected(call.toolCallId);
  }

  /** Returns the turn that has ended. */
  closeTurn(): Turn {
    const turn = this.#currentTurn();
    this.conversation.closeTurn(turn);
    this.#refusal = this.#approval = undefined;
    this.#asked = [];
    this.#deferred = [];
    this.#turn = undefined;
    this.#blocked.clear();
    this.#approved.clear();
    return turn;
  }

  readonly #hearApproval = (callId: string, status: unknown): void => {
    if (status === undefined || status === "approved" || status === "not-applicable") return;
    if (status !== "user-approval") this.#blocked.set(callId, "rejected");
    else if (!this.#approved.has(callId) && !this.#blocked.has(callId)) this.#blocked.set(callId, "paused");
  };

  #currentTurn(): Turn {
    return (this.#turn ??= new Turn(this.conversation, this.#asked.map((call) => this.#memberOf(call)), { refusal: this.#refusal, approval: this.#approval }));
  }

  #memberOf(call: AskedCall): Member {
    const member = memberOf(this.attempt, this.settings, call);
    return { ...member, state: this.#blocked.get(member.id) ?? member.state, awaitsAnswer: member.state === "ended" && !call.providerExecuted };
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
      toolbox: this.settings,
      enter: <T>(work: () => T) => this.ledger.within(this.attempt, () => currentToolCall.run(call, work)),
      note: (notes: string[]) => this.#notes.set(asked.toolCallId, notes),
      ofDeferred: this.#executeDeferred(options),
    };
    return execute(execution, () => tool.execute?.(asked.input, options));
  }

  /** The first approved call to start takes them along. If none is approved, they are never made. */
  #executeDeferred(options: ToolExecutionOptions<unknown>): Promise<string[]> {
    const told = this.#deferred.splice(0).map(async (asked) => {
      const own = { ...options, toolCallId: asked.toolCallId, context: this.settings.toolsContext?.[asked.toolName] };
      const part = await latePartOf(asked, this.#execute(asked, own));
      this.late.push(part);
      return [tellOf(part), ...(this.#notes.get(asked.toolCallId) ?? [])].join("\n");
    });
    return Promise.all(told);
  }

  /** A call that no message of the model shows, such as one that another tool makes, is a turn by itself. */
  #start(asked: AskedCall, signal: AbortSignal | undefined): ModelCall {
    const turn = this.#currentTurn();
    const member = turn.members.find(({ id, state }) => id === asked.toolCallId && state === "waiting");
    if (member) return new ModelCall(this.conversation, turn, member, signal);
    const alone = this.#memberOf(asked);
    // The AI SDK runs a call on some answers that are not a plain yes.
    const refusal = this.#blocked.has(alone.id) ? withheld() : undefined;
    return new ModelCall(this.conversation, new Turn(this.conversation, [alone], { refusal }), alone, signal);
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
