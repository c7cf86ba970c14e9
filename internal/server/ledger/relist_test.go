package ledger_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestAMendedStoreListsADeadlineAgain(t *testing.T) {
	r := newReplica(t, nil)
	r.must(&v1.SetTaskRequest{Task: key.Name, Deadline: &v1.Deadline{WithinMs: 1000, Requires: []*v1.Intent{{Kind: "payment"}}}})
	r.reopen()
	r.store.Erase([]byte("u"), []byte("v")) // The list is a peer's, from before the deadline was set.
	r.store.land()
	if r.nowMs += 2000; len(r.due()) != 0 {
		t.Fatal("the list is not lost")
	}
	r.Relist(r.store)
	if r.store.land(); len(r.due()) != 1 {
		t.Error("the task is not listed")
	}
}
