import assert from "node:assert/strict";
import { test } from "node:test";
import { APICallError, hasToolCall, isStepCount, Output, type StopCondition, tool, type ToolSet } from "ai";
import { Declined, Pending } from "intentledger";
import { cancelAnyEffect, streamText, withContext } from "intentledger/vercel";
import { z } from "zod";
import { answering, fail, harbour, june, ledger, may, pay, request, station, staySchema, suites, trip, yes } from "./agency.js";
import { eventually } from "./cluster.js";
import { type Call, cancelNamed, keepNamed, type Move, scripted } from "./model.js";

for (const { way, it, open } of suites) {
  it("a finished step calls no model", async ({ hotel, run }) => {
    assert.equal((await run([[harbour], (heard) => heard])).result, "book: room-1");
    const again = run([[station], "other"]);
    assert.deepEqual([(await again).result, again.model.asked(), hotel.calls], ["book: room-1", 0, 1]);
  });

  it("a retry is briefed, and can keep what stands", async ({ hotel, run, bookAndFail }) => {
    await bookAndFail();
    const retry = run([keepNamed, "kept"], { instructions: "Be brief.", activeTools: ["book"] });
    assert.equal((await retry).result, "kept");
    assert.match(retry.model.heard(), /^Be brief\.\n\nAn earlier run .*\nThese stand.*\n.*from 2030-05-03 until 2030-05-06 .*\nToken .*"hotel":"harbour".*\nkeep_effect: Kept/);
    assert.equal(hotel.calls, 1);
  });

  it("a model that asks again for what its step cancelled books it", async ({ hotel, run, bookAndFail }) => {
    await bookAndFail();
    await assert.rejects(run([(heard) => [["cancel_effect", { token: /Token (\w+)/.exec(heard)?.[1] }]], fail]), /the model is down/);
    assert.deepEqual([(await run([[harbour], "booked"])).result, hotel.calls], ["booked", 2]);
  });

  it("a model that heeds its briefing finishes the step, unless an effect was left out of that", async ({ run, bookAndFail }) => {
    await bookAndFail();
    assert.equal((await run(["it is booked already"])).result, "it is booked already");
    const many = await open();
    const nightly = [1, 2, 3, 4, 5, 6].map((n): Call => ["book", { hotel: "harbour", checkIn: `2030-05-0${n}`, checkOut: `2030-05-0${n + 1}` }]);
    await assert.rejects(many.run([nightly, fail]), /the model is down/);
    await assert.rejects(many.run(["all is booked"]), { code: "drift" });
  });

  for (const [order, turn] of Object.entries({ "booking first": [station, pay], "charge first": [pay, station], "other dates": [pay, june] })) {
    for (const toolCallConcurrency of [undefined, 1]) {
      it(`a refused booking holds back its charge (${order}, concurrency ${toolCallConcurrency ?? "any"})`, async ({ hotel, bank, run, bookAndFail }) => {
        await bookAndFail();
        const retry = run([turn, [pay], (heard) => (assert.equal(bank.calls, 0), keepNamed(heard)), [pay], "paid"], { toolCallConcurrency });
        assert.equal((await retry).result, "paid");
        assert.match(retry.model.heard(), /^charge: Not done: another action of this turn was refused.*\n(.*\n)*charge: Not done: an earlier /m);
        assert.deepEqual([hotel.calls, bank.calls], [1, 1]);
      });
    }
  }

  it("a first attempt's turn is judged as a whole, and equal intents count once", async ({ hotel, bank, step, tools, run }) => {
    await ledger.setTask(step.task, { budgets: { trip: 400 } });
    const budgeted = { tools: tools({ budget: "trip", amount: 300 }) };
    await assert.rejects(run([[pay, harbour, june], "sorry"], budgeted), { code: "unmet" });
    assert.deepEqual([hotel.calls, bank.calls], [0, 0]);
    await run([[pay, harbour, harbour], "done"], budgeted);
    assert.deepEqual([hotel.calls, bank.calls], [1, 1]);
  });

  it("bad arguments and a guard hold back the turn, and leave the step open until mended", async ({ hotel, bank, tools, run }) => {
    await assert.rejects(run([[pay, ["book", { hotel: 7 }]], "sorry"]), { code: "unmet" });
    await assert.rejects(run([[pay, ["book", { ...harbour[1], checkIn: "May" }]], "sorry"]), { code: "unmet" });
    await assert.rejects(run([[pay, harbour], "sorry"], { tools: tools({ before: fail }) }), { code: "unmet" });
    await assert.rejects(run([[["book", { hotel: 7 }]], "sorry"]), { code: "unmet", message: /a call of "book"/ });
    assert.deepEqual([hotel.calls, bank.calls], [0, 0]);
    assert.equal((await run([[["book", { hotel: 7 }]], [harbour], "done"])).result, "done");
  });

  it("a charge waits for the booking that it needs", async ({ hotel, tools, run }) => {
    const needing = tools({}, { needs: [{ kind: "lodging" }], call: (_, grant) => `for ${String(grant.needs[0]?.receipt)}` });
    assert.equal((await run([[pay, harbour], (heard) => heard], { tools: needing })).result, "charge: for room-1\nbook: room-1");
    assert.equal(hotel.calls, 1);
  });

  it("a decline does not become the result, unless that is allowed", async ({ tools, run }) => {
    const full = { tools: tools({ call: () => Promise.reject(new Declined("full")) }) };
    await assert.rejects(run([[harbour], "sorry"], full), { code: "unmet" });
    assert.match(String((await run([[harbour], (heard) => heard], full, { allowUndone: true })).result), /^book: Not done: the provider .*full/);
  });

  const approvalsOf = (tools: ToolSet): Record<string, object> => ({
    "a table": { toolApproval: { charge: "user-approval" } },
    "a function": { toolApproval: ({ toolCall }: { toolCall: { toolName: string } }) => (toolCall.toolName === "charge" ? { type: "user-approval" } : undefined) },
    needsApproval: { tools: { ...tools, charge: { ...tools.charge, needsApproval: true } } },
  });
  for (const kind of Object.keys(approvalsOf({}))) {
    it(`an approval by ${kind} releases the step, and the resume remembers its booking`, async ({ hotel, bank, tools, run }) => {
      const approvals = approvalsOf(tools())[kind];
      const paused = await run([[harbour], [pay]], approvals);
      assert.deepEqual([paused.paused, hotel.calls, bank.calls], [true, 1, 0]);
      const resume = { ...approvals, messages: answering(paused, yes) };
      await assert.rejects(run([fail], resume), /the model is down/);
      assert.equal((await run(["paid"], resume)).result, "paid");
      assert.deepEqual([hotel.calls, bank.calls], [1, 1]);
    });
  }

  it("an approval does not free a charge whose booking was refused before the pause", async ({ bank, run, bookAndFail }) => {
    const toolApproval = { charge: "user-approval" };
    const resumeOf = async (moves: Move[]) => ({ toolApproval, messages: answering(await run(moves, { toolApproval }), yes) });
    await assert.rejects(run(["sorry"], await resumeOf([[["book", { hotel: 7 }], pay]])), { code: "unmet" });
    await bookAndFail();
    await assert.rejects(run(["sorry"], await resumeOf([[station, pay]])), { code: "unmet" });
    await assert.rejects(run(["sorry"], await resumeOf([[station], [pay]])), { code: "unmet" });
    assert.equal(bank.calls, 0);
    assert.equal((await run(["paid"], await resumeOf([[station], keepNamed, [pay]]))).result, "paid");
    assert.equal(bank.calls, 1);
  });

  it("another conversation remembers nothing of a pause", async ({ run }) => {
    await run([[harbour], [pay]], { toolApproval: { charge: "user-approval" } });
    await assert.rejects(run([[june], (heard) => Promise.reject(new Error(heard))]), /These stand.*\n.*\nToken .*\nbook: Not done: an earlier /);
  });

  for (const gated of ["book", "charge"]) {
    for (const turn of [[harbour, pay], [pay, harbour]]) {
      it(`a turn waits as a whole for one approval (of ${gated}, ${turn[0]?.[0] ?? ""} first)`, async ({ hotel, bank, run }) => {
        const toolApproval = { [gated]: "user-approval" };
        const paused = await run([turn], { toolApproval });
        await assert.rejects(run(["sorry"], { toolApproval, messages: answering(paused, () => false) }), { code: "unmet" });
        await assert.rejects(run(["sorry"], { toolApproval, messages: answering(paused, yes) }), { code: "unmet" }); // The no stands.
        assert.deepEqual([hotel.calls, bank.calls], [0, 0]);
        const resume = { toolApproval, messages: answering(await run([turn], { toolApproval }), yes) };
        await assert.rejects(run([fail], resume), /the model is down/);
        assert.match(String((await run([(heard) => heard], resume)).result), /waited for this approval. It has now been made, and answered: "room-1"/);
        assert.deepEqual([hotel.calls, bank.calls], [1, 1]);
      });
    }
  }

  it("an approved charge does not go if the booking before it is sold out", async ({ bank, tools, run }) => {
    const options = { toolApproval: { charge: "user-approval" }, tools: tools({ call: () => Promise.reject(new Declined("full")) }) };
    const resume = run(["sorry"], { ...options, messages: answering(await run([[harbour, pay]], options), yes) });
    await assert.rejects(resume, { code: "unmet" });
    assert.match(resume.model.heard(), /"book" waited for this approval. It failed: Not done/);
    assert.equal(bank.calls, 0);
  });

  it("a run that a limit stops does not finish the step, whatever it requires", async ({ run }) => {
    const counting = (most: number, name?: string): StopCondition<ToolSet> => ({ steps }) => steps.flatMap(({ toolCalls }) => toolCalls).filter(({ toolName }) => toolName === (name ?? toolName)).length >= most;
    const limits = [isStepCount(1), isStepCount(2), [hasToolCall("charge"), isStepCount(2)], counting(1), counting(2, "book"), ...(way.endsWith("Text") ? [undefined] : [])];
    for (const requires of [[], [{ kind: "lodging" }]]) {
      for (const stopWhen of limits) await assert.rejects(run([[harbour], [harbour]], { stopWhen }, { requires }), { code: "unmet", message: /stopWhen/ });
    }
    await assert.rejects(run([[harbour, harbour]], { stopWhen: counting(2, "book") }, { requires: [] }), { code: "unmet", message: /stopWhen/ });
  });

  it("a run that ends on a tool of the model's choice finishes the step with all that it requires", async ({ hotel, bank, run }) => {
    const requires = [{ kind: "lodging" }, { kind: "payment" }];
    await assert.rejects(run([[harbour]], { stopWhen: hasToolCall("book") }, { requires }), { code: "unmet", missing: requires[1] });
    const stopWhen = [isStepCount(2), hasToolCall("charge")];
    assert.deepEqual([(await run([[harbour], [pay]], { stopWhen }, { requires })).paused, hotel.calls, bank.calls], [false, 1, 1]);
  });

  it("a run does not end on a tool whose arguments are invalid", async ({ tools, run }) => {
    const options = { tools: { ...tools(), answer: tool({ inputSchema: z.object({ text: z.string() }), execute: () => "" }) }, stopWhen: hasToolCall("answer") };
    await assert.rejects(run([[harbour], [["answer", { text: 7 }]]], options), { code: "unmet" });
    assert.equal((await run([[["answer", { text: "booked" }]]], options)).paused, false);
  });

  it("a mistake in the program ends the run", async ({ tools, run }) => {
    for (const [paying, message] of [[{ purpose: undefined, currency: undefined }, /purpose/], [{ provider: "unset" }, /provider "unset"/]] as const) {
      for (const turn of [[pay], [pay, harbour]]) await assert.rejects(run([turn, "sorry"], { tools: tools({}, paying) }, { allowUndone: true }), message);
    }
  });

  it("a denied booking holds back its charge", async ({ hotel, bank, run }) => {
    await assert.rejects(run([[pay, harbour], "sorry"], { toolApproval: { book: "denied" } }), { code: "unmet" });
    const toolApproval = () => "user-approval";
    const messages = answering(await run([[pay, harbour]], { toolApproval }), (name) => name === "charge");
    await assert.rejects(run(["sorry"], { toolApproval, messages }), { code: "unmet" });
    assert.deepEqual([hotel.calls, bank.calls], [0, 0]);
  });

  it("an approved charge is not made for a booking that was cancelled during the pause", async ({ bank, step, run }) => {
    const toolApproval = { charge: "user-approval" };
    const messages = answering(await run([[harbour], [pay]], { toolApproval }), yes);
    const { effects } = await ledger.standing(step.task);
    await ledger.run({ ...step, step: "cancel" }, async (attempt) => (await attempt.cancel(effects[0] ?? "")).state);
    await assert.rejects(run(["paid"], { toolApproval, messages }), { code: "undone" });
    assert.equal(bank.calls, 0);
  });

  it("a tool without execute pauses the run", async ({ tools, run }) => {
    const withQuestion = { tools: { ...tools(), ask: tool({ inputSchema: z.object({}) }) } };
    const { paused, messages } = await run([[harbour], [["ask", {}]]], withQuestion);
    const { toolCallId } = messages.at(-1)?.content[0] as { toolCallId: string };
    const answer = { role: "tool", content: [{ type: "tool-result", toolCallId, toolName: "ask", output: { type: "text", value: "fine" } }] };
    assert.deepEqual([paused, (await run(["done"], { ...withQuestion, messages: [request, ...messages, answer] })).result], [true, "done"]);
  });

  it("an abort reaches the provider's call and the caller, and frees the step", async ({ hotel, tools, run }) => {
    const caller = new AbortController();
    const hanging = tools({
      async call(_, grant) {
        await hotel.book(grant);
        caller.abort(new Error("the user left"));
        grant.signal.throwIfAborted();
        return "not aborted";
      },
    });
    const first = run([[harbour], "done"], { tools: hanging, abortSignal: caller.signal }, { leaseMs: 60_000 });
    await assert.rejects(first, /the user left/);
    const retry = await run([[harbour], (heard) => heard], {}, { patienceMs: 20_000 });
    assert.match(String(retry.result), /These stand.*\n.*\nToken .*harbour.*\nbook: room-1$/);
    assert.deepEqual([first.model.asked(), hotel.calls], [1, 1]);
  });

  it("being fenced ends the run, and is not the model's to handle", async ({ hotel, step, run }) => {
    const fenced = run([async () => (await ledger.begin({ ...step, takeover: true }), [harbour]), "sorry"]);
    await assert.rejects(fenced, { code: "fenced" });
    assert.deepEqual([fenced.model.asked(), hotel.calls], [1, 0]);
  });

  it("the model hears what was kept instead, what is pending and what has lost its base", async ({ hotel, tools, run }) => {
    const pending = tools({ ifDiffers: "keep", call: async (_, grant) => new Pending(await hotel.book(grant)) });
    const told = run([[harbour], [station], fail], { tools: pending });
    await assert.rejects(told);
    assert.match(told.model.heard(), /room-1\nThe provider has yet.*\nbook: room-1\n.*\nNot done as asked/);
    const other = await open();
    const moved = other.run([[harbour], [pay], [station], "moved"], { tools: other.tools({ ifDiffers: "swap" }, { needs: [{ kind: "lodging" }] }) });
    await assert.rejects(moved, { code: "unfounded" });
    assert.match(moved.model.heard(), /room-2\nNot finished: .*payment/s);
  });

  it("a retry may cancel and choose again", async ({ hotel, bank, run, bookAndFail }) => {
    await bookAndFail();
    await run([(heard) => [cancelNamed(heard), station, pay], "moved"]);
    assert.deepEqual([[...hotel.rooms.values()], bank.calls], [["room-2"], 1]);
  });

  it("a model cancels another step's booking only with the tool for that", async ({ hotel, step, tools, run }) => {
    await run([[harbour], "booked"]);
    const cancel: Call = ["cancel_effect", { token: (await ledger.standing(step.task)).effects[0]?.token }];
    const chat = run([[cancel, june], "sorry"], {}, { step: "chat" });
    await assert.rejects(chat, { code: "unmet" });
    assert.match(chat.model.heard(), /^cancel_effect: Not done: that belongs to another step/);
    assert.deepEqual([...hotel.rooms.values()], ["room-1"]);
    await run([[cancel], "cancelled"], { tools: { ...tools(), cancel_effect: cancelAnyEffect } }, { step: "cancel" });
    assert.equal(hotel.rooms.size, 0);
  });

  it("a model's own refund gives it no right to cancel another step's charge", async ({ bank, step, tools, run }) => {
    await run([[pay], "paid"]);
    const cancelLast = async (): Promise<Call[]> => [["cancel_effect", { token: (await ledger.standing(step.task)).effects[0]?.token }]];
    await assert.rejects(run([[["charge", { cents: 80 }]], cancelLast, "sorry"], { tools: tools({}, { purpose: "refund", key: "noise" }) }, { step: "chat" }), { code: "unmet" });
    assert.equal(bank.rooms.size, 2);
  });

  it("a model may cancel another step's charge once the room that it was for has gone", async ({ bank, step, tools, run }) => {
    const changing = { tools: tools({ ifDiffers: "swap" }, { needs: [{ kind: "lodging" }] }) };
    await run([[harbour, pay], "paid"], changing);
    const token = (await ledger.standing(step.task)).effects[1]?.token;
    await run([[station], [["cancel_effect", { token }]], "moved"], changing, { step: "move" });
    assert.equal(bank.rooms.size, 0);
  });

  it("a tool takes a context, or streams its output", async ({ hotel, bank, step, book, tools, run }) => {
    const bookStay = book();
    const contextual = {
      tools: {
        ...tools(),
        book: tool({
          inputSchema: staySchema.omit({ hotel: true }),
          contextSchema: z.object({ chain: z.string() }),
          execute: withContext(bookStay, (dates, context) => ({ ...dates, hotel: context.chain })),
        }),
        streamed: tool({
          inputSchema: staySchema,
          async *execute(stay) {
            yield "booking";
            yield await bookStay(stay);
          },
        }),
      },
      toolsContext: { book: { chain: "station" } },
      toolCallConcurrency: 1,
    };
    await assert.rejects(run([[["book", may]], [pay, ["book", { ...may, checkOut: "2030-05-09" }]], "sorry"], contextual), { code: "unmet" });
    assert.deepEqual([(await ledger.standing(step.task)).effects.map(({ request }) => request), bank.calls], [[station[1]], 0]);
    const retry = await run([[["streamed", harbour[1]]], [["streamed", station[1]]], (heard) => heard], contextual);
    assert.match(String(retry.result), /streamed: Not done: .* already .*\nstreamed: room-1$/s);
    assert.equal(hotel.calls, 1);
  });

  it("a structured output is the step's result", async ({ run }) => {
    const output = Output.object({ schema: z.object({ room: z.number() }) });
    assert.deepEqual((await run([[harbour], '{"room": 1}'], { output })).result, { room: 1 });
  });
}

test("a stream that its reader drops still finishes its step, and a failure to finish is reported", async () => {
  const { step, stay } = await trip();
  const tools = { book: tool({ inputSchema: z.object({}), execute: ledger.protect({ ...stay, request: () => stay.request, call: (_: object, grant) => stay.call(grant) }) }) };
  const errors: unknown[] = [];
  const options = () => ({ model: scripted([["book", {}]], "booked"), tools, prompt: "go", stopWhen: isStepCount(9), onError: ({ error }: { error: unknown }) => void errors.push(error) });
  const unmet = await streamText(ledger, { ...step, requires: [{ kind: "flight" }] }, options());
  assert.equal(await unmet.response?.text, "booked");
  await eventually(() => errors.length > 0);
  assert.match(String(errors), /still to be done: flight/);
  const { response, ended } = await streamText(ledger, { ...step, requires: [] }, options());
  void response?.textStream.cancel();
  assert.deepEqual(await ended, { paused: false, result: "booked" });
});

test("the failure of a model that was to write a mail is not taken for the mail", async () => {
  const { step } = await trip();
  const mailer = { name: `mail-${step.task}`, ifUnknown: "assume_done" } as const;
  await ledger.setProvider(mailer);
  const call = () => Promise.reject(new APICallError({ message: "the writer is down", url: "http://127.0.0.1/", requestBodyValues: {} }));
  await assert.rejects(ledger.perform({ ...step, patienceMs: 1_000 }, { intent: { kind: "email" }, provider: mailer, request: "Hello", call }), { parked: true });
});
