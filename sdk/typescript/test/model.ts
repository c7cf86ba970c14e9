// A scripted model for the real AI SDK.
import { randomUUID } from "node:crypto";
import { simulateStreamingMiddleware, wrapLanguageModel } from "ai";
import { MockLanguageModelV4 } from "ai/test";

type Prompt = MockLanguageModelV4["doGenerateCalls"][number]["prompt"];
export type Call = [tool: string, input: object, id?: string];
/** One message of the model: its last words, its tool calls, or a function that chooses by what it has heard. */
export type Move = string | Call[] | { finishReason: "length" | "other" | "tool-calls" | undefined } | ((heard: string) => string | Call[] | Promise<string | Call[]>);

const usage = { inputTokens: { total: 1, noCache: 1, cacheRead: 0, cacheWrite: 0 }, outputTokens: { total: 1, text: 1, reasoning: 0 } };

/** The instructions and the tools' answers, a line each. */
function heardIn(prompt: Prompt): string {
  const answers = prompt.flatMap(({ role, content }) => {
    if (role === "system") return [content];
    return content.flatMap((part) => (part.type === "tool-result" ? [`${part.toolName}: ${textOf(part.output)}`] : []));
  });
  return answers.join("\n");
}

function textOf({ type, value = type }: { type: string; value?: unknown }): string {
  return typeof value === "string" ? value : JSON.stringify(value);
}

export function scripted(...moves: Move[]) {
  const mock: MockLanguageModelV4 = new MockLanguageModelV4({
    async doGenerate({ prompt }) {
      const move = moves.shift() ?? Promise.reject(new Error("the script has ended"));
      const said = await (typeof move === "function" ? move(heardIn(prompt)) : move);
      if (typeof said === "string") return { content: [{ type: "text", text: said }], finishReason: { unified: "stop", raw: "" }, usage, warnings: [] };
      if (!Array.isArray(said)) return { content: [{ type: "text", text: "I will now" }], finishReason: { unified: said.finishReason as "other", raw: "" }, usage, warnings: [] };
      const content = said.map(([toolName, input, toolCallId = randomUUID()]) => ({ type: "tool-call" as const, toolCallId, toolName, input: JSON.stringify(input) }));
      return { content, finishReason: { unified: "tool-calls", raw: "" }, usage, warnings: [] };
    },
  });
  return Object.assign(wrapLanguageModel({ model: mock, middleware: simulateStreamingMiddleware() }), {
    /** What it had heard before its latest message. */
    heard: () => heardIn(mock.doGenerateCalls.at(-1)?.prompt ?? []),
    asked: () => mock.doGenerateCalls.length,
  });
}

/** Keeps the first effect that a briefing or a refusal names. */
export function keepNamed(heard: string): Call[] {
  return [["keep_effect", { token: /token (\w+)/.exec(heard)?.[1] }]];
}

export function cancelNamed(heard: string): Call {
  return ["cancel_effect", { token: /token (\w+)/.exec(heard)?.[1] }];
}
