import type { ToolSet } from "ai";
import * as member from "../agent/member.js";
import type { Member } from "../agent/turn.js";
import type { Attempt } from "../attempt.js";

/** A tool call as the AI SDK has parsed it. */
export interface AskedCall {
  toolCallId: string;
  toolName: string;
  input: unknown;
  invalid?: boolean;
  providerExecuted?: boolean;
}

export interface Toolbox {
  tools?: ToolSet;
  toolsContext?: Record<string, unknown>;
}

export function memberOf(attempt: Attempt, { tools, toolsContext }: Toolbox, { toolCallId: id, toolName: tool, input, invalid }: AskedCall): Member {
  return member.memberOf(attempt, tools?.[tool]?.execute, { id, tool, input, invalid, context: toolsContext?.[tool] });
}
