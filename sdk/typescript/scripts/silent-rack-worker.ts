// The twin of bench/silentrack/worker.py.
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { setTimeout } from "node:timers/promises";
import { Ledger } from "intentledger";

const ledger = new Ledger();
const book = ledger.protect({ name: "book", intent: { kind: "lodging" }, provider: "bench", call: () => "a room" });

async function step(): Promise<[number, number]> {
  const began = Date.now();
  await ledger.run({ task: randomUUID(), step: "hotel" }, () => book({}));
  return [began, Date.now() - began];
}

await ledger.setProvider({ name: "bench" });
console.log("ready");
const seconds = Number(await once(process.stdin, "data"));
const until = Date.now() + seconds * 1_000;
await setTimeout(Math.random() * 1_000);
const held = await ledger.begin({ task: randomUUID(), step: "think" });
const steps = [];
while (Date.now() < until) {
  steps.push(step());
  await setTimeout((-1_000 * Math.log(1 - Math.random())) / Number(process.argv[2]));
}
if (!held.done) await held.finish();
console.log(JSON.stringify(await Promise.all(steps)));
await setTimeout(3_000); // An exit takes CPU that other workers' last steps need.
