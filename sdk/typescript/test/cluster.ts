import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";

/** From build/test. `make build` puts the binary in its bin/. */
export const checkout = fileURLToPath(new URL("../../../..", import.meta.url));
export const binary = join(checkout, "bin", "intentledger");

export interface Cluster {
  nodes: { addr: string; pid: number }[];
  addrs: string[];
  stop(): Promise<void>;
}

/** A port below the range that the system hands out, so that it and its neighbours are probably free. */
export function quietPort(): number {
  return randomInt(10_000, 30_000);
}

/** Starts real nodes on loopback. If a port turns out to be taken, it tries others. */
export async function startCluster(size: number, tries = 5): Promise<Cluster> {
  assert.ok(existsSync(binary), `${binary} is missing: run make build`);
  const dir = mkdtempSync(join(tmpdir(), "intentledger-ts-"));
  const args = ["dev", "--dir", dir, "--nodes", `${size}`, "--racks", `${size}`, "--base-port", `${quietPort()}`];
  const dev = spawn(binary, args, { stdio: ["ignore", "ignore", tries === 1 ? "inherit" : "ignore"] });
  const exited = once(dev, "exit");
  process.on("exit", () => dev.kill());
  const stop = async () => {
    dev.kill();
    await exited;
    rmSync(dir, { recursive: true });
  };
  const file = join(dir, "cluster.json");
  await eventually(() => existsSync(file) || dev.exitCode !== null);
  if (dev.exitCode !== null && tries > 1) return stop().then(() => startCluster(size, tries - 1));
  const { nodes } = JSON.parse(readFileSync(file, "utf8")) as Pick<Cluster, "nodes">;
  return { nodes, addrs: nodes.map((node) => node.addr), stop };
}

export async function eventually(holds: () => boolean | Promise<boolean>): Promise<void> {
  for (const deadline = Date.now() + 30_000; !(await holds()); ) {
    assert.ok(Date.now() < deadline, `never true: ${String(holds)}`);
    await setTimeout(10);
  }
}

/** Blocks this thread's event loop. */
export function block(ms: number): void {
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
}
