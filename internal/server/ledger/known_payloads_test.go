//go:build known

package ledger_test

import (
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// forgetHeads leaves the store as 0.7.0 would have, with no facts apart from their payloads. It counts the records that go.
func (r *replica) forgetHeads() (count int) {
	const family, offsetSize = "d", 8
	r.flush()
	for _, stored := range r.store.records.Keys() {
		if strings.HasSuffix(stored[:len(stored)-offsetSize], key.Name+family) {
			r.store.records.Delete(stored)
			count++
		}
	}
	r.reopen()
	return count
}

func TestKnownRQ1ARequestReadsFewOfThePayloadsThatAnEarlierReleaseStored(t *testing.T) {
	h := &heavyTrip{replica: newReplica(t, nil)}
	a := h.begin("scans", "first").Attempt
	for i := range limits.MaxNeeds {
		h.book(a, &v1.ClaimRequest{Intent: numbered("scan", i), Request: scanOf(-i)}, scanOf(i))
		h.flush()
	}
	payer, needs := h.begin("pay", "first").Attempt, []*v1.Need{{Intent: &v1.Intent{Kind: "scan"}}}
	t.Log(h.forgetHeads(), "records are gone")
	before := h.store.readBytes
	h.must(&v1.ClaimRequest{Attempt: payer, ClaimId: "charge", Provider: "p", Intent: numbered("payment", 0), Terms: aCharge(), Needs: needs})
	if read := h.store.readBytes - before; read > 3*limits.MaxListedPayloadBytes {
		t.Errorf("a claim that needs them all reads %d MiB", read>>20)
	}
}
