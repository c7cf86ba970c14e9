// Package claimspan names the span that stands for a claim in its caller's trace. A claim stores only the trace's id,
// so the span's id is made from its token: a node emits that span, and a worker's check, days later, is its child.
package claimspan

import (
	"crypto/sha256"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/trace"

	v1 "intentledger/api/intentledger/v1"
)

// ID is the first 8 bytes of the token's SHA-256. The Python and TypeScript SDKs compute it too.
func ID(token string) trace.SpanID {
	sum := sha256.Sum256([]byte(token))
	return trace.SpanID(sum[:8])
}

// Context is not valid if the claim was made in no trace.
func Context(c *v1.Claim) trace.SpanContext {
	id, _ := trace.TraceIDFromHex(c.GetTraceId())
	return trace.NewSpanContext(trace.SpanContextConfig{TraceID: id, SpanID: ID(c.GetToken()), TraceFlags: trace.FlagsSampled, Remote: true})
}

// Attributes name a claim, and hold no payload or subject.
func Attributes(c *v1.Claim) []attribute.KeyValue {
	return []attribute.KeyValue{
		attribute.String("intentledger.token", c.GetToken()),
		attribute.String("intentledger.kind", c.GetIntent().GetKind()),
		attribute.String("intentledger.provider", c.GetProvider()),
		attribute.String("intentledger.claim_step", c.GetStep()),
	}
}
