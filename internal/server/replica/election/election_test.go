package election

import (
	"math/rand/v2"
	"testing"
	"time"
)

const ms = time.Millisecond

type host struct {
	now       time.Duration
	random    *rand.Rand
	writeTime time.Duration
	busyUntil map[uint64]time.Duration
}

func newHost() *host { return &host{now: time.Hour, random: rand.New(rand.NewPCG(1, 1))} }

func (h *host) Now() time.Duration { return h.now }
func (h *host) Rand() *rand.Rand   { return h.random }

func (h *host) WriteTime() time.Duration    { return h.writeTime }
func (h *host) LongestStall() time.Duration { return 0 }

func (h *host) Busy(member uint64) bool { return h.now < h.busyUntil[member] }

// until moves the clock on until something holds, and returns how long that took.
func (h *host) until(holds func() bool) time.Duration {
	began := h.now
	for !holds() && h.now-began < time.Minute {
		h.now += ms
	}
	return h.now - began
}

func expectBetween(t *testing.T, what string, got, least, most time.Duration) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s after %v, want %v to %v", what, got, least, most)
	}
}

func TestTurnsFollowThePlacementWithoutTheLeader(t *testing.T) {
	order := []uint64{7, 8, 9}
	for _, c := range []struct {
		self, leader uint64
		damaged      bool
		want         int
	}{{8, 7, false, 0}, {9, 7, false, 1}, {7, 9, false, 0}, {9, 0, false, 2}, {7, 9, true, 3}} {
		if got := Turn(order, c.self, c.leader, c.damaged); got != c.want {
			t.Errorf("%+v has turn %d", c, got)
		}
	}
}

func TestASilentLeaderIsForgottenBeforeAnyoneCampaigns(t *testing.T) {
	for turn, want := range []time.Duration{400 * ms, 450 * ms} {
		h := newHost()
		timer := NewTimer(h)
		timer.HeardLeader(turn)
		forgot := h.until(timer.LeaderLost)
		expectBetween(t, "the leader is forgotten", forgot, 340*ms, 341*ms)
		expectBetween(t, "it campaigns", forgot+h.until(timer.CampaignDue), want, want)
	}
}

func TestEachFailedElectionDoublesTheNextUpToALimit(t *testing.T) {
	h := newHost()
	timer := NewTimer(h)
	for _, least := range []time.Duration{200 * ms, 400 * ms, 800 * ms, 1600 * ms, 3200 * ms, 3200 * ms} {
		timer.ElectionBegan()
		expectBetween(t, "it campaigns again", h.until(timer.CampaignDue), least, 2*least)
	}
	timer.ElectionEnded()
	timer.ElectionBegan()
	expectBetween(t, "after a success, it campaigns again", h.until(timer.CampaignDue), 200*ms, 400*ms)
}

func TestSlowWritesLengthenAnElectionAndTheWaitForARival(t *testing.T) {
	h := newHost()
	h.writeTime = 100 * ms
	timer := NewTimer(h)
	timer.ElectionBegan()
	expectBetween(t, "it campaigns again", h.until(timer.CampaignDue), 700*ms, 900*ms)
	timer.GrantedPreVote()
	expectBetween(t, "it gives up on a rival", h.until(timer.CampaignDue), 550*ms, 550*ms)
	timer.GrantedPreVote()
	expectBetween(t, "it gives up on that rival's next try", h.until(timer.CampaignDue), 0, 0)
}

func TestARivalIsPassedOverOnlyForAWhile(t *testing.T) {
	h := newHost()
	timer := NewTimer(h)
	for range 2 {
		timer.HeardLeader(0)
		if !timer.ClaimPrecedence() || !timer.CampaignDue() {
			t.Errorf("the timer is %+v", timer)
		}
		expectBetween(t, "the rival has its turn", h.until(func() bool { return !timer.ClaimPrecedence() }), 200*ms, 200*ms)
	}
}

func TestAWeakCandidateEndsTheWaitForATurnButNotTheBackOff(t *testing.T) {
	h := newHost()
	timer := NewTimer(h)
	for turn, want := range []time.Duration{0, 0, 20 * ms, 40 * ms} {
		timer.NoLeader(turn)
		timer.WeakCandidate()
		expectBetween(t, "it steps in for a candidate that cannot win", h.until(timer.CampaignDue), want, want)
	}
	timer.ElectionBegan()
	timer.WeakCandidate()
	expectBetween(t, "during an election, it campaigns again", h.until(timer.CampaignDue), 200*ms, 400*ms)
}

func TestALeaderNeedsAMajorityWithinHalfASecond(t *testing.T) {
	h := newHost()
	voters := []uint64{1, 2, 3, 4, 5}
	followers := NewFollowers(h, 1, voters)
	h.now += 300 * ms
	followers.Heard(2, false)
	followers.Heard(3, true)
	if followers.Responsive(4) || !followers.Responsive(3) || !followers.Damaged(3) || followers.Damaged(2) {
		t.Errorf("it knows %+v", followers)
	}
	resigned := h.until(func() bool {
		followers.Heard(2, false)
		followers.Heard(6, false) // a learner
		return followers.Quorum(voters) == Lost
	})
	expectBetween(t, "it resigns", resigned, 500*ms, 501*ms)
	if followers.Quorum(nil) != Heard {
		t.Error("a group that is not joint needs its outgoing voters")
	}
}

func TestAFollowerWaitsForABusyLeaderButNotForEver(t *testing.T) {
	const leader, other = 7, 8
	for name, c := range map[string]struct {
		busy          uint64
		lasts, forgot time.Duration
	}{
		"another node is busy":      {other, time.Minute, 340 * ms},
		"it was busy only at first": {leader, 200 * ms, 340 * ms},
		"it is busy, and then gone": {leader, 900 * ms, 899 * ms},
		"it is stuck":               {leader, time.Minute, 1500 * ms},
	} {
		h := newHost()
		h.busyUntil = map[uint64]time.Duration{c.busy: h.now + c.lasts}
		timer := NewTimer(h)
		timer.HeardLeader(1)
		forgot := h.until(func() bool {
			timer.ExcuseIfBusy(leader, 1)
			return timer.LeaderLost() || timer.CampaignDue()
		})
		expectBetween(t, name+": the leader is forgotten", forgot, c.forgot, c.forgot+ms)
		expectBetween(t, name+": it then campaigns", h.until(timer.CampaignDue), 109*ms, 110*ms)
	}
}

func TestALeaderWaitsForBusyFollowersButNotForEver(t *testing.T) {
	h := newHost()
	h.busyUntil = map[uint64]time.Duration{2: h.now + time.Minute}
	followers := NewFollowers(h, 1, []uint64{1, 2, 3, 4, 5})
	three := []uint64{1, 2, 3}
	late := h.until(func() bool { return followers.Quorum(three) == Busy })
	expectBetween(t, "it counts on the busy one", late, 500*ms, 501*ms)
	if followers.Quorum([]uint64{1, 2, 3, 4, 5}) != Lost {
		t.Error("two of five make a majority")
	}
	expectBetween(t, "it resigns", late+h.until(func() bool { return followers.Quorum(three) == Lost }), 1500*ms, 1501*ms)
}
