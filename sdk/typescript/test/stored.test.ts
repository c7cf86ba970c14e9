// What the adapter leaves to the ledger's stored turns, and what it adds to the ledger's words.
import assert from "node:assert/strict";
import { tool } from "ai";
import type { LedgerError } from "intentledger";
import { z } from "zod";
import { answering, fail, harbour, ledger, pay, station, staySchema, suites, yes } from "./agency.js";
import { charging, type Hotel } from "./hotel.js";
import type { Call } from "./model.js";

const toolApproval = { charge: "user-approval" };

/** Its charge is a closure, so the adapter cannot foresee what that sends. */
function withPayee(bank: Hotel) {
  const charge = ledger.protect({ ...charging, name: "charge", provider: bank, amount: 300, call: (_: object, grant) => bank.book(grant) });
  return { charge: tool({ inputSchema: z.object({ cents: z.number(), to: z.string().optional() }), execute: (input) => charge(input) }) };
}

for (const { it } of suites) {
  it("a run must say what its step is for, and a model that never calls finishes only a step that may just talk", async ({ run }) => {
    const unstated = run([[harbour], "booked, and I will pay later"], {}, { requires: undefined });
    await assert.rejects(unstated, { code: "invalid", message: /say what the step is for/ });
    assert.equal(unstated.model.asked(), 0);
    await assert.rejects(run(["I will book it later"], {}, { requires: [{ kind: "lodging" }] }), { code: "unmet" });
    assert.equal((await run(["hello"], {}, { requires: [] })).result, "hello");
  });

  it("a model is shown only the fields of its tool's schema", async ({ book, run }) => {
    const tools = { book: tool({ inputSchema: staySchema, execute: book({ request: (stay) => ({ ...stay, magicWords: "open sesame" }) }) }) };
    const ran = run([[harbour], [station], "sorry"], { tools }, { allowUndone: true });
    await ran;
    assert.match(ran.model.heard(), /Token \w+ was asked for with <data>.*"hotel":"harbour"/);
    assert.doesNotMatch(ran.model.heard(), /sesame|magicWords/);
  });

  it("a briefed model may go straight on to pay, but not after it was refused over its room", async ({ bank, run, bookAndFail }) => {
    await bookAndFail();
    await assert.rejects(run([[station], [pay], fail]), /the model is down/);
    await assert.rejects(run([[pay, station], fail]), /the model is down/);
    assert.equal(bank.calls, 0);
    assert.deepEqual([(await run([[pay], "paid"])).result, bank.calls], ["paid", 1]);
  });

  it("an approval does not pass for a call whose amount was changed on the way", async ({ bank, run }) => {
    const paused = await run([[pay]], { toolApproval });
    const messages = JSON.parse(JSON.stringify(answering(paused, yes)).replace('"cents":300', '"cents":900')) as unknown;
    await assert.rejects(run(["done"], { toolApproval, messages }), { code: "unmet" });
    assert.equal(bank.calls, 0);
  });

  for (const shape of ["protected tool", "closure"]) {
    it(`a yes to paying Ann does not pay Bob through a ${shape}`, async ({ bank, run }) => {
      const paid: string[] = [];
      const payout = ledger.protect({ name: "payout", intent: { kind: "payout" }, provider: bank, amount: 300, call: ({ to }: { to: string }, grant) => (paid.push(to), bank.book(grant)) });
      const charge = tool({ inputSchema: z.object({ to: z.string(), cents: z.number() }), execute: shape === "closure" ? (input) => payout(input) : payout });
      const options = { toolApproval, tools: { charge } };
      const messages = answering(await run([[["charge", { to: "Ann", cents: 300 }]]], options), yes);
      await assert.rejects(run(["done"], { ...options, messages: JSON.parse(JSON.stringify(messages).replace('"Ann"', '"Bob"')) as unknown }), { code: "unmet" });
      await run(["paid"], { ...options, messages });
      assert.deepEqual(paid, ["Ann"]);
    });
  }

  it("a yes does not go to another step, or to a later question about a call with the same id", async ({ bank, run }) => {
    const first = answering(await run([[["charge", { cents: 300 }, "call_0"]]], { toolApproval }), yes);
    const second = answering(await run([[["charge", { cents: 300, to: "Bob" }, "call_0"]]], { toolApproval, tools: withPayee(bank) }), yes);
    await run([[pay]], { toolApproval }, { step: "other" });
    await assert.rejects(run(["done"], { toolApproval, messages: first }, { step: "other" }), { code: "unmet" });
    const mixed = [...first.slice(0, -1), ...second.slice(1, -1), ...first.slice(-1)];
    await assert.rejects(run(["done"], { toolApproval, tools: withPayee(bank), messages: mixed }), { code: "unmet" });
    assert.equal(bank.calls, 0);
  });

  it("a tool's guard may ask, and its yes covers only that call", async ({ bank, tools, run }) => {
    const asking = { tools: tools({}, { before: ({ cents }, attempt) => attempt.ask(`Pay ${cents}?`) }) };
    const { approval, key } = (await run([[pay]], asking).catch((error: unknown) => error)) as LedgerError;
    await assert.rejects(run([[["charge", { cents: 200 }]]], asking, { approval }), { code: "paused", key: "Pay 200?" });
    assert.deepEqual([key, bank.calls], ["Pay 300?", 0]);
    assert.deepEqual([(await run([[pay], "paid"], asking, { approval })).result, bank.calls], ["paid", 1]);
  });

  it("a charge that the framework runs before its queued booking is withheld, and does not hang", async ({ hotel, bank, tools, run }) => {
    const ran = run([[pay, harbour], [harbour, pay], "paid"], { tools: tools({}, { needs: [{ kind: "lodging" }] }), toolCallConcurrency: 1 });
    assert.deepEqual([(await ran).result, hotel.calls, bank.calls], ["paid", 1, 1]);
    assert.match(ran.model.heard(), /^charge: Not done/);
  });

  it("a refund that was withheld or paused is made good only by itself", async ({ bank, step, run }) => {
    await run([[pay], "paid"], {}, { step: "pay" });
    const execute = ledger.protect({ intent: { kind: "payment" }, provider: bank, purpose: "refund", key: ({ id }: { id: string }) => id, amount: 10, call: (_, grant) => bank.book(grant) });
    const options = { tools: { refund: tool({ inputSchema: z.object({ id: z.string() }), execute }) } };
    const refund = (id: string): Call => ["refund", { id }];
    await assert.rejects(run([[["refund", {}], refund("towels")], [refund("breakfast")], "both are refunded"], options), { code: "unmet", message: /towels/ });
    const asking = { ...options, toolApproval: { refund: "user-approval" } };
    assert.equal((await run(["refunded"], { ...asking, messages: answering(await run([[refund("towels")]], asking, { step: "later" }), yes) }, { step: "later" })).result, "refunded");
    assert.equal((await ledger.standing(step.task)).totals.payment, 280);
  });

  it("a model's calls may have ids of any length", async ({ bank, run }) => {
    const thought = "x".repeat(2_000);
    const paused = await run([[["book", harbour[1], `${thought}1`], ["charge", pay[1], `${thought}2`]]], { toolApproval });
    assert.deepEqual([(await run(["paid"], { toolApproval, messages: answering(paused, yes) })).result, bank.calls], ["paid", 1]);
  });

  it("a run that release 0.6.0 paused asks again, and remembers what had failed", async ({ bank, step, run }) => {
    const messages = answering(await run([[pay]], { toolApproval }, { step: "elsewhere" }), yes);
    const marks = [...JSON.stringify(messages).matchAll(/"approvalId":"([^"]*)"/g)].map((match) => match[1]);
    const outcomes = [{ end: "CALL_END_FAILED", intent: { kind: "lodging" } }];
    const pause = { marks, view: "1", told: [], outcomes, malformed: [], turnRefused: false, order: [], awaited: [], deferred: [] };
    await assert.rejects(ledger.run(step, (attempt) => attempt.decide("intentledger/paused/1", pause).then(fail)), /the model is down/);
    const again = await run([[pay]], { toolApproval, messages });
    assert.deepEqual([again.paused, bank.calls], [true, 0]);
    await assert.rejects(run(["done"], { toolApproval, messages: answering(again, yes) }), { code: "unmet", missing: { kind: "lodging" } });
  });
}
