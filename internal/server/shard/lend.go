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
	group, command, within, hasty := c.group, c.Command, c.deadline-c.request.WaitUntil, c.hasty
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
		part.deadline, part.hasty = part.request.WaitUntil+within, hasty
		if !owner.refuseOutside(part) {
			owner.dispatchTo(group.id, part)
		}
	})
}

// checkLent gives up on a shard that is stuck. One that runs will answer by itself.
func (s *Shard) checkLent() {
	lent := s.lent
	s.lent = nil
	for _, c := range lent {
		overdue := !c.finished() && s.clock.Now > c.deadline
		if overdue && (c.hasty || s.clock.Uptime-c.group.shard.PassBeganAt() > giveUpAfter) {
			s.giveUp(c)
		}
	}
	s.lent = append(slices.DeleteFunc(lent, func(c *Call) bool { return c.finished() }), s.lent...)
}
