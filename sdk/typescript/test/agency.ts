// A travel agency on the Vercel AI SDK, run in each of the adapter's four ways.
import assert from "node:assert/strict";
import { test } from "node:test";
import { isStepCount, type ModelMessage, tool, ToolLoopAgent, type ToolSet } from "ai";
import { nights, type Tool } from "intentledger";
import { type AgentStep, cancelEffect, type Ending, generateAgent, generateText, streamAgent, streamText } from "intentledger/vercel";
import { z } from "zod";
import { charging, fixture, Hotel } from "./hotel.js";
import { type Call, type Move, scripted } from "./model.js";

export const { cluster, ledger, trip } = await fixture();

export const staySchema = z.object({ hotel: z.string(), checkIn: z.string(), checkOut: z.string() });
type Stay = z.infer<typeof staySchema>;
export const may = { checkIn: "2030-05-03", checkOut: "2030-05-06" };
export const harbour: Call = ["book", { hotel: "harbour", ...may }];
export const station: Call = ["book", { hotel: "station", ...may }];
export const june: Call = ["book", { hotel: "harbour", checkIn: "2030-06-03", checkOut: "2030-06-06" }];
export const pay: Call = ["charge", { cents: 300 }];
export const fail = () => Promise.reject(new Error("the model is down"));
export const request: ModelMessage = { role: "user", content: "Book my stay" };

type Options = Parameters<typeof generateText<ToolSet>>[2];
type Ended = Ending & { messages: ModelMessage[] };

/** Each way to call the AI SDK, giving how the run ended and the messages that it added. */
const ways: Record<string, (step: AgentStep, options: Options) => Promise<Ended>> = {
  async generateText(step, options) {
    const run = await generateText(ledger, step, options);
    return { ...run, messages: run.response?.responseMessages ?? [] };
  },
  async streamText(step, options) {
    const run = await streamText(ledger, step, { ...options, onError: () => undefined });
    return { ...(await run.ended), messages: (await run.response?.responseMessages) ?? [] };
  },
  async generateAgent(step, { messages = [], abortSignal, ...settings }) {
    const run = await generateAgent(ledger, step, new ToolLoopAgent(settings as never), { messages, abortSignal });
    return { ...run, messages: run.response?.responseMessages ?? [] };
  },
  async streamAgent(step, { messages = [], abortSignal, ...settings }) {
    const run = await streamAgent(ledger, step, new ToolLoopAgent({ ...settings, onError: () => undefined } as never), { messages, abortSignal });
    return { ...(await run.ended), messages: (await run.response?.responseMessages) ?? [] };
  },
};

/** The conversation so far, with an answer to each of the run's requests for approval. */
export function answering({ messages }: Ended, approved: (tool: string) => boolean, before = [request]): ModelMessage[] {
  const parts = messages.flatMap(({ role, content }) => (role === "assistant" && Array.isArray(content) ? content : []));
  const toolOf = (id: string) => parts.filter((part) => part.type === "tool-call").find(({ toolCallId }) => toolCallId === id)?.toolName ?? "";
  const content = parts
    .filter((part) => part.type === "tool-approval-request")
    .map(({ approvalId, toolCallId }) => ({ type: "tool-approval-response" as const, approvalId, approved: approved(toolOf(toolCallId)) }));
  return [...before, ...messages, { role: "tool", content }];
}
export const yes = () => true;

async function openAgency(call: (typeof ways)[string]) {
  const { hotel, step } = await trip();
  const bank = new Hotel();
  await ledger.setProvider(bank);
  const book = (more: Partial<Tool<Stay, string>> = {}) =>
    ledger.protect({ name: "book", intent: (stay: Stay) => ({ kind: "lodging", span: nights(stay.checkIn, stay.checkOut) }), provider: hotel, call: (_, grant) => hotel.book(grant), ...more });
  const charge = (more: Partial<Tool<{ cents: number }, string>> = {}) =>
    ledger.protect({ ...charging, name: "charge", provider: bank, amount: ({ cents }: { cents: number }) => cents, call: (_, grant) => bank.book(grant), ...more });
  const tools = (booking: Parameters<typeof book>[0] = {}, paying: Parameters<typeof charge>[0] = {}) => ({
    book: tool({ inputSchema: staySchema, execute: book(booking) }),
    charge: tool({ inputSchema: z.object({ cents: z.number() }), execute: charge(paying) }),
    cancel_effect: cancelEffect,
  });
  const run = (moves: Move[], options: object = {}, more: Partial<AgentStep> = {}) => {
    const model = scripted(...moves);
    const ended = call({ ...step, requires: [], ...more }, { model, tools: tools(), messages: [request], stopWhen: isStepCount(9), ...options });
    return Object.assign(ended, { model });
  };
  const bookAndFail = () => assert.rejects(run([[harbour], fail]), /the model is down/);
  return { hotel, bank, step, book, tools, run, bookAndFail };
}

export type Agency = Awaited<ReturnType<typeof openAgency>>;

/** For each way: its name, `it` to define a test, and `open` for a further agency. */
export const suites = Object.entries(ways).map(([way, call]) => {
  const open = () => openAgency(call);
  const it = (name: string, body: (agency: Agency) => Promise<void>) => void test(`${way}: ${name}`, async () => body(await open()));
  return { way, it, open };
});
