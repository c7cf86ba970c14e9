package chores_test

import (
	"bytes"
	"testing"
	"unsafe"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/wire"
)

// A claim points into its task's history. A chore that did so too would keep all of that in memory.
func TestAQueuedChoreKeepsNothingOfItsTask(t *testing.T) {
	history := []byte("trip-7 request")
	claim := &v1.Claim{Token: "T", State: inDoubt, Task: unsafe.String(&history[0], 6), Request: history[7:]}
	q := chores.NewQueue(1, 0, func() *v1.SetProviderRequest { return &v1.SetProviderRequest{} }, func() int64 { return 0 })
	q.Announce(0, &wire.Announcement{Partition: 1, Term: 1, Seq: 1, Offers: []*wire.Offer{{Token: "T", Claim: claim, Serial: 1}}})
	copy(history, bytes.Repeat([]byte("x"), len(history)))

	var got []*v1.Chore
	q.Poll(0, 0, &v1.PollChoresRequest{}, func(batch *v1.PollChoresResponse) { got = batch.Chores })
	if len(got) != 1 || got[0].Claim.Task != "trip-7" || string(got[0].Claim.Request) != "request" {
		t.Errorf("the worker gets %v", got)
	}
}
