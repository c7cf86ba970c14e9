import assert from "node:assert/strict";
import { tool } from "ai";
import { Declined, nights } from "intentledger";
import { z } from "zod";
import { answering, harbour, ledger, may, pay, suites, yes } from "./agency.js";

const soldOut = () => Promise.reject(new Declined("sold out"));
const toolApproval = { charge: "user-approval" };

for (const { it } of suites) {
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

  it("a resume that a later step has overtaken ends as undone, so that its queue drops it", async ({ hotel, step, tools, run }) => {
    const options = { tools: tools({ ifDiffers: "swap" }), toolApproval };
    const paused = await run([[harbour, pay]], options);
    const intent = { kind: "lodging", span: nights(may.checkIn, may.checkOut) };
    const bookAttic = ledger.protect({ name: "attic", intent, provider: hotel, call: (_: string, grant) => hotel.book(grant) });
    await ledger.run({ ...step, step: "later" }, () => bookAttic("attic"));
    await assert.rejects(run(["sorry"], { ...options, messages: answering(paused, yes) }), { code: "undone" });
    assert.equal(hotel.calls, 1);
  });

  it("a resume whose pause is not on record does not finish over a failure", async ({ tools, run }) => {
    const options = { tools: tools({ call: soldOut }), toolApproval };
    const paused = await run([[harbour], [pay]], options);
    const renamed = JSON.stringify(answering(paused, yes)).replace(/"(approvalId|toolCallId)":"/g, "$&other-");
    const again = await run([[pay]], { ...options, messages: JSON.parse(renamed) as unknown });
    await assert.rejects(run(["done"], { ...options, messages: answering(again, yes) }), { code: "unmet" });
  });
}
