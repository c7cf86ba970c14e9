package balance

import (
	"time"

	"intentledger/internal/server/peers"
)

// A node that gets a small part of its CPU, as under a container's quota, would hold its callers up for the three
// seconds that the Scales need. Its control loop does no request's work, so that loop's stalls tell much sooner.
const (
	// A pass of the control loop that is this late is a stall.
	leastStall = 60 * time.Millisecond
	// A node is starved if it has run for only this part of a stall's length since the stall before.
	starvedPart = 3
	// A node tells its peers of a stall for this long. So nodes that stall together hand each other nothing.
	stallIsNewsFor = 300 * time.Millisecond
)

// Stalls follows the passes of the control loop.
type Stalls struct {
	endedAt time.Duration // the latest, as uptime
}

// Note takes the start of a pass, and by how much it missed its tick.
func (s *Stalls) Note(uptime, late time.Duration) (starved bool) {
	if late < leastStall {
		return false
	}
	ran := uptime - late - s.endedAt
	starved, s.endedAt = s.endedAt > 0 && starvedPart*ran < late, uptime
	return starved
}

// Lately reports whether the node has just stalled.
func (s *Stalls) Lately(uptime time.Duration) bool {
	return s.endedAt > 0 && uptime-s.endedAt < stallIsNewsFor
}

// Starved is the verdict on such a node. It is empty unless all its neighbours are well, so that an
// overload does not drive all leaderships to one node.
func Starved(all []*peers.Peer) Verdict {
	verdict := Verdict{faster: map[uint64]bool{}}
	for _, p := range all {
		if !p.Neighbour {
			continue
		}
		if other := p.Status(); other.Silent || other.Unsteady || other.Stalled || other.WriteTime > slowestSuccessor {
			return Verdict{}
		}
		verdict.faster[p.ID] = true
	}
	return verdict
}
