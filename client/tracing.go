package client

import (
	"context"
	"errors"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"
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

// traceID is what a claim keeps of the caller's trace. It is empty if there is none.
func traceID(ctx context.Context) string {
	if span := trace.SpanContextFromContext(ctx); span.HasTraceID() {
		return span.TraceID().String()
	}
	return ""
}
