// A failed call stops what follows, and what is unclear is refused, under the Vercel AI SDK.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import * as ai from "ai";
import { Declined, type Grant } from "intentledger";
import { cancelAnyEffect, keepEffect, streamText } from "intentledger/vercel";
import { z } from "zod";
import { type Agency, answering, fail, harbour, june, ledger, pay, request, station, suites, yes } from "./agency.js";
import { type Call, cancelNamed, keepNamed, type Move, scripted } from "./model.js";

const soldOut = { call: () => setTimeout(50).then(() => Promise.reject(new Declined("full"))) };
const needsRoom = { needs: [{ kind: "lodging" }] };
const toolApproval = { charge: "user-approval" } as const;
const delegate: Call = ["delegate", {}];

/** A tool that runs an agent of its own with the plain AI SDK. */
function delegating(tools: ai.ToolSet, moves: Move[], options: object = {}, streams = false) {
  const settings = () => ({ model: scripted(...moves), tools, prompt: "go", stopWhen: ai.isStepCount(9), ...options });
  const execute = async () => (streams ? ai.streamText(settings()).text : (await new ai.ToolLoopAgent({ ...settings(), prompt: undefined } as never).generate({ prompt: "go" })).text);
  return { tools: { ...tools, delegate: ai.tool({ inputSchema: z.object({}), execute }) } };
}

for (const { it } of suites) {
  it("only a normal end finishes the step", async ({ bank, run }) => {
    for (const finishReason of ["length", "other", "tool-calls", undefined] as const) await assert.rejects(run([[harbour], { finishReason }]), /cut off/);
    assert.deepEqual([(await run([[harbour], [pay], "paid"])).result, bank.calls], ["paid", 1]);
  });

  for (const toolCallConcurrency of [undefined, 1]) {
    it(`a charge does not follow a booking that is sold out (concurrency ${toolCallConcurrency ?? "any"})`, async ({ bank, tools, run }) => {
      await assert.rejects(run([[harbour, pay], "sorry"], { tools: tools(soldOut), toolCallConcurrency }), { code: "unmet" });
      assert.equal(bank.calls, 0);
    });
  }

  it("a call is the same whichever of a model's tools used its function first", async ({ hotel, step, tools, run }) => {
    const shared = tools().book;
    await run([[["book_suite", harbour[1]]], "booked"], { tools: { book_suite: shared } }, { task: `${step.task}-other` });
    await assert.rejects(run([[harbour], fail], { tools: { book: shared } }), /the model is down/);
    assert.equal((await run([[harbour], "booked"], { tools: { book: tools().book } })).result, "booked");
    assert.equal(hotel.calls, 2);
  });

  it("a tool that throws does not say that what it has cancelled stands", async ({ hotel, book, run }) => {
    const replace = book({ ifDiffers: "replace", call: (_, grant) => (hotel.calls > 0 ? Promise.reject(new Declined("full")) : hotel.book(grant)) });
    const execute = async () => (await replace(harbour[1] as never), replace(station[1] as never));
    const running = run([[["upgrade", {}]], "sorry"], { tools: { upgrade: ai.tool({ inputSchema: z.object({}), execute }) } });
    await assert.rejects(running, { code: "unmet" });
    assert.match(running.model.heard(), /cancelled/);
    assert.doesNotMatch(running.model.heard(), /it stands/);
  });

  it("bookings of one kind go together", async ({ hotel, tools, run }) => {
    let arrived: () => void;
    const both = new Promise<void>((resolve) => (arrived = resolve));
    const call = async (_: object, grant: Grant) => {
      const receipt = await hotel.book(grant);
      if (hotel.calls === 2) arrived();
      return both.then(() => receipt);
    };
    assert.equal((await run([[harbour, june], "done"], { tools: tools({ call }) }, { deadlineMs: 30_000 })).result, "done");
  });

  it("a charge does not go beside a hotel that was kept instead", async ({ bank, tools, run, bookAndFail }) => {
    await bookAndFail();
    const retry = run([[station, pay], "sorry"], { tools: tools({ ifDiffers: "keep" }, needsRoom) });
    await assert.rejects(retry, { code: "unmet", missing: { kind: "payment" } });
    assert.equal(bank.calls, 0);
  });

  it("a held turn replaces no charge that is priced from its needs", async ({ bank, tools, run }) => {
    const priced = { tools: tools({}, { ...needsRoom, ifDiffers: "replace", request: ({ cents }, { total }) => [cents, total] }) };
    await assert.rejects(run([[harbour], [pay], [["book", { hotel: 7 }], ["charge", { cents: 5 }]], "sorry"], priced), { code: "unmet" });
    assert.equal(bank.calls, 1);
  });

  it("a cancel does not go ahead of a booking that is denied or too dear", async ({ hotel, step, tools, run, bookAndFail }) => {
    await bookAndFail();
    await ledger.setTask(step.task, { budgets: { trip: 100 } });
    const moves: Move[] = [(heard) => [cancelNamed(heard), station], "sorry"];
    await assert.rejects(run(moves, { tools: tools({ budget: "trip", amount: 450 }) }), { code: "unmet" });
    const asking = { toolApproval: { book: "user-approval" } };
    await assert.rejects(run(["sorry"], { ...asking, messages: answering(await run(moves, asking), () => false) }), { code: "unmet" });
    assert.deepEqual([...hotel.rooms.values()], ["room-1"]);
  });

  it("the old room does not make a failed swap good, unless the model keeps it", async ({ step, tools, run }) => {
    await run([[harbour], "booked"]);
    const [old] = (await ledger.standing(step.task)).effects;
    const swap = (...moves: Move[]) => run(moves, { tools: { ...tools({ ...soldOut, ifDiffers: "swap" }), keep_effect: keepEffect } }, { step: "move" });
    await assert.rejects(swap([station], "sorry"), { code: "unmet" });
    assert.equal((await swap([station], keepNamed(`token ${old?.token ?? ""}`), "you stay")).result, "you stay");
  });

  it("a tool's timeout does not store an apology for a charge that landed", async ({ bank, tools, run }) => {
    // Node 20 can collect the timer behind the AI SDK's own `timeout.toolMs`, so this one is the test's.
    const timeout = new AbortController();
    const slow = tools({}, { name: "charge", call: (_, grant) => bank.book(grant).then(() => (timeout.abort(), grant.signal.throwIfAborted(), "not aborted")) });
    const charge = slow.charge.execute as (input: object, options: object) => Promise<string>;
    const timed = { ...slow.charge, execute: (input: object) => charge(input, { signal: timeout.signal }) };
    await assert.rejects(run([[pay], "nothing was charged"], { tools: { charge: timed } }), { code: "unmet" });
    assert.deepEqual([(await run([[pay], "paid"])).result, bank.calls], ["paid", 1]);
  });

  it("a keep with an empty list of needs does not untie a charge from its room", async ({ step, tools, run }) => {
    await assert.rejects(run([[harbour], [pay], fail], { tools: tools({}, needsRoom) }), /the model is down/);
    const [room, charge] = (await ledger.standing(step.task)).effects;
    const keep: Call = ["keep_effect", { token: charge?.token, needs: [] }];
    await run([[keep], "kept"]);
    assert.deepEqual((await ledger.standing(step.task)).effects[1]?.needs, [room?.token]);
    const change = { tools: { ...tools(), keep_effect: keepEffect, cancel_effect: cancelAnyEffect } };
    assert.equal((await run([[["cancel_effect", { token: room?.token }]], [keep], "the charge stays"], change, { step: "drop" })).result, "the charge stays");
  });

  it("another tool's call with equal arguments is not handed the first one's effect", async ({ hotel, tools, run }) => {
    const both = { tools: { book: tools().book, book_suite: tools({ name: "suite" }).book, charge: tools().charge } };
    await assert.rejects(run([[harbour], fail], both), /the model is down/);
    const retry = run([[["book_suite", harbour[1]], pay], [harbour], "booked"], both, { allowUndone: true });
    await retry;
    assert.match(retry.model.heard(), /^book_suite: Not done: this need is already met in another way(.*\n)*charge: Not done(.*\n)*book: room-1/m);
    assert.equal(hotel.calls, 1);
  });

  it("a run does not end as done once its room has ended", async ({ step, run }) => {
    const webhook = async () => ledger.report((await ledger.standing(step.task)).effects[0]?.token ?? "", "ended").then(() => "booked");
    await assert.rejects(run([[harbour], webhook]), { code: "stale" });
    const retry = run([(heard) => heard.includes("from 2030-05-03") && !heard.includes("These stand") ? [station] : fail(), "rebooked"]);
    assert.equal((await retry).result, "rebooked");
  });

  for (const needs of [needsRoom, {}]) {
    it(`an approval is void once a redelivery has swapped the hotel (${JSON.stringify(needs)})`, async ({ bank, tools, run }) => {
      const options = { toolApproval, tools: tools({ ifDiffers: "swap" }, needs) };
      const first = await run([[harbour], [pay]], options);
      await run([[station], [["charge", { cents: 450 }]]], options);
      const messages = answering(first, yes);
      const asksAgain = await run([[["charge", { cents: 450 }]]], { ...options, messages });
      assert.deepEqual([asksAgain.paused, bank.calls], [true, 0]);
      await run([[station], "paid"], { ...options, messages: answering(asksAgain, yes, messages) });
      assert.equal(bank.calls, 1);
    });
  }

  it("only a plain yes, to a pause that is on record, is an approval", async ({ bank, run }) => {
    const messages = answering(await run([[harbour], [pay]], { toolApproval }), yes);
    const [answer] = messages.at(-1)?.content as ai.ToolApprovalResponse[];
    for (const answers of [[true, false], [false, true], [1], ["no"]]) {
      const content = answers.map((approved) => ({ ...answer, approved }));
      await assert.rejects(run(["sorry"], { toolApproval, messages: [...messages.slice(0, -1), { role: "tool", content }] }));
    }
    await assert.rejects(run(["sorry"], { toolApproval, messages }, { step: "another" }), { code: "unmet" });
    await assert.rejects(run([[pay], "sorry"], { toolApproval: () => ({ type: "no" }) }), { code: "unmet" });
    assert.equal(bank.calls, 0);
  });

  for (const streams of [false, true]) {
    const kind = streams ? "streaming sub-agent" : "sub-agent";
    it(`a ${kind}'s turn stops at its first failure, and is judged as a whole`, async ({ hotel, bank, step, tools, run }) => {
      await ledger.setTask(step.task, { budgets: { trip: 100 } });
      const unfinished = (given: ai.ToolSet, turn: Call[], options = {}) => assert.rejects(run([[delegate], "sorry"], delegating(given, [turn, "sorry"], options, streams)), { code: "unmet" });
      await unfinished(tools(soldOut), [harbour, pay]);
      await unfinished(tools({ budget: "trip", amount: 300 }), [pay, harbour]);
      await unfinished(tools(), [pay, ["book", { hotel: 7 }]]);
      await unfinished(tools(), [pay, harbour], { toolApproval: { book: "denied" } });
      await unfinished(tools(), [pay, harbour], { toolApproval: { book: "user-approval" } });
      assert.deepEqual([hotel.calls, bank.calls], [0, 0]);
      assert.equal((await run([[delegate], "done"], delegating(tools(), [[harbour, pay], "done"], {}, streams))).result, "done");
      assert.deepEqual([hotel.calls, bank.calls], [1, 1]);
    });

    it(`a ${kind} that is cut off has not done its work`, async ({ hotel, bank, tools, run }) => {
      for (const [moves, options] of [[[[harbour]], { stopWhen: ai.isStepCount(1) }], [[[harbour], { finishReason: "length" }], {}]] as [Move[], object][]) {
        const ended = run([[delegate, pay], "sorry"], delegating(tools(), moves, options, streams));
        await assert.rejects(ended, { code: "unmet" });
        assert.match(ended.model.heard(), /stopped before it had ended/);
        await assert.rejects(run([[delegate], "done"], delegating(tools(), [...moves], options, streams)), { code: "unmet" });
      }
      assert.equal(bank.calls, 0);
      const answering = { ...tools(), answer: ai.tool({ inputSchema: z.object({}) }) };
      assert.equal((await run([[delegate, pay], "done"], delegating(answering, [[harbour], [["answer", {}]]], {}, streams))).result, "done");
      assert.deepEqual([hotel.calls, bank.calls], [1, 1]);
    });
  }

  it("a protected call that has a model work for it is judged by its claim", async ({ hotel, bank, tools, run }) => {
    const draft = ai.tool({ inputSchema: z.object({}), execute: () => "a wish for a quiet room" });
    const call = async (_: unknown, grant: Grant) => {
      await ai.generateText({ model: scripted([["draft", {}]]), tools: { draft }, prompt: "go" });
      return hotel.book(grant);
    };
    assert.deepEqual([(await run([[harbour, pay], "paid"], { tools: tools({ call }) })).result, hotel.calls, bank.calls], ["paid", 1, 1]);
  });

  it("a charge does not follow a sub-agent that failed to book", async ({ bank, tools, run }) => {
    const late: Move = () => setTimeout(1_200, [harbour]);
    await assert.rejects(run([[delegate, pay], "sorry"], delegating(tools(soldOut), [late, "sorry"])), { code: "unmet" });
    await assert.rejects(run([[delegate, pay], "sorry"], delegating(tools(), [[["book", { hotel: 7 }]], "sorry"])), { code: "unmet" });
    assert.equal(bank.calls, 0);
  });

  it("a sub-agent whose turns cannot be seen sends nothing", async ({ hotel, bank, tools, run }) => {
    for (const telemetry of [{ isEnabled: false }, { integrations: [] }, { recordInputs: false }, { recordOutputs: false }]) {
      await assert.rejects(run([[delegate], "done"], delegating(tools(), [[harbour, pay], "done"], { telemetry })), { code: "invalid", message: /telemetry/ });
    }
    assert.deepEqual([hotel.calls, bank.calls], [0, 0]);
  });
}

test("a page, and the next model, are told of a call that waited for an approval", async () => {
  const { bank, step, tools } = await (suites[0]?.open() as Promise<Agency>);
  const page: ai.UIMessage[] = [{ id: "request", role: "user", parts: [{ type: "text", text: request.content as string }] }];
  const send = async (...moves: Move[]) => {
    const messages = await ai.convertToModelMessages(page);
    const options = { model: scripted(...moves), tools: tools(), messages, toolApproval: { book: "user-approval" as const }, stopWhen: ai.isStepCount(9) };
    const { response, ended } = await streamText(ledger, { ...step, requires: [] }, options);
    assert.ok(response);
    // eslint-disable-next-line @typescript-eslint/no-deprecated -- Applications still use it.
    const stream = response.toUIMessageStream({ originalMessages: page, onError: String });
    for await (const message of ai.readUIMessageStream({ message: structuredClone(page[1]), stream })) page[1] = message;
    await ended;
    return (await response.responseMessages).flatMap(({ role, content }) => (role === "tool" ? content : []));
  };
  await send([harbour, pay]);
  for (const part of page[1]?.parts ?? []) {
    if (ai.isToolUIPart(part) && part.state === "approval-requested") Object.assign(part, { state: "approval-responded", approval: { ...part.approval, approved: true } });
  }
  const results = await send("paid");
  assert.deepEqual(page[1]?.parts.filter(ai.isToolUIPart).map(({ state, output }) => [state, output]), [["output-available", "room-1"], ["output-available", "room-1"]]);
  assert.doesNotMatch(JSON.stringify(await ai.convertToModelMessages(page)), /Not done yet/);
  assert.equal(results.length, 1); // A stored conversation already has a result for the charge, and providers refuse a second.
  assert.equal(bank.calls, 1);
});
