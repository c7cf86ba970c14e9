package ledger_test

import (
	"bytes"
	"runtime"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// A request and a receipt of this size for each of MaxNeeds effects make 250 MiB.
const scanBytes = 128 << 10

func scanOf(i int) []byte { return bytes.Repeat([]byte{byte(i)}, scanBytes) }

func TestARequestReadsOnlyThePayloadsThatItShows(t *testing.T) {
	const mostRead = 3 * limits.MaxListedPayloadBytes
	h := &heavyTrip{replica: newReplica(t, nil)}
	a := h.begin("scans", "first").Attempt
	scans := many(limits.MaxNeeds, func(i int) string {
		defer h.flush()
		return h.book(a, &v1.ClaimRequest{Intent: numbered("scan", i), Request: scanOf(-i)}, scanOf(i))
	})
	payer, needs := h.begin("pay", "first").Attempt, []*v1.Need{{Intent: &v1.Intent{Kind: "scan"}}}
	within := func(name string, do func()) {
		h.reopen()
		before := h.store.readBytes
		do()
		read := h.store.readBytes - before
		if t.Logf("%s reads %d MiB", name, read>>20); read > mostRead {
			t.Errorf("%s reads too much", name)
		}
	}
	within("a load", func() { h.reopen() })
	within("a claim that needs them all", func() {
		shown := h.must(&v1.ClaimRequest{Attempt: payer, ClaimId: "charge", Provider: "p", Intent: numbered("payment", 0), Terms: aCharge(), Needs: needs}).GetClaim().Needs
		if len(shown) != len(scans) || shown[0].PayloadsLeftOut {
			t.Fatalf("it is shown %d needs", len(shown))
		}
		for i, c := range shown {
			if c.Token != scans[i] || !c.PayloadsLeftOut && (!bytes.Equal(c.Request, scanOf(-i)) || !bytes.Equal(c.Receipt, scanOf(i))) {
				t.Fatalf("need %d is wrong", i)
			}
		}
	})
	within("a finish that names them all", func() {
		h.run(&v1.FinishRequest{Attempt: h.begin("check", "first").Attempt, Requires: []*v1.Intent{{Kind: "scan"}}, Calls: many(len(scans), func(i int) *v1.CallOutcome {
			return &v1.CallOutcome{End: v1.CallEnd_CALL_END_CANCEL_FAILED, Token: scans[i]}
		})})
	})
	within("a Settle of them all", func() {
		for _, token := range scans {
			finding := &v1.Finding{Task: key.Name, Token: token, Outcome: v1.Outcome_OUTCOME_UNKNOWN}
			settlement := &wire.Command{Kind: &wire.Command_Settlement{Settlement: &wire.Settlement{Finding: finding, AnswerBytes: 8 << 10}}}
			if claims := h.Apply(settlement, h.nowMs, true).Result.GetSettle().GetClaims(); len(claims) != 1 || claims[0].Token != token {
				t.Fatalf("the answer has %d claims", len(claims))
			}
		}
	})
	within("a retry that inherits them all", func() {
		if inherited := h.begin("scans", "second").Inherited; len(inherited) != len(scans) {
			t.Errorf("it inherits %d effects", len(inherited))
		}
	})
}

// This test cannot be parallel, since it measures the process's heap.
func TestTheRequestsOfCallsUnderWayLeaveMemory(t *testing.T) {
	const calls, mostMiB = 1000, 32
	liveMiB := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc >> 20)
	}
	r := newReplica(t, nil)
	a := r.begin("scans", "first").Attempt
	tokens := many(calls, func(i int) string {
		defer r.flush()
		intent := numbered("scan", i)
		return r.must(&v1.ClaimRequest{Attempt: a, ClaimId: intent.Subject, Provider: "p", Intent: intent, Request: scanOf(i)}).GetClaim().Claim.Token
	})
	if got := r.must(&v1.CommitRequest{Attempt: a, Token: tokens[calls/2]}).GetCommit().Claim; !bytes.Equal(got.Request, scanOf(calls/2)) {
		t.Error("a commit shows another request")
	}
	withTask := liveMiB()
	r.reopen()
	if held := withTask - liveMiB(); held > mostMiB {
		t.Errorf("the task held %d MiB", held)
	}
	runtime.KeepAlive(r)
}
