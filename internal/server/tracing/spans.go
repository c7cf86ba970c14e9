package tracing

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/claimspan"
	"intentledger/internal/server/wire"
)

const prefix = "intentledger."

func (o *Operation) emit(spans trace.Tracer) {
	about := []attribute.KeyValue{
		attribute.String(prefix+"namespace", o.namespace), attribute.String(prefix+"task", o.task), attribute.String(prefix+"outcome", o.outcome),
	}
	if o.step != "" {
		about = append(about, attribute.String(prefix+"step", o.step))
	}
	if o.provider != "" {
		about = append(about, attribute.String(prefix+"provider", o.provider))
	}
	if o.servedBy != 0 {
		about = append(about, attribute.String(prefix+"forwarded_to", strconv.FormatUint(o.servedBy, 10)))
	}
	ctx, whole := spans.Start(trace.ContextWithRemoteSpanContext(context.Background(), o.parent), prefix+"node."+o.method,
		trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(o.began), trace.WithAttributes(about...))
	if o.failed {
		whole.SetStatus(codes.Error, o.outcome)
	}
	o.emitPhases(ctx, spans)
	for _, c := range o.granted {
		_, grant := spans.Start(context.WithValue(ctx, chosenID{}, claimspan.ID(c.Token)), prefix+"claim",
			trace.WithTimestamp(o.ended), trace.WithAttributes(claimspan.Attributes(c)...))
		grant.End(trace.WithTimestamp(o.ended))
	}
	whole.End(trace.WithTimestamp(o.ended))
}

// emitPhases counts back from the reply's arrival. So a forwarded operation's phases show late, by the reply's way here.
func (o *Operation) emitPhases(ctx context.Context, spans trace.Tracer) {
	edge := func(i int) time.Time {
		if i == len(o.phases) {
			return o.ended
		}
		return o.ended.Add(-min(max(time.Duration(o.phases[i].AgoNs), 0), o.ended.Sub(o.began)))
	}
	for i, phase := range o.phases {
		from, to := edge(i), edge(i+1)
		if !to.After(from) {
			continue
		}
		for _, options := range o.spansOf(phase) {
			_, span := spans.Start(ctx, prefix+"node."+word(phase.Kind, "KIND_"), append(options, trace.WithTimestamp(from))...)
			span.End(trace.WithTimestamp(to))
		}
	}
}

// spansOf gives a wait one span for each claim in its way.
func (o *Operation) spansOf(phase *wire.Phase) (spans [][]trace.SpanStartOption) {
	if phase.Kind != wire.Phase_KIND_WAIT {
		return [][]trace.SpanStartOption{nil}
	}
	reason := attribute.String(prefix+"reason", word(phase.Reason, "REASON_"))
	if phase.Reason == v1.Reason_REASON_PROVIDER_DOWN {
		return [][]trace.SpanStartOption{{trace.WithAttributes(reason, attribute.String(prefix+"provider", o.provider))}}
	}
	if len(phase.Claims) == 0 {
		return [][]trace.SpanStartOption{{trace.WithAttributes(reason)}}
	}
	for _, c := range phase.Claims {
		state := attribute.String(prefix+"claim_state", word(c.State, "CLAIM_STATE_"))
		options := []trace.SpanStartOption{trace.WithAttributes(append(claimspan.Attributes(c), reason, state)...)}
		if made := claimspan.Context(c); made.IsValid() {
			options = append(options, trace.WithLinks(trace.Link{SpanContext: made}))
		}
		spans = append(spans, options)
	}
	return spans
}

func word(value fmt.Stringer, enum string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), enum))
}

// chosenID is the key of a context whose next span must have a certain id.
type chosenID struct{}

// spanIDs implements the SDK's IDGenerator.
type spanIDs struct{}

func (spanIDs) NewSpanID(ctx context.Context, _ trace.TraceID) trace.SpanID {
	id, chosen := ctx.Value(chosenID{}).(trace.SpanID)
	if !chosen {
		binary.LittleEndian.PutUint64(id[:], rand.Uint64()|1)
	}
	return id
}

func (spanIDs) NewIDs(context.Context) (trace.TraceID, trace.SpanID) {
	panic("a node begins no trace of its own")
}
