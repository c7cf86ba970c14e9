import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { context, propagation, SpanStatusCode, trace } from "@opentelemetry/api";
import { InMemorySpanExporter, NodeTracerProvider, SimpleSpanProcessor } from "@opentelemetry/sdk-trace-node";
import { type Grant, Ledger, type LedgerError } from "intentledger";
import { binary, eventually, freeAddr } from "./cluster.js";
import { fixture } from "./hotel.js";

const { ledger, trip } = await fixture();

test("without a tracer a claim has no trace id", async () => {
  const { step, stay } = await trip();
  assert.equal(await ledger.run(step, async (attempt) => (await attempt.perform(stay)).claim.traceId), "");
});

const exporter = new InMemorySpanExporter();

test("spans join the caller's trace, and the claim keeps its id", async () => {
  new NodeTracerProvider({ spanProcessors: [new SimpleSpanProcessor(exporter)] }).register();
  const tracer = trace.getTracer("app");
  const { step, stay } = await trip();
  await tracer.startActiveSpan("request", async (root) => {
    await ledger.run({ ...step, allowUndone: true }, async (attempt) => {
      const { claim } = await attempt.perform({ ...stay, call: () => tracer.startSpan("http").end() });
      assert.equal(claim.traceId, root.spanContext().traceId);
      await assert.rejects(attempt.perform({ ...stay, request: "a suite" }), { code: "differs" });
    });
    root.end();
  });
  const spans = exporter.getFinishedSpans();
  const nameOf = (id?: string) => spans.find((span) => span.spanContext().spanId === id)?.name;
  assert.deepEqual(
    spans.slice(0, -1).map((span) => [span.name, nameOf(span.parentSpanContext?.spanId), span.attributes["intentledger.outcome"], span.status.code]),
    [
      ["intentledger.begin", "request", undefined, SpanStatusCode.UNSET],
      ["http", "intentledger.perform", undefined, SpanStatusCode.UNSET],
      ["intentledger.perform", "request", "made", SpanStatusCode.UNSET],
      ["intentledger.perform", "request", "differs", SpanStatusCode.ERROR],
      ["intentledger.finish", "request", undefined, SpanStatusCode.UNSET],
    ],
  );
});

for (const waiter of ["hotel", "refund"]) {
  test(`a wait has a span that names the claim in the way (${waiter === "hotel" ? "a retry" : "another step"})`, async () => {
    const [{ hotel: tickets, step, stay }, { hotel: bank }] = [await trip(), await trip()];
    const lost = { ...stay, intent: { kind: "ticket" }, provider: tickets.name, call: async (grant: Grant) => Promise.reject(new Error(`${await grant.readToken()} is lost`)) };
    const { claims } = (await ledger.perform({ ...step, patienceMs: 0 }, lost).catch((error: unknown) => error)) as LedgerError;
    exporter.reset();
    await assert.rejects(ledger.run({ ...step, step: waiter, patienceMs: 300 }, (attempt) => attempt.perform({ ...stay, provider: bank })), { code: "unresolved" });
    const spans = exporter.getFinishedSpans();
    const waits = spans.filter(({ name }) => name === "intentledger.wait").map((span) => [spans.find((other) => other.spanContext().spanId === span.parentSpanContext?.spanId)?.name, span.attributes]);
    const named = { task: step.task, step: waiter, token: claims[0]?.token, kind: "ticket", provider: tickets.name, claim_step: "hotel" };
    assert.deepEqual(waits, [["intentledger.perform", Object.fromEntries(Object.entries(named).map(([name, value]) => [`intentledger.${name}`, value]))]]);
  });
}

test("a check runs under its claim, and has nothing else of the caller that began to serve it", async () => {
  const { hotel, step, stay } = await trip();
  const seen: unknown[] = [];
  const provider = { name: hotel.name, check: () => (seen.push(trace.getActiveSpan(), propagation.getActiveBaggage()), { outcome: "exists", receipt: "found" } as const) };
  const ada = propagation.setBaggage(context.active(), propagation.createBaggage({ customer: { value: "ada" } }));
  const lost = { ...stay, provider, call: (grant: Grant) => hotel.book(grant).then(() => Promise.reject(new Error("lost"))) };
  await context.with(ada, () => ledger.perform(step, lost));
  const [{ claim } = assert.fail("no effect")] = await ledger.effects(step.task);
  const check = exporter.getFinishedSpans().find(({ name }) => name === "intentledger.chore.check");
  assert.ok(check);
  assert.deepEqual(seen, [check, undefined]);
  assert.deepEqual(
    [check.spanContext().traceId, check.parentSpanContext?.spanId, check.attributes["intentledger.token"], check.attributes["intentledger.outcome"]],
    [claim.traceId, createHash("sha256").update(claim.token).digest("hex").slice(0, 16), claim.token, "exists"],
  );
});

test("a node's spans join the caller's", async (t) => {
  let received = Buffer.alloc(0);
  const collector = createServer((request, response) => void buffer(request).then((body) => ((received = Buffer.concat([received, body])), response.end())));
  await once(collector.listen(0, "127.0.0.1"), "listening");
  const [dir, addr] = [mkdtempSync(join(tmpdir(), "intentledger-traces-")), await freeAddr()];
  const dev = spawn(binary, ["dev", "--dir", dir, "--nodes", "1", "--base-port", addr.replace(/.*:/, ""), "--traces-to", `http://127.0.0.1:${(collector.address() as AddressInfo).port}`]);
  const traced = new Ledger({ addrs: [addr] });
  t.after(async () => {
    await traced.close();
    dev.kill();
    await once(dev, "exit");
    collector.close();
    rmSync(dir, { recursive: true });
  });
  await eventually(() => existsSync(join(dir, "cluster.json")));
  await traced.setProvider({ name: "desk" });
  exporter.reset();
  await traced.run({ task: "order", step: "ticket" }, (attempt) => attempt.perform({ intent: { kind: "ticket" }, provider: "desk", request: "help", call: () => "made" }));
  const callers = exporter.getFinishedSpans().map((span) => Buffer.from(span.spanContext().spanId, "hex"));
  assert.equal(callers.length, 3);
  await eventually(() => callers.every((id) => received.includes(id)));
});
