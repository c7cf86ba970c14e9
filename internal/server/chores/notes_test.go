package chores_test

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// A notebook is a Tracker with no workers, whose notes a test reads.
type notebook struct {
	*world
	tracker *chores.Tracker
	cancels wire.Cancels
}

func newNotebook(t *testing.T, settings *v1.SetProviderRequest) *notebook {
	n := &notebook{world: small(t, settings)}
	n.tracker = chores.NewTracker(1, 1, n)
	return n
}

func (n *notebook) Cancels(chores.Provider) wire.Cancels { return n.cancels }

func (n *notebook) Claim(_ ledger.Key, token string) (*v1.Claim, bool) {
	return &v1.Claim{Token: token}, false
}

func (n *notebook) moved(token string, state v1.ClaimState, waited time.Duration) {
	view := ledger.ClaimView{Token: token, Provider: "p", State: state, WaitedMs: uint64(waited.Milliseconds())}
	n.tracker.Moved(n.now, 0, ledger.Key{Namespace: "ns", Name: token}, view)
}

func (n *notebook) notesIn(d time.Duration) (notes []*wire.Settlement) {
	for until := n.now + d; n.now < until; n.now += 100 * ms {
		for _, command := range n.tracker.Notes(n.now) {
			notes = append(notes, command.GetSettlement())
		}
	}
	return notes
}

func TestTimeInDoubtIsLoggedSeldomAndCountsOnFromTheLog(t *testing.T) {
	n := newNotebook(t, &v1.SetProviderRequest{})
	n.moved("new", inDoubt, 0)
	notes, logged := n.notesIn(time.Hour), uint64(0)
	for _, s := range notes {
		if s.WaitedMs <= logged || s.WaitedMs > max(logged+2000, logged*3/2)+100 || s.Finding.Outcome != unknown {
			t.Fatalf("after %d ms, the next note is %v", logged, s)
		}
		logged = s.WaitedMs
	}
	if len(notes) > 20 || logged < 40*60_000 || logged > 60*60_000 {
		t.Errorf("an hour has %d notes, up to %d ms", len(notes), logged)
	}
	n.moved("new", found, 0)
	n.moved("inherited", inDoubt, 10*time.Second)
	if notes := n.notesIn(3 * time.Second); len(notes) != 1 || notes[0].WaitedMs != 12_000 {
		t.Errorf("a claim that was logged with 10 s gets %v", notes)
	}
}

func TestAStormOfDoubtsIsLoggedAFewAtATime(t *testing.T) {
	n := newNotebook(t, &v1.SetProviderRequest{})
	for i := range 1000 {
		n.moved(fmt.Sprint(i), inDoubt, 0)
	}
	n.now += 2 * time.Second
	first := len(n.notesIn(100 * ms))
	if all := first + len(n.notesIn(1900*ms)); first > 64 || all != 1000 {
		t.Errorf("one tick has %d notes, and all have %d", first, all)
	}
}

func TestACancellationEndsOnceNoWorkerCanMakeIt(t *testing.T) {
	for _, state := range []v1.ClaimState{cancelling, stray} {
		n := newNotebook(t, &v1.SetProviderRequest{})
		n.moved("token", state, 0)
		if notes := n.notesIn(time.Minute); len(notes) > 0 {
			t.Fatalf("while workers can cancel, a claim that is %v gets %v", state, notes)
		}
		n.cancels = wire.Cancels_CANCELS_NO
		if notes := n.notesIn(2 * time.Second); len(notes) != 1 || !notes[0].NoCancel || notes[0].Finding.Outcome != v1.Outcome_OUTCOME_KEPT {
			t.Errorf("a claim that is %v gets %v", state, notes)
		}
	}
}

func TestAChangeOfLeaderAddsLittleToTheWaitOfAParkedRequest(t *testing.T) {
	n := newNotebook(t, bounded(60_000))
	n.moved("token", inDoubt, 0)
	n.tracker.Awaited(n.now, ledger.Key{Namespace: "ns", Name: "token"})
	for logged := time.Duration(0); n.now < time.Minute; {
		for _, s := range n.notesIn(100 * ms) {
			logged = time.Duration(s.WaitedMs) * ms
		}
		if n.now-logged > 2100*ms {
			t.Fatalf("after %v a new leader would count on from %v", n.now, logged)
		}
	}
}

func TestAWithheldCancellationEndsTheOfferOfAnEarlierLeader(t *testing.T) {
	n := newNotebook(t, &v1.SetProviderRequest{})
	queue := chores.NewQueue(1, n.now, func() *v1.SetProviderRequest { return &v1.SetProviderRequest{} }, n.UnixMs)
	queue.Announce(n.now, &wire.Announcement{Partition: 1, Seq: 1, Offers: []*wire.Offer{{Token: "room", Claim: &v1.Claim{Token: "room"}}}})
	if queued, _, _ := queue.Status(); queued != 1 {
		t.Fatalf("the earlier leader's offer makes %d chores", queued)
	}
	view := ledger.ClaimView{Token: "room", Provider: "p", State: v1.ClaimState_CLAIM_STATE_CANCELLING}
	n.tracker.Withhold(n.now, 0, ledger.Key{Namespace: "ns", Name: "trip"}, view)
	for _, command := range n.tracker.Flush(n.now) {
		n.tracker.Answered(n.now, command, queue.Announce(n.now, command.GetAnnouncement()))
	}
	if queued, _, _ := queue.Status(); queued != 0 {
		t.Errorf("%d chores are still queued", queued)
	}
}

func TestTheOfferOfACancellationThatIsStoppedIsWithdrawnBeforeTheNextTick(t *testing.T) {
	n := newNotebook(t, &v1.SetProviderRequest{})
	queue := chores.NewQueue(1, n.now, func() *v1.SetProviderRequest { return &v1.SetProviderRequest{} }, n.UnixMs)
	for _, step := range []struct {
		state  v1.ClaimState
		queued int
	}{{cancelling, 1}, {v1.ClaimState_CLAIM_STATE_COMMITTED, 0}} {
		n.moved("room", step.state, 0)
		for _, command := range n.tracker.FlushCancels(n.now) {
			n.tracker.Answered(n.now, command, queue.Announce(n.now, command.GetAnnouncement()))
		}
		if queued, _, _ := queue.Status(); queued != step.queued {
			t.Fatalf("%d chores are queued for a claim that is %v", queued, step.state)
		}
	}
}

func TestADroppedCancellationSaysWhetherAWorkerMayHaveMadeIt(t *testing.T) {
	for _, c := range []struct {
		before          wire.Cancels
		inherited, want bool
	}{
		{wire.Cancels_CANCELS_YES, false, true},
		{wire.Cancels_CANCELS_UNSPECIFIED, false, false},
		{wire.Cancels_CANCELS_UNSPECIFIED, true, true},
	} {
		n := newNotebook(t, &v1.SetProviderRequest{})
		if !c.inherited {
			n.tracker.Flush(n.now)
		}
		n.cancels = c.before
		n.moved("token", cancelling, 0)
		n.notesIn(time.Minute)
		n.cancels = wire.Cancels_CANCELS_NO
		if notes := n.notesIn(2 * time.Second); len(notes) != 1 || notes[0].MayBeCancelled != c.want {
			t.Errorf("%+v: the notes are %v", c, notes)
		}
	}
}
