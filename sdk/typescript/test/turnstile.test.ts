import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Ledger } from "intentledger";

const { turnstile } = (await import(new URL("turnstile.js", import.meta.resolve("intentledger")).href)) as typeof import("../dist/turnstile.js");

test("a backlog goes eight at a time, in the order of its arrival", async () => {
  const gone: number[] = [];
  const jobs = Array.from({ length: 24 }, async (_, job) => {
    await turnstile();
    gone.push(job);
  });
  await jobs[7];
  assert.equal(gone.length, 8);
  await setImmediate();
  assert.equal(gone.length, 16);
  await Promise.all(jobs);
  assert.deepEqual(gone, [...jobs.keys()]);
});

test("fresh jobs go ahead of those that have waited for a second", async () => {
  await setImmediate();
  const gone: string[] = [];
  const job = async (name: string) => {
    const turn = turnstile();
    if (turn) gone.push(`${name} ${await turn}`);
  };
  const old = Array.from({ length: 100 }, () => job("old"));
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1_100);
  await Promise.all([...old, job("fresh")]);
  assert.deepEqual(gone.slice(0, 3), ["old true", "fresh false", "old true"]);
});

test("a Begin whose answer was lost goes ahead of all that wait", async () => {
  await setImmediate();
  const gone: string[] = [];
  const job = async (name: string) => {
    await turnstile(name === "resent");
    gone.push(name);
  };
  await Promise.all([...Array.from({ length: 100 }, () => job("new")), job("resent")]);
  assert.equal(gone.indexOf("resent"), 8);
});

test("a backlog of steps waits for its turns", async () => {
  const down = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1").unref();
  await once(down, "listening");
  const ledger = new Ledger({ addrs: [`127.0.0.1:${(down.address() as AddressInfo).port}`] });
  const stop = new AbortController();
  const begins = Promise.allSettled(Array.from({ length: 800 }, (_, job) => ledger.begin({ task: `t${job}`, step: "book", signal: stop.signal })));
  await setImmediate();
  const turn = turnstile();
  stop.abort();
  await begins;
  await ledger.close();
  assert.ok(turn, "nothing waits at the turnstile");
});
