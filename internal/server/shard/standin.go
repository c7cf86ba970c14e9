package shard

import (
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// A provider's queue of chores is at the partition to which its name leads. While that does not serve, the
// next one that does stands in. Each node finds that out for itself. Nothing is logged, since a queue
// is soft state: nodes that disagree for a moment can only delay a chore, or have it done twice.

const (
	// standInAfter outlasts a failover.
	standInAfter = 3 * time.Second
	// A partition that has failed a queue's call is asked this often, until it answers.
	askOwnerEvery = 500 * time.Millisecond
	// A poll waits no longer at a stand-in, so that workers soon follow the chores back.
	standInWait = time.Second
	// This node may be on the small side of a split. So for one standInWait in each such period it refuses those
	// polls, and their workers try another node.
	sendAwayEvery = 8 * time.Second
)

// An outage is what a node knows of a partition that has failed a queue's call.
type outage struct {
	// Any shard may read these two.
	failing atomic.Bool // It has not answered the last question.
	lasting atomic.Bool // Nor any for standInAfter.

	since, askAt time.Duration
	asking       bool
}

// queueOwner is the partition that has a provider's queue now.
func (s *Shard) queueOwner(provider string) uint32 {
	home, partitions := s.dir.Partition(provider), s.dir.Groups()-1
	if !s.groups[home].outage.lasting.Load() {
		return home
	}
	for i := range partitions {
		if next := 1 + (home+i)%partitions; !s.groups[next].outage.failing.Load() {
			return next
		}
	}
	return home
}

// queueOf names the provider whose queue a command is for, or is empty.
func queueOf(c *wire.Command) string {
	if a := c.GetAnnouncement(); a != nil {
		return a.Provider
	}
	return c.GetOp().GetPollChores().GetProvider()
}

func (s *Shard) dispatchPoll(c *Call) {
	poll := c.Command.GetOp().GetPollChores()
	owner := s.queueOwner(poll.Provider)
	if owner != s.dir.Partition(poll.Provider) {
		if s.clock.Now%sendAwayEvery < standInWait {
			c.Fail(connect.CodeUnavailable, "this node cannot reach the partition that has the chores of provider %q; try another", poll.Provider)
			return
		}
		poll.WaitMs = min(poll.WaitMs, uint32(standInWait.Milliseconds()))
		s.prepare(c, poll.WaitMs)
	}
	s.dispatchTo(owner, c)
}

// watchOwner is for a call that has found no leader. It reports whether that is one for a queue which has moved.
func (s *Shard) watchOwner(c *Call) (moved bool) {
	provider, g := queueOf(c.Command), c.group
	if provider == "" || c.origin != nil || g == nil || g.shard != s || g.id == directory.Group {
		return false
	}
	if g.outage.since == 0 {
		g.outage.since = max(s.clock.Now, 1)
		s.outages = append(s.outages, g)
	}
	return s.queueOwner(provider) != g.id
}

func (s *Shard) tickOutages() {
	all := s.outages
	s.outages = nil
	for _, g := range all {
		o := &g.outage
		if !o.asking && o.askAt != 0 && !o.failing.Load() {
			o.since, o.askAt = 0, 0
			continue
		}
		s.outages = append(s.outages, g)
		if o.asking || s.clock.Now < o.askAt {
			continue
		}
		o.asking, o.askAt = true, s.clock.Now+askOwnerEvery
		s.askLater(g.id, Inspection(), func(reply *wire.Reply) {
			failed := reply.Result.GetError() != nil
			o.asking = false
			o.failing.Store(failed)
			o.lasting.Store(failed && s.clock.Now-o.since >= standInAfter)
		})
	}
}
