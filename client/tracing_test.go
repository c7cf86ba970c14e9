package client_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestAWaitNamesTheClaimThatItIsFor(t *testing.T) {
	t.Parallel()
	tr, spans := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()}), tracetest.NewSpanRecorder()
	ctx, _ := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(spans)).Tracer("app").Start(tr.ctx, "request")
	for _, waiter := range []string{"hotel", "pay"} {
		tr.task = waiter
		token := tr.crash(tr.step("hotel"), tr.opaque.stay(1, 4), false)
		tr.begin(tr.step("hotel")) // It fences the call, which is then in doubt.
		a, charged := tr.begin(tr.step(waiter)), make(chan error)
		go func() {
			_, err := a.Perform(ctx, tr.charge())
			charged <- err
		}()
		var wait sdktrace.ReadWriteSpan
		eventually(t, "a wait is traced", func() bool {
			started := spans.Started()
			if len(started) > 0 {
				wait = started[len(started)-1]
			}
			return wait != nil && wait.Name() == "intentledger.wait" && wait.IsRecording()
		})
		_, err := tr.client.Settle(tr.ctx, tr.task, token, client.Finding{Outcome: client.Barred}, "rang the desk")
		must(t, err)
		must(t, <-charged)
		got := attributesOf(wait)
		equal(t, "the wait", fmt.Sprint(got["intentledger.step"], got["intentledger.provider"], got["intentledger.token"], got["intentledger.claim_step"]),
			fmt.Sprint(waiter, tr.opaque.name, token, "hotel"))
		equal(t, "spans left open", len(spans.Started())-len(spans.Ended()), 1)
	}
}

func attributesOf(span sdktrace.ReadOnlySpan) map[string]string {
	attributes := map[string]string{}
	for _, pair := range span.Attributes() {
		attributes[string(pair.Key)] = pair.Value.AsString()
	}
	return attributes
}

func TestSpansJoinTheCallersTraceAndTheClaimKeepsItsID(t *testing.T) {
	c := connectTo(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	must(t, c.SetProvider(t.Context(), client.Provider{Name: "hotels"}))
	spans := tracetest.NewSpanRecorder()
	ctx, root := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(spans)).Tracer("app").Start(t.Context(), "request")

	var aroundCall trace.SpanID
	stay := client.Effect{Intent: &client.Intent{Kind: "lodging"}, Provider: "hotels", Request: []byte("one")}
	stay.Call = func(ctx context.Context, _ *client.Grant) ([]byte, error) {
		aroundCall = trace.SpanContextFromContext(ctx).SpanID()
		return nil, nil
	}
	_, err := c.Run(ctx, client.Step{Task: "trip", Name: "hotel", AllowUndone: true}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		done, err := a.Perform(ctx, stay)
		must(t, err)
		equal(t, "the claim's trace", done.TraceId, root.SpanContext().TraceID().String())
		stay.Request = []byte("a suite")
		_, err = a.Perform(ctx, stay)
		wantErr(t, err, client.ErrDiffers)
		return nil, nil
	})
	must(t, err)

	var seen []string
	for _, span := range spans.Ended() {
		equal(t, "the parent of "+span.Name(), span.Parent().SpanID(), root.SpanContext().SpanID())
		attributes := attributesOf(span)
		seen = append(seen, fmt.Sprint(span.Name(), ":", attributes["intentledger.step"], ":", attributes["intentledger.outcome"], ":", span.Status().Code))
	}
	equal(t, "spans", strings.Join(seen, " "), "intentledger.begin:hotel::Unset intentledger.perform:hotel:made:Unset "+
		"intentledger.perform:hotel:differs:Error intentledger.finish:hotel::Unset")
	equal(t, "the span around the call", aroundCall, spans.Ended()[1].SpanContext().SpanID())
}
