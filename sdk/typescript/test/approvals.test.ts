// What a yes may pay, and what makes a failure good. The providers' books are the judge.
import assert from "node:assert/strict";
import { test } from "node:test";
import { tool } from "ai";
import { type Attempt, Declined, type Effect, type Grant, Ledger } from "intentledger";
import { z } from "zod";
import { answering, cluster, harbour, ledger, pay, request, suites, trip, yes } from "./agency.js";
import { charging } from "./hotel.js";
import type { Call } from "./model.js";

const [room, payment] = [{ kind: "lodging" }, { kind: "payment" }];
const toolApproval = { charge: "user-approval" };
const charge: Call = ["charge", {}];
const inputSchema = z.object({});
const decline = () => Promise.reject(new Declined("no"));

for (const { it } of suites) {
  for (const shape of ["plain", "priced from needs", "wrapped"]) {
    for (const change of ["nothing", "fee", "room"]) {
      it(`a yes to a ${shape} charge pays what was asked, after a change of ${change}`, async ({ hotel, bank, step, run }) => {
        let [price, fee] = [300, 10];
        const charged: number[] = [];
        const book = () => ledger.run({ ...step, step: `book ${price}` }, async (a) => (await a.perform({ intent: room, provider: hotel, purpose: "book", currency: "usd", request: price, amount: price, ifDiffers: "swap", call: hotel.book })).receipt);
        const call = (_: object, grant: Grant) => (charged.push(grant.amount), bank.book(grant));
        const own = ledger.protect({ ...charging, name: "charge", provider: bank, needs: [room], amount: (_: object, basis) => fee + (shape === "priced from needs" ? basis.total : price), call });
        const options = { toolApproval, tools: { charge: tool({ inputSchema, execute: shape === "wrapped" ? (input) => own(input) : own }) } };
        await book();
        let messages = answering(await run([[charge]], options), yes);
        if (change === "fee") fee = 600;
        if (change === "room") price = 900;
        await book();
        if (change !== "nothing" || shape === "wrapped") {
          messages = answering(await run([[charge]], { ...options, messages }), yes, messages);
          assert.deepEqual(charged, []);
        }
        assert.deepEqual([(await run(["paid"], { ...options, messages })).result, charged], ["paid", [price + fee]]);
      });
    }
  }

  it("a room and its charge with a fee need one yes", async ({ step, tools, run }) => {
    const options = { toolApproval, tools: tools({ purpose: "book", currency: "usd", amount: 300 }, { needs: [room], amount: (_, { total }) => total + 9 }) };
    await run(["paid"], { ...options, messages: answering(await run([[harbour, pay]], options), yes) });
    assert.equal((await ledger.standing(step.task)).totals.payment, 309);
  });

  it("a closure pays the amount in its arguments on one yes, but not after a no", async ({ bank, tools, run }) => {
    const own = tools().charge;
    const options = { toolApproval, tools: { charge: { ...own, execute: (...given: Parameters<typeof own.execute>) => own.execute(...given) } } };
    const [paused, requires] = [await run([[pay]], options), [payment]];
    for (const answer of [false, true]) await assert.rejects(run(["done"], { ...options, messages: answering(paused, () => answer) }, { requires }), { code: "unmet" });
    assert.equal(bank.calls, 0);
    await run(["paid"], { ...options, messages: answering(await run([[pay]], options), yes) });
    assert.equal(bank.calls, 1);
  });

  it("a charge waits for the answer to a tool without execute", async ({ bank, tools, run }) => {
    const { paused } = await run([[["confirm", {}], pay]], { tools: { ...tools(), confirm: tool({ inputSchema }) } });
    assert.deepEqual([paused, bank.calls], [true, 0]);
  });

  it("a second delivery does not finish over a call that waits", async ({ bank, run }) => {
    const paused = await run([[pay]], { toolApproval });
    await assert.rejects(run(["hello"], { messages: [request] }, { requires: [] }), { code: "unmet" });
    await run(["paid"], { toolApproval, messages: answering(paused, yes) });
    assert.equal(bank.calls, 1);
  });
}

test("a stay in June does not make good a refund for May", async () => {
  const { step, stay } = await trip();
  const during = (from: number) => ({ ...stay, intent: { ...room, span: { from, to: from + 3 } }, currency: "usd", amount: 80 });
  const work = async (a: Attempt) => {
    await a.perform({ ...during(5), purpose: "book" });
    await assert.rejects(a.perform({ ...during(5), purpose: "refund", key: "noise", call: decline }), { code: "not_performed" });
    await a.perform({ ...during(36), purpose: "book" });
  };
  await assert.rejects(ledger.run(step, work), { code: "unmet" });
});

test("a hold does not make a declined charge good", async () => {
  const { step, stay } = await trip();
  const work = async (a: Attempt) => {
    await assert.rejects(a.perform({ ...stay, ...charging, amount: 300, call: decline }), { code: "not_performed" });
    await a.perform({ ...stay, ...charging, purpose: "hold", amount: 1 });
  };
  await assert.rejects(ledger.run(step, work), { code: "unmet" });
});

test("a step of one call books once if its provider is served while its Begin is out", async () => {
  const { hotel, step } = await trip();
  const worker = new Ledger({ addrs: cluster.addrs });
  const call = (grant: Grant) => hotel.book(grant).then(() => Promise.reject(new Error("the reply is lost")));
  const booked = worker.perform(step, { intent: room, provider: hotel.name, request: "a room", call });
  worker.serve(hotel);
  assert.equal(await booked.finally(() => worker.close()), "room-1");
});

for (const [does, isBelieved] of [["only logs its claim", false], ["posts its parts", true]] as const) {
  test(`a cancel that ${does} is ${isBelieved ? "" : "not "}believed`, async (t) => {
    const { step } = await trip();
    const [worker, sent] = [new Ledger({ addrs: cluster.addrs }), [] as string[]];
    t.after(() => worker.close());
    const cancel = (claim: { amended: unknown }) => (sent.push(JSON.stringify(isBelieved ? { amended: claim.amended } : { ...claim })), { outcome: "cancelled" as const });
    const provider = { name: `logger-${step.task}`, cancel };
    await worker.setProvider(provider);
    worker.serve(provider);
    await worker.run(step, async (a) => {
      const part = { ...charging, provider, request: "card", amount: 100, call: async (grant: Grant) => await grant.readToken() };
      await a.perform({ ...part, purpose: "charge" });
      const cancelled = a.cancel((await a.perform({ ...part, purpose: "add", key: "night" })).claim.token);
      await (isBelieved ? cancelled : assert.rejects(cancelled, { code: "kept" }));
    });
    assert.match(sent.join(), /"amended":\[\{/);
  });
}

test("a repeated charge makes no refused refund good, but a corrected refund does", async () => {
  const { step, stay } = await trip();
  const sale = { ...stay, ...charging, amount: 300 } as const;
  const work = (corrects: boolean) => async (a: Attempt) => {
    await a.perform(sale);
    await assert.rejects(a.perform({ ...sale, purpose: "refund", key: "too much", amount: 400 }), { code: "conflict" });
    await a.perform(corrects ? { ...sale, purpose: "refund", key: "too much", amount: 40 } : sale);
  };
  await assert.rejects(ledger.run(step, work(false)), { code: "unmet" });
  await ledger.run(step, work(true));
});

for (const [purpose, refund, amount] of [["hold", 80, 300], ["hold", 80, 220], ["charge", 400, 50], ["charge", 400, 450]] as const) {
  test(`after a charge of ${amount} takes the place of a ${purpose} of 300, only a refund corrects a refused refund of ${refund}`, async () => {
    const { step, stay } = await trip();
    const sale = { ...stay, ...charging, purpose, amount: 300 };
    await ledger.run(step, async (a) => {
      await a.perform(sale);
      await assert.rejects(a.perform({ ...sale, purpose: "refund", key: "goodwill", amount: refund }), { code: "conflict" });
      await a.perform({ ...sale, purpose: "charge", amount, ifDiffers: "replace" });
      await assert.rejects(a.finish(), { code: "unmet" });
      await a.perform({ ...sale, purpose: "refund", key: "goodwill", amount: 40 });
    });
  });
}

test("a retry does not refund what a lower charge has given back", async () => {
  const { step, stay } = await trip();
  const sale = { ...stay, ...charging };
  await ledger.perform({ ...step, step: "hold" }, { ...sale, purpose: "hold", amount: 300 });
  const work = (a: Attempt) => a.perform({ ...sale, purpose: "refund", key: "noise", amount: 80 }).catch(() => a.perform({ ...sale, amount: 220, ifDiffers: "replace" }));
  for (const delivery of [1, 2]) await assert.rejects(ledger.run(step, work), { code: "unmet" }, `delivery ${delivery}`);
  assert.equal((await ledger.standing(step.task)).totals.payment, 220);
});

for (const purpose of ["refund", "add"] as const) {
  for (const key of [undefined, "first", "second"]) {
    test(`a refused ${purpose} on a hold is made good only under its own key (${key ?? "only a capture"})`, async () => {
      const { step, stay } = await trip();
      const sale = { ...stay, ...charging, amount: 300 };
      const run = ledger.run(step, async (a) => {
        await a.perform({ ...sale, purpose: "hold" });
        await assert.rejects(a.perform({ ...sale, purpose, key: "first", amount: 80 }), { code: "conflict" });
        await a.perform({ ...sale, purpose: "capture" });
        if (key) await a.perform({ ...sale, purpose, key, amount: 80 });
      });
      await (key === "first" ? run : assert.rejects(run, { code: "unmet" }));
    });
  }
}

test("the next refund does not make one good whose key was taken", async () => {
  const { step, stay } = await trip();
  const refund = (a: Attempt, key: string, amount: number) => a.perform({ ...stay, ...charging, purpose: "refund", key, amount, request: amount, outsideSale: { receipt: "ch_1", amount: 200 } });
  async function work(a: Attempt) {
    await refund(a, "first", 30);
    await assert.rejects(refund(a, "first", 80), { code: "differs" });
    await refund(a, "second", 30);
    await refund(a, "first", 30);
  }
  for (const delivery of [1, 2]) await assert.rejects(ledger.run(step, work), { code: "unmet" }, `delivery ${delivery}`);
});

test("no refund or repeat makes a second charge good", async () => {
  const { step, stay } = await trip();
  const charge = { ...stay, ...charging, amount: 100 };
  async function work(a: Attempt) {
    await a.perform(charge);
    await assert.rejects(a.perform({ ...charge, request: "another", amount: 250 }), { code: "differs" });
    await a.perform({ ...charge, purpose: "refund", key: "goodwill", amount: 30 });
    await a.perform(charge);
  }
  for (const delivery of [1, 2]) await assert.rejects(ledger.run(step, work), { code: "unmet" }, `delivery ${delivery}`);
});

test("a repeated hold makes no refused refund good, though its sale has had another", async () => {
  const { step, stay } = await trip();
  const sale = { ...stay, ...charging, amount: 300 };
  const run = ledger.run(step, async (a) => {
    await a.perform({ ...sale, purpose: "hold" });
    await a.perform({ ...sale, purpose: "capture" });
    await a.perform({ ...sale, purpose: "refund", key: "little", amount: 10 });
    await assert.rejects(a.perform({ ...sale, purpose: "refund", key: "too much", amount: 400 }), { code: "conflict" });
    await a.perform({ ...sale, purpose: "hold" });
  });
  await assert.rejects(run, { code: "unmet" });
});

test("a hold is not kept for a charge", async () => {
  const { step, stay } = await trip();
  const sale = { ...stay, ...charging, amount: 300 };
  await ledger.perform({ ...step, step: "hold" }, { ...sale, purpose: "hold", amount: 500 });
  await ledger.run(step, async (a) => {
    await assert.rejects(a.perform({ ...sale, ifDiffers: "keep" }), { code: "differs", message: /only a hold/ });
    await assert.rejects(a.finish(), { code: "unmet" });
    await a.perform({ ...sale, purpose: "capture" });
  });
});

type Later = (a: Attempt, sale: Effect<unknown>, token: string) => Promise<unknown>;
const lodging = (from: number, to: number) => ({ kind: "lodging", span: { from, to } });
const afterConflicts: Record<string, [first: Partial<Effect<unknown>>, refused: Partial<Effect<unknown>>, then: Later, finishes: boolean]> = {
  "a cancel excuses a refused refund": [{ purpose: "charge" }, { purpose: "refund", key: "k", amount: 400 }, (a, _, token) => a.cancel(token), true],
  "a refund mends a refused release": [{ purpose: "charge" }, { purpose: "release", amount: undefined }, (a, sale) => a.perform({ ...sale, purpose: "refund", key: "k" }), true],
  "the free night mends a refused addition": [
    { purpose: "book", intent: lodging(1, 4) },
    { purpose: "add", key: "k", intent: lodging(1, 5) },
    (a, sale) => a.perform({ ...sale, purpose: "book", intent: lodging(4, 5) }),
    true,
  ],
  "the release of a spare hold mends no refused refund": [
    { purpose: "hold", amount: 500 },
    { purpose: "refund", key: "k", amount: 80 },
    async (a, sale) => [await a.perform({ ...sale, purpose: "capture" }), await a.perform({ ...sale, purpose: "release", amount: undefined })],
    false,
  ],
};
for (const [name, [first, refused, then, finishes]] of Object.entries(afterConflicts)) {
  test(name, async () => {
    const { step, stay } = await trip();
    const sale = { ...stay, ...charging, amount: 300 };
    const run = ledger.run(step, async (a) => {
      const { claim } = await a.perform({ ...sale, ...first });
      await assert.rejects(a.perform({ ...sale, ...refused }), { code: "conflict" });
      await then(a, sale, claim.token);
    });
    await (finishes ? run : assert.rejects(run, { code: "unmet" }));
  });
}
