// Reads the messages that a run starts from.
import type { ModelMessage, ToolCallPart } from "ai";

export function messagesOf({ prompt, messages }: { prompt?: string | ModelMessage[]; messages?: ModelMessage[] }): ModelMessage[] {
  return messages ?? (Array.isArray(prompt) ? prompt : []);
}

type Part = Exclude<ModelMessage["content"], string>[number];

function partsOf(messages: ModelMessage[]): Part[] {
  return messages.flatMap(({ content }): Part[] => (Array.isArray(content) ? content : []));
}

/** The ids of the approvals and tool calls, by which a paused conversation is known. */
export function marksOf(messages: ModelMessage[]): Set<string> {
  const marks = new Set<string>();
  for (const part of partsOf(messages)) {
    if (part.type === "tool-approval-request") marks.add(part.approvalId);
    if (part.type === "tool-call") marks.add(part.toolCallId);
  }
  return marks;
}

/** The calls that the last message approves or denies, in the model's order. They are a resumed run's first turn. */
export function answeredCalls(messages: ModelMessage[]): { call: ToolCallPart; approvalId: string; approved: boolean }[] {
  const last = partsOf(messages.slice(-1));
  const answers = last.filter((part) => part.type === "tool-approval-response");
  if (answers.length === 0) return [];
  const parts = partsOf(messages);
  return parts.flatMap((request) => {
    if (request.type !== "tool-approval-request") return [];
    const { approvalId } = request;
    const given = answers.filter((answer) => answer.approvalId === approvalId);
    // Only a plain yes counts, and not one that another answer contradicts.
    const approved = given.every((answer) => (answer.approved as unknown) === true);
    const call = parts.filter((part) => part.type === "tool-call").findLast(({ toolCallId }) => toolCallId === request.toolCallId);
    const alreadyMade = approved && last.some((part) => part.type === "tool-result" && part.toolCallId === request.toolCallId);
    return call && given.length > 0 && !alreadyMade ? [{ call, approvalId, approved }] : [];
  });
}
