package chores_test

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/wire"
)

func TestAPendingEffectIsCheckedEverMoreSeldomUntilItIsFinal(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{PendingCheckMs: 10_000})
	times := w.answering(always(absent))
	c := w.grant(0)
	c.Pending = true
	w.move(c, committed)
	w.run(3 * time.Minute)
	c.Pending = false
	w.tell(c)
	w.run(10 * time.Minute)
	want := []time.Duration{10 * time.Second, 30 * time.Second, 70 * time.Second, 150 * time.Second}
	if len(*times) != len(want) {
		t.Fatalf("checked at %v, want %v", *times, want)
	}
	for i, at := range *times {
		if at.Truncate(time.Second) != want[i] {
			t.Errorf("checked at %v, want %v", *times, want)
		}
	}
}

func TestEndedMeansCancelledOnlyInAnswerToACancel(t *testing.T) {
	for state, want := range map[v1.ClaimState]v1.Outcome{cancelling: cancelled, inDoubt: v1.Outcome_OUTCOME_ENDED} {
		w := small(t, &v1.SetProviderRequest{})
		c := w.grant(0, state)
		finding := &v1.Finding{Token: c.Token, ChoreId: w.one().Id, Outcome: v1.Outcome_OUTCOME_ENDED}
		if got := chores.Settlement(finding).Finding.Outcome; got != want {
			t.Errorf("for a claim that is %v, ENDED counts as %v", state, got)
		}
	}
}

func TestAWorkerThatMayNotKnowPendingConfirmsNothingWhileAnotherDoes(t *testing.T) {
	for _, c := range []struct {
		name                       string
		newerPolled, since         time.Duration // Since the owner took over. The first is -1 for never.
		takerHeeds, pending, final bool
	}{
		{"beside a newer worker", time.Second, time.Minute, false, true, false},
		{"before a newer worker could poll", -1, time.Second, false, true, false},
		{"the newer worker", time.Second, time.Minute, true, true, true},
		{"not pending", time.Second, time.Minute, false, false, true},
		{"alone", -1, time.Minute, false, true, true},
		{"alone by now", time.Second, time.Hour, false, true, true},
	} {
		queue := chores.NewQueue(1, 0, func() *v1.SetProviderRequest { return &v1.SetProviderRequest{} }, func() int64 { return 0 })
		queue.ExpectNewerWorkers(0)
		if c.newerPolled >= 0 {
			queue.Poll(c.newerPolled, 0, &v1.PollChoresRequest{HeedsSearchOnly: true}, func(*v1.PollChoresResponse) {})
		}
		claim := &v1.Claim{Token: "room", Pending: c.pending, SearchOnly: true}
		queue.Announce(c.since, &wire.Announcement{Partition: 1, Seq: 1, Offers: []*wire.Offer{{Token: "room", Claim: claim}}})
		finding := &v1.Finding{Token: "room", Outcome: exists}
		queue.Poll(c.since, 0, &v1.PollChoresRequest{HeedsSearchOnly: c.takerHeeds}, func(r *v1.PollChoresResponse) { finding.ChoreId = r.Chores[0].Id })
		if final := !chores.Settlement(finding).Finding.Pending; final != c.final {
			t.Errorf("%s: EXISTS is final: %t", c.name, final)
		}
	}
}
