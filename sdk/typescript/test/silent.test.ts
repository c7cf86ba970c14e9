// Which nodes a client connects to and uses, with scripted ones.
import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { Ledger, type LedgerOptions } from "intentledger";
import { ExchangeRequestSchema, ExchangeResponseSchema, GetRoutesResponseSchema, MemberSchema } from "../src/gen/intentledger/v1/stream_pb.js";
import { eventually } from "./cluster.js";

/** Starts a node in each rack, of which the last leads, and a client of the first. */
async function scripted(t: TestContext, racks: string[], options: LedgerOptions) {
  const leader = BigInt(racks.length);
  const routes = create(GetRoutesResponseSchema, { cluster: "c", routes: [{ leader }] });
  const nodes = [];
  for (const rack of racks) {
    const server = http.createServer().listen(0, "127.0.0.1").unref();
    await once(server, "listening");
    const node = { addr: `127.0.0.1:${(server.address() as AddressInfo).port}`, server, streams: 0, asked: 0, mute: false, generation: 0n, reports: [] as string[] };
    routes.members.push(create(MemberSchema, { id: BigInt(nodes.push(node)), addr: node.addr, rack }));
    server.on("request", ({ url = "" }, response) => {
      node.asked += Number(url.endsWith("/GetTask"));
      response.writeHead(url.endsWith("/Exchange") ? 505 : 200).end(url.endsWith("/GetRoutes") ? toBinary(GetRoutesResponseSchema, routes) : "");
    });
    server.on("upgrade", (_, socket) => {
      const answer = (ids: bigint[]) => {
        const results = ids.map((id) => ({ id, servedBy: routes.routes[0]?.leader ?? leader, response: { case: "getTask" as const, value: {} } }));
        const message = toBinary(ExchangeResponseSchema, create(ExchangeResponseSchema, { results, silent: node.reports }));
        if (!node.mute) socket.write(Buffer.from([0, 0, 0, 0, message.length, ...message]));
      };
      node.streams++;
      socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: connect-stream\r\n\r\n");
      const heartbeats = setInterval(() => answer([]), 10).unref();
      socket.on("error", () => undefined).on("end", () => socket.destroy()).on("close", () => clearInterval(heartbeats));
      socket.on("data", (data: Buffer) => {
        const { ops, generation } = fromBinary(ExchangeRequestSchema, data.subarray(5, 5 + data.readUInt32BE(1)));
        node.asked += ops.length;
        node.generation = generation;
        answer(ops.map(({ id }) => id));
      });
    });
  }
  const [home, last] = [nodes[0], nodes.at(-1)];
  assert.ok(home && last);
  const ledger = new Ledger({ addrs: home.addr, ...options });
  t.after(() => ledger.close());
  return { ledger, home, last, nodes, routes };
}

test("a leader is dialled only once that pays", async (t) => {
  const { ledger, home, last } = await scripted(t, ["a", "b", "a"], { silenceMs: 24_000 });
  for (let i = 0; i < 9; i++) await ledger.getTask("trip");
  assert.deepEqual([home.asked, last.streams], [9, 0]);
  await eventually(() => ledger.getTask("trip").then(() => last.asked > 0));
});

test("in a crowd another member takes the place of a seed as home", async (t) => {
  const { ledger, last, routes } = await scripted(t, ["a", "b"], { silenceMs: 24_000 });
  routes.crowded = true;
  await eventually(() => ledger.setProvider({ name: "any" }).then(() => last.asked > 0)); // It names no task, so it goes to the home.
});

test("in a crowd a leader must get more requests to be dialled", async (t) => {
  const { ledger, last, routes } = await scripted(t, ["a", "b", "a"], { silenceMs: 24_000 });
  routes.crowded = true;
  for (let i = 0; i < 30; i++) await ledger.getTask("trip");
  await setTimeout(5_000); // The rush is then over.
  assert.equal(last.streams, 0);
  await eventually(() => ledger.getTask("trip").then(() => last.asked > 0));
});

test("in a large crowded cluster a busy client dials a leader for a few requests", async (t) => {
  const { ledger, last, routes } = await scripted(t, ["a", ...Array<string>(17).fill("b"), "a"], { silenceMs: 24_000 });
  routes.crowded = true;
  for (const [leader, requests] of [[1n, 60], [19n, 12]] as const) {
    for (const route of routes.routes) route.leader = leader;
    for (let i = 0; i < requests; i++) await ledger.getTask("trip");
  }
  await eventually(() => last.streams > 0);
});

test("a client that asks enough of all leaders dials each at once", async (t) => {
  const { ledger, last, routes } = await scripted(t, ["a", ...Array<string>(17).fill("b"), "a"], { silenceMs: 24_000 });
  routes.crowded = true;
  for (const [leader, requests] of [[1n, 190], [19n, 1]] as const) {
    for (const route of routes.routes) route.leader = leader;
    for (let i = 0; i < requests; i++) await ledger.getTask("trip");
  }
  await eventually(() => last.streams > 0);
});

test("the leading site is dialled at once, and dropped on the word of another", async (t) => {
  const { ledger, home, last, routes } = await scripted(t, ["r", "r"], { silenceMs: 10_000_000, retryMs: 20_000 });
  for (const member of routes.members) member.site = `site-${member.id}`;
  for (const route of routes.routes) route.replicas = [route.leader];
  await ledger.getTask("trip");
  await eventually(() => ledger.setProvider({ name: "any" }).then(() => last.asked > 0)); // It goes to the home.
  last.mute = true;
  home.reports.push(last.addr);
  await ledger.getTask("trip");
});

test("a silent home's work goes to a standby in another rack", async (t) => {
  const { ledger, home, nodes } = await scripted(t, ["a", "a", "a", "b"], { silenceMs: 2_000 });
  home.mute = true;
  await ledger.getTask("trip");
  assert.deepEqual(nodes.map(({ asked }) => asked), [1, 0, 0, 1]);
});

test("a node that another reports as silent is left before the limit", async (t) => {
  const { ledger, home, last } = await scripted(t, ["a", "b"], { silenceMs: 24_000, retryMs: 23_000 });
  await eventually(() => ledger.getTask("trip").then(() => last.asked > 0));
  const askedAtHome = home.asked;
  last.mute = true;
  const answer = ledger.getTask("trip");
  home.reports.push(last.addr);
  await answer;
  assert.ok(home.asked > askedAtHome);
});

test("every request names the newest generation that the client has seen", async (t) => {
  const { ledger, home, routes } = await scripted(t, ["a"], {});
  routes.generation = 3n;
  await ledger.getTask("trip");
  assert.equal(home.generation, 3n);
});

for (const [how, answer] of [["answers 502", "HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n"], ["hangs up", ""]] as const) {
  test(`a proxy that ${how} when it is asked for an upgrade gets plain calls`, async (t) => {
    const { ledger, home } = await scripted(t, ["a"], { retryMs: 10_000 });
    home.server.removeAllListeners("upgrade").on("upgrade", (_, socket) => socket.end(answer));
    await ledger.getTask("trip");
    assert.equal(home.asked, 1);
  });
}

test("a proxy that passes no upgrade gets plain calls", async (t) => {
  const { ledger, home } = await scripted(t, ["a"], {});
  home.server.removeAllListeners("upgrade");
  await ledger.getTask("trip");
  assert.deepEqual([home.asked, home.streams], [1, 0]);
});
