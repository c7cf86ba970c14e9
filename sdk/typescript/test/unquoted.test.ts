// A call whose amount could not be worked out is still owed.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { LocalLedger } from "intentledger/testing";
import { binary } from "./cluster.js";

const local = await LocalLedger.start({ binary });
after(() => local.close());

const refund = (key: string) => ({ purpose: "refund", key }) as const;
const cases = [
  { name: "another refund", failed: refund("a"), made: refund("b"), finishes: false },
  { name: "that refund", failed: refund("a"), made: refund("a"), finishes: true },
  { name: "a hold", failed: { purpose: "charge" }, made: { purpose: "hold" }, finishes: false },
  { name: "a charge", failed: { purpose: "charge" }, made: { purpose: "charge" }, finishes: true },
] as const;

for (const [i, { name, failed, made, finishes }] of cases.entries()) {
  test(`${name} ${finishes ? "makes" : "does not make"} an unquoted ${failed.purpose} good`, async () => {
    const bank = await local.fakeProvider(`bank-${i}`);
    const card = { intent: { kind: "payment" }, provider: bank, request: "card", currency: "usd", call: bank.move };
    const run = local.ledger.run({ task: `trip-${i}`, step: "pay" }, async (attempt) => {
      if (failed.purpose === "refund") await attempt.perform({ ...card, purpose: "charge", amount: 300 });
      await assert.rejects(attempt.perform({ ...card, ...failed, amount: () => assert.fail("the price list is down") }), /is down/);
      await attempt.perform({ ...card, ...made, amount: 20 });
    });
    await (finishes ? run : assert.rejects(run, { code: "unmet" }));
  });
}
