// The AI SDK cannot pause a call for its sibling's sake. So such a call is answered with "not yet", and made on the resume.
import { asSchema, type TextStreamPart, type ToolSet } from "ai";
import type { Pause } from "../agent/pause.js";
import type { Parsers } from "./inputs.js";
import type { AskedCall } from "./members.js";

/** The deferred calls, with their inputs as the tools take them. One that no longer fits its tool is `invalid`. */
export function deferredCalls(deferred: Pause["deferred"], { tools = {}, experimental_refineToolInput: refiners }: Parsers): Promise<AskedCall[]> {
  const parsed = deferred.map(async ({ id: toolCallId, tool: toolName, input }): Promise<AskedCall> => {
    const tool = tools[toolName];
    const checked = tool?.execute && ((await asSchema(tool.inputSchema).validate?.(input)) ?? { success: true, value: input });
    if (!checked?.success) return { toolCallId, toolName, input, invalid: true };
    const refine = refiners?.[toolName];
    return { toolCallId, toolName, input: refine ? await refine(checked.value) : checked.value };
  });
  return Promise.all(parsed);
}

/** How a deferred call ended, as a part of a stream. */
export type LatePart = Extract<TextStreamPart<ToolSet>, { type: "tool-result" | "tool-error" }>;

/** It never rejects: what must end the run has been passed on by then. */
export function latePartOf({ toolCallId, toolName, input }: AskedCall, pending: Promise<unknown> | AsyncIterable<unknown>): Promise<LatePart> {
  return lastOf(pending).then(
    (output) => ({ type: "tool-result", toolCallId, toolName, input, output }),
    (error: unknown) => ({ type: "tool-error", toolCallId, toolName, input, error }),
  );
}

/** Tells the model how a deferred call ended. */
export function tellOf(part: LatePart): string {
  const opening = `Your call of ${JSON.stringify(part.toolName)} waited for this approval.`;
  return part.type === "tool-result" ? `${opening} It has now been made, and answered: ${JSON.stringify(part.output)}` : `${opening} It failed: ${String(part.error)}`;
}

/** Puts the late parts into a stream as they appear, so that a page replaces each "not yet" with the real answer. */
export function withLateParts(late: LatePart[]): TransformStream<TextStreamPart<ToolSet>, TextStreamPart<ToolSet>> {
  return new TransformStream({
    transform(part, stream) {
      stream.enqueue(part);
      for (const waiting of late.splice(0)) stream.enqueue(waiting);
    },
  });
}

async function lastOf(pending: Promise<unknown> | AsyncIterable<unknown>): Promise<unknown> {
  if (!(Symbol.asyncIterator in pending)) return pending;
  let last: unknown;
  for await (const output of pending) last = output;
  return last;
}
