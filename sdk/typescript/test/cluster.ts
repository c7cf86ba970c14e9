import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { existsSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { type Cluster, startCluster as start } from "intentledger/testing";

export type { Cluster };

/** From build/test. `make build` puts the binary in its bin/. */
export const checkout = fileURLToPath(new URL("../../../..", import.meta.url));
export const binary = join(checkout, "bin", "intentledger");

/** An address for a node, which needs the next port too. Both are below the range that the system hands out, so they probably stay free. */
export async function freeAddr(): Promise<string> {
  const port = randomInt(10_000, 30_000);
  return (await isFree(port)) && (await isFree(port + 1)) ? `127.0.0.1:${port}` : freeAddr();
}

function isFree(port: number): Promise<boolean> {
  return new Promise((resolve) => {
    const server = createServer().once("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}

/** Starts real nodes of this checkout's build. */
export function startCluster(nodes: number): Promise<Cluster> {
  assert.ok(existsSync(binary), `${binary} is missing: run make build`);
  return start({ nodes, binary });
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
