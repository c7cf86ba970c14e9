package node

import (
	"cmp"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/admission"
	"intentledger/internal/server/chain"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/partition"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/wire"
)

// giveUpAfter is how long past its own wait a call looks for a leader.
const giveUpAfter = 2 * time.Second

// Call is a command and the means to answer it.
type Call struct {
	Command *wire.Command
	// Done is called exactly once, on the loop, so it must not block. The reply is its own to
	// change, except for the directory in it.
	Done func(*wire.Reply)

	chain.Link[Call]
	node     *Node
	listed   bool // among the submitted
	request  replica.Request
	ticket   admission.Ticket
	group    *group // nil if the call is for a node, not a leader
	deadline time.Duration
	finished bool

	submittedAt time.Duration // on the host's clock, which skips no pause

	// While another node has it:
	id     uint64
	target *peer
	sentAt time.Duration

	// If another node sent it. Such a call is never forwarded again.
	origin *peer
	key    inboundKey
}

func (n *Node) newCall(command *wire.Command, done func(*wire.Reply)) *Call {
	c := &Call{Command: command, Done: done}
	n.prepare(c, command.GetOp().WaitMs())
	return c
}

func (n *Node) prepare(c *Call, waitMs uint32) {
	c.node = n
	c.request = replica.Request{Command: c.Command, Owner: (*owner)(c), WaitUntil: n.now + time.Duration(waitMs)*time.Millisecond}
	c.deadline = c.request.WaitUntil + giveUpAfter
}

// Submit starts a call. An op in it must have been through ledger.Prepare.
func (n *Node) Submit(c *Call) {
	n.prepare(c, c.Command.GetOp().WaitMs())
	c.listed, c.submittedAt = true, n.lastPass
	n.submitted.Push(c)
	n.route(c)
}

func (n *Node) route(c *Call) {
	if n.serveOwn(c) || n.refuseAboveLevel(c, n.level()) {
		return
	}
	if r := c.Command.GetRestore(); r != nil {
		n.restore(c, r)
		return
	}
	if r := c.Command.GetReview(); r != nil {
		n.review(c, r)
		return
	}
	if c.Command.GetBackup() != nil {
		n.backup(c)
		return
	}
	if r := c.Command.GetOp().GetReport(); r != nil && r.Task == "" {
		n.reportByToken(c, r.Token)
		return
	}
	switch request := c.Command.GetOp().GetRequest().(type) {
	case *v1.Op_Renew:
		n.renew(c, request.Renew)
		return
	case *v1.Op_Settle:
		n.settle(c, request.Settle)
		return
	case *v1.Op_PollChores:
		c.group = &n.groups[n.dir.Partition(request.PollChores.Provider)]
	case nil, *v1.Op_SetProvider:
		c.group = &n.groups[directory.Group]
	default:
		c.group = &n.groups[n.dir.Partition(partition.Task(c.Command))]
	}
	n.dispatch(c)
}

// Abandon ends a call that is parked, not yet admitted, or still looking for its leader. One that is on its
// way through the log ends when it gets there.
func (n *Node) Abandon(c *Call) {
	if c.finished || c.node != n {
		return
	}
	c.request.WaitUntil, c.deadline = 0, 0
	switch {
	case c.request.Unpark != nil:
		c.request.Unpark()
	case c.target != nil:
		n.recall(c)
	case c.ticket.Waiting():
	default:
		return
	}
	c.fail(connect.CodeCanceled, "the caller stopped waiting")
}

// finish answers the call. Only a call from another node may be given no reply, which
// sends that node elsewhere.
func (c *Call) finish(reply *wire.Reply) {
	c.finished = true
	c.node.admission.Done(&c.ticket, c.node.now)
	// A refusal must leave no trace, and the client never sent a repeat. So once another copy
	// may land, only the answer of a copy that took effect is the truth.
	if err := reply.GetResult().GetError(); c.request.Loose && (reply.GetUnchanged() || err != nil && definite(err)) {
		reply = &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "the leader changed, or a message was lost; a write may or may not have landed")}
	}
	if c.origin != nil {
		c.node.answer(c, reply)
		return
	}
	if c.listed {
		c.node.submitted.Remove(c)
		c.node.count(c, reply)
	}
	if reply.Directory != nil {
		c.node.learn(reply.Directory)
	}
	c.Done(reply)
}

func definite(err *v1.Error) bool {
	return connect.Code(err.Code) != connect.CodeUnavailable && connect.Code(err.Code) != connect.CodeCanceled
}

func (c *Call) fail(code connect.Code, format string, args ...any) {
	c.finish(&wire.Reply{Result: wire.Errorf(code, format, args...)})
}

// owner implements replica.Owner.
type owner Call

func (o *owner) Answered(reply *wire.Reply) { (*Call)(o).finish(reply) }

func (o *owner) Bounced() {
	c := (*Call)(o)
	c.node.admission.Done(&c.ticket, c.node.now)
	c.node.deferred = append(c.node.deferred, c)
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
