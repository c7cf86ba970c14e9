package chores_test

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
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
