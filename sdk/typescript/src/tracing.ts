// OpenTelemetry spans, if the application has registered a tracer provider. The API package is never loaded:
// every copy of it keeps the provider under one global symbol, so that copies can share it.
import type { Span, SpanStatusCode, TracerProvider } from "@opentelemetry/api";
import { LedgerError } from "./errors.js";
import type { Life } from "./life.js";

const REGISTRY = Symbol.for("opentelemetry.js.api.1");
// eslint-disable-next-line @typescript-eslint/no-unsafe-enum-assignment -- To name the member would load the package.
const STATUS_ERROR: SpanStatusCode.ERROR = 2;

export interface TraceSpan {
  /** What a claim keeps of the trace. It is empty if there is none. */
  readonly traceId: string;
  set(attributes: Record<string, string>): void;
}

const UNTRACED: TraceSpan = { traceId: "", set: () => undefined };

/** Runs work in a span, so that a provider call's own spans are its children. */
export function traced<T>(name: string, life: Life, work: (span: TraceSpan) => Promise<T>): Promise<T> {
  const provider = (Reflect.get(globalThis, REGISTRY) as { trace?: TracerProvider } | undefined)?.trace;
  if (!provider) return work(UNTRACED);
  return provider.getTracer("intentledger").startActiveSpan(`intentledger.${name}`, async (started) => {
    const span = traceSpanOf(started);
    span.set({ task: life.ref.task, step: life.ref.step });
    try {
      return await work(span);
    } catch (error) {
      // Only the error's name is recorded, since its text may hold a provider's words or a key.
      const outcome = error instanceof LedgerError ? error.code : "error";
      span.set({ outcome });
      started.setStatus({ code: STATUS_ERROR, message: outcome });
      throw error;
    } finally {
      started.end();
    }
  });
}

function traceSpanOf(span: Span): TraceSpan {
  return {
    traceId: span.spanContext().traceId.toLowerCase(),
    set(attributes) {
      for (const [name, value] of Object.entries(attributes)) span.setAttribute(`intentledger.${name}`, value);
    },
  };
}
