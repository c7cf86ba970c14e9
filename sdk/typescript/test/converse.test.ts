// The hooks for a framework that has no adapter.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Call, type ConversationStep, converse, Declined, keepEffect, Ledger, LedgerError, type Question, type Talk } from "intentledger";
import { fixture } from "./hotel.js";

const { cluster, ledger, trip } = await fixture();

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
    seat: ledger.protect({ name: "seat", provider: hotel, intent: ({ guest }: { guest: string }) => ({ kind: "seat", subject: guest }), call: ({ guest }, grant) => (guest === "nobody" ? Promise.reject(new Declined("no seat")) : hotel.book(grant)) }),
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
  return { hotel, step, tools, run, ask };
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

const die = () => Promise.reject(new Error("the model is down"));

test("a late yes does not overturn a no", async () => {
  const { hotel, run, ask } = await desk();
  const question = await ask();
  await assert.rejects(run(die, { rejected: question }), /is down/);
  await assert.rejects(run(briefing, { approved: question }), { code: "unmet" });
  assert.equal(hotel.calls, 0);
});

test("after a no, the model may write something else and finish", async () => {
  const { hotel, run, ask } = await desk();
  const apologize = (talk: Talk) => talk.turn([{ id: "4", name: "write", args: { text: "sorry" } }]).then(() => talk.briefing);
  assert.match(String((await run(apologize, { rejected: await ask() })).result), /A person said no to book/);
  assert.equal(hotel.calls, 1);
});

test("a no leaves the earlier yes kept", async () => {
  const { hotel, run } = await desk();
  const askFor = (guest: string) => (talk: Talk) => talk.pause([{ id: guest, name: "seat", args: { guest } }]);
  const { question: ann } = await run(askFor("ann"));
  const { question: bob } = await run(askFor("bob"), { approved: ann });
  const { question: cy } = await run(askFor("cy"), { rejected: bob });
  await run(briefing, { approved: cy, allowUndone: true });
  assert.equal(hotel.calls, 2);
});

test("a no after a yes does not deny what was made", async () => {
  const { run, ask } = await desk();
  const question = await ask();
  await assert.rejects(run(die, { approved: question }), /is down/);
  const told = String((await run(briefing, { rejected: question })).result);
  assert.ok(told.includes("These stand") && !told.includes("not made"), told);
});

test("an old yes does not finish the step over a later question", async () => {
  const { hotel, run } = await desk();
  const { question: first } = await run((talk) => talk.pause(ritz.slice(0, 1)));
  const { question: second } = await run((talk) => talk.pause(ritz.slice(2)), { approved: first });
  await assert.rejects(run(briefing, { approved: first }), { code: "unmet" });
  await run(briefing, { approved: second });
  assert.equal(hotel.calls, 2);
});

test("a guard's question reaches the caller, and its yes makes the call", async () => {
  const { hotel, run } = await desk();
  const book = ledger.protect({
    name: "book", provider: hotel, intent: { kind: "lodging" }, before: (_, attempt) => attempt.ask("Book it?"), call: (_, grant) => hotel.book(grant),
  });
  const work = (talk: Talk) => talk.turn(ritz).then(() => "done");
  const paused = await run(work, { tools: { book } }).catch((error: unknown) => error);
  assert.ok(paused instanceof LedgerError && paused.code === "paused", String(paused));
  assert.deepEqual([await run(work, { tools: { book }, approval: paused.approval }), hotel.calls], [{ result: "done" }, 1]);
});

test("a plain function is refused as a tool", async () => {
  await assert.rejects((await desk()).run(briefing, { tools: { search: () => Promise.resolve("") } }), /ledger.protect/);
});

const seat = (guest: string): Call[] => [{ id: guest, name: "seat", args: { guest } }];
const letter = ritz.slice(2);
const seatAnnAndAsk = async (talk: Talk) => (await talk.turn(seat("ann")), talk.pause(letter));

for (const answer of ["approved", "rejected"]) {
  test(`the model after an answer must account for what was booked before it: ${answer}`, async () => {
    const { hotel, step, run } = await desk();
    const { question } = await run(seatAnnAndAsk);
    await run(async (talk) => {
      assert.deepEqual((await ledger.getTask(step.task)).open, []);
      assert.match(String((await talk.turn(seat("anne"))).get("anne")), /^Not done/);
      await talk.turn([{ id: "k", name: "keep_effect", args: { token: /seat.*token (\w+)/.exec(talk.briefing)?.[1] } }]);
      assert.match(String((await talk.turn(seat("anne"))).get("anne")), /^room/);
    }, { [answer]: question, allowUndone: answer === "rejected" });
    assert.equal(hotel.calls, answer === "approved" ? 3 : 2);
  });
}

test("the model after a yes must account for the approved call too", async () => {
  const { hotel, run } = await desk();
  const { question } = await run((talk) => talk.pause(seat("ann")));
  await assert.rejects(run((talk) => talk.turn(seat("anne")).then(() => "done"), { approved: question }), { code: "unmet" });
  assert.equal(hotel.calls, 1);
});

test("a second question does not pass for having accounted for it", async () => {
  const { hotel, run } = await desk();
  const { question: first } = await run(seatAnnAndAsk);
  const { question: second } = await run((talk) => talk.pause(seat("anne")), { approved: first });
  await assert.rejects(run(briefing, { approved: second }), { code: "unmet" });
  assert.equal(hotel.calls, 2);
});

test("an approved call that is declined keeps the step from finishing", async () => {
  const { run } = await desk();
  const { question } = await run(async (talk) => (await talk.turn(seat("ann")), talk.pause(seat("nobody"))));
  await assert.rejects(run(briefing, { approved: question }), { code: "unmet" });
});

for (const bookedAfterAll of [false, true]) {
  test(`a no does not make up for an earlier call that was declined: ${String(bookedAfterAll)}`, async () => {
    const { run } = await desk();
    const book = (room: string): Call[] => [{ id: room, name: "book", args: { room } }];
    const { question: first } = await run((talk) => talk.pause(book("full")));
    const { question: second } = await run((talk) => talk.pause(letter), { approved: first });
    const { question: third } = await run((talk) => talk.pause(seat("ann")), { rejected: second });
    const last = run(async (talk) => (await talk.turn(bookedAfterAll ? book("ritz") : []), "done"), { rejected: third });
    if (bookedAfterAll) assert.deepEqual(await last, { result: "done" });
    else await assert.rejects(last, { code: "unmet" });
  });
}

test("a question may have objects with no prototype", async () => {
  const { hotel, run } = await desk();
  const bare = (fields: object) => Object.assign(Object.create(null) as object, fields);
  const { question } = await run((talk) => talk.pause(both(bare({ room: "ritz", stays: [bare({ from: new Date(0) })] }))));
  await run(briefing, { approved: question });
  assert.equal(hotel.calls, 2);
});

test("a model that only ends keeps more effects than its briefing can show", async () => {
  const { hotel, run } = await desk();
  const { question: first } = await run(async (talk) => (await talk.turn(Array.from({ length: 70 }, (_, i) => seat(`guest ${i}`)).flat()), talk.pause(letter)));
  const { question: second } = await run((talk) => talk.pause(ritz.slice(0, 1)), { approved: first });
  assert.deepEqual([await run(() => Promise.resolve("done"), { approved: second }), hotel.calls], [{ result: "done" }, 72]);
});

test("a misspelt tool stops its turn, also after a yes", async () => {
  const { hotel, run } = await desk();
  const calls = [{ id: "1", name: "bok", args: undefined }, ...letter];
  await assert.rejects(run(async (talk) => assert.deepEqual([...(await talk.turn(calls)).keys()], ["3"])), { code: "unmet" });
  const approved = JSON.parse(JSON.stringify((await run((talk) => talk.pause(calls))).question)) as Question;
  await assert.rejects(run(briefing, { approved }), { code: "unmet" });
  assert.equal(hotel.calls, 0);
  await run(async (talk) => (await talk.turn(calls.slice(0, 1)), talk.turn(letter).then(() => "done")));
  assert.equal(hotel.calls, 1);
});

test("a yes gets the arguments as they were parsed", async () => {
  const { hotel, run } = await desk();
  const got: unknown[] = [];
  const tools = { write: ledger.protect({ provider: hotel, intent: { kind: "email" }, request: () => "a letter", call: (args: object, grant) => (got.push(args), hotel.book(grant)) }) };
  const askAbout = (args: object) => run((talk) => talk.pause([{ id: "1", name: "write", args }]), { tools });
  await assert.rejects(askAbout({ at: new (class Place { name = "the Inn"; })() }), { code: "invalid", message: /cannot be stored for a yes/ });
  const args = { day: new Date("2030-05-03"), cents: 7n };
  await run(briefing, { tools, approved: JSON.parse(JSON.stringify((await askAbout(args)).question)) as Question });
  assert.deepEqual(got, [args]);
});

test("observe-only mode makes an approved call", async (t) => {
  const { hotel, step } = await trip();
  const observer = new Ledger({ addrs: cluster.addrs, observeOnly: true, warn: () => undefined });
  t.after(() => observer.close());
  const got: unknown[] = [];
  const write = observer.protect({ provider: hotel, intent: { kind: "email" }, request: () => "a letter", call: (args: object, grant) => (got.push(args), hotel.book(grant)) });
  const [own, args] = [{ ...step, requires: [], tools: { write } }, { day: new Date("2030-05-03") }];
  const { question } = await converse(observer, own, (talk) => talk.pause([{ id: "1", name: "write", args }]));
  await converse(observer, { ...own, approved: JSON.parse(JSON.stringify(question)) as Question }, briefing);
  assert.deepEqual(got, [args]);
});

test("a pause remembers a decline in flight", async () => {
  const { hotel, run, tools: others } = await desk();
  let reached: () => void;
  const atBank = new Promise<void>((resolve) => (reached = resolve));
  const buy = ledger.protect({ name: "buy", provider: hotel, intent: { kind: "ticket" }, call: () => (reached(), sleep(200).then(() => Promise.reject(new Declined("no funds")))) });
  const tools = { ...others, buy };
  const { question } = await run((talk) => Promise.allSettled([talk.turn([{ id: "9", name: "buy", args: {} }]), atBank.then(() => talk.pause(ritz))]), { tools });
  assert.ok(question);
  await assert.rejects(run(briefing, { tools, approved: question }), { code: "unmet" });
});
