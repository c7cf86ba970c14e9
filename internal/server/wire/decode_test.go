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
		OpOf(&v1.DecideRequest{Attempt: attempt, Decision: &v1.Decision{Key: "k", Value: []byte("v")}, Revise: true}),
		OpOf(&v1.RenewRequest{Attempts: []*v1.Attempt{attempt}}),
		OpOf(&v1.RenewRequest{Attempts: []*v1.Attempt{{Task: "u"}, attempt, {}}}),
		OpOf(&v1.PollChoresRequest{Provider: "p", WaitMs: 300, Working: []string{"a"}}),
		OpOf(&v1.FinishRequest{Result: []byte("r"), Decisions: []*v1.Decision{{Key: "c"}, {Key: "d", Value: []byte("v")}}}),
		OpOf(&v1.DecideRequest{}),
		OpOf(&v1.FinishRequest{}),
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
		if err == nil && !got.EqualVT(&want) {
			t.Fatalf("got %v, want %v", &got, &want)
		}
	})
}

// Each input is decoded after every other, so that what one leaves in the scratch would show.
func FuzzScratchAgreesWithTheGeneratedDecoder(f *testing.F) {
	for _, earlier := range someOps {
		for _, op := range someOps {
			f.Add(Encode(earlier), Encode(op))
		}
	}
	f.Add([]byte{}, append(Encode(someOps[1]), Encode(OpOf(&v1.RenewRequest{}))...))
	f.Add([]byte{}, Encode(someOps[1])[:9])
	f.Fuzz(func(t *testing.T, earlier, data []byte) {
		var scratch Scratch
		var want v1.Op
		_, _ = scratch.Decode(earlier)
		got, err := scratch.Decode(data)
		if wantErr := want.UnmarshalVT(data); err != nil || wantErr != nil {
			if (err == nil) != (wantErr == nil) {
				t.Fatalf("got %v, want %v", err, wantErr)
			}
			return
		}
		if !withEmptyParts(got).EqualVT(withEmptyParts(&want)) {
			t.Fatalf("got %v, want %v", got, &want)
		}
	})
}

// Each input is decoded after another has been freed, so that what that leaves would show.
func FuzzARenewalAgreesWithTheGeneratedDecoder(f *testing.F) {
	for _, earlier := range someOps {
		for _, op := range someOps {
			f.Add(Encode(earlier), Encode(op))
		}
	}
	f.Fuzz(func(t *testing.T, earlier, data []byte) {
		if !IsSmallRenewal(data) {
			return
		}
		used, _ := DecodeRenewal(earlier)
		used.Free()
		var want v1.Op
		got, err := DecodeRenewal(data)
		if wantErr := want.UnmarshalVT(data); (err == nil) != (wantErr == nil) || err == nil && !got.Op().EqualVT(&want) {
			t.Fatalf("got %v (%v), want %v (%v)", got.Op(), err, &want, wantErr)
		}
	})
}

func TestAPollIsOneObject(t *testing.T) {
	data := Encode(OpOf(&v1.PollChoresRequest{Provider: "hotel", WaitMs: 20_000, HeedsSearchOnly: true}))
	if n := testing.AllocsPerRun(10, func() { _, _ = DecodeOp(data) }); n != 1 {
		t.Errorf("%v allocations", n)
	}
}

func withEmptyParts(op *v1.Op) *v1.Op {
	switch r := op.Message().(type) {
	case *v1.DecideRequest:
		r.Attempt, r.Decision = orEmpty(r.Attempt), orEmpty(r.Decision)
	case *v1.FinishRequest:
		r.Attempt = orEmpty(r.Attempt)
	case *v1.ClaimRequest:
		r.Attempt, r.Intent = orEmpty(r.Attempt), orEmpty(r.Intent)
	case *v1.CommitRequest:
		r.Attempt = orEmpty(r.Attempt)
	}
	return op
}

func orEmpty[T any](m *T) *T {
	if m == nil {
		return new(T)
	}
	return m
}

func TestAnEncodedOperationIsKnownToFitBeforeItIsDecoded(t *testing.T) {
	for _, op := range someOps {
		if WillFitScratch(Encode(op)) != FitsScratch(op) {
			t.Errorf("WillFitScratch and FitsScratch differ on %v", op)
		}
	}
}

func TestAScratchMakesNoGarbageForTheOperationsOfAStep(t *testing.T) {
	var scratch Scratch
	for _, request := range []any{
		&v1.BeginRequest{Task: "t", Step: "s", AttemptId: "a"},
		&v1.DecideRequest{Attempt: attempt, Decision: &v1.Decision{Key: "k"}},
		&v1.ClaimRequest{Attempt: attempt, Intent: &v1.Intent{Kind: "k", Span: &v1.Span{To: 2}}, Decisions: []*v1.Decision{{Key: "a"}}},
		&v1.CommitRequest{Attempt: attempt, Token: "x"},
		&v1.FinishRequest{Attempt: attempt, Decisions: []*v1.Decision{{Key: "a"}}},
	} {
		data := Encode(OpOf(request))
		if n := testing.AllocsPerRun(10, func() { _, _ = scratch.Decode(data) }); n > 0 {
			t.Errorf("%v allocations for a %T", n, request)
		}
	}
}

func BenchmarkDecodeClaim(b *testing.B) {
	data := Encode(OpOf(&v1.ClaimRequest{
		Attempt: attempt, ClaimId: "claim-1", Intent: &v1.Intent{Kind: "lodging", Span: &v1.Span{From: 3, To: 6}}, Provider: "p",
		Request: make([]byte, 256), Budget: "usd", Amount: 100, Decisions: []*v1.Decision{{Key: "choice", Value: make([]byte, 256)}},
	}))
	for name, decode := range map[string]func([]byte) (*v1.Op, error){"own memory": DecodeOp, "scratch": new(Scratch).Decode} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := decode(data); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
