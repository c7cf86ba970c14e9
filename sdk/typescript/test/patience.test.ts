import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { LedgerError } from "intentledger";

interface Resolve {
  request: { case: "resolve"; value: { waitMs: number } };
}

const { persist } = (await import(new URL("thread/persist.js", import.meta.resolve("intentledger")).href)) as { persist: (cluster: object, settings: object, op: Resolve, signal: AbortSignal) => Promise<unknown> };

test("a resent request waits only for what is left", async () => {
  const waits: number[] = [];
  const link = {
    async exchange({ request }: Resolve) {
      waits.push(request.value.waitMs);
      await setTimeout(60);
      return waits.length === 1 ? new LedgerError("unavailable", "the node died") : { response: { case: "resolve" } };
    },
  };
  await persist({ pick: () => link }, { retryMs: 60_000 }, { request: { case: "resolve", value: { waitMs: 25_000 } } }, new AbortController().signal);
  const [first, second = 0] = waits;
  assert.ok(first === 25_000 && second > 0 && second <= 24_950, String(waits));
});
