// Answers and requests that come late, or only in part.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { ModelMessage, ToolApprovalResponse } from "ai";
import type { Basis, Grant } from "intentledger";
import { answering, harbour, ledger, pay, station, suites, trip, yes } from "./agency.js";

const needsRoom = { needs: [{ kind: "lodging" }] };

for (const { it } of suites) {
  it("an approved charge waits for the answer about its booking", async ({ hotel, bank, run }) => {
    const toolApproval = () => "user-approval";
    const messages = answering(await run([[harbour, pay]], { toolApproval }), yes);
    const [booking, charge] = messages.at(-1)?.content as [ToolApprovalResponse, ToolApprovalResponse];
    const resume = (...answers: ToolApprovalResponse[]) => {
      const oneByOne = answers.map((answer): ModelMessage => ({ role: "tool", content: [answer] }));
      return run(["sorry"], { toolApproval, messages: [...messages.slice(0, -1), ...oneByOne] });
    };
    await assert.rejects(resume(charge));
    await assert.rejects(resume({ ...booking, approved: false }, charge));
    await assert.rejects(resume(booking, charge)); // The AI SDK acts only on the last message.
    assert.deepEqual([hotel.calls, bank.calls], [0, 0]);
    assert.equal((await run(["paid"], { toolApproval, messages })).result, "paid");
    assert.deepEqual([hotel.calls, bank.calls], [1, 1]);
  });

  it("a priced charge follows the change of hotels in its turn", async ({ step, tools, run }) => {
    const priced = (amount: number) => tools({ purpose: "book", currency: "usd", amount, ifDiffers: "keep_or_swap" }, { ...needsRoom, ifDiffers: "replace", amount: (_, { total }: Basis) => total });
    await run([[harbour, pay], "paid"], { tools: priced(300) });
    await run([[pay, station], "moved"], { tools: priced(450) }, { step: "move" });
    assert.deepEqual((await ledger.standing(step.task)).totals, { lodging: 450, payment: 450 });
  });

  it("a second delivery of an approval charges nothing more", async ({ hotel, bank, tools, run }) => {
    const options = { toolApproval: { charge: "user-approval" }, tools: tools({}, needsRoom) };
    const messages = answering(await run([[harbour, pay]], options), yes);
    await assert.rejects(run([() => Promise.reject(new Error("crash"))], { ...options, messages }), /crash/);
    assert.equal((await run(["paid"], { ...options, messages })).result, "paid");
    assert.deepEqual([hotel.calls, bank.calls], [1, 1]);
  });
}

for (const names of [true, false]) {
  test(`the late copy of a refused replacement cancels nothing (it names its base: ${names})`, async (t) => {
    const { hotel, step, stay, task } = await trip();
    const old = await ledger.run(step, async (attempt) => (await attempt.perform(stay)).claim.token);
    const { bridge } = (ledger as unknown as { parts: { bridge: { send(method: string, request: object): Promise<unknown> } } }).parts;
    const send = t.mock.method(bridge, "send");
    await ledger.run({ task, step: "change", allowUndone: true }, async (attempt) => {
      const change = { ...stay, request: "station", budget: "trip", amount: 100, ...(names ? { replaces: old } : { ifDiffers: "replace" as const }) };
      await assert.rejects(attempt.perform(change), { code: "not_found" });
      await ledger.setTask(task, { budgets: { trip: 100 } });
      const refused = send.mock.calls.find((call) => call.arguments[0] === "claim");
      assert.ok(refused);
      await bridge.send(...refused.arguments);
    });
    assert.deepEqual([...hotel.rooms.keys()], [old]);
  });
}

test("the late copy of an amount does not undo the next", async (t) => {
  const { hotel, step, stay, task } = await trip();
  const { bridge } = (ledger as unknown as { parts: { bridge: { send(method: string, request: object): Promise<unknown> } } }).parts;
  const send = t.mock.method(bridge, "send");
  const call = async (grant: Grant) => {
    grant.charged(100);
    grant.charged(250);
    await hotel.book(grant);
    const first = send.mock.calls.find(({ arguments: [method, request] }) => method === "mark" && "amount" in request);
    if (first) await Promise.allSettled([bridge.send(...first.arguments)]);
    throw new Error("the answer is lost");
  };
  await ledger.run(step, async (attempt) => (await attempt.perform({ ...stay, call })).claim.token);
  assert.deepEqual((await ledger.standing(task)).totals, { lodging: 250 });
});
