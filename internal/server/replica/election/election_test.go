package election

import (
	"math/rand/v2"
	"testing"
	"time"
)

const ms = time.Millisecond

type host struct {
	now    time.Duration
	random *rand.Rand
}

func newHost() *host { return &host{now: time.Hour, random: rand.New(rand.NewPCG(1, 1))} }

func (h *host) Now() time.Duration { return h.now }
func (h *host) Rand() *rand.Rand   { return h.random }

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

func TestAWeakCandidateEndsTheWaitForATurnButNotTheBackOff(t *testing.T) {
	timer := NewTimer(newHost())
	timer.NoLeader(2)
	timer.WeakCandidate()
	if !timer.CampaignDue() {
		t.Error("it waits for a candidate that cannot win")
	}
	timer.ElectionBegan()
	timer.WeakCandidate()
	if timer.CampaignDue() {
		t.Error("it interrupts an election")
	}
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
		return !followers.HearsMajority(voters)
	})
	expectBetween(t, "it resigns", resigned, 500*ms, 501*ms)
	if !followers.HearsMajority(nil) {
		t.Error("a group that is not joint needs its outgoing voters")
	}
}
