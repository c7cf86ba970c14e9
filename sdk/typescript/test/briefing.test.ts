import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { checkout } from "./cluster.js";
import { fixture } from "./hotel.js";

interface Case {
  name: string;
  decisions: { key: string; value: string }[];
  claims: { kind: string; subject?: string; span?: [number, number]; state: string; amount?: number; request?: string; receipt?: string }[];
  text: string;
}

const internal = (file: string): Promise<unknown> => import(new URL(file, import.meta.resolve("intentledger")).href);
const { briefing } = (await internal("briefing.js")) as { briefing: (decisions: object[], claims: object[]) => string };
const { ClaimState } = (await internal("gen/intentledger/v1/ledger_pb.js")) as { ClaimState: Record<string, number> };
const { cases } = JSON.parse(readFileSync(join(checkout, "test/conformance/briefing.json"), "utf8")) as { cases: Case[] };
const { ledger, trip } = await fixture();

assert.ok(cases.length > 0);
for (const { name, decisions, claims, text } of cases) {
  test(`the briefing has the words of every SDK: ${name}`, () => {
    const onTheWire = claims.map(({ kind, subject, span, state, amount = 0, request = "", receipt = "", ...rest }) => ({
      ...rest,
      intent: { kind, subject, span: span && { from: BigInt(span[0]), to: BigInt(span[1]) } },
      state: ClaimState[state.toUpperCase()],
      amount: BigInt(amount),
      request: Buffer.from(request),
      receipt: Buffer.from(receipt),
    }));
    assert.equal(briefing(decisions.map(({ key, value }) => ({ key, value: Buffer.from(value) })), onTheWire), text);
  });
}

test("an attempt is briefed on its predecessors, and not on itself", async () => {
  const { step, stay } = await trip();
  const failing = ledger.run(step, async (attempt) => {
    await attempt.decide("hotel", "harbour");
    await attempt.perform(stay);
    throw new Error(`briefed on "${attempt.briefing}"`);
  });
  await assert.rejects(failing, /briefed on ""/);
  await ledger.run(step, async (attempt) => {
    assert.match(attempt.briefing, /It decided:\n- <data>hotel<\/data>: <data>"harbour"<\/data>\nThese stand.*\n.*receipt <data>"room-1"<\/data>$/);
    await attempt.perform(stay);
  });
});
