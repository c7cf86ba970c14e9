// A guard asks about its own call, and no other call can use that yes.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { type Attempt, type Basis, Declined, type Effect, type Grant, Ledger, LedgerError, type Step } from "intentledger";
import { charging, fixture } from "./hotel.js";

const { cluster, ledger, trip } = await fixture();
const nights = (from: number, to: number) => ({ kind: "lodging", span: { from, to } });

async function open(client = ledger) {
  const { hotel, step, stay } = await trip();
  const sent: unknown[] = [];
  const call = (grant: Grant) => (sent.push(grant.request), hotel.book(grant));
  const asking = (request: string, more: Partial<Effect<string>> = {}): Effect<string> => ({ ...stay, request, amount: 300, before: (attempt) => attempt.ask("May I?"), call, ...more });
  const run = (work: (attempt: Attempt) => Promise<unknown>, more: Partial<Step> = {}) => client.run({ ...step, ...more }, (attempt) => work(attempt).then(() => "done"));
  return { hotel, step, sent, asking, run };
}

async function questionOf(run: Promise<unknown>): Promise<LedgerError> {
  const ending = await run.catch((error: unknown) => error);
  assert.ok(ending instanceof LedgerError && ending.code === "paused", `it ended as ${String(ending)}`);
  return ending;
}

const changes: Record<string, Partial<Effect<string>>> = {
  "another payee": { request: "Bob" },
  "another tool": { tool: "wire" },
  "a higher amount": { amount: 900 },
  "a lower amount": { amount: 200 },
  "more nights": { intent: nights(1, 7) },
  "other nights": { intent: nights(5, 7) },
  "a cabin": { intent: { kind: "cabin" } },
  "another question": { before: (attempt) => attempt.ask(`And may I keep the card? ${"Small print. ".repeat(30)}`) },
};
for (const [name, change] of Object.entries(changes)) {
  for (const observeOnly of [false, true]) {
    test(`a yes does not pass for ${name}${observeOnly ? ", also in observe-only mode" : ""}`, async () => {
      await using client = new Ledger({ addrs: cluster.addrs, observeOnly, warn: () => undefined });
      const { sent, asking, run } = await open(client);
      const asked = asking("Ann", { intent: nights(1, 3) });
      const { approval } = await questionOf(run((a) => a.perform(asked)));
      const again = await questionOf(run((a) => a.perform({ ...asked, ...change }), { approval }));
      assert.deepEqual(sent, []);
      await run((a) => a.perform({ ...asked, ...change }), { approval: again.approval });
      assert.deepEqual(sent, [change.request ?? "Ann"]);
    });
  }
}

test("a yes does not pass for another payee in a request that is priced from its needs", async () => {
  const { step, sent, asking, run } = await open();
  await ledger.perform({ ...step, step: "book" }, asking("room", { purpose: "book", currency: "usd", before: undefined }));
  const pay = (to: string) => (a: Attempt) => a.perform(asking("", { ...charging, needs: [{ kind: "lodging" }], amount: ({ total }) => total, request: ({ total }: Basis) => `${total} to ${to}` }));
  const { approval } = await questionOf(run(pay("Ann")));
  await run(pay("Bob"), { approval: (await questionOf(run(pay("Bob"), { approval }))).approval });
  assert.deepEqual(sent, ["room", "300 to Bob"]);
});

test("a yes does not go to another step", async () => {
  const { sent, asking, run } = await open();
  const pay = (a: Attempt) => a.perform(asking("Ann"));
  const [{ approval }] = [await questionOf(run(pay)), await questionOf(run(pay, { step: "other" }))];
  await assert.rejects(run(pay, { step: "other", approval }), { code: "stale" });
  assert.deepEqual(sent, []);
});

test("a yes holds its call to its amount, even if the next run has no guard", async () => {
  const { sent, asking, run } = await open();
  const { approval } = await questionOf(run((a) => a.perform(asking("Ann"))));
  await assert.rejects(run((a) => a.perform(asking("Ann", { amount: 900, before: undefined })), { approval }), { code: "stale" });
  assert.deepEqual(sent, []);
});

test("a cheaper fallback after a decline is asked about too", async () => {
  const { sent, asking, run } = await open();
  const full = asking("Harbour", { call: () => Promise.reject(new Declined("full")) });
  const work = (a: Attempt) => a.perform(full).catch((error: unknown) => ((error as LedgerError).code === "not_performed" ? a.perform(asking("Station", { amount: 200 })) : Promise.reject(error as Error)));
  const { approval } = await questionOf(run(work, { approval: (await questionOf(run(work))).approval }));
  assert.deepEqual(sent, []);
  await run(work, { approval });
  assert.deepEqual(sent, ["Station"]);
});

for (const parallel of [false, true]) {
  test(`each of three calls ${parallel ? "at once" : "in turn"} goes only on its own yes`, async () => {
    const { sent, asking, run } = await open();
    const effects = Object.entries({ room: 900, flight: 300, car: 500 }).map(([kind, amount]) => asking(kind, { intent: { kind }, amount, before: (a) => a.ask(kind) }));
    const work = async (a: Attempt) => {
      if (parallel) await Promise.all(effects.map((effect) => a.perform(effect)));
      else for (const effect of effects) await a.perform(effect);
    };
    const approved: unknown[] = [];
    let approval: string | undefined;
    while (approved.length < 3) {
      await questionOf(run(work, { approval })); // Each job is delivered twice.
      const question = await questionOf(run(work, { approval }));
      assert.deepEqual(sent.filter((kind) => !approved.includes(kind)), []);
      approved.push(question.key);
      approval = question.approval;
    }
    await run(work, { approval });
    assert.deepEqual([sent.sort(), approved.sort()], [["car", "flight", "room"], ["car", "flight", "room"]]);
  });
}

test("a dearer call whose guard only checks a limit may overtake the approved one", async () => {
  const { sent, asking, run } = await open();
  const { approval } = await questionOf(run((a) => a.perform(asking("room"))));
  await run(async (a) => [await a.perform(asking("flight", { intent: { kind: "flight" }, amount: 900, before: () => true })), await a.perform(asking("room"))], { approval });
  assert.deepEqual(sent, ["flight", "room"]);
});

test("a batch's yes covers just its items", async () => {
  const { hotel, run } = await open();
  const payOut = (payees: string[]) => (a: Attempt) => {
    const effects = payees.map((request, i) => ({ intent: { kind: "payout", subject: String(i) }, request, amount: 100 }));
    return a.performAll({ provider: hotel, effects, before: () => a.ask("Pay out?"), call: (items) => Promise.all(items.map(hotel.book)) });
  };
  const payees = Array.from({ length: 20 }, (_, i) => `seller ${i}`);
  const { approval } = await questionOf(run(payOut(payees.with(19, "Bob"))));
  const again = await questionOf(run(payOut(payees), { approval }));
  assert.equal(hotel.calls, 0);
  await run(payOut(payees), { approval: again.approval });
  assert.equal(hotel.calls, 20);
});

test("a new question is not asked on a view that is out of date", async () => {
  const { step, asking, run } = await open();
  const book = (request: string) => ledger.perform({ ...step, step: request }, asking(request, { purpose: "book", currency: "usd", ifDiffers: "swap", before: undefined }));
  const pay = (amount: number) => (a: Attempt) => a.perform(asking("card", { ...charging, needs: [{ kind: "lodging" }], amount }));
  await book("Harbour");
  const { approval } = await questionOf(run(pay(300)));
  await book("Station");
  await assert.rejects(run(pay(290), { approval }), { code: "stale" });
});

test("a guard that pauses is refused in its first run, and so is a question outside a guard", async () => {
  const { asking, run } = await open();
  await assert.rejects(run((a) => a.perform(asking("Ann", { before: () => setTimeout(1).then(() => a.pause()) }))), { code: "invalid", message: /cannot pause/ });
  await assert.rejects(run((a) => a.ask("May I?")), { code: "invalid", message: /use pause/ });
});

test("a guard that forgets to await its question lets nothing go", async () => {
  const { sent, asking, run } = await open();
  const forgetful = asking("Ann", { before: (attempt) => void attempt.ask("May I?").catch(() => undefined) });
  const { approval } = await questionOf(run((a) => a.perform(forgetful)));
  assert.deepEqual(sent, []);
  await run((a) => a.perform(forgetful), { approval });
  assert.deepEqual(sent, ["Ann"]);
});

test("a question about the whole step does not lose the yes to an earlier call", async () => {
  const { sent, asking, run } = await open();
  const work = (isSignedOff: boolean) => (a: Attempt) => a.perform(asking("Ann")).then(() => isSignedOff || a.pause("Sign off?"));
  const { approval, key } = await questionOf(run(work(false), { approval: (await questionOf(run(work(false)))).approval }));
  assert.deepEqual([key, await run(work(true), { approval }), sent], ["Sign off?", "done", ["Ann"]]);
});

test("an approved call whose branch was slow keeps its yes", async () => {
  const { sent, asking, run } = await open();
  const inOrder = (...kinds: string[]) => async (a: Attempt) => {
    for (const kind of kinds) await a.perform(asking(kind, { intent: { kind } }));
  };
  const first = await questionOf(run(inOrder("room", "flight")));
  const { approval } = await questionOf(run(inOrder("flight", "room"), { approval: first.approval }));
  await run(inOrder("room", "flight"), { approval });
  assert.deepEqual(sent, ["room", "flight"]);
});

test("a declined call is still held to its amount after a later yes", async () => {
  const { hotel, asking, run } = await open();
  const payout = (subject: string, more = {}) => asking(subject, { intent: { kind: "payout", subject }, inLoop: true, ...more });
  const goOn = (error: LedgerError) => (error.code === "not_performed" ? undefined : Promise.reject(error));
  const work = (call: Effect<string>["call"]) => (a: Attempt) => a.perform(payout("ann", { call })).catch(goOn).then(() => a.perform(payout("bob")));
  const frozen = work(() => Promise.reject(new Declined("frozen")));
  const { approval } = await questionOf(run(frozen, { approval: (await questionOf(run(frozen))).approval }));
  await assert.rejects(run(frozen, { approval }), { code: "unmet" });
  await assert.rejects(run(work((grant) => (grant.charged(900), hotel.book(grant))), { approval }), { code: "stale" });
});

test("a declined call cannot spend the yes of a dearer one in its slot", async () => {
  const { hotel, asking, run } = await open();
  const frozen = () => Promise.reject(new Declined("frozen"));
  const work = (call: Effect<string>["call"]) => (a: Attempt) =>
    a.perform(asking("inn", { call })).catch((error: unknown) => {
      if (!(error instanceof LedgerError) || error.code !== "not_performed") throw error;
      return a.perform(asking("ritz", { amount: 900, call: frozen }));
    });
  const { approval } = await questionOf(run(work(frozen), { approval: (await questionOf(run(work(frozen)))).approval }));
  await assert.rejects(run(work(frozen), { approval }), { code: "not_performed" });
  await assert.rejects(run(work((grant) => (grant.charged(900), hotel.book(grant))), { approval }), { code: "stale" });
});
