// The Stripe provider, against examples/stripe/local_stripe.py. That follows Stripe's documentation, and is not Stripe.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { type Effect, type Grant, Ledger, LedgerError } from "intentledger";
import { StripeProvider, type StripeReceipt } from "intentledger/stripe";
import Stripe from "stripe";
import { checkout, eventually } from "./cluster.js";
import { fixture } from "./hotel.js";

const { cluster, ledger } = await fixture();
const SECRET = "whsec_local";
const card = { currency: "usd", request: { payment_method: "pm_card_visa" } };

interface Books {
  payments: Stripe.PaymentIntent[];
  refunds: Stripe.Refund[];
  events: object[];
}

async function open(t: TestContext, keyLifetimeMs?: number) {
  const server = spawn("python3", [join(checkout, "examples/stripe/local_stripe.py")], { stdio: ["ignore", "pipe", "inherit"] });
  const url = new URL(String((await once(server.stdout, "data"))[0]));
  const address = { host: url.hostname, port: url.port, protocol: "http" } as const;
  const client = new Stripe("sk_test_local", address);
  const stripe = new StripeProvider(client, { name: `stripe-${randomUUID()}`, keyLifetimeMs });
  await ledger.setProvider(stripe);
  t.after(() => ledger.serve(stripe).stop().then(() => server.kill()));
  const task = randomUUID();
  const steer = async (path: string, body = {}) => (await (await fetch(`${url.origin}/_test/${path}`, { method: "POST", body: JSON.stringify(body) })).json()) as Books;
  const pay = (step: string, terms: Partial<Effect<StripeReceipt>>) =>
    ledger.run({ task, step, patienceMs: 30_000 }, async (attempt) => (await attempt.perform({ intent: { kind: "payment" }, provider: stripe, call: stripe.send, ...terms })).claim.token);
  const cancel = (token: string) => ledger.run({ task, step: "cancel" }, (attempt) => attempt.cancel(token).then(() => undefined));

  /** Delivers every event so far, last first and then again in order. */
  async function deliver() {
    const { events } = await steer("books");
    for (const event of [...events.toReversed(), ...events]) {
      const payload = JSON.stringify(event);
      await stripe.webhook(ledger, payload, client.webhooks.generateTestHeaderString({ payload, secret: SECRET }), SECRET);
    }
  }

  /** What is paid and held. */
  async function books() {
    const { payments, refunds } = await steer("books");
    const sum = <T>(items: T[], of: (item: T) => number) => items.reduce((total, item) => total + of(item), 0);
    const atStripe = [sum(payments, (p) => p.amount_received) - sum(refunds, (r) => (r.status === "failed" ? 0 : r.amount)), sum(payments, (p) => p.amount_capturable)];
    const entries = await ledger.entries(task);
    return { atStripe, inLedger: [sum(entries, (e) => e.paid), sum(entries, (e) => e.held)] };
  }

  const assertBooks = async (paid: number, held: number) => assert.deepEqual(await books(), { atStripe: [paid, held], inLedger: [paid, held] });
  const listed = async () => (await ledger.getTask(task)).open.flatMap(({ looseEnds, state }): readonly string[] => (looseEnds.length > 0 ? looseEnds : [state]));
  return { address, client, stripe, task, steer, pay, cancel, deliver, books, assertBooks, listed };
}

// The library resends once after a broken connection, so those faults come in pairs.
for (const faults of [[], ["lost", "lost"], ["unsent", "unsent"], ["lost", "429"], ["401"], ["500-acted"]]) {
  test(`a hold, a capture, a rise and a refund are each made once, through ${faults.join(" and ") || "no fault"}`, async (t) => {
    const { steer, pay, cancel, deliver, assertBooks, listed } = await open(t);
    const calls = [
      [{ purpose: "hold", amount: 500, ...card }, 0, 500],
      [{ purpose: "capture", amount: 300, releasesRest: true }, 300, 0],
      [{ purpose: "add", key: "upgrade", amount: 150 }, 450, 0],
      [{ purpose: "refund", key: "return-1", amount: 80 }, 370, 0],
    ] as const;
    let token = "";
    for (const [terms, paid, held] of calls) {
      await steer("settings", { faults });
      token = await pay(terms.purpose, terms);
      await assertBooks(paid, held);
    }
    await cancel(token);
    await deliver();
    await assertBooks(0, 0);
    assert.deepEqual(await listed(), []);
  });
}

/** A small generator of numbers below n, so that a failure's seed repeats it. */
function seeded(seed: number): (n: number) => number {
  return (n) => Math.floor(((seed = (Math.imul(seed, 1_664_525) + 1_013_904_223) >>> 0) / 2 ** 32) * n);
}

const FIRST_SEED = Number(process.env.FIRST_SEED ?? 0);
for (let seed = FIRST_SEED; seed < FIRST_SEED + Number(process.env.SEEDS ?? 6); seed++) {
  test(`after random calls, faults and acts by hand, the entries match Stripe's books (seed ${seed})`, async (t) => {
    const { client, steer, pay, cancel, deliver, books, listed } = await open(t);
    const random = seeded(seed * 7_919);
    const pick = <T>(...choices: T[]) => choices[random(choices.length)] as T;
    const token = await pay("open", { purpose: pick("hold", "charge"), amount: 500, ...card });
    const byHand = (act: () => Promise<unknown>) => steer("settings", { faults: [] }).then(act).catch(() => "Stripe refuses");
    const acts = [
      (step: string) => pay(step, { purpose: "capture", amount: pick(300, 500), releasesRest: true }),
      (step: string) => pay(step, { purpose: "refund", key: pick("a", "b", "c"), amount: pick(40, 80) }),
      (step: string) => pay(step, { purpose: "add", key: pick("a", "b"), amount: pick(100, -60) }),
      (step: string) => pick<() => Promise<unknown>>(() => pay(step, { purpose: "release" }), () => cancel(token), deliver)(),
      () => byHand(() => client.refunds.create({ payment_intent: "pi_1", amount: 25 })),
      () => byHand(pick<() => Promise<unknown>>(() => client.paymentIntents.capture("pi_1", { amount_to_capture: 200 }), () => steer("lapse/pi_1"))),
      async () => (await steer("books")).refunds.length > 0 && steer("refund_status/re_1", { status: "failed" }),
      deliver,
    ];
    for (let i = 0; i < 10; i++) {
      await steer("settings", { faults: pick([], [], ["lost", "lost"], ["unsent", "unsent"], ["429"]) });
      await pick(...acts)(`step-${i}`).catch((error: unknown) => assert.ok(error instanceof LedgerError && error.code !== "internal", String(error)));
    }
    await deliver();
    const { atStripe, inLedger } = await books();
    if ((await listed()).length === 0) assert.deepEqual(inLedger, atStripe);
    else if (String(inLedger) !== String(atStripe)) t.diagnostic(`listed as ${(await listed()).join()}, with ${String(inLedger)} for ${String(atStripe)}`);
  });
}

test("a decline frees the slot, also if its answer is lost, and what Stripe cannot do is not sent", async (t) => {
  const { steer, pay, assertBooks } = await open(t);
  for (const [method, faults] of [["pm_card_chargeDeclined", []], ["pm_card_chargeDeclined", ["lost", "lost"]], ["pm_used", []]] as const) {
    await steer("settings", { faults });
    await assert.rejects(pay("pay", { purpose: "hold", amount: 500, ...card, request: { payment_method: method } }), { code: "not_performed" });
  }
  await assert.rejects(pay("pay", { amount: 500, ...card }), { code: "conflict", message: /purpose/ });
  await pay("pay", { purpose: "hold", amount: 500, ...card });
  await assert.rejects(pay("capture", { purpose: "capture", amount: 300 }), { code: "invalid", message: /releasesRest/ });
  await pay("release", { purpose: "release" });
  await assertBooks(0, 0);
});

test("webhooks record a capture and a refund by hand, and a refund that fails is made anew", async (t) => {
  const { client, stripe, steer, pay, deliver, assertBooks, listed } = await open(t);
  await pay("hold", { purpose: "hold", amount: 500, ...card });
  await client.paymentIntents.capture("pi_1", { amount_to_capture: 300 });
  await deliver();
  await client.refunds.create({ payment_intent: "pi_1", amount: 20 });
  await deliver();
  await assertBooks(280, 0);

  const refund = { purpose: "refund", key: "return-1", amount: 80 } as const;
  await pay("refund", refund);
  await steer("refund_status/re_2", { status: "failed" });
  await deliver();
  await assertBooks(280, 0);
  assert.deepEqual(await listed(), ["part_failed"]);
  await pay("refund-again", refund);
  await deliver();
  await assertBooks(200, 0);
  assert.deepEqual(await listed(), []);
  await assert.rejects(stripe.webhook(ledger, "{}", "t=1,v1=00", SECRET), /signature/);
});

test("a hold that has lapsed is not captured, whether or not its webhook has come", async (t) => {
  const { steer, pay, deliver, assertBooks } = await open(t);
  await pay("hold", { purpose: "hold", amount: 500, ...card });
  await steer("lapse/pi_1");
  const capture = () => pay("capture", { purpose: "capture", amount: 500 });
  await assert.rejects(capture(), { code: "not_performed" });
  await deliver();
  await assert.rejects(capture(), { code: "unmet" });
  await assertBooks(0, 0);
});

test("a cancellation whose refund fails is listed, and can be tried again", async (t) => {
  const { task, steer, pay, cancel, deliver, assertBooks, listed } = await open(t);
  const charge = await pay("pay", { purpose: "charge", amount: 500, ...card });
  await cancel(charge);
  await steer("refund_status/re_1", { status: "failed" });
  await deliver();
  await assertBooks(500, 0);
  assert.equal((await ledger.getTask(task)).open[0]?.state, "duplicate");
  await ledger.run({ task, step: "cancel-again" }, (attempt) => attempt.cancel(charge).then(() => undefined));
  await deliver();
  await assertBooks(0, 0);
  assert.deepEqual(await listed(), []);
});

test("once a key may be forgotten, a check only searches", async (t) => {
  const { steer, pay, assertBooks } = await open(t, 2);
  await steer("settings", { key_life: 0, faults: ["500-acted"] });
  await pay("pay", { purpose: "charge", amount: 500, ...card });
  await assertBooks(500, 0);
});

test("intentledger-serve settles a call whose worker has gone", async (t) => {
  const { address, stripe, task, assertBooks } = await open(t);
  await using worker = new Ledger({ addrs: cluster.addrs });
  const call = (grant: Grant) => stripe.send(grant).then(() => Promise.reject(new Error("the answer was lost")));
  const charge = { intent: { kind: "payment" }, provider: stripe.name, purpose: "charge", amount: 500, ...card, call } as const;
  await assert.rejects(worker.run({ task, step: "pay", patienceMs: 0 }, (attempt) => attempt.perform(charge)), { code: "unresolved" });

  const sdk = join(checkout, "sdk/typescript");
  const file = join(sdk, "build", `${stripe.name}.js`);
  writeFileSync(file, `import Stripe from "stripe"; import { StripeProvider } from "intentledger/stripe";
    export const cards = new StripeProvider(new Stripe("sk_test_local", ${JSON.stringify(address)}), { name: "${stripe.name}" });`);
  const server = spawn(process.execPath, [join(sdk, "dist/serve.js"), file], { env: { ...process.env, INTENTLEDGER_ADDR: cluster.addrs.join() } });
  t.after(() => server.kill("SIGKILL"));
  await eventually(async () => (await ledger.getTask(task)).open[0]?.state === "found");
  await ledger.run({ task, step: "pay" }, (attempt) => attempt.perform(charge).then(() => undefined));
  await assertBooks(500, 0);
  server.kill("SIGTERM");
  assert.deepEqual(await once(server, "exit"), [0, null]);
});

for (const [currency, atStripe] of [["isk", 4_000_000], ["ugx", 4_000_000], ["mga", 400]] as const) {
  test(`${currency} is converted to Stripe's units and back`, async (t) => {
    const { client, task, steer, pay, deliver } = await open(t);
    await pay("hold", { purpose: "hold", amount: 50_000, ...card, currency });
    await pay("capture", { purpose: "capture", amount: 40_000, releasesRest: true });
    await pay("refund", { purpose: "refund", key: "return-1", amount: 10_000 });
    await client.refunds.create({ payment_intent: "pi_1", amount: atStripe / 4 });
    await deliver();
    const { payments, refunds } = await steer("books");
    assert.deepEqual([payments[0]?.amount_received, refunds[0]?.amount], [atStripe, atStripe / 4]);
    assert.deepEqual((await ledger.entries(task)).map((entry) => entry.paid), [0, 40_000, -10_000, -10_000]);
  });
}

test("the events of an observed charge are recorded", async (t) => {
  const { client, stripe, task, deliver, assertBooks } = await open(t);
  const observer = new Ledger({ addrs: cluster.addrs, observeOnly: true });
  t.after(() => observer.close());
  await observer.run({ task, step: "pay" }, async (attempt) => {
    await attempt.perform({ intent: { kind: "payment" }, provider: stripe, call: stripe.send, purpose: "charge", amount: 300, ...card });
  });
  await eventually(async () => (await ledger.entries(task)).length > 0);
  await client.refunds.create({ payment_intent: "pi_1", amount: 80 });
  await deliver();
  await assertBooks(220, 0);
});

test("a declined payment cannot be confirmed later", async (t) => {
  const { steer, pay, assertBooks } = await open(t);
  await assert.rejects(pay("pay", { purpose: "charge", amount: 300, ...card, request: { payment_method: "pm_card_chargeDeclined" } }), /card_declined/);
  await steer("confirm/pi_1");
  await assertBooks(0, 0);
});

test("a hold that was captured by hand is not released", async (t) => {
  const { client, pay, deliver, assertBooks } = await open(t);
  await pay("hold", { purpose: "hold", amount: 500, ...card });
  await client.paymentIntents.capture("pi_1", { amount_to_capture: 300 });
  await assert.rejects(pay("release", { purpose: "release" }), /captured/);
  await deliver();
  await assertBooks(300, 0);
});

test("a hold that is abandoned by hand ends", async (t) => {
  const { client, pay, deliver, assertBooks } = await open(t);
  await pay("hold", { purpose: "hold", amount: 500, ...card });
  await client.paymentIntents.cancel("pi_1", { cancellation_reason: "abandoned" });
  await deliver();
  await assertBooks(0, 0);
});

test("an addition is paid, and has no second fee", async (t) => {
  const { steer, pay, assertBooks } = await open(t);
  await pay("hold", { purpose: "hold", amount: 500, ...card, request: { ...card.request, capture_method: "manual", application_fee_amount: 45 } });
  await pay("capture", { purpose: "capture", amount: 300, releasesRest: true });
  await pay("night", { purpose: "add", key: "night", amount: 100 });
  await assertBooks(400, 0);
  assert.deepEqual((await steer("books")).payments.map((payment) => payment.application_fee_amount), [45, 0]);
});

test("a mistaken charge is refused, and holds up no other", async (t) => {
  const { pay, assertBooks } = await open(t);
  const charge = { purpose: "charge", ...card } as const;
  await assert.rejects(pay("pay", { ...charge, request: { ...card.request, amount: 300 } }), /no amount/);
  await assert.rejects(pay("pay", { ...charge, amount: 300, request: { ...card.request, metadata: { note: "x".repeat(501) } } }), /metadata/);
  await assert.rejects(pay("pay", { ...charge, amount: 300, currency: "euro" }), /refused the request/);
  await assert.rejects(pay("pay", { ...charge, amount: 30_050, currency: "mga" }), /whole MGA/);
  await pay("pay", { ...charge, amount: 300 });
  await assertBooks(300, 0);
});

test("a failed cancellation that support has made good revives nothing", async (t) => {
  const { client, steer, pay, cancel, deliver, assertBooks } = await open(t);
  await cancel(await pay("pay", { purpose: "charge", amount: 300, ...card }));
  await steer("refund_status/re_1", { status: "failed" });
  await client.refunds.create({ payment_intent: "pi_1" });
  await deliver();
  await assertBooks(0, 0);
});

test("half a cancellation counts a lost dispute", async (t) => {
  const { task, steer, pay, cancel, deliver } = await open(t);
  const charge = await pay("pay", { purpose: "charge", amount: 300, ...card });
  await pay("night", { purpose: "add", key: "night", amount: 100 });
  await steer("lose_dispute/pi_2");
  await deliver();
  await cancel(charge);
  assert.equal((await ledger.entries(task)).reduce((sum, entry) => sum + entry.paid, 0), 0);
});

test("a lost dispute is recorded", async (t) => {
  const { task, steer, pay, deliver } = await open(t);
  await pay("pay", { purpose: "charge", amount: 300, ...card });
  await steer("lose_dispute/pi_1");
  await deliver();
  assert.deepEqual((await ledger.entries(task)).map((entry) => entry.paid), [300, -300]);
});
