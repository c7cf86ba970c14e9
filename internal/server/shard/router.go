package shard

import (
	"time"

	"connectrpc.com/connect/v2"

	"intentledger/internal/server/chain"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// router takes calls to their leaders. A call is in one place at a time: deferred, in its
// group's waiting list, waiting for the directory, with a local replica, lent to another
// shard, or forwarded.
// Every command is safe to repeat, so whenever a leader may be lost, the call moves on.
type router struct {
	submitted chain.List[Call, *Call] // all that Submit has taken and that is not answered
	deferred  []*Call                 // to dispatch at the end of this pass
	stranded  []*group                // groups whose waiting list may hold calls

	unknownProvider  []*Call
	readingDirectory bool

	forwarded       map[uint64]*Call
	forwardOrder    []uint64 // ids, some of them answered already
	lastID          uint64
	checkForwardsAt time.Duration

	lent []*Call // to other shards, some of them answered already
}

func (s *Shard) dispatchDeferred() {
	calls := s.deferred
	s.deferred = nil
	for _, c := range calls {
		s.dispatch(c)
	}
}

func (s *Shard) dispatchTo(group uint32, c *Call) {
	c.group = &s.groups[group]
	s.dispatch(c)
}

func (s *Shard) dispatch(c *Call) {
	g := c.group
	if s.clock.Now > c.deadline {
		s.giveUp(c)
		return
	}
	if g.shard != s {
		s.lend(c)
		return
	}
	if p, needed := provider(c.Command); needed && s.dir.Settings(p) == nil {
		s.unknownProvider = append(s.unknownProvider, c)
		s.askDirectory()
		return
	}
	if g.replica != nil && g.replica.Serving() {
		if s.admit(c) {
			g.replica.Serve(&c.request)
		}
		return
	}
	switch target := s.target(g); {
	case target != 0 && c.origin != nil:
		c.Finish(nil)
	case target != 0:
		s.forward(c, s.link(target))
	case s.cutOff(g):
		s.giveUp(c)
	default:
		s.strand(c)
	}
}

// strand keeps a call until its group's leader changes, or until the next tick.
func (s *Shard) strand(c *Call) {
	if len(c.group.waiting) == 0 {
		s.stranded = append(s.stranded, c.group)
	}
	c.group.waiting = append(c.group.waiting, c)
}

// target is the other node to try for a group, or 0 if it is better to wait. A replica
// hears of a new leader by itself. Other nodes ask any replica, which holds the call
// through an election.
func (s *Shard) target(g *group) uint64 {
	usable := func(id uint64) bool { return id != 0 && id != s.id && !s.avoids(g, id) }
	if g.replica != nil && g.replica.Active() {
		if leader := g.replica.Leader(); usable(leader) {
			return leader
		}
		return 0
	}
	if hint := g.hint.Load(); usable(hint) {
		return hint
	}
	replicas := s.dir.Replicas(g.id)
	for i := range replicas {
		if id := replicas[(g.turn+i)%len(replicas)]; usable(id) {
			return id
		}
	}
	return 0
}

// avoids reports whether a group's calls must keep away from another member. A suspicion is reason
// enough only with no replica here, since one would hear if anything came of it.
func (s *Shard) avoids(g *group, member uint64) bool {
	status := s.link(member).Status()
	return status.Silent || status.Suspected && g.replica == nil
}

// cutOff reports whether this node hears no majority of a group. Its clients should then
// try another node rather than wait here.
func (s *Shard) cutOff(g *group) bool {
	replicas, heard := s.dir.Replicas(g.id), 0
	for _, id := range replicas {
		if !s.Silent(id) {
			heard++
		}
	}
	return heard <= len(s.dir.Placements[g.id].Target)/2
}

func (s *Shard) giveUp(c *Call) {
	switch {
	case c.origin != nil:
		c.Finish(nil)
	case c.group == nil:
		c.Fail(connect.CodeUnavailable, "the node did not answer")
	default:
		c.Fail(connect.CodeUnavailable, "no majority of %s can be reached from this node; a write may or may not have landed",
			directory.GroupName(c.group.id))
	}
}

func (s *Shard) tickRouter() {
	stranded := s.stranded
	s.stranded = nil
	for _, g := range stranded {
		s.deferred = append(s.deferred, g.waiting...)
		g.waiting = nil
	}
	s.checkForwards()
	s.checkLent()
}

// askDirectory settles whether providers that this node has not heard of exist. One read
// serves all the calls that came before it began.
func (s *Shard) askDirectory() {
	if s.readingDirectory || len(s.unknownProvider) == 0 {
		return
	}
	calls := s.unknownProvider
	s.unknownProvider, s.readingDirectory = nil, true
	read := &wire.Command{Kind: &wire.Command_ReadDirectory{ReadDirectory: &wire.ReadDirectory{}}}
	s.AskGroup(directory.Group, read, Patiently, func(reply *wire.Reply) {
		s.readingDirectory = false
		for _, c := range calls {
			switch p, _ := provider(c.Command); {
			case s.dir.Settings(p) != nil:
				s.deferred = append(s.deferred, c)
			case reply.Directory == nil:
				c.Fail(connect.CodeUnavailable, "provider %q is not known to this node, and the directory has no majority", p.Name)
			default:
				c.Fail(connect.CodeNotFound, "provider %q has not been set; call SetProvider first", p.Name)
			}
		}
		s.askDirectory()
	})
}
