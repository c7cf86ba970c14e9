// A finding by hand is on record when `settle` returns.
import assert from "node:assert/strict";
import { test } from "node:test";
import { charging, fixture } from "./hotel.js";

const { ledger, trip } = await fixture();

test("another fee than the one on record is a conflict", async () => {
  const { step, stay, task } = await trip();
  const token = await ledger.run(step, async (attempt) => {
    const room = await attempt.perform(stay);
    await attempt.cancel(room.claim.token);
    return room.claim.token;
  });
  const settle = (amount?: number) => ledger.settle({ task, token }, { outcome: "cancelled", amount }, "the invoice");
  for (const fee of [undefined, 0, 25, 25, undefined]) await settle(fee);
  for (const fee of [0, 40]) await assert.rejects(settle(fee), { code: "conflict", message: /fee of 25/ });
});

test("kept is a conflict if it is ignored as a repeat", async () => {
  const { step, stay, task } = await trip();
  const book = (request: string) =>
    ledger.run({ ...step, step: request, leaveUnfounded: true }, async (attempt) => (await attempt.perform({ ...stay, request, ifDiffers: "swap" })).claim.token);
  await book("harbour");
  const token = await ledger.run(step, async (attempt) => (await attempt.perform({ ...stay, ...charging, needs: [stay.intent] })).claim.token);
  const keep = (note: string) => ledger.settle({ task, token }, { outcome: "kept" }, note);
  await book("station");
  await keep("goodwill");
  await keep("goodwill");
  await book("quay");
  await assert.rejects(keep("goodwill"), { code: "conflict", message: /still listed/ });
  await keep("goodwill again");
  assert.deepEqual((await ledger.getTask(task)).open, []);
});
