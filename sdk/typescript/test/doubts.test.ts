// Where the SDK cannot tell what its caller meant, or the caller was not told, no step is done.
import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { test } from "node:test";
import { type Attempt, type Basis, type Claim, Declined, type Grant, idempotentCheck, json, Ledger, type LedgerError, lookupCheck } from "intentledger";
import { eventually } from "./cluster.js";
import { charging, fixture } from "./hotel.js";

const { cluster, ledger, trip } = await fixture();
const soldOut = () => Promise.reject(new Declined("sold out"));

test("a failure that the work catches does not finish the step, unless that is allowed", async () => {
  const { step, stay } = await trip();
  const apologize = (attempt: Attempt) => attempt.perform({ ...stay, call: soldOut }).then(() => "booked", () => "sorry");
  await assert.rejects(ledger.run(step, apologize), (error: LedgerError) => error.code === "unmet" && error.missing?.kind === "lodging" && String(error.cause).includes("sold out"));
  await assert.rejects(ledger.run(step, (attempt) => attempt.perform({ ...stay, amount: 1.5 }).catch(() => "sorry")), { code: "unmet" });
  assert.equal(await ledger.run({ ...step, allowUndone: true }, apologize), "sorry");
});

test("a second choice makes a failure good, and so does what a refusal has shown to stand", async () => {
  const { step, stay } = await trip();
  await ledger.run(step, (attempt) => attempt.perform({ ...stay, request: "harbour", call: soldOut }).catch(() => attempt.perform({ ...stay, request: "station" })));
  const settle = (attempt: Attempt) => attempt.perform({ ...stay, request: "park" }).catch((error: unknown) => (error as LedgerError).claims[0]?.receipt);
  await assert.rejects(ledger.run({ ...step, step: "strict", allowUndone: false }, settle), { code: "unmet" });
  assert.equal(await ledger.run({ ...step, step: "again" }, settle), "room-1");
});

test("a retry whose first choice fails again finishes on the swap that it had made, and not on another step's room", async () => {
  const { step, stay } = await trip();
  await ledger.run(step, (attempt) => attempt.perform({ ...stay, request: "harbour" }).then(() => "booked"));
  const move = (second: string, then: () => string) =>
    ledger.run({ ...step, step: "move" }, (attempt) => {
      const swap = { ...stay, ifDiffers: "swap" } as const;
      return attempt.perform({ ...swap, request: "full", call: soldOut }).catch(() => attempt.perform({ ...swap, request: second })).then(then);
    });
  await assert.rejects(move("harbour", () => "moved"), { code: "unmet" });
  await assert.rejects(move("station", () => assert.fail("a crash")), /a crash/);
  assert.equal(await move("station", () => "moved"), "moved");
});

test("a step of thousands of calls finishes once its one failure is made good", async () => {
  const { step, stay } = await trip();
  await ledger.run(step, async (attempt) => {
    const guest = (n: number) => ({ ...stay, intent: { kind: "lodging", subject: `guest-${n}` } });
    await assert.rejects(attempt.perform({ ...guest(0), call: soldOut }));
    for (let from = 1; from < 2_100; from += 100) await Promise.all(Array.from({ length: 100 }, (_, i) => attempt.perform(guest(from + i))));
    await assert.rejects(attempt.finish(), { code: "unmet", missing: guest(0).intent });
    await attempt.perform(guest(0));
  });
});

test("an agent that runs its tools in an earlier attempt finishes no later step", async () => {
  const { hotel, step, stay } = await trip();
  const book = ledger.protect({ ...stay, request: (name: string) => name, call: (_: string, grant) => hotel.book(grant) });
  let inFirstAttempt = AsyncLocalStorage.snapshot();
  await ledger.run(step, () => void (inFirstAttempt = AsyncLocalStorage.snapshot()));
  await assert.rejects(ledger.run({ ...step, step: "later" }, () => inFirstAttempt(book, "harbour").catch(() => "sorry")), { code: "unmet" });
});

test("such a stray call is made good by no other, and also stops another task's step unless that says what it requires", async () => {
  const { hotel, step, stay } = await trip();
  const pay = ledger.protect({ ...charging, name: "pay", provider: hotel, amount: 300, call: (_: string, grant) => hotel.book(grant) });
  let inFirstAttempt = AsyncLocalStorage.snapshot();
  await ledger.run(step, () => void (inFirstAttempt = AsyncLocalStorage.snapshot()));
  const work = (attempt: Attempt) => inFirstAttempt(pay, "visa").catch(() => attempt.perform(stay)).then(() => "booked");
  const other = { ...step, task: `${step.task}-other` };
  for (const later of [{ ...step, step: "later" }, other]) await assert.rejects(ledger.run(later, work), { code: "unmet", message: /whose attempt is over/ });
  assert.equal(await ledger.run({ ...other, requires: [stay.intent] }, work), "booked");
});

test("a failed step's straggler stops only those steps of other tasks that make no call of their own", async () => {
  const { hotel, step, stay } = await trip();
  const book = ledger.protect({ ...stay, request: (name: string) => name, call: (_: string, grant) => hotel.book(grant) });
  let inFailedAttempt = AsyncLocalStorage.snapshot();
  await assert.rejects(ledger.run(step, () => ((inFailedAttempt = AsyncLocalStorage.snapshot()), assert.fail("a crash"))), /a crash/);
  const [other, straggle] = [{ ...step, task: `${step.task}-other` }, () => inFailedAttempt(book, "harbour").catch(() => "sorry")];
  await assert.rejects(ledger.run(other, straggle), { code: "unmet", message: /whose attempt is over/ });
  assert.equal(await ledger.run(other, () => straggle().then(() => book("station"))), "room-1");
});

test("a finished step of one call hands its receipt to no other call that is priced from its needs", async () => {
  const { hotel, step, stay } = await trip();
  await ledger.perform({ ...step, step: "book" }, { ...stay, purpose: "book", currency: "usd", amount: 300 });
  const pay = ledger.protect({ ...charging, name: "pay", provider: hotel, needs: [stay.intent], amount: (_: string, { total }) => total, call: (_: string, grant) => hotel.book(grant) });
  assert.deepEqual([await ledger.call(step, pay, "visa"), await ledger.call(step, pay, "visa")], ["room-2", "room-2"]);
  await assert.rejects(ledger.call(step, pay, "amex"), { code: "differs" });

  const mail = (subject: string, job: object = { input: "confirm" }) => ledger.perform({ ...step, step: "mail", ...job }, { ...stay, intent: { kind: "mail", subject }, needs: [stay.intent], request: ({ total }: Basis) => total });
  await assert.rejects(mail("ann", {}), { code: "conflict", message: /give the step an input/ });
  assert.deepEqual([await mail("ann"), await mail("ann")], ["room-3", "room-3"]);
  await assert.rejects(mail("bob"), { code: "differs" });
});

test("a finished step of one call hands its receipt to no call with bad arguments", async () => {
  const { step, stay } = await trip();
  await ledger.perform(step, stay);
  await assert.rejects(ledger.perform(step, { ...stay, inLoop: true }), { code: "invalid" });
  await assert.rejects(ledger.perform(step, { ...stay, intent: { kind: "lodging" }, exclusive: true }), { code: "invalid" }); // Only the ledger refuses this one.
});

test("a step of one call needs an input if its tool is wrapped", async () => {
  const { hotel, step, stay } = await trip();
  const book = ledger.protect({ ...stay, request: (name: string) => name, call: (_: string, grant) => hotel.book(grant) });
  const wrapped = (name: string) => book(name.trim());
  await assert.rejects(ledger.call(step, wrapped, "harbour"), { code: "invalid", message: /give the step an input/ });
  assert.equal(await ledger.call({ ...step, input: "harbour" }, wrapped, "harbour"), "room-1");
});

test("a call that does not say what it books is refused before it is sent, also by an observer", async () => {
  const { hotel, step, stay } = await trip();
  await using observer = new Ledger({ addrs: cluster.addrs, observeOnly: true, warn: () => undefined });
  const refused = { code: "invalid", message: /give the call a request/ };
  for (const client of [ledger, observer]) {
    for (const request of [undefined, null, () => undefined]) await assert.rejects(client.perform(step, { ...stay, request }), refused);
    await assert.rejects(client.run(step, (attempt) => attempt.performAll({ provider: hotel, effects: [{ intent: stay.intent, request: undefined }], call: () => ["room"] })), refused);
    assert.throws(() => client.protect({ intent: stay.intent, provider: hotel, call: (_: string, grant) => hotel.book(grant) }), { code: "invalid", message: /give the tool a name/ });
  }
  assert.equal(hotel.calls, 0);
});

test("two tools that differ only in a closure are told apart by their names or their requests", async () => {
  for (const saying of [(name: string) => ({ name }), (where: string) => ({ request: (flight: string) => [flight, where] })]) {
    const { hotel, step, stay } = await trip();
    const seat = (where: string) => ledger.protect({ intent: stay.intent, provider: hotel, ...saying(where), call: async (_: string, grant) => `${await hotel.book(grant)} ${where}` });
    await assert.rejects(ledger.run(step, () => seat("window")("LX1").then(() => seat("aisle")("LX1"))), { code: "differs" });
    assert.equal(await ledger.run(step, () => seat("window")("LX1")), "room-1 window");
  }
});

test("a request that keeps data in a WeakMap or a closure is refused", async () => {
  const numbers = new WeakMap<object, string>();
  class Card {
    brand = "visa";
    get number() {
      return numbers.get(this);
    }
  }
  const card = new Card();
  numbers.set(card, "4242");
  const { step, stay } = await trip();
  for (const request of [card, { card: { number: () => "4242" } }, { card: { brand: "visa", number: () => "4242" } }]) {
    await assert.rejects(ledger.run(step, (attempt) => attempt.perform({ ...stay, request })), { code: "invalid", message: /private fields/ });
  }
});

for (const needsToken of [undefined, true]) {
  for (const error of [new Error("502 Bad Gateway"), new TypeError("reading 'id' of undefined"), new Declined("no")]) {
    const waits = !needsToken && !(error instanceof Declined);
    test(`at a provider that ${needsToken ? "needs" : "may not need"} the token, a call that throws "${error.message}" with it unread ${waits ? "waits for a person" : "is free"}`, async () => {
      const { step, stay } = await trip();
      const provider = { name: `shop-${step.task}`, check: lookupCheck(() => []), lateCallBoundMs: 50, needsToken };
      await ledger.setProvider(provider);
      const failing = ledger.run({ ...step, patienceMs: 3000 }, (attempt) => attempt.perform({ ...stay, provider, call: () => Promise.reject(error) }));
      await assert.rejects(failing, waits ? { parked: true } : { message: new RegExp(error.message) });
      assert.equal((await ledger.getTask(step.task)).open.length, Number(waits));
    });
  }
}

test("an instance of a class is a request only if it has a toJSON", async () => {
  const numbers = new WeakMap<object, string>();
  class Card {
    brand = "visa";
  }
  class ShownCard extends Card {
    toJSON() {
      return { brand: this.brand, number: numbers.get(this) };
    }
  }
  const [hidden, shown] = [new Card(), new ShownCard()];
  for (const card of [hidden, shown]) numbers.set(card, "4242");
  const { step, stay } = await trip();
  await assert.rejects(ledger.perform(step, { ...stay, request: { cards: [hidden] } }), { code: "invalid", message: /Card may have private fields.*toJSON/ });
  await ledger.perform(step, { ...stay, request: [shown, new Date(0)] });
  assert.deepEqual((await ledger.standing(step.task)).effects[0]?.request, [{ brand: "visa", number: "4242" }, "1970-01-01T00:00:00.000Z"]);
});

test("a fraction that no number holds keeps its digits, and no check repeats its call", async () => {
  const long = "0.123456789012345678901";
  assert.deepEqual(json.decode(Buffer.from(`[${long},0.10000000000000001,0.30000000000000004,1.50000000000000000000]`)), [long, 0.1, 0.1 + 0.2, 1.5]);
  const { step } = await trip();
  const asked: string[] = [];
  const check = idempotentCheck({ keyLifetimeMs: 3_600_000, repeat: () => asked.push("repeat"), search: () => (asked.push("search"), []) });
  const exchange = { name: `exchange-${step.task}`, check };
  await ledger.setProvider(exchange);
  await using other = new Ledger({ addrs: cluster.addrs, codec: { ...json, encode: () => Buffer.from(`{"ether":${long}}`) } });
  const call = async ({ readToken }: Grant) => Promise.reject(new Error(`${await readToken()} timed out`));
  await assert.rejects(other.run({ ...step, patienceMs: 0 }, (attempt) => attempt.perform({ intent: { kind: "transfer" }, provider: exchange.name, request: 1, call })), { code: "unresolved" });
  const worker = ledger.serve(exchange);
  await eventually(() => asked.length > 0);
  await worker.stop();
  assert.equal(asked[0], "search");
});

test("a cancel gets the receipt of every part, however large they are together", async () => {
  const { hotel, step, stay } = await trip();
  const nights = new Set<number>();
  const cancel = (claim: Claim) => {
    for (const { receipt } of [...claim.amended, claim]) nights.delete((receipt as { night: number } | undefined)?.night ?? NaN);
    return { outcome: "cancelled" } as const;
  };
  Object.assign(hotel, { cancel });
  let token: string | undefined;
  for (let night = 0; night < 11; night++) {
    const call = async ({ readToken }: Grant) => (await readToken(), nights.add(night), { night, voucher: "x".repeat(200_000) });
    token = await ledger.run({ ...step, step: `night-${night}` }, async (attempt) => (await attempt.perform({ ...stay, request: night, amends: token, call })).claim.token);
  }
  await ledger.run({ ...step, step: "cancel" }, (attempt) => attempt.cancel(token ?? "").then(() => undefined));
  assert.deepEqual([...nights], []);
});

test("a search that cannot find a call which omitted its token frees nothing", async () => {
  const { step } = await trip();
  let [charges, searches] = [0, 0];
  const shop = { name: `shop-${step.task}`, lateCallBoundMs: 1, check: lookupCheck(() => (searches++, [])) };
  await ledger.setProvider(shop);
  const call = () => (charges++, Promise.reject(new TypeError("fetch failed", { cause: Object.assign(new Error("other side closed"), { code: "UND_ERR_SOCKET" }) })));
  const pay = () => ledger.run({ ...step, patienceMs: 0 }, (attempt) => attempt.perform({ ...charging, request: "card", provider: shop, call }));
  await assert.rejects(pay(), { code: "unresolved" });
  await eventually(async () => searches > 2 || (await ledger.getTask(step.task)).open.length === 0);
  await assert.rejects(pay(), { code: "unresolved" });
  assert.equal(charges, 1);

  const warnings: string[] = [];
  await using observer = new Ledger({ addrs: cluster.addrs, observeOnly: true, warn: (warning) => warnings.push(warning) });
  await observer.run({ ...step, task: `${step.task}-observed` }, (attempt) => attempt.perform({ ...charging, request: "card", provider: shop.name, call: () => "paid" }));
  assert.match(warnings.join(), /without its token/);
  await eventually(() => observer.observed.granted === 1);
  assert.deepEqual(observer.observed, { granted: 1 });
});

test("a batch gets no token if the price of any item passes its budget", async () => {
  const { step, stay } = await trip();
  await ledger.setTask(step.task, { budgets: { trip: 500 } });
  const effects = ["ann", "bob"].map((subject) => ({ intent: { kind: "flight", subject }, request: subject, amount: 200, budget: "trip" }));
  const sent: string[] = [];
  const call = async (grants: Grant[]) => {
    grants.forEach((grant, i) => grant.charged(i === 0 ? 900 : 200));
    for (const grant of grants) sent.push(await grant.readToken());
    return sent;
  };
  await assert.rejects(ledger.run(step, async (attempt) => (await attempt.performAll({ provider: stay.provider, effects, call })).length));
  assert.deepEqual(sent, []);
});

for (const catches of [false, true]) {
  test(`a batch that prices and sends its items one at a time stays within its budget${catches ? ", and goes on" : ""}`, async () => {
    const { hotel, step } = await trip();
    await ledger.setTask(step.task, { budgets: { trip: 700 } });
    const effects = ["ann", "bob", "eve"].map((subject) => ({ intent: { kind: "flight", subject }, request: subject, amount: 200, budget: "trip" }));
    const call = async (grants: Grant[]) => {
      const outcomes = [];
      for (const grant of grants) {
        grant.charged(grant.request === "bob" ? 900 : 210);
        outcomes.push(await hotel.book(grant).catch((error: unknown) => (catches ? (error as Error) : Promise.reject(error as Error))));
      }
      return outcomes;
    };
    const ends = await ledger.run({ ...step, allowUndone: true }, async (attempt) => (await attempt.performAll({ provider: hotel, effects, call })).map((end) => (end.status === "fulfilled" ? "made" : (end.reason as LedgerError).code)));
    assert.deepEqual([ends, (await ledger.standing(step.task)).totals.flight], catches ? [["made", "over_budget", "made"], 420] : [["made", "over_budget", "not_performed"], 210]);
  });
}

test("a batch goes on if its first item passes its budget", async () => {
  const { hotel, step } = await trip();
  await ledger.setTask(step.task, { budgets: { trip: 700 } });
  const effects = ["bob", "ann"].map((subject) => ({ intent: { kind: "flight", subject }, request: subject, amount: 200, budget: "trip" }));
  const call = async (grants: Grant[]) => {
    const outcomes = [];
    for (const grant of grants) {
      grant.charged(grant.request === "bob" ? 900 : 210);
      outcomes.push(await hotel.book(grant).catch((error: unknown) => error as Error));
    }
    return outcomes;
  };
  const ends = await ledger.run({ ...step, allowUndone: true }, async (attempt) => (await attempt.performAll({ provider: hotel, effects, call })).map(({ status }) => status));
  assert.deepEqual([ends, (await ledger.standing(step.task)).totals.flight], [["rejected", "fulfilled"], 210]);
});

test("what a batch was charged under one token is recorded, even past its budget", async () => {
  const { hotel, step } = await trip();
  await ledger.setTask(step.task, { budgets: { trip: 500 } });
  const provider = { name: hotel.name, kind: "fencing", check: () => ({ outcome: "exists", receipt: "seat" }) as const } as const;
  const effects = ["ann", "bob"].map((subject) => ({ intent: { kind: "flight", subject }, request: subject, amount: 200, budget: "trip" }));
  const call = async ([ann, bob]: Grant[]) => {
    await ann?.readToken();
    bob?.charged(900);
    throw new Error("the rest of the answer is lost");
  };
  await ledger.run(step, async (attempt) => (await attempt.performAll({ provider, effects, call })).length);
  assert.equal((await ledger.standing(step.task)).totals.flight, 1_100);
});

test("a batch goes if its prices fit its budget only together", async () => {
  const { step, stay } = await trip();
  await ledger.setTask(step.task, { budgets: { trip: 500 } });
  const effects = ["ann", "bob"].map((subject) => ({ intent: { kind: "flight", subject }, request: subject, amount: 200, budget: "trip" }));
  const call = (grants: Grant[]) => {
    grants.forEach((grant, i) => grant.charged(i === 0 ? 400 : 50));
    return Promise.all(grants.map((grant) => grant.readToken()));
  };
  await ledger.run(step, async (attempt) => (await attempt.performAll({ provider: stay.provider, effects, call })).length);
  assert.equal((await ledger.standing(step.task)).totals.flight, 450);
});
