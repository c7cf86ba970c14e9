import assert from "node:assert/strict";
import { test } from "node:test";
import { SpanStatusCode, trace } from "@opentelemetry/api";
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
