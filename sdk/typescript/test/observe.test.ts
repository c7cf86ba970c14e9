// What the conformance scenarios leave out: the adapter, and the parts that are TypeScript's own.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { isStepCount, Output, tool } from "ai";
import { Ledger } from "intentledger";
import { generateText } from "intentledger/vercel";
import { z } from "zod";
import { binary, eventually } from "./cluster.js";
import { charging, fixture } from "./hotel.js";
import { scripted } from "./model.js";

const { cluster, ledger, trip } = await fixture();

// It never answers, so whatever waited for it would fail as unavailable.
const silent = createServer((socket) => socket.unref().on("error", () => undefined)).listen(0, "127.0.0.1").unref();
await once(silent, "listening");
const silentAddr = `127.0.0.1:${(silent.address() as AddressInfo).port}`;
const cutOff = new Ledger({ addrs: silentAddr, observeOnly: true, warn: () => undefined });
after(() => cutOff.close());

test("a model's turn waits for no ledger, and none of its calls is held back", async () => {
  const { hotel, step } = await trip();
  const execute = cutOff.protect({ name: "book", intent: { kind: "lodging" }, provider: hotel, call: (_: { name: string }, grant) => hotel.book(grant) });
  const tools = { book: tool({ inputSchema: z.object({ name: z.string() }), execute }) };
  const model = scripted([["book", { name: "harbour" }], ["book", { name: "station" }]], "Done.");
  const { result } = await generateText(cutOff, { ...step, requires: [] }, { model, tools, prompt: "Book my stay", stopWhen: isStepCount(9) });
  assert.deepEqual([result, hotel.calls], ["Done.", 2]);
});

test("a tool is not shown a total that may be too low", async () => {
  const charge = { ...charging, request: "card", provider: "bank", needs: [{ kind: "lodging" }] };
  const run = cutOff.run({ task: "trip", step: "pay" }, (attempt) => attempt.perform({ ...charge, call: ({ needs }) => needs.length }));
  await assert.rejects(run, { code: "invalid", message: /cannot show the needs/ });
});

test("a ledger that is silent does not keep the process from exiting", async () => {
  const program = `
    import { Ledger } from "intentledger";
    const ledger = new Ledger({ addrs: "${silentAddr}", observeOnly: true, retryMs: 600_000 });
    for (const step of "abcdefghij") await ledger.run({ task: "trip", step }, () => 0);
    console.log("done");`;
  const { stdout } = await promisify(execFile)(process.execPath, ["--input-type=module", "-e", program], { timeout: 120_000 });
  assert.equal(stdout, "done\n");
});

test("it warns, and records its calls in the real task, where a protected retry is handed them", async () => {
  const { hotel, step, stay, task } = await trip();
  const warnings: string[] = [];
  await using observer = new Ledger({ addrs: cluster.addrs, observeOnly: true, warn: (message) => warnings.push(message) });
  await observer.run(step, async (attempt) => {
    for (const effect of [stay, stay, { ...stay, request: "suite" }]) await attempt.perform(effect);
  });
  await eventually(() => observer.observed.differs === 1);
  assert.deepEqual(observer.observed, { granted: 1, repeat: 1, differs: 1 });
  assert.match(warnings.join("\n"), /PROTECTS NOTHING.*UNPROTECTED/s);
  assert.equal(await ledger.run(step, async (attempt) => (await attempt.perform(stay)).receipt), "room-1");
  assert.deepEqual([hotel.calls, (await ledger.standing(task)).effects.length], [3, 1]);
});

test("it prices a charge from what stands, and refuses every change", async () => {
  const { hotel, step, stay } = await trip();
  await using observer = new Ledger({ addrs: cluster.addrs, observeOnly: true, warn: () => undefined });
  const room = await observer.run(step, async (attempt) => (await attempt.perform({ ...stay, amount: 300, ifDiffers: "swap" })).claim.token);
  await observer.run({ ...step, step: "change" }, async (attempt) => {
    const paid = await attempt.perform({ ...stay, ...charging, needs: [stay.intent], amount: ({ total }) => total });
    assert.equal(paid.claim.amount, 300);
    for (const change of [{ ifDiffers: "swap" }, { ifDiffers: "replace" }, { ifDiffers: "keep_or_swap" }, { replaces: room }, { amends: room }] as const) {
      await assert.rejects(attempt.perform({ ...stay, request: "suite", ...change }), { code: "invalid", message: /observe-only/ });
    }
    await assert.rejects(attempt.cancel(room), { code: "invalid" });
  });
  assert.equal(hotel.calls, 2);
});

test("text does not turn the mode on", () => {
  assert.throws(() => new Ledger({ observeOnly: "false" as never }), { code: "invalid", message: /observeOnly/ });
});

test("a run that is cut off ends as it does under the AI SDK alone", async () => {
  const { step } = await trip();
  assert.equal((await generateText(cutOff, { ...step, requires: [] }, { model: scripted({ finishReason: "length" }), prompt: "Pay" })).result, "I will now");
  const tools = { look: tool({ inputSchema: z.object({}), execute: () => "seen" }) };
  const output = Output.object({ schema: z.object({ total: z.number() }) });
  assert.equal((await generateText(cutOff, { ...step, requires: [] }, { model: scripted([["look", {}]]), tools, prompt: "Pay", output })).response?.finishReason, "tool-calls");
});

test("a receipt or a result that cannot be stored reaches the caller, and the call is on record", async () => {
  const { step, stay, task } = await trip();
  const seats = new Set(["12A"]);
  await using observer = new Ledger({ addrs: cluster.addrs, observeOnly: true, warn: () => undefined });
  assert.equal(await observer.run(step, async (attempt) => (await attempt.perform({ ...stay, amount: 300, call: () => seats })).receipt), seats);
  await eventually(() => observer.observed.granted === 1);
  assert.deepEqual((await ledger.standing(task)).effects.map(({ amount }) => amount), [300]);
});

test("a call in a closed task has that verdict", async () => {
  const { step, stay, task } = await trip();
  await promisify(execFile)(binary, ["task", "close", task, "--keep", "--unknown", "--addr", cluster.addrs.join()]);
  await using observer = new Ledger({ addrs: cluster.addrs, observeOnly: true, warn: () => undefined });
  await observer.run(step, async (attempt) => (await attempt.perform(stay)).receipt);
  await eventually(() => Object.keys(observer.observed).length > 0);
  assert.deepEqual(observer.observed, { task_closed: 1 });
});

test("its change of a budget lands or fails", async () => {
  const [own, theirs] = [(await trip()).task, (await trip()).task];
  await ledger.setTask(theirs, { budgets: { travel: 200 } });
  await using observer = new Ledger({ addrs: cluster.addrs, observeOnly: true, warn: () => undefined });
  const lower = async (task: string) => observer.setTask(task, { budgets: { travel: 400 }, version: await observer.setTask(task, { budgets: { travel: 1000 } }) });
  await lower(own);
  await assert.rejects(lower(theirs), { code: "conflict" });
  assert.deepEqual([(await observer.getTask(own)).budgets[0]?.limit, (await observer.getTask(theirs)).budgets[0]?.limit], [400, 200]);
});
