import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Worker } from "node:worker_threads";
import type * as Http from "../dist/thread/http.js";
import { binary } from "./cluster.js";

const { locate } = (await import(new URL("../../dist/thread/http.js", import.meta.url).href)) as typeof Http;

const IMPOSTOR = `
  const { parentPort, workerData } = require("node:worker_threads");
  const server = require("node:tls").createServer(workerData, (socket) => {
    socket.on("data", (data) => parentPort.postMessage(String(data))).on("error", () => {}).on("close", () => parentPort.postMessage(""));
  });
  server.on("tlsClientError", () => parentPort.postMessage("")).listen(0, "127.0.0.1", () => parentPort.postMessage(server.address().port));`;

test("a server with an untrusted certificate is sent nothing", async (t) => {
  const dir = mkdtempSync(join(tmpdir(), "intentledger-ts-"));
  execFileSync(binary, ["certs", "--dir", dir, "127.0.0.1"], { stdio: "ignore" });
  const [cert, key] = ["node.crt", "node.key"].map((name) => readFileSync(join(dir, "nodes/127.0.0.1", name), "utf8"));
  rmSync(dir, { recursive: true });
  const impostor = new Worker(IMPOSTOR, { eval: true, workerData: { cert, key } });
  t.after(() => impostor.terminate());
  const [port] = (await once(impostor, "message")) as [number];

  const http = await locate(`127.0.0.1:${port}`, { seeds: [], key: "secret", tls: true, ca: undefined, revoked: [], silenceMs: 300, retryMs: 1 });
  const [heard, upgrade] = [once(impostor, "message"), http.upgrade()];
  // A request that is not held back gets through only now and then, on a busy machine. So this checks the holding too.
  const [socket] = Object.values(http.agent.sockets).flat();
  assert.ok(socket);
  await once(socket, "connect");
  assert.ok(socket.writableCorked > 0, "the request was handed to TLS before the handshake");
  assert.equal(await upgrade, "failed");
  assert.deepEqual(await heard, [""]);
});
