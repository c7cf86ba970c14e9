// Package election decides when a follower gives up on its leader and campaigns, and when a leader
// gives up on its followers. It knows nothing of Raft but the events that it is told of.
//
// The Raft library has timers of its own, but they are slow, unordered, and draw on a source of
// randomness that the simulator cannot seed.
package election

import (
	"math/rand/v2"
	"time"
)

const (
	// HeartbeatEvery is how often a leader sends to its followers.
	HeartbeatEvery = 100 * time.Millisecond
	// A follower forgets a silent leader a little before anyone campaigns, because it
	// ignores requests for its vote until then.
	forgetAfter  = 340 * time.Millisecond
	suspectAfter = 400 * time.Millisecond
	// A member whose node says that it is busy is waited for this long, by its followers and by its
	// leader. An election would only move the work that keeps it busy, and add to it.
	// If this member has itself been held up lately, it would do no better. It then waits for stallsToWait
	// times that long, up to longestBusy.
	busyAtMost, stallsToWait, longestBusy = 1500 * time.Millisecond, 6, 10 * time.Second
	// stagger separates the campaigns of a group's followers.
	stagger = 50 * time.Millisecond
	// shortStagger separates those who step in for a weak candidate. At once, they would split the vote.
	shortStagger = 20 * time.Millisecond
	// An election has this long to finish, doubled for each that failed, up to 16 times:
	// slow disks must still be able to elect.
	electionTime = 200 * time.Millisecond
	// It gets the time of this many of the node's writes too. The candidate and then a voter must each
	// wait for a write that is out, and make another.
	electionWrites, longestWrite = 5, time.Second
	// A new cluster's nodes enter it up to this far apart.
	foundedWithin = 500 * time.Millisecond
	// The preferred leader asks for its place back after following this long.
	reclaimAfter = 2 * time.Second
	// Its stand-in asks sooner, and not for long: each new leader gives orphans' leases a full term.
	standInEvery, standInWithin = 50 * time.Millisecond, time.Second
)

// Host is the node, as elections see it.
type Host interface {
	Now() time.Duration
	Rand() *rand.Rand
	// Busy reports that a member's node has just said that one of its shards is held up.
	Busy(member uint64) bool
	// WriteTime is how long the node's writes to its log have lately taken.
	WriteTime() time.Duration
	// LongestStall is the longest that this member's own loop has lately been held up.
	LongestStall() time.Duration
}

// busyLimit is how long a busy member is waited for.
func busyLimit(host Host) time.Duration {
	return min(max(busyAtMost, stallsToWait*host.LongestStall()), longestBusy)
}

// Jitter draws a time from d to twice d.
func Jitter(random *rand.Rand, d time.Duration) time.Duration {
	return d + time.Duration(random.Int64N(int64(d)))
}

// Turn is a member's place in the order of campaigns, from 0. That is the placement's order, without
// the leader that may be lost. One that could not serve comes last: it leads only so that its log
// reaches the others.
func Turn(order []uint64, self, leader uint64, couldNotServe bool) int {
	turn := 0
	for _, id := range order {
		if id == self {
			break
		}
		if id != leader {
			turn++
		}
	}
	if couldNotServe {
		turn += len(order)
	}
	return turn
}

// Timer keeps the deadlines of a member that does not lead.
type Timer struct {
	host                    Host
	heardAt                 time.Duration // from the leader
	forgetAt                time.Duration
	campaignAt              time.Duration
	reclaimAt               time.Duration
	standInAt, standInUntil time.Duration
	turn                    int // as of the last leader
	failedTerms             int // terms begun since there was last a leader
	// These begin anew with each leader and each election.
	yielded       bool          // It has let a rival go first.
	precedesUntil time.Duration // 0 until it has passed a rival over.
}

// NewTimer returns a Timer whose deadlines have all passed.
func NewTimer(host Host) *Timer { return &Timer{host: host} }

// HeardLeader puts off the next campaign.
func (t *Timer) HeardLeader(turn int) {
	t.heardAt = t.host.Now()
	t.yielded, t.precedesUntil = false, 0
	t.expectLeaderBy(t.heardAt+forgetAfter, turn)
}

// ExcuseIfBusy waits a little longer for a leader whose heartbeats are late because it is busy. That
// takes its node's word, not only a sign of life: a node also lives whose replica has restarted,
// stepped down or gone deaf, and waiting for those would slow their failover.
func (t *Timer) ExcuseIfBusy(leader uint64, turn int) {
	now := t.host.Now()
	if now > t.forgetAt && now-t.heardAt <= busyLimit(t.host) && t.host.Busy(leader) {
		t.expectLeaderBy(now, turn)
	}
}

func (t *Timer) expectLeaderBy(deadline time.Duration, turn int) {
	t.forgetAt, t.turn = deadline, turn
	t.campaignAt = deadline + (suspectAfter - forgetAfter) + time.Duration(turn)*stagger
}

// NoLeader waits only for the members whose turn comes first.
func (t *Timer) NoLeader(turn int) {
	t.campaignAt, t.turn = t.host.Now()+time.Duration(turn)*stagger, turn
}

// AwaitFounder follows NoLeader in a new cluster, and waits for the preferred leader to enter it. Otherwise the
// node that enters first would win every group, and have to hand most of them back under load.
func (t *Timer) AwaitFounder() { t.campaignAt += foundedWithin }

// CampaignNow waits for nobody.
func (t *Timer) CampaignNow() { t.campaignAt = t.host.Now() }

// WeakCandidate notes a candidate whose log is behind this member's, so that its turn is not waited
// out. After a failed election the back-off stands, or slow disks could never finish one.
func (t *Timer) WeakCandidate() {
	if t.failedTerms == 0 {
		t.campaignAt = min(t.campaignAt, t.host.Now()+time.Duration(max(t.turn-1, 0))*shortStagger)
	}
}

// ElectionBegan gives an election, this member's or a rival's, time to finish.
func (t *Timer) ElectionBegan() {
	t.campaignAt = t.after(electionTime<<min(t.failedTerms, 4)) + t.diskAllowance()
	t.yielded, t.precedesUntil = false, 0
	t.failedTerms++
}

// GrantedPreVote waits for the rival's request for a vote, which it sends only once its term is on disk. It
// does so once, since a rival that cannot win keeps asking.
func (t *Timer) GrantedPreVote() {
	if !t.yielded {
		t.campaignAt, t.yielded = max(t.campaignAt, t.host.Now()+stagger+t.diskAllowance()), true
	}
}

// ClaimPrecedence reports whether this member may pass a rival over. The first time, it then campaigns at
// once. It may do so only for a while, since it may be unable to win.
func (t *Timer) ClaimPrecedence() bool {
	if t.precedesUntil == 0 {
		t.precedesUntil = t.host.Now() + electionTime
		t.CampaignNow()
	}
	return t.host.Now() < t.precedesUntil
}

func (t *Timer) diskAllowance() time.Duration {
	return electionWrites * min(t.host.WriteTime(), longestWrite)
}

// ElectionEnded notes that the group has a leader.
func (t *Timer) ElectionEnded() { t.failedTerms = 0 }

// NewLeader notes that this member has begun to follow another.
func (t *Timer) NewLeader() {
	t.reclaimAt = t.after(reclaimAfter)
	t.standInAt, t.standInUntil = t.host.Now()+standInEvery, t.host.Now()+standInWithin
}

// Ineligible notes that this member may not lead at present.
func (t *Timer) Ineligible() { t.reclaimAt = t.host.Now() + reclaimAfter }

// LeaderLost reports whether it is time to forget the leader.
func (t *Timer) LeaderLost() bool { return t.host.Now() > t.forgetAt }

// CampaignDue reports whether it is time to campaign.
func (t *Timer) CampaignDue() bool { return t.host.Now() >= t.campaignAt }

// Campaigned sets the next campaign. A pre-vote disturbs nobody, so it can be repeated often.
func (t *Timer) Campaigned() { t.campaignAt = t.after(stagger) }

// ReclaimDue reports whether the preferred leader should ask for its place back.
func (t *Timer) ReclaimDue() bool { return t.host.Now() >= t.reclaimAt }

// StandInDue is true a few times just after a change of leader, when the next in turn may ask for the place.
func (t *Timer) StandInDue() bool {
	now := t.host.Now()
	due := now >= t.standInAt && now < t.standInUntil
	if due {
		t.standInAt = now + standInEvery
	}
	return due
}

// PostponeReclaim sets the next time to ask.
func (t *Timer) PostponeReclaim() { t.reclaimAt = t.after(reclaimAfter / 2) }

func (t *Timer) after(d time.Duration) time.Duration { return t.host.Now() + Jitter(t.host.Rand(), d) }
