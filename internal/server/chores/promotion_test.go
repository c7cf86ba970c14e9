package chores

import (
	"fmt"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

// noSettings is a Source for a Tracker that announces nothing.
type noSettings struct{ Source }

func (noSettings) Settings(Provider) *v1.SetProviderRequest { return nil }

func TestTheChecksOfAWideTaskAreMovedAheadInSteps(t *testing.T) {
	const doubts = 3 * maxPerStep
	tracker, task := NewTracker(1, 1, noSettings{}), ledger.Key{Name: "trip"}
	move := func(i int, to v1.ClaimState) {
		tracker.Moved(0, 0, task, ledger.ClaimView{Token: fmt.Sprint(i), State: to})
	}
	for i := range doubts {
		move(i, v1.ClaimState_CLAIM_STATE_IN_DOUBT)
	}
	tracker.Awaited(0, task)
	l := tracker.links[Provider{}]
	if moved := l.ready[laneAwaited].Len(); moved != maxPerStep {
		t.Fatalf("one step moved %d", moved)
	}
	move(0, v1.ClaimState_CLAIM_STATE_FOUND)
	move(doubts-1, v1.ClaimState_CLAIM_STATE_FOUND)
	l.sending = true
	for range 3 {
		tracker.Flush(0)
	}
	if moved := l.ready[laneAwaited].Len(); moved != doubts-2 || len(tracker.promotions) > 0 {
		t.Errorf("%d were moved in the end, and %d promotions are left", moved, len(tracker.promotions))
	}
}
