package chores_test

import (
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
)

const day = 24 * time.Hour

func small(t testing.TB, settings *v1.SetProviderRequest) *world { return newWorld(t, 1, 1, settings) }

func bounded(boundMs uint32) *v1.SetProviderRequest {
	return &v1.SetProviderRequest{LateCallBoundMs: &boundMs}
}

func gaps(times []time.Duration) (out []time.Duration) {
	for i := 1; i < len(times); i++ {
		out = append(out, times[i]-times[i-1])
	}
	return out
}

func TestEachStateGetsItsChore(t *testing.T) {
	for _, tc := range []struct {
		states []v1.ClaimState
		want   v1.ChoreKind
	}{
		{nil, 0},
		{[]v1.ClaimState{committed}, 0},
		{[]v1.ClaimState{void}, 0},
		{[]v1.ClaimState{inDoubt}, check},
		{[]v1.ClaimState{inDoubt, found}, 0},
		{[]v1.ClaimState{inDoubt, found, cancelling}, cancel},
		{[]v1.ClaimState{void, stray}, cancel},
		{[]v1.ClaimState{void, stray, v1.ClaimState_CLAIM_STATE_DUPLICATE}, 0},
	} {
		w := small(t, &v1.SetProviderRequest{})
		c := w.grant(0, tc.states...)
		if tc.want != 0 {
			if chore := w.one(); chore.Kind != tc.want || chore.Claim.Token != c.Token {
				t.Errorf("%v: got %v", tc.states, chore)
			}
		}
		w.run(3 * time.Second)
		w.none("nothing more is due")
	}
}

func TestACheckReachesAnIdleWorkerInOneTick(t *testing.T) {
	w := newWorld(t, 1, 3, &v1.SetProviderRequest{})
	times := w.answering(always(exists))
	w.run(time.Minute + ms)
	w.doubt(4)
	w.run(w.tick + 2*ms)
	if len(*times) != 4 {
		t.Errorf("%d of 4 checks went out", len(*times))
	}
}

func TestAChoreThatIsNoLongerNeededIsWithdrawn(t *testing.T) {
	for _, lost := range []bool{false, true} {
		w := small(t, &v1.SetProviderRequest{})
		c := w.grant(0, inDoubt)
		w.run(50 * ms)
		owner := w.queue
		if lost {
			w.queue = nil
		}
		w.move(c, found)
		w.run(15 * ms)
		w.queue = owner
		w.run(50 * ms)
		w.none("the claim was found")
	}
}

func TestUnknownIsRetriedAtDoublingIntervals(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{})
	times := w.answering(always(unknown))
	w.doubt(1)
	w.run(10 * time.Minute)
	want := 500 * ms
	for _, gap := range gaps(*times) {
		if gap < want || gap > want+30*ms {
			t.Fatalf("gaps %v: want %v", gaps(*times), want)
		}
		want = min(2*want, time.Minute)
	}
	if len(*times) < 15 {
		t.Errorf("only %d checks", len(*times))
	}
}

func TestARepeatedFindingChangesNothing(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{})
	w.doubt(1)
	first := w.one()
	for range 5 {
		w.settle(first, unknown)
	}
	w.run(500 * ms)
	w.one()
	w.settle(first, unknown)
	w.run(3 * time.Second)
	w.none("the second worker still has it")
}

func TestAbsentWithNoBoundNeverVoidsButKeepsLooking(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{})
	w.tick = time.Second
	answer := absent
	times := w.answering(func(*v1.Chore) v1.Outcome { return answer })
	c := w.grant(0, inDoubt)
	w.run(day)
	if c.State != inDoubt || len(*times) > 40 {
		t.Fatalf("%v after %d checks", c.State, len(*times))
	}
	answer = exists
	w.run(61 * time.Minute)
	if c.State != found {
		t.Errorf("%v an hour after the late call", c.State)
	}
}

func TestAnEarlyAbsentIsRepeatedWhenTheBoundPasses(t *testing.T) {
	for _, bound := range []time.Duration{0, 300 * ms, 9 * time.Second, 100 * time.Second} {
		w := small(t, bounded(uint32(bound.Milliseconds())))
		w.answering(always(absent))
		w.run(time.Second)
		c := w.grant(0, inDoubt)
		if w.run(bound); c.State != inDoubt {
			t.Errorf("bound %v: %v too soon", bound, c.State)
		}
		if w.run(20 * ms); c.State != void {
			t.Errorf("bound %v: still %v", bound, c.State)
		}
	}
}

func TestOnlyACheckHandedOutPastTheBoundIsMarked(t *testing.T) {
	w := small(t, bounded(1000))
	w.doubt(2)
	early := w.one()
	w.run(time.Second)
	if !marks(w.one()).PastBound {
		t.Error("the check that stayed queued was not replaced")
	}
	w.none("the early check is still out")
	w.settle(early, absent)
	if w.all[0].State != inDoubt {
		t.Error("an early check that was answered late voided its claim")
	}
	if !marks(w.one()).PastBound {
		t.Error("its repeat is not marked")
	}
}

func TestANewLeaderTimesTheBoundAgain(t *testing.T) {
	w := small(t, bounded(1000))
	w.doubt(1)
	w.run(5 * time.Second)
	w.skew = time.Hour
	w.newLeader(0)
	w.run(900 * ms)
	if marks(w.one()).PastBound {
		t.Error("marked before the bound passed in this term")
	}
}

func TestAMarkCountsOnlyForItsOwnClaim(t *testing.T) {
	w := small(t, bounded(0))
	c := w.grant(0, inDoubt)
	id := w.one().Id
	if !chores.Settlement(&v1.Finding{Token: c.Token, ChoreId: id}).PastBound {
		t.Fatal("not marked")
	}
	for _, f := range []*v1.Finding{
		{Token: w.grant(0, inDoubt).Token, ChoreId: id},
		{Token: c.Token[:19], ChoreId: id},
		{Token: c.Token, ChoreId: id, Manual: true},
		{Token: c.Token, ChoreId: id + ".1"},
		{Token: c.Token, ChoreId: c.Token + ".b"},
		{Token: c.Token},
		{ChoreId: ".b.1.1.1.1"},
	} {
		if s := chores.Settlement(f); s.PastBound || s.LastRecheck {
			t.Errorf("%v is marked", f)
		}
		w.trackers[0].Found(w.now, ledger.Key{Namespace: "ns", Name: "no such trip"}, f)
	}
}

func TestAChangedBoundAppliesToClaimsAlreadyInDoubt(t *testing.T) {
	for name, next := range map[string]*v1.SetProviderRequest{"raised": bounded(60_000), "removed": {}} {
		for _, learns := range []string{"both", "owner", "leader"} {
			w := small(t, bounded(100))
			w.doubt(1)
			w.run(time.Second)
			switch learns {
			case "owner":
				w.cached, w.settings = w.settings, next
			case "leader":
				w.cached = next
			default:
				w.settings = next
			}
			if marks(w.one()).PastBound {
				t.Errorf("bound %s, known to %s: still marked", name, learns)
			}
		}
	}

	w := small(t, &v1.SetProviderRequest{})
	w.answering(always(absent))
	c := w.grant(0, inDoubt)
	w.run(80 * time.Second)
	w.settings = bounded(30_000)
	if w.run(30 * ms); c.State != void {
		t.Errorf("%v after a bound was stated", c.State)
	}
}

// watching returns a claim that was just voided on the word of ABSENT.
func watching(t *testing.T, outcome func(*v1.Chore) v1.Outcome) (*world, *claim, *[]time.Duration) {
	w := small(t, bounded(0))
	w.tick = 500 * ms
	c := w.grant(0, inDoubt)
	w.settle(w.one(), absent)
	if !c.watched {
		t.Fatal("not watched")
	}
	return w, c, w.answering(outcome)
}

func TestAVoidedClaimIsRecheckedForADay(t *testing.T) {
	w, c, times := watching(t, always(absent))
	if w.run(day - time.Second); !c.watched {
		t.Fatal("the watch ended early")
	}
	if w.run(2 * time.Second); c.watched {
		t.Fatal("the watch did not end")
	}
	if w.run(time.Hour); len(*times) != 17 || !slices.IsSorted(gaps(*times)) {
		t.Errorf("rechecks at %v", *times)
	}
}

func TestTheLastRecheckIsRepeatedUntilItIsAnswered(t *testing.T) {
	answer := absent
	w, c, _ := watching(t, func(*v1.Chore) v1.Outcome { return answer })
	w.run(13 * time.Hour)
	answer = unknown
	if w.run(12 * time.Hour); !c.watched {
		t.Fatal("UNKNOWN ended the watch")
	}
	answer = absent
	if w.run(2 * time.Minute); c.watched {
		t.Error("the watch did not end")
	}
}

func TestALateCallIsFoundAndCancelled(t *testing.T) {
	answer := absent
	w, c, _ := watching(t, func(chore *v1.Chore) v1.Outcome {
		if chore.Kind == cancel {
			return cancelled
		}
		return answer
	})
	w.run(time.Minute)
	answer = exists
	if w.run(time.Minute); c.State != compensated {
		t.Errorf("the stray is %v", c.State)
	}
}

func TestAWatchEndsThoughLeadersChangeEveryMinute(t *testing.T) {
	w, c, times := watching(t, always(absent))
	for c.watched && w.now < 2*day {
		w.run(time.Minute)
		w.newLeader(0)
	}
	if c.watched || w.now < day || len(*times) > 20 {
		t.Errorf("watched: %v at %v, after %d rechecks", c.watched, w.now, len(*times))
	}
}

func TestAClockJumpDoesNotEndAWatchAtOnce(t *testing.T) {
	for _, jump := range []time.Duration{day - 2*time.Second, 365 * day} {
		w, c, _ := watching(t, always(absent))
		w.skew = jump
		w.newLeader(0)
		if w.run(29 * time.Second); !c.watched {
			t.Errorf("a jump of %v ended the watch", jump)
		}
	}
	w, c, _ := watching(t, always(absent))
	w.skew = 365 * day
	if w.run(23 * time.Hour); !c.watched {
		t.Error("a jump within one term ended the watch")
	}
}

func TestIdleTrackersAreSilent(t *testing.T) {
	w := newWorld(t, 1, 100, bounded(0))
	w.answering(always(absent))
	for p := range 100 {
		w.grant(p, committed)
		w.grant(p, inDoubt)
	}
	w.run(100 * time.Second) // between two rechecks
	w.announcements = 0
	if w.run(time.Minute); w.announcements != 0 {
		t.Errorf("%d announcements", w.announcements)
	}
}

func TestAThousandPartitionsWithNoWorkerReportSparingly(t *testing.T) {
	w := newWorld(t, 1, 1000, &v1.SetProviderRequest{})
	w.doubt(1000)
	w.run(10 * time.Second)
	w.announcements = 0
	w.run(20 * time.Second)
	if queued, _, _ := w.queue.Status(); queued != 1000 || w.announcements > 20*220 {
		t.Errorf("%d chores queued, %d announcements in 20 s", queued, w.announcements)
	}
}

// BenchmarkEffect is what a Tracker adds to a grant and its commit.
func BenchmarkEffect(b *testing.B) {
	w := small(b, &v1.SetProviderRequest{})
	var claims []*claim
	for range 4096 {
		claims = append(claims, w.grant(0))
	}
	for i := 0; b.Loop(); i++ {
		w.move(claims[i%len(claims)], committed)
		w.move(claims[i%len(claims)], claimed)
	}
}
