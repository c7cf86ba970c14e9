package shard

import (
	"cmp"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/admission"
	"intentledger/internal/server/chain"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/wire"
)

// giveUpAfter is how long past its own wait a call looks for a leader.
const giveUpAfter = 2 * time.Second

// Call is a command and the means to answer it.
type Call struct {
	Command *wire.Command
	// Done is called exactly once, on one of the loops, so it must not block. The reply is its own to
	// change, except for the directory in it.
	Done func(*wire.Reply)

	chain.Link[Call]
	shard    *Shard
	listed   bool // among the submitted
	request  replica.Request
	ticket   admission.Ticket
	group    *group // nil if the call is for a node, not a leader
	deadline time.Duration
	finished bool

	submittedAt time.Duration // on the host's clock, which skips no pause

	// While another node has it:
	id     uint64
	target *link
	sentAt time.Duration

	// If another node sent it. Such a call is never forwarded again.
	origin *link
	key    inboundKey
}

func (s *Shard) newCall(command *wire.Command, done func(*wire.Reply)) *Call {
	c := &Call{Command: command, Done: done, shard: s}
	s.prepare(c, command.GetOp().WaitMs())
	return c
}

func (s *Shard) prepare(c *Call, waitMs uint32) {
	c.request = replica.Request{Command: c.Command, Owner: (*owner)(c), WaitUntil: s.clock.Now + time.Duration(waitMs)*time.Millisecond}
	c.deadline = c.request.WaitUntil + giveUpAfter
}

// Submit starts a call that Assign has given to this shard. An op in it must have been through ledger.Prepare.
func (s *Shard) Submit(c *Call) {
	s.prepare(c, c.Command.GetOp().WaitMs())
	c.listed, c.submittedAt = true, s.clock.Uptime
	s.submitted.Push(c)
	s.route(c)
}

// Abandon ends a call that is parked, not yet admitted, or still looking for its leader. One that is on its
// way through the log ends when it gets there.
func (s *Shard) Abandon(c *Call) {
	if c.listed && !c.finished {
		s.abandon(c)
	}
}

func (s *Shard) abandon(c *Call) {
	c.request.WaitUntil, c.deadline = 0, 0
	switch {
	case c.request.Unpark != nil:
		c.request.Unpark()
	case c.target != nil:
		s.recall(c)
	case c.ticket.Waiting():
	default:
		return
	}
	c.Fail(connect.CodeCanceled, "the caller stopped waiting")
}

// Finish answers the call. Only a call from another node may be given no reply, which
// sends that node elsewhere.
func (c *Call) Finish(reply *wire.Reply) {
	c.finished = true
	if reply != nil && reply.Result.GetError() == nil {
		c.shard.admission.Landed(&c.ticket, c.shard.clock.Now)
	}
	c.shard.admission.Done(&c.ticket)
	// A refusal must leave no trace, and the client never sent a repeat. So once another copy
	// may land, only the answer of a copy that took effect is the truth.
	if err := reply.GetResult().GetError(); c.request.MayHaveApplied && (reply.GetUnchanged() || err != nil && definite(err)) {
		reply = &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "the leader changed, or a message was lost; a write may or may not have landed")}
	}
	if c.origin != nil {
		c.shard.answer(c, reply)
		return
	}
	if c.listed {
		c.shard.submitted.Remove(c)
		c.shard.count(c, reply)
	}
	if reply.Directory != nil {
		c.shard.Learn(reply.Directory)
	}
	c.Done(reply)
}

func definite(err *v1.Error) bool {
	return connect.Code(err.Code) != connect.CodeUnavailable && connect.Code(err.Code) != connect.CodeCanceled
}

// Fail answers the call with an error.
func (c *Call) Fail(code connect.Code, format string, args ...any) {
	c.Finish(&wire.Reply{Result: wire.Errorf(code, format, args...)})
}

// AssignedTo is the index of the shard that Assign chose, if that is one of this set.
func (set *Set) AssignedTo(c *Call) (index int, ok bool) {
	if c.shard == nil || c.shard.Set != set {
		return 0, false
	}
	return c.shard.index, true
}

// owner implements replica.Owner.
type owner Call

func (o *owner) Answered(reply *wire.Reply) { (*Call)(o).Finish(reply) }

func (o *owner) Bounced() {
	c := (*Call)(o)
	c.shard.admission.Done(&c.ticket)
	c.shard.deferred = append(c.shard.deferred, c)
}

// provider names the provider that must exist for a command to be served, if any.
func provider(c *wire.Command) (chores.Provider, bool) {
	p := chores.Provider{Namespace: c.Namespace}
	switch request := c.GetOp().GetRequest().(type) {
	case *v1.Op_Claim, *v1.Op_ClaimAll:
		p.Name = c.GetOp().ClaimedAt()
	case *v1.Op_PollChores:
		p.Name = request.PollChores.Provider
	case nil:
		p.Name = cmp.Or(c.GetAnnouncement().GetProvider(), c.GetReview().GetImport().GetProvider())
	}
	return p, p.Name != ""
}
