// `stopWhen` holds limits, such as `isStepCount(10)`, and ends that the model chooses, such as `hasToolCall("answer")`.
// The AI SDK reports both as "stop-condition".
import type { StepResult, StopCondition, ToolSet } from "ai";

export type StopWhen = StopCondition<ToolSet> | StopCondition<ToolSet>[];
export type Steps = readonly object[];

/**
 * Whether a condition was met by the tool that the model's last message called. Such a one holds for one of its calls alone,
 * and fails for the whole run if the message had called other tools. A limit on steps, tokens, calls or time does not do both.
 * A call whose arguments are invalid was never made, so it ends nothing.
 */
export async function endsOnItsTool(stopWhen: StopWhen | undefined, given: Steps): Promise<boolean> {
  const steps = given as StepResult<ToolSet>[];
  const last = steps.at(-1);
  if (!last) return false;
  const renamed = [...steps.slice(0, -1), withOtherTools(last)];
  for (const isMet of [stopWhen ?? []].flat()) {
    for (const { toolCallId } of last.toolCalls.filter(({ invalid }) => !invalid)) {
      if ((await isMet({ steps: [withOneCall(last, toolCallId)] })) && !(await isMet({ steps: renamed }))) return true;
    }
  }
  return false;
}

/** A step's `toolCalls` and `toolResults` are read from its `content`. */
function withOtherTools(step: StepResult<ToolSet>): StepResult<ToolSet> {
  const content = step.content.map((part) => ("toolName" in part ? { ...part, toolName: "" } : part));
  return Object.create(step, { content: { value: content } }) as StepResult<ToolSet>;
}

function withOneCall(step: StepResult<ToolSet>, id: string): StepResult<ToolSet> {
  const content = step.content.filter((part) => !("toolCallId" in part) || part.toolCallId === id);
  return Object.create(step, { content: { value: content } }) as StepResult<ToolSet>;
}
