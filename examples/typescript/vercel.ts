// An agent written with the Vercel AI SDK is killed just after it books a hotel. Its retry chooses a dearer one,
// is refused, keeps the first, and pauses until the charge is approved. The model is scripted, so no key is needed.
//
//   intentledger dev --dir /tmp/ledger &
//   (cd ../../sdk/typescript && npm ci) && npm install && npm run vercel
//
// Prints: run 1: killed
// Prints: run 2: paused for approval
// Prints: run 3: Your room is booked and paid for.
// Prints: booked: harbour; charged: 300
import { fork } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { isStepCount, type ModelMessage, tool } from "ai";
import { MockLanguageModelV4 } from "ai/test";
import { Declined, fencingCheck, type Grant, Ledger, nights } from "intentledger";
import { generateText } from "intentledger/vercel";
import { z } from "zod";

const PRICES = { harbour: 300, station: 450 };
const staySchema = z.object({ hotel: z.enum(["harbour", "station"]), checkIn: z.string(), checkOut: z.string() });
type Stay = z.infer<typeof staySchema>;

interface Job {
  providersURL: string;
  trip: string;
  messages: ModelMessage[];
  /** What the model would choose this time. */
  choice: Stay["hotel"];
  crash: boolean;
}

/** The conversation after a run, and its result unless it paused. */
interface Report {
  messages: ModelMessage[];
  result?: string;
}

async function agent({ providersURL, trip, messages, choice, crash }: Job): Promise<Report> {
  const post = async (path: string, signal: AbortSignal) => (await (await fetch(`${providersURL}/${path}`, { method: "POST", signal })).json()) as string | null;
  const send = async (provider: string, what: string, grant: Grant) => {
    const receipt = await post(`${provider}/${await grant.readToken()}/${what}`, grant.signal);
    if (receipt === null) throw new Declined("the token is barred");
    if (crash) process.kill(process.pid, "SIGKILL");
    return receipt;
  };

  const ledger = new Ledger();
  for (const name of ["hotels", "card"]) {
    const provider = { name, check: fencingCheck(({ token }, signal) => post(`${name}/${token}`, signal)) };
    await ledger.setProvider(provider);
    ledger.serve(provider);
  }
  const tools = {
    bookHotel: tool({
      inputSchema: staySchema,
      execute: ledger.protect({
        name: "bookHotel",
        intent: ({ checkIn, checkOut }: Stay) => ({ kind: "lodging", span: nights(checkIn, checkOut) }),
        provider: "hotels",
        purpose: "book",
        currency: "usd",
        amount: ({ hotel }) => PRICES[hotel],
        call: ({ hotel }, grant) => send("hotels", hotel, grant),
      }),
    }),
    chargeCard: tool({
      inputSchema: z.object({ amount: z.number() }),
      execute: ledger.protect({
        name: "chargeCard",
        intent: { kind: "payment" },
        provider: "card",
        purpose: "charge",
        currency: "usd",
        needs: [{ kind: "lodging" }],
        amount: ({ amount }: { amount: number }) => amount,
        call: (_, grant) => send("card", String(grant.amount), grant),
      }),
    }),
  };

  const run = await generateText(
    ledger,
    { task: trip, step: "book and pay", requires: [{ kind: "payment" }], leaseMs: 2_000 },
    { model: scriptedModel(choice), messages, tools, toolApproval: { chargeCard: "user-approval" }, stopWhen: isStepCount(10) },
  );
  return { messages: [...messages, ...(run.response?.responseMessages ?? [])], result: run.paused ? undefined : String(run.result) };
}

/** Asks for its choice, whatever its briefing says. Once refused, it keeps what stands and charges that one's amount. */
function scriptedModel(choice: Stay["hotel"]) {
  const call = (toolName: string, input: object) => ({ type: "tool-call" as const, toolCallId: randomUUID(), toolName, input: JSON.stringify(input) });
  const next = (heard: string) => {
    const [, token, amount = PRICES[choice]] = /token (\w+), amount (\d+)/.exec(heard) ?? [];
    if (!heard.includes("bookHotel")) return call("bookHotel", { hotel: choice, checkIn: "2030-05-03", checkOut: "2030-05-06" });
    if (heard.includes("Not done") && !heard.includes("Kept")) return call("keep_effect", { token });
    if (!heard.includes("chargeCard")) return call("chargeCard", { amount: Number(amount) });
    return { type: "text" as const, text: "Your room is booked and paid for." };
  };
  const usage = { inputTokens: { total: 0, noCache: 0, cacheRead: 0, cacheWrite: 0 }, outputTokens: { total: 0, text: 0, reasoning: 0 } };
  return new MockLanguageModelV4({
    doGenerate: ({ prompt }) => {
      const said = next(JSON.stringify(prompt));
      return Promise.resolve({ content: [said], finishReason: { unified: said.type === "text" ? "stop" : "tool-calls", raw: "" }, usage, warnings: [] });
    },
  });
}

/** Runs the agent in a process of its own. There is no report if that is killed. */
async function inWorker(job: Job): Promise<Report | undefined> {
  let report: Report | undefined;
  const worker = fork(import.meta.filename, [JSON.stringify(job)]).on("message", (message) => (report = message as Report));
  await once(worker, "close");
  if (worker.exitCode) throw new Error("the agent failed");
  return report;
}

function approved(messages: ModelMessage[]): ModelMessage[] {
  const requests = messages.flatMap(({ role, content }) => (role === "assistant" && Array.isArray(content) ? content : [])).filter((part) => part.type === "tool-approval-request");
  return [...messages, { role: "tool", content: requests.map(({ approvalId }) => ({ type: "tool-approval-response", approvalId, approved: true })) }];
}

/** Plays the providers, the person who approves, and an orchestrator that retries the agent. */
async function orchestrate(): Promise<void> {
  const records = new Map<string, { provider: string; what: string | null }>(); // By token. A check bars one with null.
  const server = createServer((request, response) => {
    const [, provider = "", token = "", what = null] = request.url?.split("/") ?? [];
    if (!records.has(token)) records.set(token, { provider, what });
    response.end(JSON.stringify(records.get(token)?.what));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const providersURL = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const trip = `trip-${randomUUID()}`; // Normally the business's own name for it.

  let messages: ModelMessage[] = [{ role: "user", content: "Book a hotel for 3 to 6 May 2030, and pay for it." }];
  for (const n of [1, 2, 3]) {
    const report = await inWorker({ providersURL, trip, messages, choice: n === 1 ? "harbour" : "station", crash: n === 1 });
    console.log(`run ${n}: ${report ? (report.result ?? "paused for approval") : "killed"}`);
    if (report) messages = approved(report.messages);
  }
  server.close();
  const madeAt = (name: string) => [...records.values()].flatMap(({ provider, what }) => (provider === name && what ? what : [])).join(", ");
  console.log(`booked: ${madeAt("hotels")}; charged: ${madeAt("card")}`);
}

if (process.argv[2]) {
  process.send?.(await agent(JSON.parse(process.argv[2]) as Job));
} else {
  await orchestrate();
}
