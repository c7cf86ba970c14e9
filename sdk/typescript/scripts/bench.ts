// Measures what this SDK adds to a one-effect step over the Go SDK, and how many of 2,000
// leases survive a blocked event loop and a frozen node. It starts a cluster of its own.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { Ledger } from "intentledger";
import { block, checkout, startCluster } from "../test/cluster.js";

const ROUNDS = 5;
const LIVE = 2_000;

const gobench = join(import.meta.dirname, "gobench");
execFileSync("go", ["build", "-o", gobench, "./sdk/typescript/scripts/gobench"], { cwd: checkout, stdio: "inherit" });
const cluster = await startCluster(3);
const ledger = new Ledger({ addrs: cluster.addrs });
await ledger.setProvider({ name: "bench" });

function median(values: number[]): number {
  return values.toSorted((a, b) => a - b)[values.length >> 1] ?? NaN;
}

/** Four writes: begin, claim, commit and finish. */
async function timeSteps(bytes: number, steps: number): Promise<number> {
  const payload = "x".repeat(bytes);
  const tool = ledger.protect({ intent: { kind: "lodging" }, provider: "bench", call: () => payload });
  const times = [];
  for (let i = 0; i < 2 * steps; i++) {
    const began = performance.now();
    await ledger.run({ task: randomUUID(), step: "hotel" }, async () => assert.equal(await tool(payload), payload));
    times.push(performance.now() - began);
  }
  return median(times.slice(steps));
}

for (const [bytes, steps] of [[256, 200], [100_000, 60]] as const) {
  const added = [];
  for (let round = 0; round < ROUNDS; round++) {
    const go = Number(execFileSync(gobench, ["-addr", cluster.addrs.join(), "-bytes", `${bytes}`, "-steps", `${steps}`]));
    const ours = await timeSteps(bytes, steps);
    added.push(ours - go);
    console.log(`  ${bytes} bytes: Go ${go.toFixed(2)} ms, TypeScript ${ours.toFixed(2)} ms`);
  }
  console.log(`${bytes} bytes: adds ${median(added).toFixed(2)} ms; worst round ${Math.max(...added).toFixed(2)} ms`);
}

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
