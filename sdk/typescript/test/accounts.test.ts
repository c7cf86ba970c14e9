// Limits and slots that many tasks share.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { type Effect, type LedgerError, nights } from "intentledger";
import { LocalLedger } from "intentledger/testing";
import { binary } from "./cluster.js";

const local = await LocalLedger.start({ binary });
after(() => local.close());
const { ledger } = local;
const hotel = await local.fakeProvider("hotel");
const span = nights("2030-05-03", "2030-05-06");

function book(task: string, subject: string, terms: Partial<Effect<{ id: string }>>) {
  const room = { intent: { kind: "lodging", subject, span }, provider: hotel, purpose: "book", currency: "usd", request: "a room", amount: 300, exclusive: true, call: hotel.move } as const;
  return ledger.run({ task, step: "book" }, async (attempt) => (await attempt.perform({ ...room, ...terms })).claim.accounts);
}

test("trips share a limit, and a traveller's nights", async () => {
  await ledger.setAccount("card", { limit: 500, currency: "usd", every: "month", zone: "Europe/Lisbon" });
  assert.deepEqual(await book("porto", "ann", { accounts: "card" }), ["card"]);
  await assert.rejects(book("paris", "ann", {}), { code: "conflict", holder: { task: "porto", span } });
  await assert.rejects(book("paris", "bo", { accounts: ["card"] }), (error: LedgerError) => error.code === "over_budget" && error.account?.left === 200);
  await assert.rejects(book("paris", "bo", { accounts: ["crad"] }), { code: "not_found" });
  await ledger.setAccount("card", { limit: 600, currency: "usd", every: "month", zone: "Europe/Lisbon" });
  await book("paris", "bo", { accounts: ["card"] });
  assert.deepEqual(await ledger.getAccount("card"), { name: "card", limit: 600, used: 600, left: 0, currency: "usd", every: "month", zone: "Europe/Lisbon", recounting: false });
  assert.equal((await ledger.getAccount("card", { at: new Date("2020-01-01") })).used, 0);
  assert.deepEqual(await ledger.holders({ kind: "lodging", subject: "bo" }), [{ task: "paris", span }]);
});

test("a tool whose model leaves its card out is not let past the limit", async () => {
  const tool = ledger.protect({ name: "fee", intent: { kind: "fee" }, provider: hotel, amount: 1, accounts: ({ card }: { card: string }) => card, call: () => "paid", step: { task: "rome", step: "pay" } });
  await assert.rejects(tool({} as { card: string }), { code: "invalid" });
});
