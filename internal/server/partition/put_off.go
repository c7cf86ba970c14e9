package partition

import (
	"hash/maphash"
	"time"

	"intentledger/internal/server/ledger"
)

// putOff remembers the tasks that are due by the clock, and not yet by the time served. After an outage there are
// many, for a whole period. A sweep passes over them without reading them, so that they delay no other task.
type putOff struct {
	// Each has the time before which a task cannot be due, by a hash of its listing. What a sweep does not meet is forgotten.
	lastSweep, thisSweep map[uint64]time.Duration
	forgotten            int // In this sweep, for lack of room.
}

const (
	mostPutOff = 1 << 18
	// Each task that there is no room for is read again by the next sweep. So it makes the pause longer, up to a limit.
	pausePerForgotten, longestSweepPause = 5 * time.Millisecond, 10 * time.Minute
)

type listing struct {
	unixMs int64
	task   ledger.Key
}

var listingSeed = maphash.MakeSeed()

func (p *putOff) add(l listing, until time.Duration) {
	if p.thisSweep == nil {
		p.thisSweep = map[uint64]time.Duration{}
	}
	if len(p.thisSweep) < mostPutOff {
		p.thisSweep[maphash.Comparable(listingSeed, l)] = until
	} else {
		p.forgotten++
	}
}

// passesOver reports whether a task that the sweep has come to is still put off.
func (p *putOff) passesOver(l listing, now time.Duration) bool {
	until := p.lastSweep[maphash.Comparable(listingSeed, l)]
	if now < until {
		p.add(l, until)
	}
	return now < until
}

// endSweep returns the pause before the next.
func (p *putOff) endSweep() time.Duration {
	pause := min(sweepEvery+time.Duration(p.forgotten)*pausePerForgotten, longestSweepPause)
	*p = putOff{lastSweep: p.thisSweep}
	return pause
}
