package replica

import (
	"slices"
	"time"
)

// A follower that was away is sent its entries at a pace that leaves the leader's loop and
// links to clients. The host sets that pace, and the driver withholds entries meanwhile. The host
// lifts the pace for a leader that cannot commit without such a follower, since its clients wait for the copy.

// A follower that is this many entries short of the commit index is catching up.
const farBehind = 256

const (
	// A follower has between one and two of these to store an entry that its leader has applied.
	lagSampleEvery = 500 * time.Millisecond
	// A leader's word that a replica keeps up counts for this long, which outlasts an election.
	keepsUpFor = time.Second
)

// lag tells whether followers keep up. A follower cannot see that for itself, since it may be sent
// nothing while it waits for its turn. So the leader says it in each heartbeat.
type lag struct {
	keepsUpUntil     time.Duration
	leaderReachesAll bool // as its last heartbeat said

	// A leader's last two samples of its applied index. A follower lags if it lacks the older one.
	overdue, nextOverdue uint64
	sampleAt             time.Duration
}

// heard takes a heartbeat's word.
func (l *lag) heard(now time.Duration, lags bool) {
	l.keepsUpUntil = now + keepsUpFor
	if lags {
		l.keepsUpUntil = 0
	}
}

// lead follows the replica's election, and each of its own heartbeats.
func (l *lag) lead(now time.Duration, applied uint64) {
	l.heard(now, false)
	if now >= l.sampleAt {
		l.overdue, l.nextOverdue, l.sampleAt = l.nextOverdue, applied, now+lagSampleEvery
	}
}

// lags asks CatchingUp too, because a leader of level 1 never says that a follower lags.
func (r *Replica) lags() bool { return r.host.Now() >= r.lag.keepsUpUntil || r.CatchingUp() }

// NeedsLaggard reports whether this replica leads, and the pace holds back a follower that it cannot
// commit without. That stays true while the pace is lifted.
func (r *Replica) NeedsLaggard() bool {
	copying := r.running() && r.leads() && (r.raft.Withheld() || r.unpaced)
	return copying && (!r.majorityCaughtUp(r.config.Voters) || !r.majorityCaughtUp(r.config.Outgoing))
}

// SetUnpaced lifts the pace, or puts it back.
func (r *Replica) SetUnpaced(unpaced bool) { r.unpaced = unpaced }

func (r *Replica) mayCopy() bool { return r.unpaced || r.host.MayCopy() }

func (r *Replica) copied(size int) {
	if !r.unpaced {
		r.host.Copied(size)
	}
}

func (r *Replica) resumeCatchUp() {
	if !r.raft.Withheld() || !r.mayCopy() {
		return
	}
	var lagging []uint64
	for _, id := range r.placement().Holders() {
		if id != r.self && r.followers.Responsive(id) && r.raft.Progress(id).Match < r.heartbeat.applied {
			lagging = append(lagging, id)
		}
	}
	r.raft.ResumeAppends(r.term, lagging)
}

// majorityCaughtUp is true of an empty set of voters, which has no say.
func (r *Replica) majorityCaughtUp(voters []uint64) bool {
	lags := func(id uint64) bool { return id != r.self && !r.caughtUp(id) }
	current := slices.DeleteFunc(slices.Clone(voters), lags)
	return len(voters) == 0 || len(current) > len(voters)/2
}

// CatchingUp reports whether the replica is busy with what it missed.
func (r *Replica) CatchingUp() bool {
	lagging := r.leader != 0 && r.leaderCommit > r.applied.Index+farBehind
	return lagging || r.Pulling()
}
