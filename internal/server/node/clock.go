package node

import (
	"time"

	"intentledger/internal/server/clock"
)

// A neighbour's reading of its wall clock counts for this long.
const clockReadingFor = 2 * time.Second

// timekeeping holds the vote on the time; see package clock.
type timekeeping struct {
	own, agreed clock.Offset
	outvoted    bool
	readings    map[uint64]clock.Offset // by member
	// Until then, envelopes may be some that waited through a pause of this node.
	readingsStaleUntil time.Duration
}

func (n *control) readClock(wallMs int64) {
	n.own = clock.OffsetOf(wallMs, n.Clock().Uptime)
	if n.Clock().Paused {
		n.readingsStaleUntil = n.now + clockReadingFor/4
	}
}

func (n *control) tickClock() {
	if n.now < n.readingsStaleUntil {
		return
	}
	var heard []clock.Offset
	neighbours := 0
	for _, p := range n.Peers.All() {
		if !p.Neighbour {
			continue
		}
		neighbours++
		if p.QuietFor(n.now) < clockReadingFor {
			heard = append(heard, n.readings[p.ID])
		}
	}
	n.agreed = n.agreed.Vote(n.own, heard, neighbours)
	wasOutvoted := n.outvoted
	n.outvoted = n.agreed.Outvotes(n.own)
	if n.outvoted && !wasOutvoted {
		n.Log.Warn("this machine's clock disagrees with its peers'; going by theirs", "ahead_by", time.Duration(n.own-n.agreed).Round(time.Second))
	}
}
