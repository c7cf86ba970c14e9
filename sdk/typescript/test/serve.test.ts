// intentledger-serve, and programs that hold a second copy of the package.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath, pathToFileURL } from "node:url";
import { buildSync } from "esbuild";
import * as il from "intentledger";
import { fixture } from "./hotel.js";

const { cluster, ledger, trip } = await fixture();
const dist = fileURLToPath(new URL(".", import.meta.resolve("intentledger")));
const folder = mkdtempSync(join(tmpdir(), "bundles-"));
after(() => rmSync(folder, { recursive: true }));

function bundle(name: string, contents: string): string {
  const outfile = join(folder, `${name}.mjs`);
  buildSync({ stdin: { contents, resolveDir: dist }, bundle: true, platform: "node", format: "esm", outfile });
  return outfile;
}

/** Returns the command's first line. */
async function serve(file: string): Promise<string> {
  const server = spawn(process.execPath, [join(dist, "serve.js"), "--set", file], { env: { ...process.env, INTENTLEDGER_ADDR: cluster.addrs.join() } });
  after(() => server.kill());
  return String(await Promise.race([once(server.stdout, "data"), once(server.stderr, "data")]));
}

const copy = (await import(pathToFileURL(bundle("copy", 'export * from "./index.js";')).href)) as typeof il;

test("a bundled provider keeps its kind, so its check does not make a call that the tool refused", async () => {
  await serve(bundle("bank", `import { idempotentCheck } from "./index.js";
    export const bank = { name: "bundled-bank", check: idempotentCheck({ keyLifetimeMs: 86_400_000, repeat: () => "paid" }) };`));
  const { step } = await trip();
  const refused = ledger.perform(step, { intent: { kind: "payout" }, provider: "bundled-bank", request: 90_000, call: () => Promise.reject(new Error("over our limit")) });
  await assert.rejects(refused, /over our limit/);
});

test("a provider with settings and no functions is served", async () => {
  const providers = 'export const mail = { name: "mail", ifUnknown: "ask" }, chat = { name: "chat", nothingToUndo: true }, owner = { name: "Ann" };';
  assert.equal(await serve(bundle("plain", providers)), "serving chat, mail\n");
});

test("another copy's answers and errors mean the same", async () => {
  for (const name of ["Declined", "Throttled", "EndedAtProvider", "Pending", "Confirmed"] as const) {
    const made = new (copy[name] as new (said: string) => object)("it");
    assert.deepEqual([made instanceof il[name], made instanceof il.LedgerError], [true, false], name);
  }
  class CardDeclined extends il.Declined {}
  assert.deepEqual([new il.Declined() instanceof CardDeclined, new CardDeclined() instanceof CardDeclined], [false, true]);
  const { step, stay } = await trip();
  const { claim, receipt } = await ledger.run(step, async (attempt) => {
    const performed = await attempt.perform({ ...stay, call: async (grant) => new copy.Pending(await stay.call(grant)) });
    return { claim: { pending: performed.claim.pending }, receipt: performed.receipt };
  });
  assert.deepEqual([claim.pending, receipt], [true, "room-1"]);
});

test("another copy's hooks refuse this one's ledger", async () => {
  const { step } = await trip();
  await assert.rejects(copy.converse(ledger, { ...step, requires: [], tools: {} }, () => Promise.resolve()), /another copy/);
});
