// Effects that are not sales: mails with no check, mere order, and the refund of a sale from outside.
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Attempt, Declined, type Effect, LedgerError, type Provider } from "intentledger";
import type * as Bridges from "../dist/bridge.js";
import { fixture } from "./hotel.js";

const { Bridge } = (await import(new URL("../../dist/bridge.js", import.meta.url).href)) as typeof Bridges;
const { ledger, trip, warnings } = await fixture();

async function mailing(settings: Omit<Provider, "name">) {
  const { step } = await trip();
  const [provider, sent] = [{ name: `${step.task}-mail`, ...settings }, new Array<string>()];
  await ledger.setProvider(provider);
  function mail(attempt: Attempt, who: string, more: Partial<Effect<string>> = {}) {
    const call = () => (sent.push(who), who === "unclear" ? Promise.reject(new Error("timeout")) : "sent");
    return attempt.perform({ intent: { kind: "mail", subject: who }, provider, request: "hello", call, ...more });
  }
  return { step, provider, sent, mail, listed: async () => (await ledger.getTask(step.task)).open.flatMap((claim) => claim.looseEnds) };
}

test("an unclear mail is assumed, and holds nothing up", async () => {
  const { step, mail, listed } = await mailing({ nothingToUndo: true, ifUnknown: "assume_done" });
  await ledger.run(step, async (attempt) => {
    const [unclear, clear] = [await mail(attempt, "unclear"), await mail(attempt, "bob")];
    assert.deepEqual([unclear.receipt, unclear.claim.assumed, unclear.claim.assumedBy !== "", clear.claim.assumed], [undefined, true, true, false]);
  });
  assert.deepEqual(await listed(), []);
});

test("with no order, the caller hears at once that a person must decide", { timeout: 60_000 }, async () => {
  const { step, mail } = await mailing({ ifUnknown: "ask" });
  await assert.rejects(ledger.run({ ...step, patienceMs: 600_000 }, (attempt) => mail(attempt, "unclear")), { parked: true, message: /has no check/ });
});

test("an order is refused beside a check or a cancel", async () => {
  await assert.rejects(mailing({ ifUnknown: "assume_done", check: () => ({ outcome: "absent" }) }), { code: "invalid" });
  await assert.rejects(mailing({ ifLeftOut: "keep" }), { code: "invalid" });
});

test("a retry may leave a mail out, and is listed if it sends another", async () => {
  const { step, mail, sent, listed } = await mailing({ nothingToUndo: true, ifLeftOut: "keep" });
  await assert.rejects(ledger.run(step, (attempt) => mail(attempt, "ann").then(() => Promise.reject(new Error("crash")))), /crash/);
  await ledger.run(step, (attempt) => mail(attempt, "anne").then(() => "done"));
  assert.deepEqual([sent, await listed()], [["ann", "anne"], ["left_out"]]);
});

test("a mail comes after the refund of an outside sale", async () => {
  const { step, provider, mail, sent, listed } = await mailing({});
  const sale = { kind: "payment" };
  const order = { after: [{ sale, key: "case-1" }] };
  await ledger.run(step, async (attempt) => {
    await assert.rejects(mail(attempt, "ann", order), { code: "unmet" });
    const terms = { purpose: "refund", key: "case-1", currency: "usd", amount: 30, outsideSale: { receipt: "ch_1", amount: 100 } } as const;
    const { receipt, claim } = await attempt.perform({ intent: sale, provider, ...terms, call: (grant) => grant.saleReceipt });
    assert.deepEqual([receipt, claim.paid], ["ch_1", 70]);
    await mail(attempt, "ann", order);
  });
  assert.deepEqual([sent, await listed()], [["ann"], []]);
});

test("an error that shows no send is left to a person, and the mail is never sent again", async () => {
  const pause = Object.assign(new Error("wait for a yes"), { name: "GraphInterrupt" });
  function* stream() {
    yield "sent";
  }
  for (const rest of [() => Promise.reject(pause), () => Promise.reject(new TypeError("when.toISOString is not a function")), () => fetch("undefined/send"), stream]) {
    const { step, mail, sent } = await mailing({ ifUnknown: "assume_done" });
    const run = () => ledger.run(step, (attempt) => mail(attempt, "ann", { call: () => (sent.push("ann"), rest() as never) }));
    await assert.rejects(run());
    await assert.rejects(run(), { parked: true });
    assert.deepEqual([sent, (await ledger.getTask(step.task)).open.map(({ state }) => state)], [["ann"], ["in_doubt"]]);
  }
});

test("a failed fetch is assumed, and logged with its error", async () => {
  const { step, mail } = await mailing({ ifUnknown: "assume_done" });
  const call = () => Promise.reject(new TypeError("fetch failed", { cause: new Error("ECONNRESET") }));
  assert.equal(await ledger.run(step, async (attempt) => (await mail(attempt, "ann", { call })).claim.assumed), true);
  assert.match(warnings.join(), /assumed done.*fetch failed/);
});

test("a generator is refused as it is protected", () => {
  function* call() {
    yield "sent";
  }
  assert.throws(() => ledger.protect({ name: "mail", provider: "mail", intent: { kind: "mail" }, call }), { code: "invalid", message: /generator/ });
});

test("a decline is sent until it is heard", async (t) => {
  const { step, mail } = await mailing({ ifUnknown: "assume_done" });
  function declining(): never {
    t.mock.method(Bridge.prototype, "send", () => Promise.reject(new LedgerError("unavailable", "no answer")));
    throw new Declined("connection refused");
  }
  await assert.rejects(ledger.run(step, (attempt) => mail(attempt, "ann", { call: declining })), { code: "unavailable" });
  t.mock.restoreAll();
  assert.equal(await ledger.run({ ...step, takeover: true }, async (attempt) => (await mail(attempt, "ann")).receipt), "sent");
});

test("a commit is sent until it is heard", async (t) => {
  const { step, mail } = await mailing({});
  function sending(): string {
    t.mock.method(Bridge.prototype, "send", () => Promise.reject(new LedgerError("unavailable", "no answer")));
    return "the first";
  }
  await assert.rejects(ledger.run(step, (attempt) => mail(attempt, "ann", { call: sending })), { code: "unavailable" });
  t.mock.restoreAll();
  assert.equal(await ledger.run({ ...step, takeover: true, patienceMs: 5_000 }, async (attempt) => (await mail(attempt, "ann")).receipt), "the first");
});
