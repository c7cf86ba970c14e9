import assert from "node:assert/strict";
import { test } from "node:test";
import { context, propagation, SpanStatusCode, trace } from "@opentelemetry/api";
import { InMemorySpanExporter, NodeTracerProvider, SimpleSpanProcessor } from "@opentelemetry/sdk-trace-node";
import type { Grant, LedgerError } from "intentledger";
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

test("a check runs in no caller's trace", async () => {
  new NodeTracerProvider().register();
  const { hotel, step, stay } = await trip();
  const seen: unknown[] = [];
  const provider = { name: hotel.name, check: () => (seen.push(trace.getActiveSpan(), propagation.getActiveBaggage()), { outcome: "exists", receipt: "found" } as const) };
  const ada = propagation.setBaggage(context.active(), propagation.createBaggage({ customer: { value: "ada" } }));
  await context.with(ada, () => ledger.run(step, (attempt) => attempt.perform({ ...stay, provider, call: (grant) => hotel.book(grant).then(() => Promise.reject(new Error("lost"))) })));
  assert.deepEqual(seen, [undefined, undefined]);
});
