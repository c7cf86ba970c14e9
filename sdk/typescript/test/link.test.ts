// A link's own rules, with its ticks given by hand.

import assert from "node:assert/strict";
import { test } from "node:test";
import type * as Links from "../dist/thread/link.js";

const { Link, TICK_MS } = (await import(new URL("../../dist/thread/link.js", import.meta.url).href)) as typeof Links;
const settings = { seeds: [], key: "", tls: false, ca: undefined, revoked: [], silenceMs: 300, retryMs: 0 };

function asking() {
  const link = new Link("node:1", settings, () => 0n, () => undefined, () => undefined);
  const answer = link.exchange({ method: "getTask", task: "trip", waitMs: 0, bytes: new Uint8Array() }, new AbortController().signal);
  const tickFor = (ms: number, isLast: boolean) => {
    for (let i = 0; i < ms / TICK_MS; i++) link.look(Infinity, TICK_MS, isLast);
  };
  return { link, answer, tickFor };
}

test("a silent link gives its operations back, and keeps its connection for a while", async () => {
  const { link, answer, tickFor } = asking();
  tickFor(settings.silenceMs, false);
  assert.match(((await answer) as Error).message, /no answer for 300 ms/);
  assert.deepEqual([link.inUse, link.failed.aborted], [false, false]);
  tickFor(3_000, false);
  assert.ok(link.failed.aborted);
});

test("the last link is closed as soon as it is silent", () => {
  const { link, tickFor } = asking();
  tickFor(settings.silenceMs, true);
  assert.ok(link.failed.aborted);
});
