// Measures what this SDK adds to a one-effect step over the Go SDK, and how many of 2,000
// leases survive a blocked event loop and a frozen node. It starts a cluster of its own.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { Ledger } from "intentledger";
import { block, checkout, startCluster } from "../test/cluster.js";

const ROUNDS = 5;
const TURN = 10;
const LIVE = 2_000;

const gobench = join(import.meta.dirname, "gobench");
execFileSync("go", ["build", "-o", gobench, "./sdk/typescript/scripts/gobench"], { cwd: checkout, stdio: "inherit" });
const cluster = await startCluster(3);
const ledger = new Ledger({ addrs: cluster.addrs });
await ledger.setProvider({ name: "bench" });

function median(values: number[]): number {
  return values.toSorted((a, b) => a - b)[values.length >> 1] ?? NaN;
}

/** Milliseconds for an effect (claim and commit), and for the whole step around it (also begin and finish). */
type Times = Record<"effect" | "step", number>;

async function ourStep(bytes: number): Promise<Times> {
  const payload = "x".repeat(bytes);
  const tool = ledger.protect({ name: "book", intent: { kind: "lodging" }, provider: "bench", call: () => payload });
  const began = performance.now();
  const effect = await ledger.run({ task: randomUUID(), step: "hotel" }, async () => {
    const called = performance.now();
    assert.equal((await tool(payload)).length, bytes);
    return performance.now() - called;
  });
  return { effect, step: performance.now() - began };
}

const go = spawn(gobench, [cluster.addrs.join()], { stdio: ["pipe", "pipe", "inherit"] });
async function goStep(bytes: number): Promise<Times> {
  go.stdin.write(`${bytes}\n`);
  return JSON.parse(String(await once(go.stdout, "data"))) as Times;
}

for (const [bytes, steps] of [[256, 400], [100_000, 100]] as const) {
  for (let round = 1; round <= ROUNDS; round++) {
    // They take turns, so that whatever else the machine is doing slows both alike.
    const ours: Times[] = [];
    const theirs: Times[] = [];
    while (ours.length < steps) {
      for (let i = 0; i < TURN; i++) theirs.push(await goStep(bytes));
      for (let i = 0; i < TURN; i++) ours.push(await ourStep(bytes));
    }
    const report = (["effect", "step"] as const).map((part) => {
      const [a, b] = [median(theirs.map((times) => times[part])), median(ours.map((times) => times[part]))];
      return `${part}: Go ${a.toFixed(2)} ms, TypeScript adds ${(b - a).toFixed(2)}`;
    });
    console.log(`${bytes} bytes, round ${round}: ${report.join("; ")}`);
  }
}
go.stdin.end();

const attempts = await Promise.all(Array.from({ length: LIVE }, () => ledger.begin({ task: randomUUID(), step: "think" })));
const cpu = process.cpuUsage();
block(12_000);
const { user, system } = process.cpuUsage(cpu);
for (const { pid } of cluster.nodes) {
  process.kill(pid, "SIGSTOP");
  await setTimeout(6_000);
  process.kill(pid, "SIGCONT");
  await setTimeout(1_000);
}
const finishes = await Promise.allSettled(attempts.map((attempt) => (attempt.done ? assert.fail() : attempt.finish())));
const lost = finishes.filter(({ status }) => status === "rejected").length;
console.log(`${LIVE} live attempts: ${lost} leases lost; renewing took ${((user + system) / 12e4).toFixed(1)}% of a core`);
await cluster.stop();
process.exitCode = lost === 0 ? 0 : 1;
