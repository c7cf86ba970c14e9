import assert from "node:assert/strict";
import { test } from "node:test";
import { type Claim, type Codec, Declined, type ErrorCode, json, LedgerError } from "intentledger";
import { casesOf, type GoldenClaim, internal, onTheWire } from "./golden.js";

type Case = { name: string; error: ErrorCode | "parked"; message?: string; declined?: string; text: string } & Partial<
  Record<"claims" | "standing" | "made" | "cancelled" | "missing", GoldenClaim[]>
>;

const { claimOf } = (await internal("claim.js")) as { claimOf: (codec: Codec, claim: object) => Claim };
const claimsOf = (records: GoldenClaim[] = []) => records.map((record) => claimOf(json, onTheWire(record)));

for (const c of casesOf("advice.json") as Case[]) {
  test(`advice has the words of every SDK: ${c.name}`, () => {
    const error = new LedgerError(c.error === "parked" ? "unresolved" : c.error, c.message ?? "refused", {
      parked: c.error === "parked",
      claims: claimsOf(c.claims),
      standing: claimsOf(c.standing),
      made: claimsOf(c.made)[0],
      cancelled: claimsOf(c.cancelled)[0],
      missing: claimsOf(c.missing)[0]?.intent,
      cause: c.declined ? new Declined(c.declined) : new Error("https://key@hotel"),
    });
    assert.equal(error.advice ?? "", c.text);
  });
}
