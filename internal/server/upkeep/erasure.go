package upkeep

import (
	"context"
	"log/slog"
	"time"

	"intentledger/internal/server/pace"
)

// DefaultEraseWithin is how long a tombstoned task's payloads may stay in a node's files.
const DefaultEraseWithin = 24 * time.Hour

// A round of erasure may rewrite the whole state, however little was deleted, so debts gather for a
// while first. They wait for at most half of EraseWithin, and a round aims to take at most a
// quarter. The rest is spare, for a slow disk or a restart.
const (
	// erasureBytesPerSecond is the most that rounds rewrite on average, unless the bound needs more.
	erasureBytesPerSecond = 2 << 20
	leastErasureWait      = time.Minute
	// The log stays this long after a round begins, so that a follower that is only a little behind
	// needs no snapshot.
	logGrace = time.Minute
	// A damaged segment stays this long for the same reason.
	damageGrace = 10 * time.Second
	// The log's files are removed one at a time, at this interval.
	tickErasureEvery = 50 * time.Millisecond
)

type erasurePhase int

const (
	noErasureOwed erasurePhase = iota
	erasureOnLane
	erasureWaiting
	erasureRunning
)

// erasure runs the rounds that take deleted payloads out of the state's files and the log's.
type erasure struct {
	tickAt time.Duration
	phase  erasurePhase
	age    time.Duration // Of the oldest debt.

	wait        time.Duration // The age at which the round begins,
	beginBy     time.Duration // and the time, in case the wall clock goes back.
	stateErased func() bool
	lastSegment uint32 // Of those that the round must get rid of.
	expireAt    time.Duration
	reported    int64 // The bytes of the round that the pacer has heard of.

	damagedSegment  uint32
	expireDamagedAt time.Duration
}

func (u *Upkeep) tickErasure() {
	e := &u.erasure
	if u.now < e.tickAt {
		return
	}
	e.tickAt = u.now + tickErasureEvery
	age, owed := u.Disk.State.Erasure.Advance(u.unixMs)
	e.age = age
	switch {
	case e.phase == noErasureOwed && owed:
		u.planErasure()
	case e.phase == erasureWaiting && (age >= e.wait || u.now >= e.beginBy):
		u.beginErasure()
	case e.phase == erasureRunning && u.Disk.State.Erasure.Failure() != nil:
		e.phase = erasureOnLane
		u.Disk.EndNode(u.Disk.State.Erasure.Failure())
	case e.phase == erasureRunning && u.now >= e.expireAt:
		u.Disk.Log.Expire(e.lastSegment)
		switch {
		case !u.Disk.Log.Erased(e.lastSegment):
		case e.stateErased():
			u.finishErasure()
		case u.now >= e.expireAt+u.EraseWithin/4: // A rebuild holds the round up. Later deletions cannot wait for the next.
			e.lastSegment, e.expireAt = u.Disk.Log.EndSegment(), u.now+min(logGrace, u.EraseWithin/8)
		}
	}
	u.expireDamagedSegments()
	u.Disk.Log.Tidy()
}

func (u *Upkeep) reportErasure() {
	switch e, state := &u.erasure, u.Disk.State; e.phase {
	case erasureWaiting:
		state.Pacer.Report(pace.Erasure, 0, 0, state.Erasure.OwedBytes())
	case erasureRunning:
		done, total := state.Erasure.Round.Bytes()
		state.Pacer.Report(pace.Erasure, 0, max(done-e.reported, 0), total-done)
		e.reported = done
	default:
	}
}

// erasureWait returns how long debts gather, for a state of that many bytes.
func erasureWait(stateBytes int64, within time.Duration) time.Duration {
	byCost := time.Duration(stateBytes/erasureBytesPerSecond) * time.Second
	return min(max(byCost, min(leastErasureWait, within/4)), within/2)
}

func (u *Upkeep) planErasure() {
	e := &u.erasure
	e.phase = erasureOnLane
	var stateBytes int64
	u.Disk.Work(func() (err error) {
		stateBytes, err = u.Disk.State.Erasure.Plan()
		return err
	}, func() {
		e.wait = erasureWait(stateBytes, u.EraseWithin)
		e.phase, e.beginBy = erasureWaiting, u.now+e.wait
	})
}

func (u *Upkeep) beginErasure() {
	e := &u.erasure
	e.phase = erasureOnLane
	spread := min(u.EraseWithin/4, (u.EraseWithin-e.age)/2)
	var stateErased func() bool
	u.Disk.Work(func() error {
		stateErased = u.Disk.State.Erasure.Begin(spread)
		return nil
	}, func() {
		u.Log.Info("erasing deleted payloads from the node's files", "owed_for", e.age)
		// Only now are all the entries in the log whose payloads the round covers.
		e.lastSegment, e.reported = u.Disk.Log.EndSegment(), 0
		e.phase, e.stateErased, e.expireAt = erasureRunning, stateErased, u.now+min(logGrace, spread/2)
	})
}

func (u *Upkeep) finishErasure() {
	e := &u.erasure
	e.phase = erasureOnLane
	age, carried := e.age, u.Disk.Log.CarriedPast(e.lastSegment)
	u.Disk.Work(func() error {
		// The copies of a damaged replica's entries may hold deleted payloads, so another round is owed.
		if carried {
			if _, err := u.Disk.State.Erasure.Plan(); err != nil {
				return err
			}
		}
		return u.Disk.State.Erasure.Finish()
	}, func() {
		e.phase = noErasureOwed
		u.Disk.State.Pacer.Report(pace.Erasure, 0, 0, 0)
		level := slog.LevelInfo
		if age > u.EraseWithin {
			level = slog.LevelWarn
		}
		u.Log.Log(context.Background(), level, "deleted payloads are erased", "owed_for", age, "erase_within", u.EraseWithin)
	})
}

func (u *Upkeep) expireDamagedSegments() {
	e := &u.erasure
	switch newest := u.Disk.Log.DamagedThrough(); {
	case newest > e.damagedSegment:
		e.damagedSegment, e.expireDamagedAt = newest, u.now+damageGrace
	case newest > 0 && u.now >= e.expireDamagedAt:
		u.Disk.Log.Expire(newest)
	}
}
