// The AI SDK cannot pause a call for its sibling's sake. So such a call is answered with "not yet", and made on the resume.
import { asSchema, type ToolSet } from "ai";
import type { Pause } from "../agent/pause.js";

export interface AskedCall {
  toolCallId: string;
  toolName: string;
  input: unknown;
  invalid?: boolean;
}

/** The deferred calls, with their inputs as the tools take them. One that no longer fits its tool is `invalid`. */
export function deferredCalls(deferred: Pause["deferred"], tools: ToolSet = {}): Promise<AskedCall[]> {
  const parsed = deferred.map(async ({ id: toolCallId, tool: toolName, input }): Promise<AskedCall> => {
    const tool = tools[toolName];
    const checked = tool?.execute && ((await asSchema(tool.inputSchema).validate?.(input)) ?? { success: true, value: input });
    return checked?.success ? { toolCallId, toolName, input: checked.value } : { toolCallId, toolName, input, invalid: true };
  });
  return Promise.all(parsed);
}

/** Tells the model how a deferred call ended. It never rejects: what must end the run has been passed on by then. */
export async function tellOf({ toolName }: AskedCall, pending: Promise<unknown> | AsyncIterable<unknown>, notes: () => string[]): Promise<string> {
  const opening = `Your call of ${JSON.stringify(toolName)} waited for this approval.`;
  try {
    const output = await lastOf(pending);
    return [`${opening} It has now been made, and answered: ${JSON.stringify(output)}`, ...notes()].join("\n");
  } catch (error) {
    return `${opening} It failed: ${String(error)}`;
  }
}

async function lastOf(pending: Promise<unknown> | AsyncIterable<unknown>): Promise<unknown> {
  if (!(Symbol.asyncIterator in pending)) return pending;
  let last: unknown;
  for await (const output of pending) last = output;
  return last;
}
