package node

import (
	"context"
	"log/slog"
	"time"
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

	damagedSegment  uint32
	expireDamagedAt time.Duration
}

func (n *Node) tickErasure() {
	e := &n.erasure
	if n.now < e.tickAt {
		return
	}
	e.tickAt = n.now + tickErasureEvery
	age, owed := n.Disk.State.Erasure.Advance(n.unixMs)
	e.age = age
	switch {
	case e.phase == noErasureOwed && owed:
		n.planErasure()
	case e.phase == erasureWaiting && (age >= e.wait || n.now >= e.beginBy):
		n.beginErasure()
	case e.phase == erasureRunning && n.now >= e.expireAt:
		n.Disk.Log.Expire(e.lastSegment)
		if n.Disk.Log.Erased(e.lastSegment) && e.stateErased() {
			n.finishErasure()
		}
	}
	n.expireDamagedSegments()
	n.Disk.Log.Tidy()
}

// erasureWait returns how long debts gather, for a state of that many bytes.
func erasureWait(stateBytes int64, within time.Duration) time.Duration {
	byCost := time.Duration(stateBytes/erasureBytesPerSecond) * time.Second
	return min(max(byCost, min(leastErasureWait, within/4)), within/2)
}

func (n *Node) planErasure() {
	e := &n.erasure
	e.phase = erasureOnLane
	var stateBytes int64
	n.work(func() (err error) {
		stateBytes, err = n.Disk.State.Erasure.Plan()
		return err
	}, func() {
		e.wait = erasureWait(stateBytes, n.EraseWithin)
		e.phase, e.beginBy = erasureWaiting, n.now+e.wait
	})
}

func (n *Node) beginErasure() {
	e := &n.erasure
	e.phase = erasureOnLane
	spread := min(n.EraseWithin/4, (n.EraseWithin-e.age)/2)
	var stateErased func() bool
	n.work(func() error {
		stateErased = n.Disk.State.Erasure.Begin(spread)
		return nil
	}, func() {
		n.Log.Info("erasing deleted payloads from the node's files", "owed_for", e.age)
		// Only now are all the entries in the log whose payloads the round covers.
		e.lastSegment = n.Disk.Log.EndSegment()
		e.phase, e.stateErased, e.expireAt = erasureRunning, stateErased, n.now+min(logGrace, spread/2)
	})
}

func (n *Node) finishErasure() {
	e := &n.erasure
	e.phase = erasureOnLane
	age := e.age
	n.work(n.Disk.State.Erasure.Finish, func() {
		e.phase = noErasureOwed
		level := slog.LevelInfo
		if age > n.EraseWithin {
			level = slog.LevelWarn
		}
		n.Log.Log(context.Background(), level, "deleted payloads are erased", "owed_for", age, "erase_within", n.EraseWithin)
	})
}

func (n *Node) expireDamagedSegments() {
	e := &n.erasure
	switch newest := n.Disk.Log.DamagedThrough(); {
	case newest > e.damagedSegment:
		e.damagedSegment, e.expireDamagedAt = newest, n.now+damageGrace
	case newest > 0 && n.now >= e.expireDamagedAt:
		n.Disk.Log.Expire(newest)
	}
}
