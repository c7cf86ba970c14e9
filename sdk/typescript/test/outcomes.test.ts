// What a caller or its model is told when a call is cut off, or fails after something has happened.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { tool } from "ai";
import { type Claim, type Grant, type LedgerError } from "intentledger";
import { z } from "zod";
import { harbour, ledger, station, staySchema, suites, trip } from "./agency.js";
import { never } from "./hotel.js";

type Halfway = Error & Pick<LedgerError, "cancelled" | "made">;

function failureOf(work: Promise<unknown>): Promise<Halfway> {
  return work.then(() => assert.fail("it succeeded"), (error: unknown) => error as Halfway);
}

/** Starts the second call of a step, which takes the place of its first. */
async function change(how: "replace" | "swap", call: ((grant: Grant) => unknown) | undefined, more: { signal?: AbortSignal; deadlineMs?: number; cancel?: () => Promise<never> } = {}) {
  const { hotel, step, stay } = await trip();
  if (more.cancel) Object.assign(hotel, { cancel: more.cancel });
  await ledger.run(step, (attempt) => attempt.perform(stay).then(() => "booked"));
  return failureOf(ledger.run({ ...step, step: "move", ...more }, (attempt) => attempt.perform({ ...stay, request: "suite", ifDiffers: how, call: call ?? stay.call })));
}

test("a deadline in a replacement says what was cancelled", async () => {
  const error = await change("replace", never, { deadlineMs: 4_000 });
  assert.deepEqual([(error as LedgerError).code, error.cancelled?.receipt], ["deadline", "room-1"]);
});

test("an abort during a replacement's cancellation says so", async () => {
  const shutdown = new AbortController();
  const error = await change("replace", undefined, { signal: shutdown.signal, cancel: () => (shutdown.abort(), never()) });
  assert.match(error.message, /"lodging" .* is being cancelled/);
  assert.deepEqual([error.name, error.cancelled], ["AbortError", undefined]);
});

test("an abort during a swap's cancellation says what was made", async () => {
  const shutdown = new AbortController();
  const error = await change("swap", undefined, { signal: shutdown.signal, cancel: () => (shutdown.abort(), never()) });
  assert.deepEqual([error.name, error.made?.receipt], ["AbortError", "room-2"]);
});

test("an error that several steps share is not written on", async () => {
  const shutdown = new AbortController();
  const aborted = await change("replace", () => (shutdown.abort(), never()), { signal: shutdown.signal });
  const reason = shutdown.signal.reason as Halfway & DOMException;
  assert.ok(aborted instanceof DOMException);
  assert.deepEqual([aborted.name, aborted.code, aborted.cancelled?.receipt, reason.cancelled], ["AbortError", reason.code, "room-1", undefined]);

  class SoldOut extends Error {
    readonly status = 409;
    readonly #hotel = "station";
    hotel() {
      return this.#hotel;
    }
  }
  const own = new SoldOut("no suites");
  const failed = await change("replace", () => Promise.reject(own));
  assert.ok(failed instanceof SoldOut);
  assert.match(failed.message, /^no suites \(before that, "lodging" at .* was cancelled\)$/);
  assert.deepEqual([failed.status, failed.hotel(), failed.cause, (failed as Halfway).cancelled?.receipt], [409, "station", own, "room-1"]);
  assert.deepEqual([own.message, "cancelled" in own], ["no suites", false]);
});

test("a call that returns what cannot be stored, with its token unread, is not voided", async () => {
  const { hotel, step, stay } = await trip();
  Object.assign(hotel, { check: undefined, kind: "idempotent" });
  await ledger.setProvider(hotel);
  const { claim } = await ledger.run(step, (attempt) => attempt.perform({ ...stay, call: () => new Set() }));
  assert.equal(claim.state, "committed");
});

for (const { it } of suites) {
  it("a model whose tool times out is given the booking that was made", async ({ hotel, tools, run }) => {
    const call = async (_: unknown, grant: Grant) => {
      await hotel.book(grant);
      // Node 20 can collect the timer behind `timeout.toolMs`, so the test holds the signal and fires it.
      timeouts.at(-1)?.abort(new DOMException("too slow", "TimeoutError"));
      if (!grant.signal.aborted) await once(grant.signal, "abort");
      throw grant.signal.reason;
    };
    const timeouts: AbortController[] = [];
    const real = AbortSignal.timeout.bind(AbortSignal);
    AbortSignal.timeout = () => (timeouts.push(new AbortController()), (timeouts.at(-1) as AbortController).signal);
    try {
      assert.equal((await run([[harbour], (heard) => heard], { tools: tools({ call }), timeout: { toolMs: 60_000 } })).result, "book: room-1");
    } finally {
      AbortSignal.timeout = real;
    }
  });

  it("a model is told that the outcome is open if its tool stops waiting", async ({ hotel, book, run }) => {
    const giveUp = new AbortController();
    const protectedTool = book({ call: (_, grant) => hotel.book(grant).then(() => (giveUp.abort(new Error("too slow")), Promise.reject(new Error("aborted")))) });
    const ran = run([[harbour], "sorry"], { tools: { book: tool({ inputSchema: staySchema, execute: (stay) => protectedTool(stay, { signal: giveUp.signal }) }) } });
    await assert.rejects(ran, { code: "unmet" });
    assert.match(ran.model.heard(), /too slow\n.*Do not try an alternative.*\n- .*lodging/);
  });

  it("a model is given a booking whose receipt cannot be stored", async ({ hotel, tools, run }) => {
    const call = async (_: unknown, grant: Grant) => new Set(await hotel.book(grant)) as never;
    assert.equal((await run([[harbour], (heard) => heard], { tools: tools({ call }) })).result, "book: room-1");
  });

  it("a model is told what its tool made or cancelled before it threw", async ({ book, tools, run }) => {
    const protectedTool = book();
    const execute = (stay: z.infer<typeof staySchema>) => protectedTool(stay).then((): Promise<Claim> => Promise.reject(new Error("no voucher")));
    const first = run([[harbour], "sorry"], { tools: { book: tool({ inputSchema: staySchema, execute }) } }, { allowUndone: true });
    await first;
    assert.match(first.model.heard(), /no voucher\n.*was done.*\n- .*lodging/);
    const second = run([[station], "sorry"], { tools: tools({ ifDiffers: "replace", call: () => Promise.reject(new Error("no suites")) }) }, { step: "move" });
    await assert.rejects(second, { code: "unmet" });
    assert.match(second.model.heard(), /no suites.*\nThis was cancelled to make room.*lodging/);
  });
}
