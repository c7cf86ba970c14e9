// Package sched decides which call a shard's leaders take next, and which are shed.
//
// A leader pulls a call from its Queue whenever it has room in an entry. So a backlog waits here,
// where it is served fairly, and not in a log, where everyone waits behind it. Namespaces share a
// leader's time equally. Within one, lanes share it by fixed weights, and within a lane tasks take turns.
//
// It is one goroutine's state, with no I/O, clock or randomness. journal/scheduler.md has the
// measurements behind its constants.
package sched

import (
	"cmp"
	"time"

	"intentledger/internal/server/chain"
)

// Tuning lets a simulation make a few calls behave like many. Zero is the default.
type Tuning struct {
	// Backlog is how many writes must wait before their wait counts as overload. Fewer are held up
	// by a stall, such as a collection of garbage, which shedding would not shorten.
	Backlog int
}

const defaultBacklog = 1024

// Scheduler is what the queues of one shard have in common.
type Scheduler struct {
	tuning Tuning
	now    time.Duration

	busy    chain.List[Queue, *Queue] // those with a call waiting
	waiting int                       // calls, in all of them
	backlog int                       // of those, the writes that no pace holds back

	paces
	shedding
	returns
	delays

	writes      int // pulled in this second
	writesPerS  int
	secondEndAt time.Duration
}

// New returns a Scheduler with no queues.
func New(tuning Tuning) *Scheduler {
	s := &Scheduler{tuning: Tuning{Backlog: cmp.Or(tuning.Backlog, defaultBacklog)}}
	s.retriesPerS, s.returnsPerS = leastRetriesPerS, leastRetriesPerS
	return s
}

// Advance begins a pass of the loop.
func (s *Scheduler) Advance(now time.Duration) {
	s.advancePaces(now - s.now)
	s.now = now
}

const ticksPerS = 100

// Tick must be called every 10 ms.
func (s *Scheduler) Tick() {
	s.shedOverdue()
	s.steerRetries()
	s.largeSlowdown = max(s.largeSlowdown/fasterLarge, 1)
	s.forgetDelays(s.now)
	if s.now >= s.secondEndAt {
		s.writesPerS, s.writes, s.secondEndAt = s.writes, 0, s.now+time.Second
	}
}

// Len counts the calls that wait.
func (s *Scheduler) Len() int { return s.waiting }

// WritesPerS is how many were pulled in the last second, or in this one if that is more. It leaves out Exempt ones. A claim
// that names accounts brings three of those, and would otherwise lengthen the gap between rounds, which it waits for three times.
func (s *Scheduler) WritesPerS() int { return max(s.writesPerS, s.writes) }
