package client

import (
	"context"
	"errors"
	"strings"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/claimspan"
)

// A traceSpan is an OpenTelemetry span, or nothing if the caller is not being traced.
type traceSpan struct{ span trace.Span }

// startSpan starts a child of the caller's span, with the same tracer provider. So an application
// configures nothing, and one that does not trace pays for one look in the context.
func startSpan(ctx context.Context, name string, step *Step) (context.Context, traceSpan) {
	if !isTraced(ctx) {
		return ctx, traceSpan{}
	}
	ctx, span := trace.SpanFromContext(ctx).TracerProvider().Tracer("intentledger").Start(ctx, "intentledger."+name)
	s := traceSpan{span}
	s.set("task", step.Task)
	s.set("step", step.Name)
	return ctx, s
}

func isTraced(ctx context.Context) bool { return trace.SpanFromContext(ctx).IsRecording() }

// waitSpans cover one request that the ledger holds back, with a span for each claim that it waits for. Without them, the
// wait for one provider's check would look like a slow call at another.
type waitSpans []traceSpan

func (w *waitSpans) follow(ctx context.Context, step *Step, inTheWay []*Claim) {
	if !isTraced(ctx) {
		return
	}
	for _, c := range inTheWay {
		_, span := startSpan(ctx, "wait", step)
		span.set("token", c.Token)
		span.set("kind", c.Intent.GetKind())
		span.set("provider", c.Provider)
		span.set("claim_step", c.Step)
		*w = append(*w, span)
	}
}

func (w *waitSpans) end() {
	for _, span := range *w {
		span.end(nil)
	}
	*w = nil
}

func (s traceSpan) set(name, value string) {
	if s.span != nil {
		s.span.SetAttributes(attribute.String("intentledger."+name, value))
	}
}

// end records only the error's name, since its text may hold a provider's words or a key.
func (s traceSpan) end(err error) {
	if s.span == nil {
		return
	}
	if _, finished := errors.AsType[*Finished](err); finished {
		s.set("outcome", "finished")
	} else if err != nil {
		s.set("outcome", errorName(err))
		s.span.SetStatus(codes.Error, errorName(err))
	}
	s.span.End()
}

func (s traceSpan) setPerformed(done Performed) {
	s.set("token", done.GetToken())
	if done.Existed {
		s.set("outcome", "existed")
	} else {
		s.set("outcome", "made")
	}
}

// traceparent has a node emit spans under the caller's. It is empty unless that is sampled.
func traceparent(ctx context.Context) string {
	if span := trace.SpanContextFromContext(ctx); span.IsSampled() && span.IsValid() {
		return "00-" + span.TraceID().String() + "-" + span.SpanID().String() + "-01"
	}
	return ""
}

// startChoreSpans starts a span for each claim of a check or a cancel, in the trace that made the claim. A chore has no
// caller, so they come from the global tracer provider. The context gets the span if there is only one claim.
func startChoreSpans(ctx context.Context, duty string, claims []*Claim) (context.Context, []traceSpan) {
	spans := make([]traceSpan, len(claims))
	for i, c := range claims {
		if made := claimspan.Context(c); made.IsValid() {
			_, spans[i].span = otel.Tracer("intentledger").Start(trace.ContextWithRemoteSpanContext(ctx, made), "intentledger.chore."+duty,
				trace.WithAttributes(claimspan.Attributes(c)...))
			spans[i].set("task", c.Task)
		}
	}
	if len(spans) == 1 && spans[0].span != nil && spans[0].span.IsRecording() {
		ctx = trace.ContextWithSpan(ctx, spans[0].span)
	}
	return ctx, spans
}

func (s traceSpan) endChore(found v1.Outcome, failed bool) {
	if s.span == nil {
		return
	}
	s.set("outcome", strings.ToLower(strings.TrimPrefix(found.String(), "OUTCOME_")))
	if failed {
		s.span.SetStatus(codes.Error, "error")
	}
	s.span.End()
}

// traceID is what a claim keeps of the caller's trace. It is empty if there is none.
func traceID(ctx context.Context) string {
	if span := trace.SpanContextFromContext(ctx); span.HasTraceID() {
		return span.TraceID().String()
	}
	return ""
}
