// Measures what intentledger/vercel adds to a protected call. The same tools run in the same AI SDK with the adapter,
// and without it under a plain ledger.run. A turn is timed from the model's message to the model's next prompt.
import { randomUUID } from "node:crypto";
import * as ai from "ai";
import { Ledger } from "intentledger";
import { generateText } from "intentledger/vercel";
import { z } from "zod";
import { startCluster } from "../test/cluster.js";
import { type Call, scripted } from "../test/model.js";

const WARM_UPS = 100;
const RUNS = 500;

const cluster = await startCluster(1);
const ledger = new Ledger({ addrs: cluster.addrs });
await ledger.setProvider({ name: "bench", lateCallBoundMs: 1_000 });
const execute = ledger.protect({ name: "book", intent: ({ kind }: { kind: string }) => ({ kind }), provider: "bench", call: () => "receipt" });
const tools = { act: ai.tool({ inputSchema: z.object({ kind: z.string(), text: z.string() }), execute }) };

async function timeRun(adapted: boolean, calls: Call[]): Promise<{ turn: number; run: number }> {
  const times: number[] = [];
  const model = scripted(
    () => (times.push(performance.now()), calls),
    () => (times.push(performance.now()), "done"),
  );
  const step = { task: randomUUID(), step: "bench", requires: [] };
  const options = { model, tools, prompt: "go", stopWhen: ai.isStepCount(2) };
  const start = performance.now();
  await (adapted ? generateText(ledger, step, options) : ledger.run(step, async () => (await ai.generateText(options)).text));
  const run = performance.now() - start;
  if ((await ledger.effects(step.task)).length !== calls.length) throw new Error(`a call failed: ${model.heard()}`);
  return { turn: (times[1] ?? NaN) - (times[0] ?? NaN), run };
}

function median(values: number[]): number {
  return values.toSorted((a, b) => a - b)[values.length >> 1] ?? NaN;
}

const rows = [];
for (const count of [1, 2]) {
  for (const bytes of [256, 100_000]) {
    const calls = Array.from({ length: count }, (_, i): Call => ["act", { kind: `kind-${i}`, text: "x".repeat(bytes) }]);
    const [plain, adapted] = [[], []] as [{ turn: number; run: number }[], { turn: number; run: number }[]];
    for (let i = -WARM_UPS; i < RUNS; i++) {
      // Each goes first in half of the pairs.
      for (const withAdapter of i % 2 === 0 ? [false, true] : [true, false]) {
        const times = await timeRun(withAdapter, calls);
        if (i >= 0) (withAdapter ? adapted : plain).push(times);
      }
    }
    const added = (part: "turn" | "run") => (median(adapted.map((times) => times[part])) - median(plain.map((times) => times[part]))).toFixed(2);
    rows.push({ calls: count, bytes, "turn without (ms)": median(plain.map(({ turn }) => turn)).toFixed(2), "added to the turn": added("turn"), "added to the run": added("run") });
  }
}
console.table(rows);
await ledger.close();
await cluster.stop();
