import assert from "node:assert/strict";
import { tool } from "ai";
import { Declined } from "intentledger";
import { z } from "zod";
import { answering, fail, harbour, june, ledger, pay, suites, yes } from "./agency.js";

const soldOut = () => Promise.reject(new Declined("sold out"));
const toolApproval = { charge: "user-approval" };

for (const { it, open } of suites) {
  it("a call that waited for another's approval is transformed and refined once", async ({ tools, run }) => {
    const charged: number[] = [];
    const { book, charge } = tools({}, { call: ({ cents }) => String(charged.push(cents)) });
    const inputSchema = z.object({ cents: z.number().transform((dollars) => dollars * 100) });
    const options = {
      tools: { book, charge: tool({ inputSchema, execute: charge.execute }) },
      toolApproval: { book: "user-approval" },
      experimental_refineToolInput: { charge: ({ cents }: { cents: number }) => ({ cents: cents + 1 }) },
    };
    const paused = await run([[harbour, pay]], options);
    await run(["done"], { ...options, messages: answering(paused, yes) });
    assert.deepEqual(charged, [30_001]);
  });

  it("a resume whose pause is not on record does not finish over a failure", async ({ tools, run }) => {
    const options = { tools: tools({ call: soldOut }), toolApproval };
    const paused = await run([[harbour], [pay]], options);
    const renamed = JSON.stringify(answering(paused, yes)).replace(/"(approvalId|toolCallId)":"/g, "$&other-");
    const again = await run([[pay]], { ...options, messages: JSON.parse(renamed) as unknown });
    await assert.rejects(run(["done"], { ...options, messages: answering(again, yes) }), { code: "unmet" });
  });

  it("a run that release 0.2.0 paused asks again, and finishes only if nothing had failed", async (elsewhere) => {
    const messages = answering(await elsewhere.run([[pay]], { toolApproval }), yes);
    const marks = [...JSON.stringify(messages).matchAll(/"approvalId":"([^"]*)"/g)].map((match) => match[1]);
    const room = { tool: "book", intent: { kind: "lodging", span: { from: "1", to: "3" } }, blockers: [] };
    for (const failed of [[], [room]]) {
      const { bank, step, run } = await open();
      const missed = [...failed, { tool: "charge", intent: { kind: "payment" }, about: "call" }];
      const pause = { marks, told: [], missed, turnRefused: false, order: [], deferred: [] };
      await assert.rejects(ledger.run(step, (attempt) => attempt.decide("intentledger/pause/1", pause).then(fail)), /the model is down/);
      const again = await run([[pay]], { toolApproval, messages });
      assert.deepEqual([again.paused, bank.calls], [true, 0]);
      const ended = run(["done"], { toolApproval, messages: answering(again, yes) });
      await (failed.length > 0 ? assert.rejects(ended, { code: "unmet" }) : ended);
    }
  });

  it("the model hears that a call which release 0.2.0 held for an approval was not made", async (elsewhere) => {
    const messages = answering(await elsewhere.run([[harbour, pay]], { toolApproval }), yes);
    const marks = [...JSON.stringify(messages).matchAll(/"approvalId":"([^"]*)"/g)].map((match) => match[1]);
    const { hotel, bank, step, run } = await open();
    const pause = { marks, told: [], missed: [], turnRefused: false, order: [], deferred: [{ id: "held", tool: "book", input: harbour[1] }] };
    await assert.rejects(ledger.run(step, (attempt) => attempt.decide("intentledger/pause/1", pause).then(fail)), /the model is down/);
    const again = await run([[harbour, pay]], { toolApproval, messages });
    assert.match(JSON.stringify(again.messages), /Ask again for all .*Your call of \\"book\\" waited for this approval. It/);
    assert.deepEqual([hotel.calls, bank.calls], [0, 0]);
    await run(["done"], { toolApproval, messages: answering(again, yes) });
    assert.deepEqual([hotel.calls, bank.calls], [1, 1]);
  });

  it("a pause is also journaled as release 0.2.0 reads it", async ({ step, run }) => {
    await run([[june], [harbour, pay]], { toolApproval });
    const old = (await ledger.run(step, async (attempt) => {
      const pause = await attempt.decide("intentledger/pause/1", {});
      await Promise.all(attempt.earlier.map((claim) => attempt.keep(claim)));
      return pause;
    })) as { marks: string[]; told: string[]; order: string[]; turnRefused: boolean; deferred: unknown[]; missed: { intent: { kind: string } }[] };
    assert.deepEqual(old.deferred, [{ id: old.order[0], tool: "book", input: harbour[1] }]);
    assert.deepEqual(old.missed.map(({ intent }) => intent.kind).sort(), ["lodging", "payment"]);
    assert.deepEqual([old.marks.length, old.told.length, old.order.length, old.turnRefused], [1, 1, 2, false]);
  });
}
