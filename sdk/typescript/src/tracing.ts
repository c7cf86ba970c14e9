// OpenTelemetry spans, if the application has registered a tracer provider. The API package is never loaded:
// every copy of it keeps the provider under one global symbol, so that copies can share it.
import type { Span, SpanStatusCode, Tracer, TracerProvider } from "@opentelemetry/api";
import type { Claim } from "./claim.js";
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

function tracer(): Tracer | undefined {
  return (Reflect.get(globalThis, REGISTRY) as { trace?: TracerProvider } | undefined)?.trace?.getTracer("intentledger");
}

/** Runs work in a span, so that a provider call's own spans are its children. */
export function traced<T>(name: string, life: Life, work: (span: TraceSpan) => Promise<T>): Promise<T> {
  const active = tracer();
  if (!active) return work(UNTRACED);
  return active.startActiveSpan(`intentledger.${name}`, async (started) => {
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

/** Keeps a span open for each claim that a request waits for. The waiter's own span names only its own provider. */
export class WaitSpans {
  readonly #tracer = tracer();
  readonly #open = new Map<string, Span>();

  constructor(private readonly life: Life) {}

  /** A request that waits and then succeeds names no claim, so a traced one must first ask without waiting. */
  get isTraced(): boolean {
    return this.#tracer !== undefined;
  }

  /** Takes the claims that are in the way from now on. */
  set(claims: readonly Claim[]): void {
    if (!this.#tracer) return;
    for (const [token, span] of this.#open) {
      if (claims.some((claim) => claim.token === token)) continue;
      span.end();
      this.#open.delete(token);
    }
    const { task, step } = this.life.ref;
    for (const { token, intent, provider, step: claimStep } of claims.filter((claim) => !this.#open.has(claim.token))) {
      const span = this.#tracer.startSpan("intentledger.wait");
      traceSpanOf(span).set({ task, step, token, kind: intent.kind, provider, claim_step: claimStep });
      this.#open.set(token, span);
    }
  }
}

/** Runs work that waits for these claims, and for any that it goes on to name. */
export function waitingFor<T>(life: Life, claims: readonly Claim[], work: (spans: WaitSpans) => Promise<T>): Promise<T> {
  const spans = new WaitSpans(life);
  if (!spans.isTraced) return work(spans);
  spans.set(claims);
  return work(spans).finally(() => spans.set([]));
}

function traceSpanOf(span: Span): TraceSpan {
  return {
    traceId: span.spanContext().traceId.toLowerCase(),
    set(attributes) {
      for (const [name, value] of Object.entries(attributes)) span.setAttribute(`intentledger.${name}`, value);
    },
  };
}
