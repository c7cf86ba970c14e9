// The worker of workers_recover_from_an_outage.py.
import { once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Ledger } from "intentledger";

const [line] = await once(createInterface({ input: process.stdin }), "line");
const order = JSON.parse(line);
const ledger = new Ledger();
const epochs = [];
let taken = 0;

async function work(attempt) {
  for (const kind of ["lodging", "flight"]) await attempt.perform({ intent: { kind }, provider: "hotel", request: kind, call: async (grant) => await grant.readToken() });
  return attempt.epoch;
}

function job(task) {
  return ledger.run({ task, step: "book", leaseMs: 2000 }, work).catch(() => sleep(1000).then(() => job(task)));
}

async function takeJobs() {
  while (taken < order.jobs) epochs.push(await job(`ts-${taken++}`));
}

await Promise.race([Promise.all(Array.from({ length: order.at_once }, takeJobs)), sleep(order.seconds * 1000)]);
console.log(JSON.stringify({ id: order.id, done: epochs.length, retried: epochs.filter((epoch) => epoch > 1).length }));
