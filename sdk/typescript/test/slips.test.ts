// Slips in a tool's code or arguments must not book twice, or finish a step.
import assert from "node:assert/strict";
import { test } from "node:test";
import { isStepCount } from "ai";
import { type Attempt, type Grant, nights } from "intentledger";
import { harbour, ledger, suites, trip } from "./agency.js";

test("a new sale's name counts as its token", async () => {
  const { hotel, step, stay } = await trip();
  const call = ({ sale }: Grant) => {
    hotel.rooms.set(sale, "room");
    throw new Error("the reply is lost");
  };
  assert.equal(await ledger.perform<string>(step, { ...stay, purpose: "book", currency: "usd", call }), "room");
});

test("a budget that the arguments do not give is not no budget", async () => {
  const { hotel, step } = await trip();
  const budgets: Record<string, string> = {};
  const book = ledger.protect({ name: "book", provider: hotel, intent: { kind: "lodging" }, amount: 900, budget: (team: string) => budgets[team] as string, call: (_, grant) => hotel.book(grant) });
  await assert.rejects(ledger.run(step, () => book("sales")), { code: "invalid", message: /no budget/ });
});

test("a generator is no receipt", async () => {
  const { step, stay } = await trip();
  function* call() {
    yield "room";
  }
  await assert.rejects(ledger.perform(step, { ...stay, call }), { code: "invalid", message: /generator/ });
});

test("only a stay makes a malformed stay good", async () => {
  const { hotel, step, stay } = await trip();
  const book = ledger.protect({ name: "book", provider: hotel, intent: (day: string) => ({ kind: "lodging", span: nights(day, "2030-03-02") }), call: (_, grant) => hotel.book(grant) });
  const slips = [() => book("2030-02-30"), (a: Attempt) => a.perform({ ...stay, intent: { kind: "lodging", span: { from: 5, to: 5 } } })];
  for (const [i, slip] of slips.entries()) {
    await ledger.run({ ...step, task: `${step.task}-${i}` }, async (a) => {
      await assert.rejects(slip(a));
      await a.perform({ ...stay, intent: { kind: "flight" } });
      await assert.rejects(a.finish(), { code: "unmet" });
      await book("2030-02-28");
    });
  }
});

for (const { it } of suites) {
  it("allowUndone does not finish a run that its limit has ended", async ({ run }) => {
    await assert.rejects(run([[harbour]], { stopWhen: isStepCount(1) }, { allowUndone: true }), { code: "unmet", message: /stopWhen/ });
  });
}
