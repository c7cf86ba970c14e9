import assert from "node:assert/strict";
import { test } from "node:test";
import { context, propagation, SpanStatusCode, trace } from "@opentelemetry/api";
import { InMemorySpanExporter, NodeTracerProvider, SimpleSpanProcessor } from "@opentelemetry/sdk-trace-node";
import { fixture } from "./hotel.js";

const { ledger, trip } = await fixture();

test("without a tracer a claim has no trace id", async () => {
  const { step, stay } = await trip();
  assert.equal(await ledger.run(step, async (attempt) => (await attempt.perform(stay)).claim.traceId), "");
});

test("spans join the caller's trace, and the claim keeps its id", async () => {
  const exporter = new InMemorySpanExporter();
  new NodeTracerProvider({ spanProcessors: [new SimpleSpanProcessor(exporter)] }).register();
  const tracer = trace.getTracer("app");
  const { step, stay } = await trip();
  await tracer.startActiveSpan("request", async (root) => {
    await ledger.run(step, async (attempt) => {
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

test("a check runs in no caller's trace", async () => {
  new NodeTracerProvider().register();
  const { hotel, step, stay } = await trip();
  const seen: unknown[] = [];
  const provider = { name: hotel.name, check: () => (seen.push(trace.getActiveSpan(), propagation.getActiveBaggage()), { outcome: "exists", receipt: "found" } as const) };
  const ada = propagation.setBaggage(context.active(), propagation.createBaggage({ customer: { value: "ada" } }));
  await context.with(ada, () => ledger.run(step, (attempt) => attempt.perform({ ...stay, provider, call: (grant) => hotel.book(grant).then(() => Promise.reject(new Error("lost"))) })));
  assert.deepEqual(seen, [undefined, undefined]);
});
