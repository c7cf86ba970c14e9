import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import type { Grant } from "intentledger";
import { block } from "./cluster.js";
import { fixture } from "./hotel.js";

const { cluster, ledger, trip } = await fixture();

function program(source: string, timeout = 30_000, more = {}) {
  const env = { ...process.env, ...more, INTENTLEDGER_ADDR: cluster.addrs.join(",") };
  const script = `import { Ledger } from "intentledger"; const ledger = new Ledger(); ${source}`;
  return promisify(execFile)(process.execPath, ["--input-type=module", "-e", script], { env, timeout });
}

test("a finished program exits by itself, and not before", async () => {
  const { stdout, stderr } = await program(`
    const provider = { name: "exits", check: () => ({ outcome: "exists", receipt: "found" }) };
    await ledger.setProvider(provider);
    await ledger.begin({ task: "exits", step: "forgotten", deadlineMs: 600000 });
    const book = ledger.protect({ name: "book", intent: { kind: "lodging" }, provider, call() { throw new Error("lost"); } });
    console.log(await ledger.run({ task: "exits", step: "hotel", deadlineMs: 600000 }, () => book({})));`);
  assert.deepEqual({ stdout, stderr }, { stdout: "found\n", stderr: "" });
  await program("");
});

test("a module that the program preloads does not run in the SDK's thread", async () => {
  const folder = await mkdtemp(join(tmpdir(), "pre loaded-"));
  await writeFile(join(folder, "moves.cjs"), "process.chdir(process.cwd());");
  const preloading = { NODE_OPTIONS: `--require "${join(folder, "moves.cjs")}"` };
  const ran = program('console.log(await ledger.run({ task: "preloads", step: "s" }, () => "ran"));', undefined, preloading);
  assert.equal((await ran.finally(() => rm(folder, { recursive: true }))).stdout, "ran\n");
});

test("a lease granted while the event loop is blocked is renewed", async () => {
  const { step, stay } = await trip();
  const run = ledger.run({ ...step, leaseMs: 1_500 }, async (attempt) => (await attempt.perform(stay)).receipt);
  await Promise.resolve(); // The Begin leaves this thread.
  block(3_500);
  assert.equal(await run, "room-1");
});

test("a deadline frees the step of a process that is stuck in a loop", async () => {
  const { hotel, step, stay } = await trip();
  const stuck = ledger.run({ ...step, leaseMs: 1_000, deadlineMs: 1_000 }, async (attempt) => {
    const retry = `import { Ledger } from "intentledger"; await new Ledger({ addrs: "${cluster.addrs.join()}" }).run(${JSON.stringify(step)}, () => "retried")`;
    execFileSync(process.execPath, ["--input-type=module", "-e", retry], { timeout: 30_000 });
    await attempt.perform(stay);
  });
  await assert.rejects(stuck, { code: "deadline" });
  assert.deepEqual(await ledger.begin(step), { done: true, result: "retried" });
  assert.equal(hotel.calls, 0);
});

test("2,000 attempts that share a signal outlive their leases", async () => {
  const { task } = await trip();
  process.on("warning", (warning) => assert.fail(warning));
  const { signal } = new AbortController();
  const attempts = await Promise.all(Array.from({ length: 2_000 }, (_, i) => ledger.begin({ task: `${task}-${i}`, step: "think", signal })));
  block(7_000);
  const results = await Promise.all(attempts.map(async (attempt) => !attempt.done && attempt.finish(true)));
  assert.equal(results.filter(Boolean).length, 2_000);
});

test("work that throws just after a freeze is told that it was fenced", async () => {
  const { step } = await trip();
  const retry = `import { Ledger } from "intentledger"; await new Ledger().run(${JSON.stringify(step)}, () => "retried")`;
  const freeze = ["-c", 'kill -STOP $PPID; "$0" --input-type=module -e "$1"; kill -CONT $PPID', process.execPath, retry];
  const { stdout } = await program(`
    import { execFileSync } from "node:child_process";
    await ledger.run({ ...${JSON.stringify(step)}, leaseMs: 1000 }, () => {
      execFileSync("sh", ${JSON.stringify(freeze)});
      throw new Error("what it read is stale");
    }).catch((error) => console.log(error.code));`);
  assert.equal(stdout, "fenced\n");
});

test("a check that throws a value with no text does not end the process", async () => {
  const { stdout } = await program(`
    let checks = 0;
    const provider = { name: "bare", check() { if (checks++ === 0) throw Object.create(null); return { outcome: "exists", receipt: "found" }; } };
    await ledger.setProvider(provider);
    const book = ledger.protect({ name: "book", intent: { kind: "lodging" }, provider, call() { throw Object.create(null); } });
    console.log(await ledger.run({ task: "bare", step: "hotel" }, () => book({})));`);
  assert.equal(stdout, "found\n");
});

for (const [checkMs, gapMs, limitMs] of [[2_000, 200, 30_000], [12_000, 3_000, 60_000]]) test(`a finished program exits though chores of ${checkMs} ms keep coming`, async () => {
  const { hotel, stay, task } = await trip();
  const call = (grant: Grant) => hotel.book(grant).then(() => Promise.reject(new Error("lost")));
  const leaveInDoubt = (i: number) => ledger.run({ task: `${task}-${i}`, step: "hotel", patienceMs: 0 }, (attempt) => attempt.perform({ ...stay, provider: hotel.name, call })).catch(() => undefined);
  const state = { exited: false };
  const exits = program(`
    import { setTimeout } from "node:timers/promises";
    await new Promise((checking) => {
      const alive = setInterval(() => undefined, 1000);
      ledger.serve({ name: "${hotel.name}", check: () => (checking(clearInterval(alive)), setTimeout(${checkMs}, { outcome: "exists", receipt: "found" })) });
    });`, limitMs).finally(() => (state.exited = true));
  exits.catch(() => undefined);
  for (let i = 0; !state.exited; i++) await Promise.all([leaveInDoubt(i), setTimeout(gapMs)]);
  await exits;
});
