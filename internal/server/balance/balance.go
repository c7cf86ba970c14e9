// Package balance decides when a node should hand leaderships to its peers.
//
// A hot task keeps its partition's leader busy. That node then hands its other partitions to
// peers with less to do, and takes them back when the load has passed.
//
// A node that is short of CPU, loses packets or has a slow disk is sick. It hands all its partitions over, and takes
// them back one at a time once it has recovered. The Judge decides that.
package balance

import (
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
	// slightGroupLoad is too little for a group's move to relieve its node. Tasks take turns, so its
	// few requests wait for little, even beside a hot task.
	slightGroupLoad = 200
	// A peer must have been much less busy for this many weighings in a row.
	patientWeighings = 3

	// A hand-over is given up after 700 ms, and must wait for up to four of the successor's writes. If it
	// campaigns later than that, it unseats the leader and loses, for want of the entries since.
	slowestSuccessor = 175 * time.Millisecond
)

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

// MayHandBack reports whether a group's preferred leader has room for the group's load, and could take over in
// time. It leaves a margin to the test for giving a group away.
func MayHandBack(own, preferred peers.Health, groupLoad int) bool {
	hasRoom := preferred.Load+groupLoad <= 3*max(own.Load-groupLoad, 0)/2+slightLoad
	return hasRoom && preferred.WriteTime <= slowestSuccessor
}

// Scales remembers how a node's load has compared with its peers'.
type Scales struct {
	lighter map[uint64]int // weighings in a row, by member
}

// Verdict says which peers should take leaderships from a node.
type Verdict struct {
	load      int
	healthier map[uint64]bool
	lighter   map[uint64]int // their loads
}

// Weigh is called once in each WeighEvery.
func (s *Scales) Weigh(load int, all []*peers.Peer) Verdict {
	verdict, lighter := Verdict{load: load, lighter: map[uint64]int{}}, map[uint64]int{}
	for _, p := range all {
		other := p.Status()
		if other.Silent || other.Unsteady || load <= 2*other.Load+2*slightLoad {
			continue
		}
		lighter[p.ID] = s.lighter[p.ID] + 1
		if lighter[p.ID] >= patientWeighings && !other.Strained && other.WriteTime <= slowestSuccessor {
			verdict.lighter[p.ID] = other.Load
		}
	}
	s.lighter = lighter
	return verdict
}

// Any reports whether some peer should take something.
func (v Verdict) Any() bool { return len(v.healthier)+len(v.lighter) > 0 }

// Healthier reports whether a peer should take all that it can.
func (v Verdict) Healthier(member uint64) bool { return v.healthier[member] }

// Lighter reports whether a peer should take a group of that load. Only one group moves for this
// reason in a weighing.
func (v Verdict) Lighter(member uint64, groupLoad int) bool {
	load, lighter := v.lighter[member]
	return lighter && groupLoad > slightGroupLoad && load+groupLoad < v.load-groupLoad
}
