package tracing

import (
	"cmp"
	"context"
	"strings"
	"time"

	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

// An Operation is what the spans of one request are made from. It keeps no payload, and none of the request's memory.
type Operation struct {
	tracer                                  *Tracer
	parent                                  trace.SpanContext
	method, namespace, task, step, provider string
	began, ended                            time.Time

	outcome  string
	failed   bool
	servedBy uint64
	phases   []*wire.Phase
	granted  []*v1.Claim
}

// Begin returns nil unless an operation is about one task, and its caller's trace is sampled. As the W3C's
// standard asks, a traceparent that cannot be read counts as none.
func (t *Tracer) Begin(traceparent, namespace string, op *v1.Op) *Operation {
	if t == nil || traceparent == "" || op.Task() == "" {
		return nil
	}
	parent := trace.SpanContextFromContext(propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{"traceparent": traceparent}))
	if !parent.IsSampled() {
		return nil
	}
	return &Operation{
		tracer: t, parent: parent, method: tally.Methods[ledger.MethodNumber(op)], namespace: namespace, began: time.Now(),
		task: copyName(op.Task()), step: copyName(cmp.Or(op.GetBegin().GetStep(), op.Attempt().GetStep())), provider: copyName(op.ClaimedAt()),
	}
}

// copyName cuts a name that is too long, since the request has not been checked yet.
func copyName(name string) string {
	const mostBytes = 1024
	return strings.ToValidUTF8(strings.Clone(name[:min(len(name), mostBytes)]), "")
}

// Refuse is End for an operation that has no reply.
func (o *Operation) Refuse(why *v1.Error) {
	if o != nil {
		o.End(&wire.Reply{Result: wire.Failed(why)})
	}
}

// End never blocks. A nil Operation does nothing.
func (o *Operation) End(reply *wire.Reply) {
	if o == nil {
		return
	}
	result := reply.GetResult()
	o.ended, o.phases, o.servedBy = time.Now(), reply.Phases, result.GetServedBy()
	o.outcome, o.failed = tally.OutcomeOf(result.GetError()), result.GetError() != nil && result.GetError().GetRefusal().GetReason() == 0
	o.noteGrants(result.GetClaim(), result.GetBegin().GetClaim())
	o.noteGrants(result.GetClaimAll().GetClaims()...)
	select {
	case o.tracer.ended <- o:
	default:
		o.tracer.dropped.Add(1)
	}
}

func (o *Operation) noteGrants(answers ...*v1.ClaimResponse) {
	for _, answer := range answers {
		if answer.GetGranted() {
			o.granted = append(o.granted, call.Outline(answer.Claim))
		}
	}
}
