// One process's steps a second, each with one call at a fencing provider, against the cluster at $INTENTLEDGER_ADDR.
// With --by run it uses ledger.run, and not a step of one call. --bytes is the size of each request and receipt.
// With --records they are lists of small objects, and not strings.
import assert from "node:assert/strict";
import { randomBytes, randomUUID } from "node:crypto";
import { parseArgs } from "node:util";
import { fencingCheck, Ledger } from "intentledger";

const option = (value: string) => ({ type: "string", default: value }) as const;
const { values } = parseArgs({ options: { by: option("call"), callers: option("64"), bytes: option("256"), seconds: option("3"), records: { type: "boolean" } } });
const WARM_UP_MS = 2_000;

const ledger = new Ledger();
const provider = { name: "bench-fencing", check: fencingCheck(() => null) };
await ledger.setProvider(provider);
const book = ledger.protect({ name: "book", intent: { kind: "lodging" }, provider, call: async (wish: string | object[], grant) => ({ token: await grant.readToken(), wish }) });
const records = Array.from({ length: Number(values.bytes) / 64 }, (_, id) => ({ id, guest: randomBytes(12).toString("base64url"), rate: 99.5, late: false }));
const payload = values.records ? records : randomBytes(Number(values.bytes)).toString("base64url").slice(0, Number(values.bytes));

async function waitsDuring(ms: number): Promise<number[]> {
  const [waits, until] = [new Array<number>(), performance.now() + ms];
  const caller = async () => {
    for (let began; (began = performance.now()) < until; ) {
      const step = { task: randomUUID(), step: "hotel" };
      const receipt = await (values.by === "call" ? ledger.call(step, book, payload) : ledger.run(step, () => book(payload)));
      assert.equal(receipt.wish.length, payload.length);
      waits.push(performance.now() - began);
    }
  };
  await Promise.all(Array.from({ length: Number(values.callers) }, caller));
  return waits;
}

await waitsDuring(WARM_UP_MS);
const [start, cpu] = [performance.now(), process.cpuUsage()];
const waits = await waitsDuring(Number(values.seconds) * 1000);
const [rate, { user, system }] = [(waits.length * 1000) / (performance.now() - start), process.cpuUsage(cpu)];
const median = waits.sort((a, b) => a - b)[waits.length >> 1] ?? NaN;
console.log(`node: ${rate.toFixed(0)} steps/s, ${((user + system) / waits.length).toFixed(0)} us of CPU each, median ${median.toFixed(2)} ms`);
await ledger.close();
