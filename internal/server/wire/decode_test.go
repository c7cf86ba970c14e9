package wire

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

var (
	attempt = &v1.Attempt{Task: "t", Step: "s", Epoch: 2}
	someOps = []*v1.Op{
		OpOf(&v1.BeginRequest{Task: "t", Step: "s", AttemptId: "a", Takeover: true}),
		OpOf(&v1.ClaimRequest{
			Attempt: attempt, Intent: &v1.Intent{Kind: "k", Span: &v1.Span{From: 1, To: 2}}, Request: []byte("r"),
			Decisions: []*v1.Decision{{Key: "a"}, {Key: "b"}},
		}),
		OpOf(&v1.CommitRequest{Attempt: attempt, Token: "x", Amount: new(int64(3)), Finish: true}),
		OpOf(&v1.FinishRequest{Attempt: attempt}),
		OpOf(&v1.BeginRequest{Task: "u"}),
		OpOf(&v1.ClaimRequest{Attempt: &v1.Attempt{Task: "u"}, Intent: &v1.Intent{Kind: "l"}}),
		OpOf(&v1.CommitRequest{Attempt: &v1.Attempt{Task: "u"}}),
	}
)

func FuzzDecodeExchangeAgreesWithTheGeneratedDecoder(f *testing.F) {
	whole := Encode(&v1.ExchangeRequest{Ops: someOps, Abandon: []uint64{1, 300}})
	f.Add(whole)
	f.Add(whole[:len(whole)-1])
	f.Add(whole[:20])
	f.Add(Encode(&v1.ExchangeRequest{Ops: []*v1.Op{OpOf(&v1.ClaimRequest{}), {}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want v1.ExchangeRequest
		err, wantErr := DecodeExchange(data, &got), want.UnmarshalVT(data)
		if wantErr != nil && err == nil {
			t.Fatalf("accepted what fails with %v", wantErr)
		}
		for _, m := range []*v1.ExchangeRequest{&got, &want} {
			for _, op := range m.Ops {
				if r := op.GetClaim(); r != nil {
					r.Attempt, r.Intent = orEmpty(r.Attempt), orEmpty(r.Intent)
				} else if r := op.GetCommit(); r != nil {
					r.Attempt = orEmpty(r.Attempt)
				}
			}
		}
		if err == nil && !got.EqualVT(&want) {
			t.Fatalf("got %v, want %v", &got, &want)
		}
	})
}

func orEmpty[T any](m *T) *T {
	if m == nil {
		return new(T)
	}
	return m
}
