package leases

import "time"

const (
	// LongestLineOverrun is the most that a line of handshakes adds to a lease. The claims of workers that
	// have really died are then still resolved within 30 s.
	LongestLineOverrun = 15 * time.Second

	// A line counts once its first has waited this long. A shorter one endangers no lease.
	longWait = 100 * time.Millisecond
	// Up to this wait, a line is served in order and nobody gives it up. So it holds no worker for longer than its
	// first, however long it has stood, as at a node that is starved of CPU.
	orderlyWait = time.Second
	// Word of a line holds for this long, which outlasts a client's pause between two dials, and a node's between two gossips.
	wordHoldsFor = 2 * time.Second
)

// Lines is what a node knows of the lines of TLS handshakes in its cluster. A worker that waits in one cannot
// renew, and its attempts may be at any leader. So word goes from the node with the line to all that it talks to,
// which include the directory's replicas, and from those to every node. It goes no further, so it cannot circle.
type Lines struct {
	ownSince            time.Duration
	own, told, rumoured word
}

// A word says for how long a line may have held a worker up.
type word struct{ stood, until time.Duration }

func (w word) at(now time.Duration) time.Duration {
	if now >= w.until {
		return 0
	}
	return w.stood
}

func (w *word) take(now, stood time.Duration) {
	if stood > 0 {
		*w = word{max(stood, w.at(now)), now + wordHoldsFor}
	}
}

// Watch takes how long the first in this node's own line has waited.
func (l *Lines) Watch(now, waited time.Duration) {
	if waited < longWait {
		return
	}
	if l.own.at(now) == 0 {
		l.ownSince = now - waited
	}
	if max(waited, l.own.at(now)) >= orderlyWait {
		waited = now - l.ownSince
	}
	l.own.take(now, min(waited, LongestLineOverrun))
}

// Hear takes the Own and Told of another node's news.
func (l *Lines) Hear(now, own, told time.Duration) {
	l.told.take(now, own)
	l.rumoured.take(now, told)
}

// LineNews is all zero unless clients have lately waited in line.
type LineNews struct {
	// Own is how long this node's line may have held a worker up. Told is the longest that another node has said of its own.
	Own, Told time.Duration
	// Overrun is how far a lease may run past its end. It is twice the longest such time, since the
	// word is a little old, and a worker that has connected has yet to renew.
	Overrun time.Duration
}

// News sums up the words that still hold.
func (l *Lines) News(now time.Duration) LineNews {
	own, told := l.own.at(now), l.told.at(now)
	return LineNews{Own: own, Told: told, Overrun: min(2*max(own, told, l.rumoured.at(now)), LongestLineOverrun)}
}
