// Runs a Mastra agent with its protected calls in turns. Copy this file, and change it as you need.
import { Agent, type AgentConfig } from "@mastra/core/agent";
import type { OutputProcessor } from "@mastra/core/processors";
import { createTool } from "@mastra/core/tools";
import type { Call, Talk } from "intentledger";
import type { ZodType } from "zod";

/** What the model is shown of each protected tool, by its name. */
export type Schemas = Record<string, { description: string; input: ZodType }>;

export async function runMastra(talk: Talk, model: AgentConfig["model"], schemas: Schemas, request: string, needsApproval: (call: Call) => boolean): Promise<string> {
  let answers = new Map<string, unknown>();
  const turns: OutputProcessor = {
    id: "turns",
    async processOutputStep({ toolCalls = [], finishReason, messageList, abort }) {
      if (toolCalls.length > 0 && finishReason !== "tool-calls" && finishReason !== "stop") throw new Error(`the model was cut off: ${finishReason}`);
      // A call that is malformed, or of a tool that the agent lacks, has no args. Give a plain tool a schema here too.
      const calls = toolCalls.map(({ toolCallId: id, toolName: name, args }) => ({ id, name, args: schemas[name]?.input.safeParse(args).data }));
      if (calls.some(needsApproval)) await talk.pause(calls).catch((why: unknown) => abort(String(why))); // Mastra would log it as a failure.
      answers = await talk.turn(calls);
      return messageList;
    },
  };
  // The turn has made the calls by the time that Mastra asks for their answers.
  const tools = Object.entries(schemas).map(([id, { description, input }]) =>
    [id, createTool({ id, description, inputSchema: input, execute: async (_, { agent }) => answers.get(agent?.toolCallId ?? "") })] as const);
  const agent = new Agent({ id: "agent", name: "agent", instructions: "Help the customer.", model, tools: Object.fromEntries(tools), outputProcessors: [turns] });
  const { text, finishReason } = await agent.generate(`${talk.briefing}\n\n${request}`.trim(), { maxSteps: 10 });
  if (finishReason !== "stop") throw new Error(`the model did not end its work: ${finishReason}`);
  return text;
}
