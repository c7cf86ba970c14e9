// The files that hold every SDK to the same words.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { checkout } from "./cluster.js";

export interface GoldenClaim {
  kind: string;
  subject?: string;
  span?: [number, number];
  state: string;
  amount?: number;
  request?: string;
  receipt?: string;
}

export const internal = (file: string): Promise<unknown> => import(new URL(file, import.meta.resolve("intentledger")).href);
const { ClaimState } = (await internal("gen/intentledger/v1/ledger_pb.js")) as { ClaimState: Record<string, number> };

export function casesOf(file: string): unknown[] {
  const { cases } = JSON.parse(readFileSync(join(checkout, "test/conformance", file), "utf8")) as { cases: unknown[] };
  assert.ok(cases.length > 0);
  return cases;
}

export function onTheWire({ kind, subject, span, state, amount = 0, request = "", receipt = "", ...rest }: GoldenClaim): object {
  return {
    ...rest,
    intent: { kind, subject, span: span && { from: BigInt(span[0]), to: BigInt(span[1]) } },
    state: ClaimState[state.toUpperCase()],
    amount: BigInt(amount),
    request: Buffer.from(request),
    receipt: Buffer.from(receipt),
    amended: [],
  };
}
