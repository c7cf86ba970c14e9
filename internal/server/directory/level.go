package directory

import (
	"math"
	"time"

	"intentledger/internal/common/release"
	"intentledger/internal/server/call"
	"intentledger/internal/server/wire"
)

// A member that knows a higher level than the cluster's says so again and again. Only the leader
// keeps that, and not for long: a member that is rolled back, or down, just stops saying it.
const (
	TellLevelEvery = 500 * time.Millisecond
	levelKnownFor  = 3 * TellLevelEvery
)

type knownLevel struct {
	level     uint32
	since, at time.Duration // When the first and the last word of an unbroken run arrived.
	// A word may arrive after its sender has gone. So the member is answered with a stamp, which its next word repeats.
	stamp   time.Duration // When the one that it has yet to repeat was made.
	aliveAt time.Duration // The latest time after which it is known to have spoken.
}

// LevelOf is the cluster's level.
func LevelOf(d *wire.Directory) uint32 { return max(d.Level, release.FirstLevel) }

func (m *Machine) noteLevel(q *call.Request) {
	told := q.Command.GetKnownLevel()
	known, now := m.known[told.Member], m.host.Now()
	if known.level != told.Level || now-known.at > levelKnownFor {
		known.since = now
	}
	known.level, known.at = told.Level, now
	switch {
	case told.Stamp == nil:
		known.aliveAt = now
	case known.stamp == 0 || *told.Stamp == uint64(known.stamp):
		known.aliveAt, known.stamp = known.stamp, now
	}
	m.known[told.Member] = known
	if m.commonLevel(m.judged) > LevelOf(m.judged) {
		m.replica.Propose(q) // Judge raises it.
		return
	}
	q.Answer(&wire.Reply{LevelStamp: uint64(known.stamp)})
}

func (m *Machine) raiseLevel(d *wire.Directory) { d.Level = max(d.Level, m.commonLevel(d)) }

// commonLevel is the highest that every member has lately said that it knows, or 0. Each must have said it
// since the last of them began to, or it may have gone down before that, to be rolled back.
func (m *Machine) commonLevel(d *wire.Directory) uint32 {
	now := m.host.Now()
	all := knownLevel{level: math.MaxUint32, at: now, aliveAt: now}
	for _, member := range d.Members {
		if known := m.known[member.Id]; !member.Removed {
			all.level, all.since = min(all.level, known.level), max(all.since, known.since)
			all.at, all.aliveAt = min(all.at, known.at), min(all.aliveAt, known.aliveAt)
		}
	}
	if all.aliveAt < all.since || now-all.at > levelKnownFor {
		return 0
	}
	return all.level
}
