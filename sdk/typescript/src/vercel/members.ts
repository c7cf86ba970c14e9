import type { ToolSet } from "ai";
import type { Ask } from "../agent/call.js";
import type { Member } from "../agent/turn.js";
import type { Attempt } from "../attempt.js";
import { planOf } from "../plan.js";
import { foresight } from "../tool.js";
import { resolving } from "./tools.js";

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
  const execute: object | undefined = tools?.[tool]?.execute;
  const effectOf = execute && foresight.get(execute);
  const how = execute && resolving.get(execute);
  const foresee = (): Ask | undefined => {
    try {
      if (how) return { [how]: (input as { token: unknown }).token };
      return effectOf && { plans: [planOf(attempt.parts.life, effectOf(input, toolsContext?.[tool]))] };
    } catch {
      return undefined; // The call itself will fail so, and be dealt with then.
    }
  };
  const member = { id, tool, input, isProtected: (effectOf ?? how) !== undefined };
  return invalid ? { ...member, state: "rejected" } : { ...member, state: execute ? "waiting" : "ended", ask: foresee() };
}
