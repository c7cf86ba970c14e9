package shard

import (
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/prefetch"
	"intentledger/internal/server/sched"
)

// arrivals are the calls that the shard has been given by Submit, until they are answered.
type arrivals struct {
	unstarted []*Call // of this pass
	// started has a slot for each call that is open. Unlike a linked list, it lets one go without
	// touching its neighbours, which are in no cache.
	started   []*Call
	freeSlots []int32
}

// Submit takes a call that Assign has given to this shard. An op in it must have been through ledger.Prepare.
// The calls of a pass are started together, in their order.
func (s *Shard) Submit(c *Call) { s.unstarted = append(s.unstarted, c) }

// startAtOnce calls fit the processor's second cache, with their tasks.
const startAtOnce = 64

func (s *Shard) startArrivals() {
	all := s.unstarted
	prefetchCalls(all)
	for len(s.unstarted) > 0 {
		some := s.unstarted[:min(len(s.unstarted), startAtOnce)]
		s.warmOpenings(some)
		prefetchCalls(s.unstarted[len(some):])
		for _, c := range some {
			s.unstarted = s.unstarted[1:] // One by one, for a Close after a panic.
			s.start(c)
		}
	}
	clear(all)
	s.unstarted = all[:0]
}

func prefetchCalls(calls []*Call) {
	for _, c := range calls[:min(len(calls), startAtOnce)] {
		prefetch.Value(c)
	}
}

// warmOpenings is for the Begins among some calls, whose class depends on their tasks.
func (s *Shard) warmOpenings(calls []*Call) {
	if len(calls) < fewToWarm {
		return
	}
	for _, c := range calls {
		if c.request.Operation.Priority == ledger.NewWork && s.leadsEncoded(c) {
			c.group.opening = append(c.group.opening, &c.request)
		}
	}
	for _, c := range calls {
		g := c.group
		if g == nil || g.shard != s {
			continue
		}
		for some := range slices.Chunk(g.opening, sched.WarmAtOnce) {
			g.replica.Machine().(sched.Warmer).Warm(some)
		}
		clear(g.opening)
		g.opening = g.opening[:0]
	}
}

// fewToWarm calls have too few tasks in each partition for their waits to overlap.
const fewToWarm = 16

func (s *Shard) start(c *Call) {
	s.list(c)
	s.prepare(c, c.request.WaitMs)
	s.arrived++
	if s.leadsEncoded(c) {
		c.group.served++
		c.group.replica.Serve(&c.request)
		return
	}
	c.group = nil
	c.decode()
	s.route(c)
}

func (s *Shard) list(c *Call) {
	c.listed, c.submittedAt = true, s.clock.Uptime
	if last := len(s.freeSlots) - 1; last >= 0 {
		c.slot, s.freeSlots = s.freeSlots[last], s.freeSlots[:last]
		s.started[c.slot] = c
	} else {
		c.slot, s.started = int32(len(s.started)), append(s.started, c)
	}
}

// unlist is for a call that was submitted. failed is nil if it succeeded.
func (s *Shard) unlist(c *Call, failed *v1.Error) {
	s.started[c.slot], s.freeSlots = nil, append(s.freeSlots, c.slot)
	if c.method != 0 {
		s.counts.Answered(int(c.method), failed, s.clock.Uptime-c.submittedAt)
	}
}

// failArrivals answers every call that Submit has taken.
func (s *Shard) failArrivals(why string) {
	for _, c := range s.unstarted {
		s.list(c)
	}
	s.unstarted = nil
	for _, c := range s.started {
		if c != nil {
			c.Fail(connect.CodeUnavailable, "%s", why)
		}
	}
}
