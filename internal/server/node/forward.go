package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"intentledger/internal/server/wire"
)

const (
	checkForwardsEvery = 30 * time.Millisecond
	// The other node is reminded of a forward this often, in case it or its answer was lost.
	resendEvery = 500 * time.Millisecond
	// holdFor is how long a replica keeps another node's call while it knows no leader.
	holdFor = 600 * time.Millisecond

	// A small request can have a large answer, which shares its link with Raft. So large
	// answers go to a node at a bounded rate, and past it their clients try the leader itself.
	smallAnswerBytes = 16 << 10
	answerBytesPerS  = 64 << 20
	answerBurst      = 250 * time.Millisecond
)

// inboundKey names a forward among all that a peer has ever sent.
type inboundKey struct{ run, id uint64 }

func (n *Node) forward(c *Call, to *peer) {
	n.lastID++
	c.id, c.target = n.lastID, to
	to.forwards++
	n.forwarded[c.id] = c
	n.forwardOrder = append(n.forwardOrder, c.id)
	n.transmit(c)
}

func (n *Node) transmit(c *Call) {
	f := &wire.Forward{Id: c.id, Command: c.Command, WaitMs: uint32(max(c.request.WaitUntil-n.now, 0).Milliseconds())}
	if c.group != nil {
		f.Group = &c.group.id
	}
	out := n.envelope(c.target)
	out.Forwards = append(out.Forwards, f)
	c.target.outBytes += c.Command.SizeVT()
	c.sentAt, c.target.usedAt = n.now, n.now
}

// remind asks whether the other node still has a call. A call for the node itself, which
// leaves no doubt behind, is simply sent again.
func (n *Node) remind(c *Call) {
	if c.group == nil {
		n.transmit(c)
		return
	}
	out := n.envelope(c.target)
	out.Forwards, c.sentAt = append(out.Forwards, &wire.Forward{Id: c.id}), n.now
}

func (n *Node) unforward(c *Call) {
	delete(n.forwarded, c.id)
	c.target.forwards--
	c.target = nil
}

// recall takes a call back from a node that has not answered it.
func (n *Node) recall(c *Call) {
	out := n.envelope(c.target)
	out.Abandoned = append(out.Abandoned, c.id)
	n.unforward(c)
}

func (n *Node) checkForwards() {
	if n.now < n.checkForwardsAt {
		return
	}
	n.checkForwardsAt = n.now + checkForwardsEvery
	order := n.forwardOrder
	n.forwardOrder = nil
	for _, id := range order {
		switch c := n.forwarded[id]; {
		case c == nil:
		case n.now > c.deadline || c.group == nil && n.silent(c.target.id):
			n.recall(c)
			n.giveUp(c)
		case c.group != nil && (n.silent(c.target.id) || n.deposed(c.group, c.target.id)):
			n.recall(c)
			c.request.Loose = true
			n.deferred = append(n.deferred, c)
		default:
			n.forwardOrder = append(n.forwardOrder, id)
			if n.now-c.sentAt >= resendEvery {
				n.remind(c)
			}
		}
	}
}

// deposed reports whether this node's replica has seen another take a member's place.
func (n *Node) deposed(g *group, member uint64) bool {
	return g.replica != nil && g.replica.Leader() != 0 && g.replica.Leader() != member
}

func (n *Node) receiveCalls(from *peer, e *wire.Envelope) {
	for _, f := range e.Forwards {
		n.receiveForward(from, inboundKey{e.Run, f.Id}, f)
	}
	for _, id := range e.Abandoned {
		if c := from.inbound[inboundKey{e.Run, id}]; c != nil {
			n.Abandon(c)
		}
	}
	for _, a := range e.Answers {
		if c := n.forwarded[a.Id]; c != nil && a.Run == n.run && c.target == from {
			n.receiveAnswer(from, c, a)
		}
	}
}

func (n *Node) receiveForward(from *peer, key inboundKey, f *wire.Forward) {
	if from.inbound[key] != nil || f.GetGroup() >= n.dir.Groups() {
		return
	}
	if f.Command == nil {
		out := n.envelope(from)
		out.Answers = append(out.Answers, &wire.Answer{Id: key.id, Run: key.run, Loose: true})
		return
	}
	c := &Call{Command: f.Command, origin: from, key: key}
	from.inbound[key] = c
	n.prepare(c, f.WaitMs)
	// The sender has tested the cluster's level, of which it may know more than this node.
	if n.refuseAboveLevel(c, n.Level) {
		return
	}
	if f.Group == nil {
		if !n.serveOwn(c) {
			c.fail(connect.CodeUnimplemented, "this node does not know that command")
		}
		return
	}
	c.group, c.deadline = &n.groups[*f.Group], n.now+holdFor
	n.dispatch(c)
}

func (n *Node) answer(c *Call, reply *wire.Reply) {
	delete(c.origin.inbound, c.key)
	if reply.GetResult().GetError().GetCode() == uint32(connect.CodeCanceled) {
		return // if the other node still wants an answer, it will ask again
	}
	if p, size := c.origin, reply.SizeVT(); size > smallAnswerBytes {
		p.answerDebt = max(p.answerDebt, n.now-answerBurst)
		if p.answerDebt > n.now {
			reply = &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable,
				"too many large results are on their way through this node; a write may have landed")}
		} else {
			p.answerDebt += time.Duration(size) * time.Second / answerBytesPerS
		}
	}
	a := &wire.Answer{Id: c.key.id, Run: c.key.run, Reply: reply}
	if reply == nil && c.group != nil {
		a.Leader, a.Loose = c.group.hint, c.request.Loose
	}
	out := n.envelope(c.origin)
	out.Answers = append(out.Answers, a)
	c.origin.outBytes += reply.SizeVT()
}

func (n *Node) receiveAnswer(from *peer, c *Call, a *wire.Answer) {
	n.unforward(c)
	g := c.group
	switch {
	case a.Reply != nil:
		if g != nil {
			g.hint = from.id
		}
		if a.Reply.Result != nil {
			a.Reply.Result.ServedBy = from.id
		}
		c.finish(a.Reply)
	case g == nil:
		n.giveUp(c)
	default:
		c.request.Loose = c.request.Loose || a.Loose
		// Two nodes may each point at the other for a moment, so the call waits a tick.
		replicas := n.dir.Replicas(g.id)
		g.hint, g.turn = 0, slices.Index(replicas, from.id)+1
		if a.Leader != from.id && slices.Contains(replicas, a.Leader) {
			g.hint = a.Leader
		}
		n.strand(c)
	}
}

// abandonInbound drops the calls of a node that has fallen silent, so that no chores are
// handed to it.
func (n *Node) abandonInbound(p *peer) {
	for _, key := range slices.SortedFunc(maps.Keys(p.inbound), func(a, b inboundKey) int {
		return cmp.Or(cmp.Compare(a.run, b.run), cmp.Compare(a.id, b.id))
	}) {
		if c := p.inbound[key]; c != nil {
			n.Abandon(c)
		}
	}
}
