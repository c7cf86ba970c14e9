package shard

import (
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/admission"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/partition"
	"intentledger/internal/server/wire"
)

// Memory is freed as attempts end and claims are settled, which takes seconds.
const memoryRetryAfter = time.Second

// admit reports whether a call may go to its local leader now. If not, it has been refused, or
// admitWaiting will see to it.
func (s *Shard) admit(c *Call) bool {
	c.group.served++
	request, access := (*admitted)(c), ledger.OperationOf(c.Command.Request()).Access
	switch {
	case access == ledger.Reads:
		return s.admission.OfferRead(&c.ticket, request, c.group.id, s.clock.Now)
	case access != ledger.Writes && c.Command.GetSettlement() == nil:
		return true // Leases, the handing out of chores and the cluster's own affairs go on under any load.
	case s.memoryShort(c.group) && request.Stage() == admission.NewTask:
		request.refuse("a node is short of memory, so no new tasks begin for now", memoryRetryAfter)
		return false
	case s.Node.Condition().MemoryFull && s.waitsForMemory(request):
		request.refuse("the node's memory is full, so tasks take turns to make further claims", memoryRetryAfter)
		return false
	}
	return s.admission.OfferWrite(&c.ticket, request, c.group.id, c.Command.SizeVT(), s.clock.Now)
}

// admitWaiting runs at the end of each pass.
func (s *Shard) admitWaiting() {
	s.admission.Advance(s.clock.Now, s.unjudged)
	overloaded := s.admission.Overloaded(s.clock.Now)
	switch {
	case overloaded && !s.wasOverloaded:
		s.Log.Warn("overloaded: new attempts wait, or are shed", "queued", s.admission.Len())
	case !overloaded && s.wasOverloaded:
		s.Log.Info("no longer overloaded")
	}
	s.wasOverloaded = overloaded
}

func (s *Shard) unjudged(group uint32) int {
	if r := s.groups[group].replica; r != nil {
		return r.Gathered()
	}
	return 0
}

// Overloaded outlasts the shedding, since clients then still have a backlog of answers to read.
func (h partitionHost) Overloaded() bool {
	return h.s.admission.OverloadedWithin(2*time.Second, h.s.clock.Now)
}

// While memory is full, tasks take turns to grow. If all went on, the node would be killed. If none
// did, none could finish and free its memory.
const (
	memoryTurns  = 16
	memoryTurnMs = 10_000
)

func (s *Shard) waitsForMemory(request *admitted) bool {
	grows := request.Command.GetOp().ClaimedAt() != "" || request.Stage() == admission.NextStep
	turn := uint64(s.unixMs/memoryTurnMs) % memoryTurns
	return grows && xxhash.Sum64String(partition.Task(request.Command))%memoryTurns != turn
}

// memoryShort asks every node that holds a group, since followers keep its live tasks in memory too.
func (s *Shard) memoryShort(g *group) bool {
	return s.Node.Condition().MemoryShort || slices.ContainsFunc(s.dir.Placements[g.id].Target, func(id uint64) bool {
		if id == s.id {
			return false
		}
		peer := s.link(id).Status()
		return peer.MemoryShort && !peer.Silent
	})
}

// admitted implements admission.Request.
type admitted Call

func (a *admitted) Owner() (namespace, task string) {
	return a.Command.Namespace, partition.Task(a.Command)
}

func (a *admitted) Stage() admission.Stage {
	op := a.Command.GetOp()
	switch {
	case a.Command.GetSettlement() != nil:
		return admission.Chore
	case op.GetBegin() == nil && op.GetSetTask() == nil:
		return admission.Ongoing
	}
	switch p := a.group.replica.Machine().(*partition.Partition); {
	case p.Repeats(a.Command):
		return admission.Ongoing
	case p.Underway(a.Command):
		return admission.NextStep
	}
	return admission.NewTask
}

func (a *admitted) Parked() bool { return a.request.Unpark != nil }

func (a *admitted) Start() {
	if r := a.group.replica; r != nil && r.Serving() {
		r.Serve(&a.request)
		return
	}
	a.request.Bounce()
}

func (a *admitted) Shed(retryAfter time.Duration) {
	a.refuse("the node is overloaded, and begins no new attempts for now", retryAfter)
}

func (a *admitted) refuse(why string, retryAfter time.Duration) {
	a.shard.counts.Shed++
	(*Call)(a).Finish(&wire.Reply{Result: wire.Failed(&v1.Error{
		Code:    uint32(connect.CodeResourceExhausted),
		Message: why,
		Refusal: &v1.Refusal{RetryAfterMs: uint32(retryAfter.Milliseconds())},
	})})
}
