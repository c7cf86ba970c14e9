// OpenTelemetry spans, if the application has registered a tracer provider. The API package is never loaded:
// every copy of it keeps the provider under one global symbol, so that copies can share it.
import { createHash } from "node:crypto";
import type { Context, ContextManager, Span, SpanStatusCode, Tracer, TracerProvider } from "@opentelemetry/api";
import type { Claim } from "./claim.js";
import { LedgerError } from "./errors.js";
import type { Life } from "./life.js";

const REGISTRY = Symbol.for("opentelemetry.js.api.1");
const SPAN_KEY = Symbol.for("OpenTelemetry Context Key SPAN");
const SAMPLED = 1;
// eslint-disable-next-line @typescript-eslint/no-unsafe-enum-assignment -- To name the member would load the package.
const STATUS_ERROR: SpanStatusCode.ERROR = 2;

export interface TraceSpan {
  /** What a claim keeps of the trace. It is empty if there is none. */
  readonly traceId: string;
  set(attributes: Record<string, string>): void;
}

const UNTRACED: TraceSpan = { traceId: "", set: () => undefined };

const registry = () => Reflect.get(globalThis, REGISTRY) as { trace?: TracerProvider; context?: ContextManager } | undefined;

function tracer(): Tracer | undefined {
  return registry()?.trace?.getTracer("intentledger");
}

/** What has a node emit spans under the caller's. There is none unless that is sampled. */
export function traceparent(): string | undefined {
  const current = (registry()?.context?.active().getValue(SPAN_KEY) as Span | undefined)?.spanContext();
  return current && current.traceFlags & SAMPLED ? `00-${current.traceId}-${current.spanId}-01`.toLowerCase() : undefined;
}

/** A span for each claim of a check or a cancel, in the trace that made the claim. */
export class ChoreSpans {
  readonly #spans: (Span | undefined)[];

  constructor(name: string, claims: readonly Claim[]) {
    const outside = registry()?.context?.active();
    this.#spans = claims.map((claim) => (outside && claim.traceId ? startUnder(claim, name, outside) : undefined));
  }

  /** Runs work in the span, if there is only one claim. */
  within<T>(work: () => T): T {
    const [span, manager] = [this.#spans.length === 1 && this.#spans[0], registry()?.context];
    return span && manager ? manager.with(manager.active().setValue(SPAN_KEY, span), work) : work();
  }

  end(index: number, outcome: string, failed: boolean): void {
    const span = this.#spans[index];
    span?.setAttribute("intentledger.outcome", outcome);
    if (failed) span?.setStatus({ code: STATUS_ERROR, message: "error" });
    span?.end();
  }
}

/** The parent is the span that a node has emitted for the claim, whose id is made from the token. */
function startUnder(claim: Claim, name: string, outside: Context): Span | undefined {
  const made = { traceId: claim.traceId, spanId: createHash("sha256").update(claim.token).digest("hex").slice(0, 16), traceFlags: SAMPLED, isRemote: true };
  const span = tracer()?.startSpan(`intentledger.chore.${name}`, {}, outside.setValue(SPAN_KEY, { spanContext: () => made }));
  if (span) traceSpanOf(span).set({ task: claim.task, ...about(claim) });
  return span;
}

const about = ({ token, intent, provider, step }: Claim) => ({ token, kind: intent.kind, provider, claim_step: step });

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
    for (const claim of claims.filter(({ token }) => !this.#open.has(token))) {
      const span = this.#tracer.startSpan("intentledger.wait");
      traceSpanOf(span).set({ task, step, ...about(claim) });
      this.#open.set(claim.token, span);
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
