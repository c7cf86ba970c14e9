package shard

import (
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
)

// router takes calls to their leaders. One that is call.Routing is deferred, in its group's
// waiting list, or waiting for the directory.
// Every command is safe to repeat, so whenever a leader may be lost, the call moves on.
type router struct {
	deferred []*Call  // to dispatch at the end of this pass
	mail     []*Call  // see postMail
	stranded []*group // groups whose waiting list may hold calls
	outages  []*group // see standin.go

	unknownProvider  []*Call
	readingDirectory bool

	forwarded     map[uint64]*Call
	calls, polls  forwardList
	lastID        uint64
	watchAt       time.Duration // the next turn of a node whose calls are here
	lookAtLinksAt time.Duration

	successions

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
	if s.clock.Now > c.deadline || c.outdated() {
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
		g.served++
		c.judgedIn = g.replica.Term()
		if c.origin == nil {
			s.keptHere++
		}
		g.replica.Serve(&c.request)
		return
	}
	if c.origin != nil {
		s.relay(c)
		return
	}
	switch target := s.target(g); {
	case target != 0:
		s.passedOn++
		s.forward(c, s.link(target))
	case s.cutOff(g):
		s.giveUp(c)
	default:
		s.strand(c)
	}
}

// relay takes another node's call, which this node cannot serve, to the leader. That is done only
// once and only by a replica, so a call crosses two links at most. Otherwise it is held through an
// election, or sent back.
func (s *Shard) relay(c *Call) {
	g := c.group
	switch leader := s.reachableLeader(g); {
	case leader != 0 && leader != c.origin.ID && c.relayUntil > s.clock.Now:
		c.deadline, c.relayUntil = c.relayUntil, 0
		s.forward(c, s.link(leader))
	case leader != 0 || !g.hasReplica() && s.target(g) != 0 || s.cutOff(g):
		c.Finish(nil)
	default:
		c.deadline = min(c.deadline, s.clock.Now+holdFor)
		s.strand(c)
	}
}

// strand keeps a call until its group's leader changes, or until the first tick at which it may be sent again.
func (s *Shard) strand(c *Call) {
	if s.watchOwner(c) {
		s.giveUp(c)
		return
	}
	if len(c.group.waiting) == 0 {
		s.stranded = append(s.stranded, c.group)
	}
	c.group.waiting = append(c.group.waiting, c)
}

// unstrand is for a group whose leader has changed.
func (s *Shard) unstrand(g *group) {
	s.deferred = append(s.deferred, g.waiting...)
	g.waiting = nil
}

func (s *Shard) giveUp(c *Call) {
	switch moved := s.watchOwner(c); {
	case moved && c.Command.GetOp() != nil: // Its worker polls again.
		none := &v1.PollChoresResponse{Passed: c.Command.GetOp().GetPollChores().GetPasses()} // The next owner hands the chore out anew.
		c.Finish(&wire.Reply{Result: &v1.Result{Response: &v1.Result_PollChores{PollChores: none}}})
	case c.origin != nil:
		c.Finish(nil)
	case c.group == nil:
		c.Fail(connect.CodeUnavailable, "the node did not answer")
	case ledger.OperationOf(c.Command.Request()).Access == ledger.Reads:
		c.Fail(connect.CodeUnavailable, "no majority of %s can be reached from this node", directory.GroupName(c.group.id))
	default:
		c.Fail(connect.CodeUnavailable, "no majority of %s can be reached from this node; a write may or may not have landed",
			directory.GroupName(c.group.id))
	}
}

// mostRetriedInVain bounds what one tick tries again for a group that awaits its leader. A crowd's calls would
// otherwise take the whole loop, which must replay that group's log before it can have a leader.
const mostRetriedInVain = 128

func (s *Shard) awaitsLeader(g *group) bool {
	return g.replica != nil && !g.replica.Serving() && (g.replica.Leader() == 0 || g.replica.Leader() == s.id)
}

// takeStranded returns the calls that have gone longest without a try.
func (s *Shard) takeStranded(g *group, inVain bool) (calls []*Call) {
	calls, g.waiting = g.waiting, nil
	if inVain && len(calls) > mostRetriedInVain {
		calls, g.waiting = calls[:mostRetriedInVain], calls[mostRetriedInVain:]
		s.stranded = append(s.stranded, g)
	}
	return calls
}

func (s *Shard) tickRouter() {
	stranded := s.stranded
	s.stranded = nil
	for _, g := range stranded {
		for _, c := range s.takeStranded(g, s.awaitsLeader(g)) {
			if s.clock.Now < c.resendAt {
				s.strand(c)
			} else {
				s.deferred = append(s.deferred, c)
			}
		}
	}
	s.checkForwards()
	s.checkLent()
	s.tickSuccessions()
	s.tickOutages()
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
			case standby.WhyIdle(reply.Directory) != "": // It may have been set in the other cluster.
				c.Fail(connect.CodeUnavailable, "%s", standby.WhyIdle(reply.Directory))
			default:
				c.Fail(connect.CodeNotFound, "provider %q has not been set in the namespace %q; call SetProvider there first", p.Name, p.Namespace)
			}
		}
		s.askDirectory()
	})
}
