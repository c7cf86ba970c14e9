import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { LedgerError } from "intentledger";
import { encodeOp, type EncodedOp, requestOf } from "../src/thread/op.js";

const { persist } = (await import(new URL("thread/persist.js", import.meta.resolve("intentledger")).href)) as { persist: (cluster: object, settings: object, op: EncodedOp, signal: AbortSignal) => Promise<unknown> };

test("a resent request waits only for what is left", async () => {
  const waits: number[] = [];
  const link = {
    async exchange(op: EncodedOp) {
      const { case: method, value } = requestOf(op);
      if (method === "resolve") waits.push(value.waitMs);
      await setTimeout(60);
      return waits.length === 1 ? new LedgerError("unavailable", "the node died") : { head: { response: { case: "resolve" } } };
    },
  };
  await persist({ pick: () => link }, { retryMs: 60_000 }, encodeOp({ case: "resolve", value: { waitMs: 25_000 } }), new AbortController().signal);
  const [first, second = 0] = waits;
  assert.ok(first === 25_000 && second > 0 && second <= 24_950, String(waits));
});
