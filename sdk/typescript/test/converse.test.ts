// The hooks for a framework that has no adapter.
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Call, type ConversationStep, converse, Declined, keepEffect, type Question, type Talk } from "intentledger";
import { fixture } from "./hotel.js";

const { ledger, trip } = await fixture();

const both = (args: unknown): Call[] => [{ id: "1", name: "book", args }, { id: "2", name: "toString", args: {} }, { id: "3", name: "write", args: { text: "see you" } }];
const ritz = both({ room: "ritz" });
const briefing = (talk: Talk) => Promise.resolve(talk.briefing);

async function desk() {
  const { hotel, step } = await trip();
  const tools = {
    book: ledger.protect({
      name: "book", provider: hotel, intent: { kind: "lodging" },
      call: ({ room }: { room: string }, grant) => (room === "full" ? Promise.reject(new Declined("no room")) : hotel.book(grant)),
    }),
    write: ledger.protect({ name: "write", provider: hotel, intent: { kind: "email" }, call: (_: { text: string }, grant) => hotel.book(grant) }),
    keep_effect: keepEffect,
  };
  const run = (work: (talk: Talk) => Promise<unknown>, options?: Partial<ConversationStep>) => converse(ledger, { ...step, tools, requires: [], ...options }, work);
  async function ask(): Promise<Question> {
    const { question } = await run(async (talk) => {
      await talk.pause(ritz).catch(() => undefined); // As a framework may.
      await talk.turn(ritz).catch(() => undefined);
      return "all is well";
    });
    return JSON.parse(JSON.stringify(question)) as Question;
  }
  return { hotel, run, ask };
}

test("a turn is made once", async () => {
  const { hotel, run } = await desk();
  for (const room of ["ritz", "savoy"]) {
    assert.deepEqual(await run(async (talk) => [...(await talk.turn(both({ room })))]), { result: [["1", "room-1"], ["3", "room-2"]] });
  }
  assert.equal(hotel.calls, 2);
});

for (const args of [{ room: "full" }, undefined]) {
  test(`nothing follows a call that fails: ${JSON.stringify(args)}`, async () => {
    const { hotel, run } = await desk();
    let answers: unknown[] = [];
    await assert.rejects(run(async (talk) => (answers = [...(await talk.turn(both(args))).values()])), { code: "unmet" });
    assert.deepEqual([answers.map((answer) => String(answer).slice(0, 8)), hotel.calls], [["Not done", "Not done"], 0]);
  });
}

test("a yes makes the calls that were shown, and no others", async () => {
  const { hotel, run, ask } = await desk();
  const question = await ask();
  for (const forged of [{ calls: both({ room: "savoy" }) }, { calls: question.calls.slice(1) }, { id: "1" }]) {
    await assert.rejects(run(briefing, { approved: { ...question, ...forged } }), { code: "stale" });
  }
  assert.equal(hotel.calls, 0);
  assert.match(String((await run(briefing, { approved: question })).result), /A person approved book {"room":"ritz"}. Its answer: room-1/);
  assert.equal(hotel.calls, 2);
});

test("a run that dies after the yes makes nothing twice", async () => {
  const { hotel, run, ask } = await desk();
  const approved = await ask();
  await assert.rejects(run(() => Promise.reject(new Error("the model is down")), { approved }), /is down/);
  assert.match(String((await run(briefing, { approved })).result), /Its answer: room-1/);
  assert.equal(hotel.calls, 2);
});

test("a late yes does not overturn a no", async () => {
  const { hotel, run, ask } = await desk();
  const question = await ask();
  await assert.rejects(run(briefing, { rejected: question }), { code: "unmet" });
  await assert.rejects(run(briefing, { approved: question }), { code: "unmet" });
  assert.equal(hotel.calls, 0);
  assert.match(String((await run(briefing, { rejected: question, allowUndone: true })).result), /A person said no to book/);
});

test("a plain function is refused as a tool", async () => {
  await assert.rejects((await desk()).run(briefing, { tools: { search: () => Promise.resolve("") } }), /ledger.protect/);
});
