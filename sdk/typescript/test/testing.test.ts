import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, test } from "node:test";
import type { Grant, Ledger } from "intentledger";
import { LocalLedger, type Point } from "intentledger/testing";
import { binary } from "./cluster.js";

// The settings of a real cluster must play no part.
Object.assign(process.env, { INTENTLEDGER_BIN: binary, INTENTLEDGER_ADDR: "not an address", INTENTLEDGER_KEY: "not a key", INTENTLEDGER_CA: "no-such-file" });
const local = await LocalLedger.start();
after(() => local.close());

/** An agent whose lease is too long to wait for. With `badlyNamed`, its choice is part of the step's name and of the intent. */
async function agency(badlyNamed = false) {
  const hotels = await local.fakeProvider(randomUUID());
  const task = randomUUID();
  const seen: string[] = [];
  const agent = async (ledger: Ledger, hotel: string) => {
    const call = async (_: string, { readToken }: Grant) => {
      const token = await readToken();
      seen.push(`called ${hotel}`);
      return hotels.act(token, hotel);
    };
    const book = ledger.protect({ name: "book", intent: { kind: "lodging", subject: badlyNamed ? hotel : "ann" }, provider: hotels, ifDiffers: "keep", call });
    try {
      return await ledger.run({ task, step: badlyNamed ? hotel : "hotel", leaseMs: 120_000 }, () => book(hotel));
    } finally {
      seen.push(`ended ${hotel}`);
    }
  };
  return { hotels, task, seen, agent };
}

const survivors: Record<Point, string> = { before_call: "station", after_call: "harbour", after_commit: "harbour" };
for (const [at, survivor] of Object.entries(survivors) as [Point, string][]) {
  test(`a crash ${at} leaves one booking, and the first run never goes on`, async () => {
    const { hotels, seen, agent } = await agency();
    assert.equal(await local.crashAndRetry(agent, "harbour", "station", { at }), survivor);
    assert.deepEqual([hotels.standing(), seen], [[survivor], [`called ${survivor}`, "ended station"]]);
  });

  test(`a freeze ${at} leaves one booking, and the first run goes on last`, async () => {
    const { hotels, seen, agent } = await agency();
    assert.equal(await local.freezeAndRetry(agent, "harbour", "station", { at }), survivor);
    const lateCall = at === "before_call" ? ["called harbour"] : [];
    assert.deepEqual([hotels.standing(), seen], [[survivor], [`called ${survivor}`, "ended station", ...lateCall, "ended harbour"]]);
  });
}

test("bad naming shows as two bookings", async () => {
  const { hotels, agent } = await agency(true);
  await local.crashAndRetry(agent, "harbour", "station", { at: "after_commit" });
  assert.deepEqual(hotels.standing(), ["harbour", "station"]);
});

test("the halt is at the chosen call, before or after its commit, and a retry's error is thrown", async () => {
  for (const [at, committed] of [["after_call", 1], ["after_commit", 2]] as const) {
    const { hotels, task } = await agency();
    const agent = (ledger: Ledger, kinds: string[]) =>
      ledger.run({ task, step: "trip" }, async (attempt) => {
        if (kinds.length === 0) throw new Error(`committed: ${attempt.earlier.filter(({ state }) => state === "committed").length}`);
        for (const kind of kinds) await attempt.perform({ intent: { kind }, provider: hotels.name, request: kind, call: async ({ readToken }) => hotels.act(await readToken(), kind) });
      });
    await assert.rejects(local.crashAndRetry(agent, ["flight", "room", "car"], [], { at, call: 2 }), { message: `committed: ${committed}` });
    assert.deepEqual(hotels.standing(), ["flight", "room"]);
  }
});

test("a retry can replace an effect of the fake provider", async () => {
  const { hotels, task } = await agency();
  const agent = (ledger: Ledger, hotel: string) =>
    ledger.run({ task, step: "hotel" }, async (attempt) => {
      await attempt.perform({ intent: { kind: "lodging" }, provider: hotels.name, request: hotel, ifDiffers: "replace", call: async ({ readToken }) => hotels.act(await readToken(), hotel) });
    });
  await local.crashAndRetry(agent, "harbour", "station");
  assert.deepEqual(hotels.standing(), ["station"]);
});

test("a test that would prove nothing fails", async () => {
  const { agent } = await agency();
  await assert.rejects(local.crashAndRetry(agent, "harbour", "station", { call: 2 }), /ended before it reached after_call of provider call 2/);
  await assert.rejects(local.crashAndRetry(() => Promise.reject(new Error("a bug")), 1, 2), (error: Error) => String(error.cause) === "Error: a bug");
  await assert.rejects(local.crashAndRetry(agent, "harbour", "station", { at: "later" as Point }), { code: "invalid", message: /before_call/ });
  await assert.rejects(LocalLedger.start({ binary: `${binary}-missing` }), /INTENTLEDGER_BIN/);
});

test("a commit that finishes its step does so in the first run too", async () => {
  const { hotels, task } = await agency();
  const agent = (ledger: Ledger, hotel: string) =>
    ledger.run({ task, step: "trip" }, async (attempt) => {
      await attempt.perform({ intent: { kind: "room" }, provider: hotels.name, request: "a room", finish: () => `booked ${hotel}`, call: async ({ readToken }) => hotels.act(await readToken(), hotel) });
      return "went on";
    });
  assert.equal(await local.crashAndRetry(agent, "harbour", "station", { at: "after_commit" }), "booked harbour");
});

test("a step that is never retried is listed as dead", async () => {
  const { agent, task } = await agency(true);
  await local.crashAndRetry(agent, "harbour", "station", { at: "after_commit" });
  assert.deepEqual((await local.ledger.getTask(task)).open.map(({ looseEnds }) => looseEnds), [["step_died"]]);
});

test("a retry with a lower rank is fenced", async () => {
  const { hotels, task } = await agency();
  const call = async ({ readToken }: Grant) => hotels.act(await readToken(), "a room");
  const agent = (ledger: Ledger, rank: number) =>
    ledger.run({ task, step: "hotel", rank }, async (attempt) => (await attempt.perform({ intent: { kind: "lodging" }, provider: hotels.name, request: "a room", call })).receipt);
  await assert.rejects(local.crashAndRetry(agent, 2, 1, { at: "after_commit" }), { code: "fenced" });
  assert.ok((await local.ledger.getTask(task)).open.some(({ looseEnds }) => looseEnds.includes("step_died")));
});
