package sched

import (
	"fmt"
	"testing"

	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
)

func TestPassesGrowWithABacklogUnlessAnotherNamespaceWaits(t *testing.T) {
	s := New(Tuning{})
	q := s.NewQueue(func(*call.Request) bool { return true })
	for _, step := range []struct {
		namespace     string
		calls, slices int
	}{{"busy", 255, 1}, {"busy", 1, 2}, {"busy", 10_000, mostSlices}, {"light", 1, 1}} {
		for range step.calls {
			r := &call.Request{}
			r.SetTask(ledger.Key{Namespace: step.namespace, Name: fmt.Sprint(q.Len())})
			q.Push(r)
		}
		if s.Slices() != step.slices {
			t.Errorf("after %v a pass has %d slices", step, s.Slices())
		}
	}
}

// Accounts' mail has no namespace. If it passed for a light tenant, each failover's backlog would shrink every window.
func TestTheClustersOwnCallsAreNoLightNamespace(t *testing.T) {
	s := New(Tuning{})
	q := s.NewQueue(func(*call.Request) bool { return true })
	for i := range leastWindow {
		r := &call.Request{}
		r.SetTask(ledger.Key{Namespace: "busy", Name: fmt.Sprint(i)})
		q.Push(r)
	}
	q.Push(&call.Request{Class: call.Exempt})
	if q.Proposed(leastWindow - 1); !q.HasRoom() || s.Slices() == 1 {
		t.Errorf("the window has room: %v; a pass has %d slices", q.HasRoom(), s.Slices())
	}
}
