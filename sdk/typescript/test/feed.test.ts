import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import type { FeedEvent } from "intentledger";
import { LocalLedger } from "intentledger/testing";
import { binary, eventually } from "./cluster.js";

const local = await LocalLedger.start({ binary });
after(() => local.close());
const { ledger } = local;

test("a feed replays the entries on record, and goes on with new ones", async () => {
  const bank = await local.fakeProvider("bank");
  const payment = { intent: { kind: "payment" }, provider: bank, request: "card", currency: "usd", call: bank.move };
  await ledger.run({ task: "trip", step: "pay" }, async (attempt) => (await attempt.perform({ ...payment, purpose: "charge", amount: 500 })).claim.token);
  await assert.rejects(ledger.feed(), /has no feed/);
  execFileSync(binary, ["feed", "--keep", "1h", "--addr", local.address]);

  const events: FeedEvent[] = [];
  let cursor = "";
  const catchUp = () =>
    eventually(async () => {
      const page = await ledger.feed(cursor);
      events.push(...page.events);
      cursor = page.cursor;
      return page.caughtUp;
    });
  await catchUp();
  await ledger.run({ task: "trip", step: "chat" }, async (attempt) => (await attempt.perform({ ...payment, purpose: "refund", key: "return-1", amount: 80 })).claim.token);
  await catchUp();
  assert.deepEqual(events.map((e) => (e.kind === "claim" ? `${e.state} ${e.amount}` : e.kind)), ["replaying", "committed 500", "replayed", "amended 500", "committed 420"]);
  assert.deepEqual(events.flatMap((e) => (e.kind === "claim" && e.entry ? [e.entry] : [])), await ledger.entries("trip"));
});
