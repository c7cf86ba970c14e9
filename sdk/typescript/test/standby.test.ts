import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Ledger } from "intentledger";
import { binary, eventually, freeAddr, startCluster } from "./cluster.js";

const succeeds = (line: string) => spawnSync(binary, line.split(" ")).status === 0;

function keepRunning(t: TestContext, line: string): () => Promise<unknown> {
  const child = spawn(binary, line.split(" "), { stdio: "ignore" });
  const ended = once(child, "exit");
  const stop = () => (child.kill(), ended);
  t.after(stop);
  return stop;
}

async function startPair(t: TestContext) {
  const [old, second, folder] = [await startCluster(1), await freeAddr(), mkdtempSync(join(tmpdir(), "standby-"))];
  const first = old.addrs.join();
  const stopSecond = keepRunning(t, `node --data ${folder}/second --listen ${second}`);
  t.after(() => (rmSync(folder, { recursive: true }), old.stop()));
  assert.ok(succeeds(`standby init --from ${first} --addr ${second} --replicas 1 --partitions 7`));
  return { old, first, second, folder, stopSecond };
}

test("an attempt goes on through a switch to a standby", async (t) => {
  const { old, first, second } = await startPair(t);
  const ledger = new Ledger({ addrs: [first] });
  t.after(() => ledger.close());
  let runs = 0;
  await ledger.run({ task: "trip", step: "stay" }, async () => {
    runs++;
    assert.ok(succeeds(`standby switch --from ${first} --addr ${second} --max-pause 1m`));
    await setTimeout(6_000); // Longer than the lease, so renewals must find the way by themselves.
    const latecomer = new Ledger({ addrs: [first] });
    await latecomer.run({ task: "trip", step: "plan" }, () => Promise.resolve("made"));
    await Promise.all([latecomer.close(), old.stop()]);
    return "done";
  });
  assert.deepEqual([runs, await ledger.run({ task: "trip", step: "plan" }, () => Promise.resolve("made again"))], [1, "made"]);
});

test("a client with both addresses finds a promoted standby", async (t) => {
  const { old, first, second } = await startPair(t);
  const ledger = new Ledger({ addrs: [first, second] });
  t.after(() => ledger.close());
  await ledger.run({ task: "trip", step: "plan" }, () => Promise.resolve("made"));
  keepRunning(t, `standby follow --from ${first} --addr ${second}`);
  await eventually(() => succeeds(`status --addr ${second}`));
  await old.stop();
  assert.ok(succeeds(`standby promote --addr ${second} --accept-data-loss`) && succeeds(`release-hold --addr ${second} --accept-data-loss`));
  assert.equal(await ledger.run({ task: "trip", step: "plan" }, () => Promise.resolve("made again")), "made");
});

test("a client finds its first address again after a switch", async (t) => {
  const { old, first, second, folder, stopSecond } = await startPair(t);
  const ledger = new Ledger({ addrs: [first] });
  t.after(() => ledger.close());
  const plan = (result: string) => ledger.run({ task: "trip", step: "plan" }, () => Promise.resolve(result));
  await plan("made");
  assert.ok(succeeds(`standby switch --from ${first} --addr ${second} --max-pause 1m`));
  await plan("made again");
  await old.stop();
  const stopAgain = keepRunning(t, `node --data ${folder}/again --listen ${first}`);
  assert.ok(succeeds(`standby init --from ${second} --addr ${first} --replicas 1`));
  const stopFollowing = keepRunning(t, `standby follow --from ${second} --addr ${first}`);
  await eventually(() => succeeds(`status --addr ${first}`));
  await Promise.all([stopFollowing(), stopSecond()]);
  assert.ok(succeeds(`standby promote --addr ${first} --accept-data-loss`) && succeeds(`release-hold --addr ${first} --accept-data-loss`));
  assert.equal(await plan("made again").finally(stopAgain), "made");
});
