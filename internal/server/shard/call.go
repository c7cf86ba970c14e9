package shard

import (
	"cmp"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// giveUpAfter is how long past its own wait a call looks for a leader.
const giveUpAfter = 2 * time.Second

// Call is a command and the means to answer it.
type Call struct {
	request call.Request // It comes first, so that its Prefetch covers the rest.

	// Command is nil if the call has been given its operation by Encode.
	Command *wire.Command
	// Done is called exactly once, on one of the loops, so it must not block. The reply is its own to
	// change, except for the directory in it.
	Done func(*wire.Reply)
	// Reuser may be called in place of Done, if the call was encoded.
	Reuser Reuser

	shard  *Shard
	listed bool   // among the arrivals
	slot   int32  // there
	method uint8  // of its operation, for the counts
	group  *group // nil if the call is for a node, not a leader
	// deadline ends the search for a leader. A leader that has the call may keep it longer, unless it is hasty.
	deadline time.Duration
	hasty    bool

	submittedAt time.Duration // on the host's clock, which skips no pause

	// If it is encoded:
	claims    bool           // at a provider, which must exist
	claimedAt string         // that provider, or else an earlier call's, which the next may share
	checkedIn *directory.Map // the version in which Assign found nothing against it
	partition uint32         // by that version

	// While another node has it:
	id     uint64
	target *link
	sentAt time.Duration // or last reminded
	held   bool          // That node has said that it is working on it.
	heldAt time.Duration // when it last did, or else when the call was sent

	terms

	// If other nodes have sent it back for want of a leader:
	bounces  int
	resendAt time.Duration

	// If another node sent it:
	origin     *link
	key        inboundKey
	release    func()        // gives its room back, if it was given any
	relayUntil time.Duration // when that node gives up, or 0 if the call may not be forwarded again
}

func (s *Shard) newCall(command *wire.Command, done func(*wire.Reply)) *Call {
	c := &Call{Command: command, Done: done, shard: s}
	c.request.Describe(command)
	s.prepare(c, c.request.WaitMs)
	return c
}

func (s *Shard) prepare(c *Call, waitMs uint32) {
	c.request.Owner, c.request.WaitUntil = (*owner)(c), s.clock.Now+time.Duration(waitMs)*time.Millisecond
	c.deadline = c.request.WaitUntil + giveUpAfter
}

// Abandon ends a call that is parked, queued, or still looking for its leader. One that is on its
// way through the log ends when it gets there.
func (s *Shard) Abandon(c *Call) {
	s.startArrivals()
	if c.listed && !c.finished() {
		s.abandon(c)
	}
}

func (s *Shard) abandon(c *Call) {
	c.request.WaitUntil, c.deadline, c.hasty = 0, 0, true
	switch state := c.request.State(); {
	case state == call.Parked:
		c.request.Unpark()
	case state == call.Forwarded:
		s.recall(c)
	case state == call.Queued && c.group.replica.Withdraw(&c.request):
	default:
		return
	}
	c.Fail(connect.CodeCanceled, "the caller stopped waiting")
}

// Finish answers the call. Only a call from another node may be given no reply, which
// sends that node elsewhere.
func (c *Call) Finish(reply *wire.Reply) {
	c.request.Move(call.Answered)
	if c.request.MayHaveApplied && reply != nil && !c.holdsDespiteCopy(reply) {
		reply = &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "the leader changed, or a message was lost; a write may or may not have landed")}
	}
	if c.request.Trace != nil {
		c.request.Trace.End(reply, c.shard.clock.Now)
	}
	if c.origin != nil {
		c.shard.answer(c, reply)
		return
	}
	if c.listed {
		c.shard.unlist(c, reply.Result.GetError())
	}
	if reply.Directory != nil {
		c.shard.Learn(reply.Directory)
		if c.Command.GetReadDirectory() != nil && !directory.Includes(c.shard.dir.Directory, reply.Directory.Version) {
			// Its caller would take this node's copy for current.
			reply = &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "this node's copy of the directory is from before a recovery, and is being merged")}
		}
	}
	if c.Command == nil && c.request.Encoded() { // It was shed, or the like, before it was judged.
		c.Reuser.Answered(wire.Encode(reply.Result))
		return
	}
	c.Done(reply)
}

func (c *Call) finished() bool { return c.request.State() == call.Answered }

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

// owner implements call.EncodedOwner.
type owner Call

func (o *owner) Answered(reply *wire.Reply) { (*Call)(o).Finish(reply) }

func (o *owner) Changed(result []byte) {
	c := (*Call)(o)
	c.request.Move(call.Answered)
	c.shard.unlist(c, nil)
	c.Reuser.Answered(result)
}

func (o *owner) Bounced() {
	c := (*Call)(o)
	c.decode()
	c.shard.deferred = append(c.shard.deferred, c)
}

// provider names the provider that must exist for a command to be served, if any.
func provider(c *wire.Command) (chores.Provider, bool) {
	p := chores.Provider{Namespace: c.Namespace}
	switch request := c.GetOp().GetRequest().(type) {
	case *v1.Op_Claim, *v1.Op_ClaimAll, *v1.Op_Begin:
		p.Name = c.GetOp().ClaimedAt()
	case *v1.Op_PollChores:
		p.Name = request.PollChores.Provider
	case nil:
		p.Name = cmp.Or(c.GetAnnouncement().GetProvider(), c.GetReview().GetImport().GetProvider())
	}
	return p, p.Name != ""
}
