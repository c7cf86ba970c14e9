// The twin of bench/calls/main.go.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { Ledger } from "intentledger";

const ROUNDS = 60;

const ledger = new Ledger();
await ledger.setProvider({ name: "bench" });
for (const size of [256, 100_000]) {
  const payload = "x".repeat(size);
  const times: Record<string, number[]> = {};
  const timed = async <T>(name: string, call: () => Promise<T>): Promise<T> => {
    const began = performance.now();
    const answer = await call();
    (times[name] ??= []).push(performance.now() - began);
    return answer;
  };
  for (let round = 0; round < ROUNDS; round++) {
    const task = randomUUID();
    const attempt = await timed("begin", () => ledger.begin({ task, step: "hotel" }));
    assert.ok(!attempt.done);
    await timed("decide", () => attempt.decide("choice", payload));
    await timed("perform", () => attempt.perform({ intent: { kind: "lodging" }, provider: "bench", request: payload, call: () => payload }));
    await timed("finish", () => attempt.finish(payload));
    await timed("task", () => ledger.getTask(task));
    await timed("effects", () => ledger.effects(task));
    await timed("standing", () => ledger.standing(task));
  }
  const medians = Object.entries(times).map(([name, ms]) => `${name} ${ms.toSorted((a, b) => a - b)[ROUNDS / 2]?.toFixed(2)}`);
  console.log(`    ts ${String(size).padStart(6)} B:`, ...medians);
}
