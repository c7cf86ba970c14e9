import assert from "node:assert/strict";
import { once } from "node:events";
import http2 from "node:http2";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import { Ledger } from "intentledger";
import { type ExchangeRequest, Stream } from "../src/gen/intentledger/v1/stream_pb.js";

test("a node that another reports as silent is left before the limit", async (t) => {
  // The first node to be asked never answers. The other says so, and answers in its place.
  const silent: string[] = [];
  async function* exchange(addr: string, requests: AsyncIterable<ExchangeRequest>, closed: AbortSignal) {
    const asked: bigint[] = [];
    void (async () => {
      for await (const { ops } of requests) asked.push(...ops.map(({ id }) => id));
    })().catch(() => undefined);
    while (!closed.aborted) {
      if (asked.length > 0 && silent.length === 0) silent.push(addr);
      if (silent.length > 0 && silent[0] !== addr) {
        yield { silent, results: asked.splice(0).map((id) => ({ id, response: { case: "getTask" as const, value: {} } })) };
      }
      await setTimeout(10, undefined, { ref: false });
    }
  }
  async function start(): Promise<string> {
    const server = http2.createServer().listen(0, "127.0.0.1").unref();
    await once(server, "listening");
    const addr = `127.0.0.1:${(server.address() as AddressInfo).port}`;
    const service = {
      getRoutes: () => ({ cluster: "c", routes: [{}] }),
      exchange: (requests: AsyncIterable<ExchangeRequest>, { signal }: { signal: AbortSignal }) => exchange(addr, requests, signal),
    };
    server.on("request", connectNodeAdapter({ routes: (router) => router.service(Stream, service) }));
    return addr;
  }

  const ledger = new Ledger({ addrs: [await start(), await start()], silenceMs: 24_000, retryMs: 23_000 });
  t.after(() => ledger.close());
  await ledger.getTask("trip");
  assert.equal(silent.length, 1);
});
