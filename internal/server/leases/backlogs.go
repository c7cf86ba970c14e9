package leases

import (
	"time"

	"intentledger/internal/server/peers"
)

const (
	// LongestBacklogOverrun is the most that a backlog at another node adds to a lease.
	LongestBacklogOverrun = 5 * time.Second

	// A backlog outlasts the word of it by this long, since its callers have yet to find another node.
	backlogLasts = 6 * time.Second
	// Below this many requests a second at a leader, a node that stalls soon makes up for it.
	leastBacklogLoad = 1000
)

// Backlogs is whether some node has lately been overloaded, or starved of CPU under load. The answer to a Begin may be
// waiting there, or have died with it, while its leader is quite well. Its worker cannot renew until it has that answer.
type Backlogs struct{ until time.Duration }

// Note takes what a node said of itself at some time, and this node's load.
func (b *Backlogs) Note(at time.Duration, said peers.Health, load int) {
	if said.Strained || said.Stalled && load >= leastBacklogLoad {
		b.until = max(b.until, at+backlogLasts)
	}
}

// Any reports whether one may still be holding workers up.
func (b *Backlogs) Any(now time.Duration) bool { return now < b.until }
