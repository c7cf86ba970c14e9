// Installs the SDK outside the checkout, as a tarball and from a git URL, and with each install
// compiles and runs the examples. A page's TypeScript blocks, in order, are one program, and
// its `// Prints:` comments are what that program must print.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cpSync, mkdirSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";
import { binary, checkout, startCluster } from "../test/cluster.js";

const sdk = join(checkout, "sdk/typescript");
const examples = join(checkout, "examples/typescript");
const scratch = mkdtempSync(join(tmpdir(), "intentledger-ts-"));
process.on("exit", () => rmSync(scratch, { recursive: true }));

async function run(cwd: string, command: string, args: string[], env = {}): Promise<string> {
  // An install from git installs and compiles the whole SDK, which takes minutes on a busy machine.
  const timeout = command === "npm" ? 900_000 : 120_000;
  return (await promisify(execFile)(command, args, { cwd, env: { ...process.env, ...env }, timeout })).stdout;
}

const programs = new Map<string, string>();
for (const page of ["README.md", ...readdirSync(join(checkout, "docs")).map((name) => `docs/${name}`)].filter((name) => name.endsWith(".md"))) {
  const blocks = [...readFileSync(join(checkout, page), "utf8").matchAll(/^```(?:ts|typescript)\r?\n(.*?)^```/gms)];
  if (blocks.length > 0) programs.set(basename(page, ".md"), blocks.map(([, code]) => code).join("\n"));
}
for (const page of ["sdk", "frameworks", "stripe", "testing"]) assert.ok(programs.has(page), `docs/${page}.md has no program`);
for (const name of ["retry", "vercel"]) programs.set(name, readFileSync(join(examples, `${name}.ts`), "utf8"));

const manifestOf = (dir: string) => JSON.parse(readFileSync(join(dir, "package.json"), "utf8")) as Record<string, Record<string, string> | undefined>;
const framework = ["ai", "zod"].map((name) => `${name}@${manifestOf(examples).dependencies?.[name] ?? ""}`);
const stripe = `stripe@${manifestOf(sdk).devDependencies?.stripe ?? ""}`;

async function tryInstall(name: string, spec: string): Promise<void> {
  const app = join(scratch, name);
  mkdirSync(app);
  writeFileSync(join(app, "package.json"), '{"type": "module"}');
  cpSync(join(examples, "tsconfig.json"), join(app, "tsconfig.json"));
  for (const [program, source] of programs) writeFileSync(join(app, `${program}.ts`), source);
  await run(app, "npm", ["install", "--no-audit", "--no-fund", spec]);
  await run(app, process.execPath, ["--input-type=module", "--eval", 'import "intentledger";']); // It needs no framework.
  assert.match(await run(app, join(app, "node_modules/.bin/intentledger-serve"), ["--help"]), /^Usage/);
  await run(app, "npm", ["install", "--no-audit", "--no-fund", ...framework, stripe]);
  await run(app, join(sdk, "node_modules/.bin/tsc"), ["--typeRoots", join(sdk, "node_modules/@types")]);
  for (const [program, source] of programs) {
    const cluster = await startCluster(1);
    const printed = await run(app, process.execPath, [`build/${program}.js`], { INTENTLEDGER_ADDR: cluster.addrs.join(), INTENTLEDGER_BIN: binary }).finally(() => cluster.stop());
    assert.equal(printed, [...source.matchAll(/\/\/ Prints: (.*)/g)].map(([, line = ""]) => `${line}\n`).join(""));
    console.log(`ok: ${program}, installed from the ${name}`);
  }
}

const [root, own] = [checkout, sdk].map((dir) => {
  const { version, engines, dependencies, peerDependencies, exports = {}, bin = {} } = manifestOf(dir);
  return { version, engines, dependencies, peerDependencies, entries: Object.keys({ ...exports, ...bin }) };
});
assert.deepEqual(root, own, "the root's package.json, which serves installs from git, has fallen behind the SDK's");

const tarball = (await run(sdk, "npm", ["pack", "--silent", "--pack-destination", scratch])).trim();
await tryInstall("tarball", join(scratch, tarball));
await tryInstall("repository", `git+${pathToFileURL(checkout).href}`);
