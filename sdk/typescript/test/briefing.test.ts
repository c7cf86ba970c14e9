import assert from "node:assert/strict";
import { test } from "node:test";
import { casesOf, type GoldenClaim, internal, onTheWire } from "./golden.js";
import { fixture } from "./hotel.js";

interface Case {
  name: string;
  decisions: { key: string; value: string }[];
  claims: GoldenClaim[];
  text: string;
}

const { briefing } = (await internal("briefing.js")) as { briefing: (decisions: object[], claims: object[]) => string };
const { ledger, trip } = await fixture();

for (const { name, decisions, claims, text } of casesOf("briefing.json") as Case[]) {
  test(`the briefing has the words of every SDK: ${name}`, () => {
    assert.equal(briefing(decisions.map(({ key, value }) => ({ key, value: Buffer.from(value) })), claims.map(onTheWire)), text);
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
