// A support agent pays a customer back, and says so by email. Run it while `intentledger dev` is up.
import { randomUUID } from "node:crypto";
import { MockLanguageModelV4 } from "ai/test";
import { type Call, converse, Declined, fencingCheck, type Grant, keepEffect, Ledger, type Question } from "intentledger";
import { z } from "zod";
import { runMastra } from "./agent.ts";

const made = new Map<string, string>(); // Stands in for the bank and the mail server.
const shop = { name: "shop", check: fencingCheck(({ token }) => made.get(token) ?? null) };
const ledger = new Ledger();
await ledger.setProvider(shop);

async function make(grant: Grant, receipt: string): Promise<string> {
  made.set(await grant.readToken(), receipt);
  return receipt;
}

const tools = {
  pay_back: ledger.protect({
    name: "pay_back", provider: shop, intent: { kind: "payout" }, purpose: "charge", currency: "usd", amount: ({ cents }: { cents: number }) => cents,
    call({ cents }, grant) {
      if (cents > 50_000) throw new Declined("the bank allows 50,000 at most");
      return make(grant, `paid ${cents}`);
    },
  }),
  send_email: ledger.protect({ name: "send_email", provider: shop, intent: { kind: "email" }, call: ({ text }: { text: string }, grant) => make(grant, `wrote ${text}`) }),
  keep_effect: keepEffect,
};
const schemas = {
  pay_back: { description: "Pay the customer back.", input: z.object({ cents: z.int() }) },
  send_email: { description: "Write to the customer.", input: z.object({ text: z.string() }) },
  keep_effect: { description: keepEffect.description, input: z.object({ token: z.string() }) },
};

/** One message of the model, chosen by what it has heard: its tool calls, or none at the end. */
type Move = (heard: string) => [tool: string, input: object][];

const write = (cents: unknown): [string, object] => ["send_email", { text: `'${String(cents)} is on its way'` }];
const payAndWrite = (cents: number, pay = "pay_back"): Move => () => [[pay, { cents }], write(cents)];
const keepAndWrite: Move = (heard) => [["keep_effect", { token: /token (\w{20})/.exec(heard)?.[1] }], write(/amount (\d+)/.exec(heard)?.[1])];
const done: Move = () => [];
const blocked: Move = () => [];
const crash: Move = () => {
  throw new Error("the model is down");
};

function scripted(moves: Move[]) {
  const usage = { inputTokens: { total: 1, noCache: 1, cacheRead: 0, cacheWrite: 0 }, outputTokens: { total: 1, text: 1, reasoning: 0 } };
  return new MockLanguageModelV4({
    async doGenerate({ prompt }) {
      const move = moves.shift() ?? crash;
      if (move === blocked) return { content: [], finishReason: { unified: "content-filter", raw: "" }, usage, warnings: [] };
      const calls = move(JSON.stringify(prompt)).map(([toolName, input]) => ({ type: "tool-call" as const, toolCallId: randomUUID(), toolName, input: JSON.stringify(input) }));
      return { content: calls.length > 0 ? calls : [{ type: "text", text: "done" }], finishReason: { unified: calls.length > 0 ? "tool-calls" : "stop", raw: "" }, usage, warnings: [] };
    },
  });
}

function needsApproval({ args }: Call): boolean {
  const { cents = 0 } = (args ?? {}) as { cents?: number };
  return cents > 5000 && cents <= 50_000;
}

async function show(title: string, ticket: string, moves: Move[], approved?: Question): Promise<Question | undefined> {
  made.clear();
  const step = { task: ticket, step: "answer", tools, requires: [{ kind: "email" }], approved };
  const ending = await converse(ledger, step, (talk) => runMastra(talk, scripted(moves), schemas, "My order was broken.", needsApproval)).catch((error: unknown) => {
    console.error(String(error));
    return { result: "not finished", question: undefined };
  });
  console.log(`${title}: ${[...made.values()].join(", ") || "nothing"}; ${ending.question ? "waits" : String(ending.result)}`);
  return ending.question;
}

const [first, second, third] = [randomUUID(), randomUUID(), randomUUID()];
await show("the bank declines", first, [payAndWrite(99_000), done]);
await show("the model misspells a tool", first, [payAndWrite(900, "payback"), done]);
await show("its last prompt is blocked", first, [payAndWrite(900), blocked]);
await show("a run dies", second, [() => [["pay_back", { cents: 1500 }]], crash]);
await show("its retry asks for 2000", second, [payAndWrite(2000), keepAndWrite, done]);
const question = await show("a large sum", third, [payAndWrite(7000)]);
await show("after the yes", third, [done], question);
await ledger.close();
