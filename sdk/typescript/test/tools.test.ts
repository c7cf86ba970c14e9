import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { advising, Declined, type Grant, Ledger, nights, type Tool } from "intentledger";
import { eventually } from "./cluster.js";
import { fixture, type Hotel } from "./hotel.js";

const { cluster, ledger, trip } = await fixture();

interface Stay {
  checkIn: string;
  checkOut: string;
  cents?: number;
  card?: string;
}
const may = { checkIn: "2030-05-03", checkOut: "2030-05-06" };
const june = { checkIn: "2030-06-03", checkOut: "2030-06-06" };

function booking(hotel: Hotel, more: Partial<Tool<Stay, string>> = {}) {
  return ledger.protect({
    name: "book",
    intent: (stay: Stay) => ({ kind: "lodging", span: nights(stay.checkIn, stay.checkOut) }),
    provider: hotel,
    call: (_stay, grant) => hotel.book(grant),
    ...more,
  });
}

test("a tool finds its own attempt among many", async () => {
  const { hotel, task } = await trip();
  const book = booking(hotel);
  const tasks = Array.from({ length: 30 }, (_, i) => `${task}-${i}`);
  const results = await Promise.all(tasks.map((task) => ledger.run({ task, step: "hotel" }, () => Promise.all([book(may), book(may), book(june)]))));
  for (const [i, [first, again, other]] of results.entries()) {
    assert.equal(first, again);
    const receipts = (await ledger.effects(`${task}-${i}`)).map(({ claim }) => claim.receipt);
    assert.deepEqual(receipts.sort(), [first, other].sort());
  }
  assert.equal(hotel.calls, 60);
  await assert.rejects(book(may), { code: "invalid", message: /outside ledger.run/ });
});

test("a tool with a step of its own judges every call", async () => {
  const { hotel, step } = await trip();
  const book = booking(hotel, { step });
  assert.deepEqual(await Promise.all([book(may), book({ checkOut: may.checkOut, checkIn: may.checkIn })]), ["room-1", "room-1"]);
  await assert.rejects(book({ ...may, cents: 1 }), { code: "differs" });
  await assert.rejects(book(june), { code: "drift" });
  assert.equal(await booking(hotel, { step, ifDiffers: "replace" })({ ...may, cents: 1 }), "room-2");
  assert.deepEqual([...hotel.rooms.values()], ["room-2"]);
});

test("a model is told what is in the way", async () => {
  const { hotel, step, task } = await trip();
  await ledger.setTask(task, { budgets: { trip: 100 } });
  const tool = booking(hotel, { budget: "trip", amount: (stay) => stay.cents as number });
  const book = advising(tool);
  const full = advising(booking(hotel, { call: () => Promise.reject(new Declined("sold\nout")) }));
  await ledger.run(step, async (attempt) => {
    await book({ ...may, cents: 60, card: "4242x" });
    assert.match(await book({ ...may, cents: 10 }), /already met in another way.*\n- <data>lodging<\/data> from 2030-05-03 until 2030-05-06/);
    await assert.rejects(tool({ ...may, checkOut: "2030-05-09", cents: 10 }), (error) => !inspect(error, { getters: true, depth: 9 }).includes("4242x"));
    assert.match(await book({ ...may, checkOut: "2030-05-09", cents: 10 }), /^Not done: it conflicts .*\n- <data>lodging/);
    assert.match(await book({ ...june, cents: 60 }), /something cheaper/);
    assert.match(await full(june), /It is safe .* Its reason: <data>sold out<\/data>/);
    await assert.rejects(book(june), { code: "invalid", message: /amount/ });
    await book({ ...june, cents: 10 });
    await assert.rejects(attempt.finish(), { code: "unmet", missing: { kind: "lodging", span: nights(may.checkIn, "2030-05-09") } });
    await book({ checkIn: may.checkOut, checkOut: "2030-05-09", cents: 10 });
    await book({ ...may, cents: 60, card: "4242x" });
  });
  assert.equal(hotel.calls, 3);
});

test("being fenced is not the model's to handle", async () => {
  const { hotel, step } = await trip();
  const run = ledger.run(step, async () => {
    await ledger.begin({ ...step, takeover: true });
    await assert.rejects(advising(booking(hotel))(may), { code: "fenced" });
    throw new Error("the framework's own error");
  });
  await assert.rejects(run, { code: "fenced" });
  assert.equal(hotel.calls, 0);
});

test("a nested effect's decline does not void the outer one", async () => {
  const { hotel, step, stay } = await trip();
  const inner = booking(hotel, { call: () => Promise.reject(new Declined()) });
  const call = async (grant: Grant) => (await hotel.book(grant), inner(may));
  assert.equal(await ledger.run({ ...step, allowUndone: true }, async (attempt) => (await attempt.perform({ ...stay, intent: { kind: "package" }, call })).receipt), "room-1");
});

test("a tool that names another task's step is not recorded in the run that it happens to be called under", async () => {
  const { hotel, step, task } = await trip();
  const book = booking(hotel, { step });
  await ledger.run({ task: `${task}-other`, step: "hotel" }, () => book(may));
  assert.equal(await book(may), "room-1");
  assert.deepEqual(await ledger.effects(`${task}-other`), []);
  assert.equal(await ledger.run({ task, step: "plan" }, () => book(june).then(async () => (await ledger.effects(task)).at(-1)?.claim.step)), "plan");
});

test("a tool's provider is served before the tool is first called", async () => {
  const { hotel, step, stay } = await trip();
  const lost = { ...stay, provider: hotel.name, call: async (grant: Grant) => Promise.reject(new Error(await hotel.book(grant))) };
  await assert.rejects(ledger.run({ ...step, patienceMs: 0 }, (attempt) => attempt.perform(lost)), { code: "unresolved" });
  booking(hotel);
  const retry = await ledger.begin({ ...step, patienceMs: 20_000 });
  assert.deepEqual(retry.done || (await retry.inherited()).map(({ receipt }) => receipt), ["room-1"]);
});

test("two tools with equal arguments do not pass for each other, also to an observer", async () => {
  const { hotel, task } = await trip();
  await using observer = new Ledger({ addrs: cluster.addrs, observeOnly: true, warn: () => undefined });
  const toolsOf = (client: Ledger) => {
    const slot = { intent: { kind: "lodging" }, provider: hotel };
    const single = client.protect({ ...slot, name: "single", call: (_: Stay, grant) => hotel.book(grant) });
    return { single, suite: client.protect({ ...slot, name: "suite", call: async (_: Stay, grant) => `${await hotel.book(grant)}, a suite` }) };
  };
  const room = await ledger.run({ task, step: "first" }, () => toolsOf(ledger).single(may));
  await assert.rejects(ledger.run({ task, step: "second" }, () => toolsOf(ledger).suite(may)), { code: "differs", message: /another tool/ });
  assert.equal(await ledger.run({ task, step: "third" }, () => toolsOf(ledger).single(may)), room);

  const { single, suite } = toolsOf(observer);
  for (const [step, tool] of [single, single, suite].entries()) await observer.run({ task: `${task}-observed`, step: String(step) }, () => tool(may));
  await eventually(() => Object.values(observer.observed).reduce((sum, calls) => sum + calls, 0) === 3);
  assert.deepEqual(observer.observed, { granted: 1, repeat: 1, differs: 1 });
});
