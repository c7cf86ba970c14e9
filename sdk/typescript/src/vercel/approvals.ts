// The AI SDK tells a tool nothing of its siblings, so the adapter listens to the answers that their approvals get.
import type { Tool, ToolApprovalConfiguration, ToolApprovalStatus, ToolSet } from "ai";

export type Approvals = ToolApprovalConfiguration<ToolSet, unknown>;
export type HearApproval = (callId: string, status: unknown) => void;

type Decide = ToolApprovalStatus | ((input: unknown, options: { toolCallId: string }) => ToolApprovalStatus | PromiseLike<ToolApprovalStatus>);

/** Gives the same answers as the configuration does. */
export function overhearing(approvals: Approvals | undefined, hear: HearApproval): Approvals | undefined {
  const heard = (callId: string, status: ToolApprovalStatus) => {
    hear(callId, typeof status === "object" ? status.type : status);
    return status;
  };
  if (typeof approvals === "function") {
    return async (options: Parameters<typeof approvals>[0]) => heard(options.toolCall.toolCallId, await approvals(options));
  }
  // A tool that is left out falls back on its own needsApproval.
  const configured = Object.entries((approvals ?? {}) as Record<string, Decide | null>).filter(([, decide]) => decide !== undefined && decide !== null);
  const overheard = configured.map(([name, decide]): [string, Decide] => [
    name,
    async (input, options) => heard(options.toolCallId, typeof decide === "function" ? await decide(input, options) : (decide ?? undefined)),
  ]);
  return approvals && Object.fromEntries(overheard);
}

/** The like for a tool's own `needsApproval`. */
export function overhearingTool(tool: Tool, hear: HearApproval): Partial<Record<"needsApproval", unknown>> {
  const needsApproval = Reflect.get(tool, "needsApproval") as boolean | ((input: unknown, options: object) => boolean | PromiseLike<boolean>) | undefined;
  if (!needsApproval) return {};
  return {
    async needsApproval(input: unknown, options: { toolCallId: string }) {
      const needed = needsApproval === true || (await needsApproval.call(tool, input, options));
      if (needed) hear(options.toolCallId, "user-approval");
      return needed;
    },
  };
}
