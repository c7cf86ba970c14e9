// A tool may run an agent of its own with the plain AI SDK. Its turns are learnt from the SDK's telemetry hooks,
// which run in the async context of that tool call.
import type { StepResult, Telemetry, ToolSet } from "ai";
import { currentToolCall } from "../agent/call.js";
import { isProtected } from "../agent/member.js";
import { ModelCall } from "../agent/modelcall.js";
import { Turn } from "../agent/turn.js";
import { execute } from "./execute.js";
import { type AskedCall, memberOf, type Toolbox } from "./members.js";

interface Subagent {
  outer: ModelCall;
  toolbox: Toolbox;
  turn?: Turn;
}

/** For each tool call, the agents that it has started, by the AI SDK's id of their run. */
const started = new WeakMap<object, Map<string, Subagent>>();

function subagentOf(callId: string): Subagent | undefined {
  return started.get(currentToolCall.getStore() ?? {})?.get(callId);
}

function endMessage({ callId, finishReason, toolCalls }: Pick<StepResult<ToolSet>, "callId" | "finishReason" | "toolCalls">): void {
  const agent = subagentOf(callId);
  if (!agent?.turn) return;
  const calls = toolCalls.filter(({ providerExecuted }) => !providerExecuted);
  const isAnswer = ({ toolName, invalid }: AskedCall) => !invalid && !agent.toolbox.tools?.[toolName]?.execute;
  const hasEnded = calls.length === 0 ? finishReason === "stop" : calls.some(isAnswer);
  // A protected mail may have a model draft its text. However that run ends, the mail's own claim says whether it went.
  const onlyServesTool = agent.outer.member.isProtected && !Object.values(agent.toolbox.tools ?? {}).some(({ execute }) => execute && isProtected(execute));
  if (!hasEnded && !onlyServesTool) agent.outer.unfinishedRuns.add(callId);
  agent.outer.conversation.closeTurn(agent.turn);
  const neverRan = agent.turn.members.some((member) => member.isProtected && member.state !== "ended");
  if (neverRan) agent.outer.failed(new Error("a sub-agent's protected call was denied, or had bad arguments"));
  agent.turn = undefined;
}

export const subagentHooks: Telemetry = {
  onStart(event) {
    const outer = currentToolCall.getStore();
    if (!(outer instanceof ModelCall)) return;
    outer.member.delegates = true;
    const agents = started.get(outer) ?? new Map<string, Subagent>();
    started.set(outer, agents.set(event.callId, { outer, toolbox: { tools: (event as Toolbox).tools } }));
  },

  onLanguageModelCallEnd({ callId, content }) {
    const agent = subagentOf(callId);
    if (!agent?.toolbox.tools) return;
    const { attempt } = agent.outer.conversation;
    const members = content.filter((part) => part.type === "tool-call").map((call) => memberOf(attempt, agent.toolbox, call));
    agent.turn = new Turn(agent.outer.conversation, members, { blind: true });
  },

  onStepStart: ({ callId }) => void subagentOf(callId)?.outer.unfinishedRuns.delete(callId),

  onStepEnd: endMessage,

  executeTool<T>({ callId, toolCallId, execute: tool }: { callId: string; toolCallId: string; execute: () => PromiseLike<T> }) {
    const { outer, turn, toolbox = {} } = subagentOf(callId) ?? {};
    const member = turn?.members.find(({ id, state }) => id === toolCallId && state === "waiting");
    if (!outer || !turn || !member) return tool();
    const call = new ModelCall(outer.conversation, turn, member, outer.signal, outer);
    return execute({ call, toolbox, enter: (work) => currentToolCall.run(call, work) }, tool) as Promise<T>;
  },
};
