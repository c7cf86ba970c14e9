// Agents of the Vercel AI SDK, with a scripted model. The first argument names one, and "control" leaves its trigger out.
import { randomUUID } from "node:crypto";
import { isStepCount, simulateReadableStream, tool } from "ai";
import { MockLanguageModelV4 } from "ai/test";
import { generateText, streamText } from "intentledger/vercel";
import { z } from "zod";
import { connect, outcome, say, send } from "./kit.mjs";

const HANGS = Symbol();

/** Each message is a text, a list of [tool, input], or HANGS. */
function scripted(...script) {
  const usage = { inputTokens: { total: 1 }, outputTokens: { total: 1 } };
  const call = ([toolName, input]) => ({ type: "tool-call", toolCallId: randomUUID(), toolName, input: JSON.stringify(input) });
  async function doGenerate({ abortSignal }) {
    const next = script.shift() ?? "That is all.";
    if (next === HANGS) await new Promise((_, reject) => abortSignal.addEventListener("abort", () => reject(abortSignal.reason)));
    const talks = typeof next === "string";
    return { content: talks ? [{ type: "text", text: next }] : next.map(call), finishReason: { unified: talks ? "stop" : "tool-calls", raw: "" }, usage, warnings: [] };
  }
  async function doStream(options) {
    const { content, finishReason } = await doGenerate(options);
    const chunksOf = (part) => (part.type === "text" ? ["text-start", "text-delta", "text-end"].map((type) => ({ type, id: "1", delta: part.text })) : [part]);
    return { stream: simulateReadableStream({ chunks: [...content.flatMap(chunksOf), { type: "finish", finishReason, usage }] }) };
  }
  return new MockLanguageModelV4({ doGenerate, doStream });
}

const partsOf = (messages, type) => messages.flatMap(({ content }) => (Array.isArray(content) ? content : [])).filter((part) => part.type === type);

function answered(messages, approved) {
  const { approvalId } = partsOf(messages, "tool-approval-request").at(-1);
  return [...messages, { role: "tool", content: [{ type: "tool-approval-response", approvalId, approved }] }];
}

const ledger = await connect();
const control = process.argv.includes("control");
const [ROOM, PAYMENT] = [{ kind: "lodging" }, { kind: "payment" }];
const common = { request: (args) => args, currency: "usd", call: ({ what }, grant) => send({ trip: "trip", what }, grant) };
const card = { ...common, provider: "bank", intent: PAYMENT };
const book = ledger.protect({ ...common, provider: "hotel", intent: ROOM, purpose: "book", amount: 300 });
const pay = ledger.protect({ ...card, purpose: "charge", needs: [ROOM], amount: 300 });
const refund = ledger.protect({ ...card, purpose: "refund", key: "return-1", amount: 80 });
const mail = ledger.protect({ ...common, provider: "hotel", intent: { kind: "mail" }, purpose: "book", amount: 0 });
const inputSchema = z.object({ what: z.string().optional() });
const JOB = [{ role: "user", content: "Please see to it." }];

const optionsOf = (messages, script, asks) => {
  const tools = Object.entries({ book, pay, refund, mail }).map(([name, execute]) => [name, tool({ inputSchema, execute, needsApproval: name === asks })]);
  return { model: scripted(...script), messages, tools: Object.fromEntries(tools), stopWhen: isStepCount(10) };
};

/** Gives a function that makes one run of the step, and returns its conversation. The tool `asks` needs an approval. */
const agent = (step, asks) => async (id, messages, ...script) => {
  const ending = await outcome(generateText(ledger, { task: "trip", step: "chat", ...step }, optionsOf(messages, script, asks)));
  say(id, { ...ending, result: ending.result?.result, paused: ending.result?.paused });
  return [...messages, ...(ending.result?.response?.responseMessages ?? [])];
};

const scenes = {
  async asked_twice() {
    const run = agent({ requires: [PAYMENT] }, "pay");
    const first = await run("first", JOB, [["book", {}]], [["pay", {}]]);
    const second = control ? first : await run("second", JOB, [["book", {}]], [["pay", {}]]);
    await run("no", answered(second, false), "I have not paid.");
    await run("yes", answered(first, true), "I have paid.");
  },

  async no_after_a_declined_yes() {
    const run = agent({ requires: [PAYMENT] }, "pay");
    const first = await run("first", JOB, [["book", {}]], [["pay", {}]]);
    const second = control ? first : await run("second", JOB, [["book", {}]], [["pay", {}]]);
    await run("yes", answered(first, true), "The card was declined.");
    await run("no", answered(second, false), "I have not paid.");
    await run("retry", answered(first, true), "I have paid.");
  },

  async delivered_again() {
    await ledger.run({ task: "trip", step: "book" }, async () => [await book({}), await pay({})]);
    const run = agent({ requires: [PAYMENT] }, "refund");
    const asked = await run("first", JOB, [["refund", {}]]);
    if (!control) await run("second", JOB, "Which booking do you mean?");
    await run("yes", answered(asked, true), "I have refunded it.");
  },

  async delivered_again_and_mails() {
    await ledger.run({ task: "trip", step: "book" }, async () => [await book({}), await pay({})]);
    const run = agent({ requires: [PAYMENT] }, "refund");
    const asked = await run("first", JOB, [["refund", {}]]);
    await run("second", JOB, ...(control ? [] : [[["mail", {}]]]), "I have asked which booking you mean.");
    await run("yes", answered(asked, true), "I have refunded it.");
  },

  async timed_out_stream() {
    const options = { ...optionsOf(JOB, [[["book", {}]], HANGS]), timeout: 2_000, onError() {} };
    const step = { task: "trip", step: "chat", requires: [ROOM] };
    const ending = await outcome(control ? generateText(ledger, step, options) : streamText(ledger, step, options).then(({ ended }) => ended));
    say("run", { ...ending, result: ending.result?.result });
  },

  async at_its_limit() {
    const options = optionsOf(JOB, [[["book", {}]], [["pay", {}]]]);
    delete options.stopWhen;
    const ending = await outcome(generateText(ledger, { task: "trip", step: "chat", requires: [], allowUndone: !control }, options));
    say("run", { ...ending, result: ending.result?.result });
  },
};

await scenes[process.argv[2]]();
