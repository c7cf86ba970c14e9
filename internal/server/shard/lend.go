package shard

import (
	"slices"

	"intentledger/internal/server/call"
	"intentledger/internal/server/wire"
)

// lend has another shard of this node carry out a call, because the call's group is that shard's.
// The two share only the command and the reply, so neither waits for the other.
func (s *Shard) lend(c *Call) {
	c.request.Move(call.Lent)
	s.lent = append(s.lent, c)
	group, command, within := c.group, c.Command, c.deadline-c.request.WaitUntil
	giveBack := func(reply *wire.Reply) {
		s.Post(func() {
			if !c.finished() {
				c.Finish(reply)
			}
		})
	}
	owner := group.shard
	owner.Post(func() {
		part := owner.newCall(command, giveBack)
		part.deadline = part.request.WaitUntil + within
		if !owner.refuseOutside(part) {
			owner.dispatchTo(group.id, part)
		}
	})
}

// checkLent gives up on a shard that is stuck.
func (s *Shard) checkLent() {
	lent := s.lent
	s.lent = nil
	for _, c := range lent {
		if !c.finished() && s.clock.Now > c.deadline {
			s.giveUp(c)
		}
	}
	s.lent = append(slices.DeleteFunc(lent, func(c *Call) bool { return c.finished() }), s.lent...)
}
