package shard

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

// forwardedBy is the index of the shard that gave a forward its id, and so must get the answer.
func forwardedBy(id uint64) int { return int(id % Most) }

// reference names a forward, and the group that leads to the shard that has it on the other node.
func (c *Call) reference() *wire.Forward {
	f := &wire.Forward{Id: c.id}
	if c.group != nil {
		f.Group = &c.group.id
	}
	return f
}

func (s *Shard) forward(c *Call, to *link) {
	s.lastID++
	c.id, c.target = s.lastID*Most+uint64(s.index), to
	to.forwards++
	s.forwarded[c.id] = c
	s.forwardOrder = append(s.forwardOrder, c.id)
	s.transmit(c)
}

func (s *Shard) transmit(c *Call) {
	f := c.reference()
	f.Command, f.WaitMs = c.Command, uint32(max(c.request.WaitUntil-s.clock.Now, 0).Milliseconds())
	out := s.envelope(c.target)
	out.Forwards = append(out.Forwards, f)
	c.target.outBytes += c.Command.SizeVT()
	c.sentAt = s.clock.Now
	c.target.Use()
}

// remind asks whether the other node still has a call. A call for the node itself, which
// leaves no doubt behind, is simply sent again.
func (s *Shard) remind(c *Call) {
	if c.group == nil {
		s.transmit(c)
		return
	}
	out := s.envelope(c.target)
	out.Forwards, c.sentAt = append(out.Forwards, c.reference()), s.clock.Now
}

func (s *Shard) unforward(c *Call) {
	delete(s.forwarded, c.id)
	c.target.forwards--
	c.target = nil
}

// recall takes a call back from a node that has not answered it.
func (s *Shard) recall(c *Call) {
	out := s.envelope(c.target)
	f := c.reference()
	f.Abandons = true
	out.Forwards = append(out.Forwards, f)
	s.unforward(c)
}

func (s *Shard) checkForwards() {
	if s.clock.Now < s.checkForwardsAt {
		return
	}
	s.checkForwardsAt = s.clock.Now + checkForwardsEvery
	order := s.forwardOrder
	s.forwardOrder = nil
	for _, id := range order {
		switch c := s.forwarded[id]; {
		case c == nil:
		case s.clock.Now > c.deadline || c.group == nil && s.Silent(c.target.ID):
			s.recall(c)
			s.giveUp(c)
		case c.group != nil && (s.avoids(c.group, c.target.ID) || s.deposed(c.group, c.target.ID)):
			s.recall(c)
			c.request.MayHaveApplied = true
			s.deferred = append(s.deferred, c)
		default:
			s.forwardOrder = append(s.forwardOrder, id)
			if s.clock.Now-c.sentAt >= resendEvery {
				s.remind(c)
			}
		}
	}
}

// deposed reports whether this node's replica has seen another take a member's place.
func (s *Shard) deposed(g *group, member uint64) bool {
	return g.replica != nil && g.replica.Leader() != 0 && g.replica.Leader() != member
}

func (s *Shard) receiveCalls(from *link, e *wire.Envelope) {
	for _, f := range e.Forwards {
		if s.IndexOf(f.GetGroup()) == s.index {
			s.receiveForward(from, inboundKey{e.Run, f.Id}, f)
		}
	}
	for _, a := range e.Answers {
		if c := s.forwarded[a.Id]; c != nil && a.Run == s.Run && c.target == from {
			s.receiveAnswer(from, c, a)
		}
	}
}

func (s *Shard) receiveForward(from *link, key inboundKey, f *wire.Forward) {
	known := from.inbound[key]
	if known != nil && f.Abandons {
		s.abandon(known)
	}
	if known != nil || f.Abandons || f.GetGroup() >= s.dir.Groups() {
		return
	}
	if f.Command == nil {
		out := s.envelope(from)
		out.Answers = append(out.Answers, &wire.Answer{Id: key.id, Run: key.run, MayHaveApplied: true})
		return
	}
	c := &Call{Command: f.Command, shard: s, origin: from, key: key}
	from.inbound[key] = c
	s.prepare(c, f.WaitMs)
	// The sender has tested the cluster's level, of which it may know more than this node.
	if s.refuseAboveLevel(c, s.Level) {
		return
	}
	if f.Group == nil {
		if !s.Node.ServeOwn(c) {
			c.Fail(connect.CodeUnimplemented, "this node does not know that command")
		}
		return
	}
	c.group, c.deadline = &s.groups[*f.Group], s.clock.Now+holdFor
	s.dispatch(c)
}

func (s *Shard) answer(c *Call, reply *wire.Reply) {
	delete(c.origin.inbound, c.key)
	if reply.GetResult().GetError().GetCode() == uint32(connect.CodeCanceled) {
		return // if the other node still wants an answer, it will ask again
	}
	if p, size := c.origin, reply.SizeVT(); size > smallAnswerBytes {
		p.answerDebt = max(p.answerDebt, s.clock.Now-answerBurst)
		if p.answerDebt > s.clock.Now {
			reply = &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable,
				"too many large results are on their way through this node; a write may have landed")}
		} else {
			p.answerDebt += time.Duration(size) * time.Second / answerBytesPerS
		}
	}
	a := &wire.Answer{Id: c.key.id, Run: c.key.run, Reply: reply}
	if reply == nil && c.group != nil {
		a.Leader, a.MayHaveApplied = c.group.hint.Load(), c.request.MayHaveApplied
	}
	out := s.envelope(c.origin)
	out.Answers = append(out.Answers, a)
	c.origin.outBytes += reply.SizeVT()
}

func (s *Shard) receiveAnswer(from *link, c *Call, a *wire.Answer) {
	s.unforward(c)
	g := c.group
	switch {
	case a.Reply != nil:
		if g != nil {
			g.hint.Store(from.ID)
		}
		if a.Reply.Result != nil {
			a.Reply.Result.ServedBy = from.ID
		}
		c.Finish(a.Reply)
	case g == nil:
		s.giveUp(c)
	default:
		c.request.MayHaveApplied = c.request.MayHaveApplied || a.MayHaveApplied
		// Two nodes may each point at the other for a moment, so the call waits a tick.
		replicas := s.dir.Replicas(g.id)
		g.hint.Store(0)
		g.turn = slices.Index(replicas, from.ID) + 1
		if a.Leader != from.ID && slices.Contains(replicas, a.Leader) {
			g.hint.Store(a.Leader)
		}
		s.strand(c)
	}
}

// abandonInbound drops the calls of a node that has fallen silent, so that no chores are
// handed to it.
func (s *Shard) abandonInbound(p *link) {
	for _, key := range slices.SortedFunc(maps.Keys(p.inbound), func(a, b inboundKey) int {
		return cmp.Or(cmp.Compare(a.run, b.run), cmp.Compare(a.id, b.id))
	}) {
		if c := p.inbound[key]; c != nil {
			s.abandon(c)
		}
	}
}
