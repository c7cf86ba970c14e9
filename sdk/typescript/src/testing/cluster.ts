import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { messageOf } from "../errors.js";
import { now, sleep } from "../signals.js";

const START_MS = 60_000;
/** A port may turn out to be taken. */
const TRIES = 5;

export interface Cluster {
  nodes: { addr: string; pid: number }[];
  addrs: string[];
  /** Stops the nodes, and deletes their data. */
  stop(): Promise<void>;
}

export interface ClusterOptions {
  /** Default 1. */
  nodes?: number;
  /** Default: $INTENTLEDGER_BIN, or `intentledger` on the PATH. */
  binary?: string;
}

/** Starts real nodes on loopback, with their data in a temporary folder. */
export async function startCluster({ nodes = 1, binary = defaultBinary() }: ClusterOptions = {}): Promise<Cluster> {
  for (let tries = 1; ; tries++) {
    const started = await tryToStart(binary, nodes);
    if (typeof started !== "string") return started;
    if (tries === TRIES) throw new Error(`${binary} dev did not start: ${started}`);
  }
}

function defaultBinary(): string {
  const named = process.env.INTENTLEDGER_BIN ?? "";
  return named === "" ? "intentledger" : named;
}

/** Returns what the command printed if it exits. */
async function tryToStart(binary: string, size: number): Promise<Cluster | string> {
  const dir = mkdtempSync(join(tmpdir(), "intentledger-ts-"));
  // Below the range that the system hands out, so that the port and its neighbours are probably free.
  const args = ["dev", "--dir", dir, "--nodes", `${size}`, "--racks", `${size}`, "--base-port", `${randomInt(10_000, 30_000)}`];
  const env = Object.fromEntries(Object.entries(process.env).filter(([name]) => !name.startsWith("INTENTLEDGER_")));
  const dev = spawn(binary, args, { env, stdio: ["ignore", "ignore", "pipe"] });
  await once(dev, "spawn").catch((cause: unknown) => {
    rmSync(dir, { recursive: true });
    throw new Error(`cannot run ${binary}: put intentledger on the PATH, or name it in INTENTLEDGER_BIN (${messageOf(cause)})`, { cause });
  });
  let printed = "";
  dev.stderr.setEncoding("utf8").on("data", (text: string) => (printed = (printed + text).slice(-2_000)));
  const exited = once(dev, "exit");
  const kill = () => dev.kill();
  process.on("exit", kill);
  const stop = async () => {
    process.off("exit", kill);
    kill();
    await exited;
    rmSync(dir, { recursive: true, force: true });
  };

  const file = join(dir, "cluster.json");
  const deadline = now() + START_MS;
  while (!existsSync(file)) {
    const hasExited = dev.exitCode !== null || dev.signalCode !== null;
    if (hasExited || now() > deadline) {
      await stop();
      if (hasExited) return printed.trim();
      throw new Error(`${binary} dev was not ready in ${START_MS} ms: ${printed}`);
    }
    await sleep(10);
  }
  const { nodes } = JSON.parse(readFileSync(file, "utf8")) as Pick<Cluster, "nodes">;
  return { nodes, addrs: nodes.map(({ addr }) => addr), stop };
}
