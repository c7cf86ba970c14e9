package tally

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

func TestEveryOperationHasItsName(t *testing.T) {
	fields := (&v1.Op{}).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for i := range fields.Len() {
		op, field := &v1.Op{}, fields.Get(i)
		op.ProtoReflect().Mutable(field)
		if got := Methods[ledger.MethodNumber(op)]; got+"Request" != string(field.Message().Name()) {
			t.Errorf("%s is counted as %s", field.Name(), got)
		}
	}
}

func TestEveryOutcomeHasItsName(t *testing.T) {
	want := map[*v1.Error]string{
		nil:                                     "ok",
		{Code: uint32(connect.CodeUnavailable)}: "unavailable",
		{Code: 99}:                              "unknown",
		{Code: uint32(connect.CodeResourceExhausted), Refusal: &v1.Refusal{RetryAfterMs: 5}}: "resource_exhausted",
		{Code: uint32(connect.CodeFailedPrecondition), Refusal: &v1.Refusal{Reason: 99}}:     "failed_precondition",
	}
	for reason, name := range v1.Reason_name {
		if reason != 0 {
			want[&v1.Error{Refusal: &v1.Refusal{Reason: v1.Reason(reason)}}] = strings.ToLower(strings.TrimPrefix(name, "REASON_"))
		}
	}
	for failed, name := range want {
		if got := OutcomeName(outcome(failed)); got != name {
			t.Errorf("%v is counted as %s, not %s", failed, got, name)
		}
	}
}

func TestABucketIncludesItsBound(t *testing.T) {
	want := map[time.Duration]int{-1: 0, 0: 0, time.Hour: Buckets}
	for i := range Buckets {
		want[Bound(i)], want[Bound(i)+1] = i, i+1
	}
	for d, bucket := range want {
		var h Histogram
		if h.Observe(d); h.Counts[bucket] != 1 {
			t.Errorf("%v is not in bucket %d: %v", d, bucket, h.Counts)
		}
	}
}

func BenchmarkAnswered(b *testing.B) {
	ops := []*v1.Op{{Request: &v1.Op_Begin{}}, {Request: &v1.Op_Claim{}}, {Request: &v1.Op_Commit{}}, {Request: &v1.Op_Renew{}}}
	var c Counts
	for i := 0; b.Loop(); i++ {
		c.Answered(ledger.MethodNumber(ops[i%len(ops)]), nil, time.Duration(i%4096)*time.Microsecond)
	}
}
