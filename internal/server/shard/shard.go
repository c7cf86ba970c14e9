// Package shard is the loop that serves requests: it owns some of a node's replicas, and takes
// each call for their groups to the leader that can answer it, here or on another node.
//
// Each Raft group belongs to one shard, whether or not the node holds a replica of it. A pass of
// the loop is Advance, any number of events, and Flush. A Shard's methods may be called only on its
// own loop, except where one says otherwise.
//
// # The way of a write
//
// Its call.State is in brackets.
//
//  1. The front door decodes it into reused memory, checks it, and takes room for it from the node's
//     budget. Its operation, task, hash and size are worked out here, once. An operation of a step is
//     then encoded into a call from a pool; see encoded.go. Assign chooses the shard.
//  2. The calls of a pass start together. Each finds its group's leader [Routing]. If that is on another
//     node, a copy goes there [Forwarded], where it starts again at this step.
//  3. The partition gives it a class, and it joins the leader's sched.Queue [Queued]. This is the only
//     place where it waits for its turn, and the only one from which it can be shed.
//  4. A round begins; see pace.go. While the leader has room, it pulls the call whose turn it is, decodes
//     it, judges it against the task in memory, adds the facts to an entry, and encodes the result
//     [Judged]. A call whose task must be read from the store is passed over until a lane has read it.
//  5. The entries of all the shard's leaders share one sync of the log, and one envelope to each peer.
//  6. Once a majority has synced the entry, the leader answers [Answered]. If the answer is a refusal that
//     may wait, it keeps the call [Parked], and goes back to step 3 when the task has changed.
//  7. The front door sends the results of a pass together, returns their room, and reuses the calls
//     that stayed encoded. One that was forwarded, bounced, or refused by the rules has been decoded for good.
//
// A leader that steps down bounces its calls back to step 2. A read waits for a majority to confirm the
// leader [Confirming] in place of an entry, and then takes its turn in a queue of reads.
//
// Three things decide whether a write may go on. Package budget bounds the bytes of open calls and
// their results. The scheduler orders them. And it sheds new work that has waited for too long, which
// is also the node's one signal of overload.
package shard

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"intentledger/internal/server/clock"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/lanes"
	"intentledger/internal/server/loop"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/sched"
	"intentledger/internal/server/tally"
)

// Shard is one loop's part of a node.
type Shard struct {
	*Set
	index int
	env   loop.Env
	disk  *lanes.User
	rand  *rand.Rand

	clock          loop.Clock
	known          *clock.Time   // as of this pass
	steady         time.Duration // the uptime without its jumps
	wallMs, unixMs int64
	leaving        bool
	tooOld         bool // It is ending the node with ErrUnknownLevel.

	dir *directory.Map // nil until the node belongs to a cluster

	holdings
	arrivals
	router
	links
	rounds
	applier
	loads
	doze

	scheduler     *sched.Scheduler
	wasOverloaded bool

	counts tally.Counts

	// For other loops:
	passBeganAt atomic.Int64 // as uptime
	report      atomic.Pointer[Report]
}

// Advance begins a pass. uptime must be monotonic, and the same clock for all loops of the node.
func (s *Shard) Advance(uptime time.Duration, wallMs int64) {
	s.readClocks(clock.Reading{WallMs: wallMs, Uptime: uptime})
	s.scheduler.Advance(s.clock.Now)
	s.passBeganAt.Store(int64(uptime))
	s.followDirectory()
	if s.clock.Paused {
		s.resumed()
	}
}

// Flush ends a pass: it runs the timers, and starts the writes and messages that the pass
// has caused. If it returns true, the next pass should follow at once.
func (s *Shard) Flush() (more bool) {
	s.advanceCommits()
	s.startArrivals()
	s.disk.RunSynced()
	ticks := s.clock.Tick()
	if ticks && s.dir != nil {
		s.tick()
	}
	s.dispatchDeferred()
	s.pace()
	awake := s.awake
	s.awake, s.wereAwake = s.wereAwake[:0], awake
	for _, g := range awake {
		g.awake = false
		if g.replica != nil {
			g.replica.Flush(!s.inRound)
		}
	}
	behind := s.runSlices()
	s.sendOut()
	s.endPass()
	return behind || len(s.awake)+len(s.deferred) > 0
}

func (s *Shard) tick() {
	s.tickDoze()
	s.tickLinks()
	s.tickLoad()
	s.tickScheduler()
	s.tickReplicas()
	s.tickRouter()
	s.tickLog()
	s.tickMoves()
	if !s.dozing {
		s.tickRounds()
		s.publishReport()
	}
}

// Leave starts or continues handing the shard's leaderships over, and reports whether that is done.
func (s *Shard) Leave() bool {
	s.leaving = true
	done := true
	for _, r := range s.replicas {
		done = r.Leave() && done
	}
	return done
}

// Close answers every call that is still open. It is safe after a panic in any other
// method, and the shard must not be used afterwards.
func (s *Shard) Close() {
	s.failArrivals("this node is stopping; a write may or may not have landed")
	for _, l := range s.allLinks {
		for _, c := range l.inbound {
			c.forgetInbound()
		}
	}
	for _, r := range s.replicas {
		r.EndOffers()
	}
}

// Replicas lists the shard's replicas. The list never changes, and the caller must not change it.
func (s *Shard) Replicas() []*replica.Replica { return slices.Clip(s.replicas) }

// Post has the shard's loop call f. Any goroutine may call it.
func (s *Shard) Post(f func()) { s.env.Post(f) }

// PassBeganAt is the uptime at the start of the latest pass. Any goroutine may call it.
func (s *Shard) PassBeganAt() time.Duration { return time.Duration(s.passBeganAt.Load()) }

// Clock is the loop's.
func (s *Shard) Clock() *loop.Clock { return &s.clock }

// UnixMs is the agreed time at the start of this pass.
func (s *Shard) UnixMs() int64 { return s.unixMs }

// Disk is the loop's access to the node's disk.
func (s *Shard) Disk() *lanes.User { return s.disk }
