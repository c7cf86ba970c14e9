// Package balance decides when a node should hand leaderships to its peers.
//
// A hot task keeps its partition's leader busy. That node then hands its other partitions to
// peers with less to do, and takes them back when the load has passed.
//
// A commit waits for its leader's loop and disk, but only for the faster followers'. So a node that
// is much slower than its peers hands all its partitions over, until it has recovered.
package balance

import (
	"cmp"
	"slices"
	"time"

	"intentledger/internal/server/peers"
)

const (
	// WeighEvery is how often a node compares itself with its peers.
	WeighEvery = time.Second
	// StrainedFor is how long after an overload a node is offered no leaderships. One that sheds
	// work looks less busy than it is, so they would otherwise go round and round.
	StrainedFor = 30 * time.Second

	// slightLoad, in requests a second, is too little to move a leader for.
	slightLoad = 6000
	// slightDelay is too little of a write's time to move a leader for.
	slightDelay = 2 * time.Millisecond
	// slightGroupLoad is too little for a group's move to relieve its node. Tasks take turns, so its
	// few requests wait for little, even beside a hot task.
	slightGroupLoad = 200
	// busyDelay is what a hot task may add to the writes of a sound node. Were that taken for slowness,
	// the task would be handed from node to node, and make each slow in turn.
	busyDelay = 6 * time.Millisecond
	// A node has a hot task, or the like, if its load is over this many times a peer's.
	busierTimes = 4
	// The gap between these factors keeps a partition from going back and forth.
	slowerToLeave, slowerToStayAway = 3, 2
	// A peer must have been much less busy, or much faster, for this many weighings in a row.
	patientWeighings = 3

	// A hand-over is given up after 700 ms, and must wait for up to four of the successor's writes. If it
	// campaigns later than that, it unseats the leader and loses, for want of the entries since.
	slowestSuccessor = 175 * time.Millisecond

	// A node that has caught up is left this long to write it all out before it leads.
	restFor = 2 * time.Second
	// A node that is short of CPU looks well once it leads nothing. So it stays away four times as
	// long whenever it proves slow again within mostAway of its return.
	leastAway, mostAway = 5 * time.Second, 3 * time.Minute
)

// WriteTimeWithout takes from the time of a node's writes what its costly tasks have added. The end of a
// write is noticed up to two passes late, and a pass may hold two of their calls. Were that taken for
// slowness, such a task would be handed from node to node.
func WriteTimeWithout(writeTime, longestCostly time.Duration) time.Duration {
	return max(writeTime-4*longestCostly, min(writeTime, slightDelay))
}

// UsualWriteTime is the median of the neighbours that are heard, or 0. Of two it is the slower's, since a
// commit without this node would wait for both.
func UsualWriteTime(all []*peers.Peer) time.Duration {
	var times []time.Duration
	for _, p := range all {
		if status := p.Status(); p.Neighbour && !status.Silent {
			times = append(times, status.WriteTime)
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)/2]
}

// slower compares the write times of two nodes.
func slower(own, other, times time.Duration) bool {
	return other > 0 && own > times*(other+slightDelay)
}

// slowerForItsLoad reports whether a node would still be much slower than a peer that had its work.
func slowerForItsLoad(own, other peers.Health) bool {
	if own.Load > busierTimes*other.Load && other.WriteTime > 0 {
		other.WriteTime += busyDelay
	}
	return slower(own.WriteTime, other.WriteTime, slowerToLeave)
}

// MayHandBack reports whether a group's preferred leader has room for the group's load, and could take over in
// time. It leaves a margin to the test for giving a group away.
func MayHandBack(own, preferred peers.Health, groupLoad int) bool {
	hasRoom := preferred.Load+groupLoad <= 3*max(own.Load-groupLoad, 0)/2+slightLoad
	return hasRoom && preferred.WriteTime <= slowestSuccessor && !slower(preferred.WriteTime, own.WriteTime, slowerToStayAway)
}

// Scales remembers how a node has compared with its peers.
type Scales struct {
	lighter, faster map[uint64]int // weighings in a row, by member
	// writeTimes has what each faster peer last said. It may since have had nothing to write, because this node is slow.
	writeTimes map[uint64]time.Duration
}

// Verdict says which peers should take leaderships from a node.
type Verdict struct {
	load    int
	faster  map[uint64]bool
	lighter map[uint64]int // their loads
}

// Weigh is called once in each WeighEvery.
func (s *Scales) Weigh(own peers.Health, all []*peers.Peer) Verdict {
	verdict := Verdict{load: own.Load, faster: map[uint64]bool{}, lighter: map[uint64]int{}}
	lighter, faster := map[uint64]int{}, map[uint64]int{}
	writeTimes := map[uint64]time.Duration{}
	for _, p := range all {
		other := *p.Status()
		other.WriteTime = cmp.Or(other.WriteTime, s.writeTimes[p.ID])
		if other.Silent || other.Unsteady {
			continue
		}
		if own.Load > 2*other.Load+2*slightLoad {
			lighter[p.ID] = s.lighter[p.ID] + 1
		}
		if slowerForItsLoad(own, other.Health) {
			faster[p.ID], writeTimes[p.ID] = s.faster[p.ID]+1, other.WriteTime
		}
		if other.Strained || slower(other.WriteTime, own.WriteTime, slowerToStayAway) {
			continue
		}
		if lighter[p.ID] >= patientWeighings {
			verdict.lighter[p.ID] = other.Load
		}
		if faster[p.ID] >= patientWeighings {
			verdict.faster[p.ID] = true
		}
	}
	s.lighter, s.faster, s.writeTimes = lighter, faster, writeTimes
	return verdict
}

// Any reports whether some peer should take something.
func (v Verdict) Any() bool { return len(v.faster)+len(v.lighter) > 0 }

// Faster reports whether a peer should take all that it can.
func (v Verdict) Faster(member uint64) bool { return v.faster[member] }

// Lighter reports whether a peer should take a group of that load. Only one group moves for this
// reason in a weighing.
func (v Verdict) Lighter(member uint64, groupLoad int) bool {
	load, lighter := v.lighter[member]
	return lighter && groupLoad > slightGroupLoad && load+groupLoad < v.load-groupLoad
}

// Rest keeps the times in which a node wants no leaderships.
type Rest struct {
	caughtUpUntil      time.Duration
	awayUntil, awayFor time.Duration
}

// Resting reports whether now is such a time.
func (r *Rest) Resting(now time.Duration) bool { return now < max(r.caughtUpUntil, r.awayUntil) }

// CatchingUp says that one of the node's replicas is behind.
func (r *Rest) CatchingUp(now time.Duration) { r.caughtUpUntil = now + restFor }

// TooSlow says that the node has handed a leadership to a faster peer. It returns how long the
// node now stays away, or 0 if it is away already.
func (r *Rest) TooSlow(now time.Duration) time.Duration {
	if now < r.awayUntil {
		return 0
	}
	if now-r.awayUntil > mostAway {
		r.awayFor = 0
	}
	r.awayFor = min(max(4*r.awayFor, leastAway), mostAway)
	r.awayUntil = now + r.awayFor
	return r.awayFor
}
