import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import https from "node:https";
import net from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { Ledger, type LedgerOptions } from "intentledger";
import { binary, eventually, freeAddr, startCluster } from "./cluster.js";
import { fixture } from "./hotel.js";

const { cluster, ledger, trip } = await fixture(3);

async function listen(server: net.Server, port = 0): Promise<string> {
  await once(server.listen(port, "127.0.0.1"), "listening");
  return `127.0.0.1:${(server.address() as net.AddressInfo).port}`;
}

/** Stands before the first node. It can swallow answers, as a lost rack does. */
async function proxy(t: TestContext, { addrs } = cluster) {
  const state = { addr: "", connections: 0, mute: false, swallowed: [] as (() => void)[] };
  const server = net.createServer((client) => {
    state.connections++;
    const node = net.connect(Number(addrs[0]?.split(":")[1]), "127.0.0.1");
    client.pipe(node).on("data", (data: Buffer) => (state.mute ? state.swallowed.push(() => client.write(data)) : client.write(data)));
    client.on("error", () => node.destroy()).on("close", () => node.destroy());
    node.on("error", () => client.destroy());
  });
  t.after(() => server.close());
  state.addr = await listen(server);
  return state;
}

function connect(t: TestContext, options: LedgerOptions): Ledger {
  const own = new Ledger(options);
  t.after(() => own.close());
  return own;
}

test("one address is enough, and a lost answer repeats no call", async (t) => {
  const { hotel, step, stay, task } = await trip();
  const front = await proxy(t);
  const call: typeof hotel.book = (grant) => ((front.mute = true), hotel.book(grant));
  const result = await connect(t, { addrs: front.addr }).run(step, async (attempt) => (await attempt.perform({ ...stay, call })).receipt);
  assert.equal(result, "room-1");
  assert.equal((await ledger.effects(task)).length, 1);
  await eventually(() => front.connections > 1);
});

/** Loaded into each thread of a worker. Its monotonic clock skips every long pause, as that of a suspended machine does. */
const SUSPENDED_CLOCK = `
  const real = process.hrtime.bigint;
  let [last, skipped] = [real(), 0n];
  process.hrtime.bigint = () => {
    const now = real();
    if (now - last > 2_000_000_000n) skipped += now - last;
    last = now;
    return now - skipped;
  };
  setInterval(process.hrtime.bigint, 20).unref();`;

test("a worker whose machine was suspended past its lease makes no call", async (t) => {
  const single = await startCluster(1); // So that the worker's requests all go through the proxy.
  t.after(() => single.stop());
  const [front, other] = [await proxy(t, single), connect(t, { addrs: single.addrs })];
  const step = { task: "trip", step: "hotel" };
  await other.setProvider({ name: "hotels" });
  const dir = mkdtempSync(join(tmpdir(), "intentledger-ts-"));
  t.after(() => rmSync(dir, { recursive: true }));
  writeFileSync(join(dir, "clock.cjs"), SUSPENDED_CLOCK);
  const program = `
    import { once } from "node:events";
    import { Ledger } from "intentledger";
    await new Ledger({ addrs: "${front.addr}", silenceMs: 60000 }).run({ ...${JSON.stringify(step)}, leaseMs: 3000 }, async (attempt) => {
      process.send("begun");
      await once(process, "message");
      await attempt.perform({ intent: { kind: "lodging" }, provider: "hotels", request: "a room", call: () => process.send("called") });
    }).catch((error) => process.send(error.code));`;
  const env = { ...process.env, NODE_OPTIONS: `--require ${join(dir, "clock.cjs")}` };
  const worker = spawn(process.execPath, ["--input-type=module", "-e", program], { env, stdio: ["ignore", "inherit", "inherit", "ipc"] });
  t.after(() => worker.kill("SIGKILL"));
  await once(worker, "message");
  front.mute = true;
  worker.send("claim");
  await eventually(() => other.getTask(step.task).then(({ open }) => open.length > 0));
  worker.kill("SIGSTOP");
  await other.begin(step); // It waits for the lease to run out.
  await setTimeout(1_000);
  front.mute = false;
  for (const deliver of front.swallowed) deliver();
  worker.kill("SIGCONT");
  assert.equal((await once(worker, "message"))[0], "fenced");
});

/** Runs a step in a process whose names all lead to the given addresses, after a delay. */
async function runByName(t: TestContext, port: number, ips: string[], lookupMs: number): Promise<string> {
  const dir = mkdtempSync(join(tmpdir(), "intentledger-ts-"));
  t.after(() => rmSync(dir, { recursive: true }));
  const addresses = JSON.stringify(ips.map((address) => ({ address, family: 4 })));
  const resolver = `require("node:dns").lookup = (host, options, answer) => setTimeout(answer, ${lookupMs}, null, ${addresses});`;
  writeFileSync(join(dir, "resolver.cjs"), resolver);
  const program = `import { Ledger } from "intentledger"; console.log(await new Ledger({ addrs: "localhost:${port}" }).run({ task: "named", step: "s" }, () => "done"))`;
  const env = { ...process.env, NODE_OPTIONS: `--require ${join(dir, "resolver.cjs")}` };
  return (await promisify(execFile)(process.execPath, ["--input-type=module", "-e", program], { env })).stdout;
}

test("a name whose first name server is silent still connects", async (t) => {
  assert.equal(await runByName(t, Number(cluster.addrs[0]?.split(":")[1]), ["127.0.0.1"], 5_000), "done\n");
});

test("a name with several addresses moves on from one that accepts connections and is silent", { skip: process.platform !== "linux" && "it needs 127.0.0.2" }, async (t) => {
  const port = Number(cluster.addrs[0]?.split(":")[1]);
  const frozen = net.createServer((socket) => socket.on("error", () => undefined).resume());
  await once(frozen.listen(port, "127.0.0.2"), "listening");
  const dir = mkdtempSync(join(tmpdir(), "intentledger-ts-"));
  t.after(() => frozen.close());
  t.after(() => rmSync(dir, { recursive: true }));
  const addresses = JSON.stringify(["127.0.0.2", "127.0.0.1"].map((address) => ({ address, family: 4 })));
  writeFileSync(join(dir, "resolver.cjs"), `require("node:dns").lookup = (host, options, answer) => setImmediate(answer, null, ${addresses});`);
  const program = `import { Ledger } from "intentledger"; console.log(await new Ledger({ addrs: "localhost:${port}" }).run({ task: "named", step: "s" }, () => "done"))`;
  const env = { ...process.env, NODE_OPTIONS: `--require ${join(dir, "resolver.cjs")}` };
  assert.equal((await promisify(execFile)(process.execPath, ["--input-type=module", "-e", program], { env })).stdout, "done\n");
});

test("a closed client renews and dials no more, and the others on its thread go on", async (t) => {
  const { step } = await trip();
  const front = await proxy(t);
  const closed = new Ledger({ addrs: front.addr });
  await closed.begin({ ...step, leaseMs: 1_000 });
  await closed.close();
  const dialled = front.connections;
  assert.equal(await ledger.run(step, (attempt) => attempt.epoch), 2);
  assert.equal(front.connections, dialled);
});

test("a long wait keeps its connection", async (t) => {
  const { step } = await trip();
  const front = await proxy(t);
  await ledger.begin(step);
  // The proxy shares this busy machine, hence the longer silence.
  await assert.rejects(connect(t, { addrs: front.addr, silenceMs: 1_000 }).begin({ ...step, patienceMs: 4_000 }), { code: "busy" });
  assert.equal(front.connections, 1);
});

test("an outage ends in an error that names it", async (t) => {
  const addrs = await freeAddr();
  const outage = { code: "unavailable", message: /ECONNREFUSED/ };
  const own = connect(t, { addrs, retryMs: 1_500 });
  await assert.rejects(own.getTask("t"), outage);
  await assert.rejects(own.begin({ task: "t", step: "s", deadlineMs: 500 }), outage);
  await assert.rejects(own.getTask("t", { signal: AbortSignal.abort() }), { name: "AbortError" });
});

test("keys and certificates", async (t) => {
  const dir = mkdtempSync(join(tmpdir(), "intentledger-ts-"));
  const cli = (...args: string[]) => promisify(execFile)(binary, args, { cwd: dir });
  await Promise.all([cli("certs", "--dir", "ours", "127.0.0.1"), cli("certs", "--dir", "theirs", "127.0.0.1")]);
  const [addrs, caFile, key] = [await freeAddr(), join(dir, "ours/ca.crt"), readFileSync(join(dir, "ours/first.key"), "utf8")];
  const args = ["node", "--data", "n0", "--listen", addrs, "--certs", "ours/nodes/127.0.0.1", "--log-level", "error"];
  const node = spawn(binary, args, { cwd: dir, stdio: ["ignore", "ignore", "inherit"] });
  t.after(async () => {
    if (node.kill("SIGKILL")) await once(node, "exit");
    rmSync(dir, { recursive: true });
  });
  await eventually(() => cli("init", "--addr", addrs, "--ca", caFile, "--key", key, "--replicas", "1").then(Boolean, () => setTimeout(100, false)));

  const cases: [LedgerOptions, RegExp][] = [
    [{ addrs, caFile }, /needs an API key/],
    [{ addrs, caFile, key: readFileSync(join(dir, "theirs/first.key"), "utf8") }, /key is unknown/],
    [{ addrs, key, caFile: join(dir, "theirs/ca.crt") }, /certificate.*INTENTLEDGER_CA/],
    [{ addrs: `https://${addrs}`, key }, /certificate/],
    [{ addrs, key }, /speaks TLS/],
    [{ addrs: cluster.addrs, caFile }, /does not speak TLS/],
    [{ addrs: "ledger.invalid:7400", key }, /without TLS/], // Refused before any look-up.
  ];
  for (const [options, message] of cases) await assert.rejects(connect(t, options).getTask("t"), { code: "denied", message });
  await assert.rejects(connect(t, { addrs, caFile }).connect(), { code: "denied" });
  await connect(t, { addrs, caFile, key }).connect();
  // That client's session is not resumed by one that trusts another CA, though they share a thread.
  await assert.rejects(connect(t, { addrs, key, caFile: join(dir, "theirs/ca.crt") }).connect(), { code: "denied", message: /certificate/ });

  const resumed: boolean[] = [];
  const [cert, privateKey] = ["node.crt", "node.key"].map((name) => readFileSync(join(dir, "ours/nodes/127.0.0.1", name)));
  const busy = https.createServer({ cert, key: privateKey }, (_, response) => response.writeHead(503).end()).listen(0, "127.0.0.1").unref();
  await once(busy.on("secureConnection", (socket) => resumed.push(socket.isSessionReused())), "listening");
  connect(t, { addrs: `127.0.0.1:${(busy.address() as net.AddressInfo).port}`, caFile });
  await eventually(() => resumed.length > 1);
  assert.deepEqual(resumed.slice(0, 2), [false, true]);

  const thief = https.createServer({ cert, key: privateKey }, () => assert.fail("a revoked node was sent a request")).listen(0, "127.0.0.1").unref();
  await Promise.all([once(thief, "listening"), cli("certs", "--dir", "ours", "--revoke", "127.0.0.1")]);
  const misled = connect(t, { addrs: `127.0.0.1:${(thief.address() as net.AddressInfo).port}`, caFile, key });
  await assert.rejects(misled.getTask("t"), { code: "denied", message: /revoked/ });

  // As a Windows editor would save them.
  writeFileSync(join(dir, "saved.crt"), `\uFEFF${readFileSync(caFile, "utf8").replaceAll("\n", "\r\n")}`);
  Object.assign(process.env, { INTENTLEDGER_CA: join(dir, "saved.crt"), INTENTLEDGER_KEY: `${key}\r\n` });
  t.after(() => Object.assign(process.env, { INTENTLEDGER_CA: "", INTENTLEDGER_KEY: "" }));
  assert.equal(await connect(t, { addrs }).run({ task: "t", step: "s" }, () => "done"), "done");
});

test("addresses of two clusters are refused", async (t) => {
  const other = await startCluster(1);
  t.after(() => other.stop());
  const own = connect(t, { addrs: [...cluster.addrs, ...other.addrs] });
  await eventually(() => own.getTask("t").then(() => false, () => true));
  await assert.rejects(own.getTask("t"), { code: "denied", message: /another cluster/ });
});
