// A worker process that does one job, and prints each point that it passes: before and after every
// write to the ledger and every request to a provider. At the point named in its order, it signals itself.
import { writeSync } from "node:fs";
import { Ledger, LedgerError } from "intentledger";
import { Agent, type Job } from "./agent.js";

export interface Order extends Job {
  booksUrl: string;
  fault?: { point: string; signal: "SIGKILL" | "SIGSTOP" };
}

const order = JSON.parse(process.argv[2] ?? "") as Order;
const successes = new Map<string, number>();
const passed = new Set<string>();

function pass(point: string): void {
  if (passed.has(point)) return;
  passed.add(point);
  writeSync(1, `${point}\n`);
  if (point === order.fault?.point) process.kill(process.pid, order.fault.signal);
}

/** Refusals are not numbered, since how often a wait is repeated depends on the machine. */
async function between<T>(name: string, request: () => Promise<T>): Promise<T> {
  const n = (successes.get(name) ?? 0) + 1;
  pass(`before ${name} ${n}`);
  const answer = await request();
  if (answer instanceof LedgerError) return answer;
  successes.set(name, n);
  pass(`after ${name} ${n}`);
  return answer;
}

// Every request to the ledger goes through this one method. Marks and polls come or not by the clock.
const WRITES = ["begin", "decide", "claim", "commit", "fail", "resolve", "settle", "finish", "report"];
type SendToLedger = (method: string, ...rest: unknown[]) => Promise<unknown>;
const { Bridge } = (await import(new URL("bridge.js", import.meta.resolve("intentledger")).href)) as { Bridge: { prototype: { send: SendToLedger } } };
const { send } = Bridge.prototype;
Bridge.prototype.send = function (method, ...rest) {
  const request = () => send.call(this, method, ...rest);
  return WRITES.includes(method) ? between(method, request) : request();
};

const ledger = new Ledger({ warn: () => undefined });
const agent = new Agent(ledger, order.task, (endpoint, ...args) =>
  between(endpoint, async () => {
    const response = await fetch(order.booksUrl, { method: "POST", body: JSON.stringify([order.task, endpoint, args]) });
    return (await response.json()) as never;
  }),
);
const workers = [ledger.serve(agent.hotels), ledger.serve(agent.bank)];
const ending = await agent.do(order).then(
  () => "done",
  (error: unknown) => (error instanceof LedgerError ? error.code : String(error)),
);
await Promise.all(workers.map((worker) => worker.stop()));
writeSync(1, `ending: ${ending}\n`);
