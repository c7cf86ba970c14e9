package shard

import (
	"time"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// Patiently is how long a question looks for a leader, unless it has a reason to be quick. One that is given
// less does not wait past that time for another node or shard, even if that is at work on it.
const Patiently = giveUpAfter

// AskGroup takes a command to a group's leader. done is called once, on this loop, perhaps at once.
func (s *Shard) AskGroup(group uint32, command *wire.Command, within time.Duration, done func(*wire.Reply)) {
	c := s.newCall(command, done)
	c.deadline, c.hasty = c.request.WaitUntil+within, within < Patiently
	s.dispatchTo(group, c)
}

// AskNode is AskGroup for one member, which may be this one. It is for the control loop.
func (s *Shard) AskNode(member uint64, command *wire.Command, within time.Duration, done func(*wire.Reply)) {
	c := s.newCall(command, done)
	c.deadline, c.hasty = s.clock.Now+within, true
	if member == s.id {
		s.Node.ServeOwn(c)
		return
	}
	s.forward(c, s.link(member))
}

// askLater is AskGroup for a caller that must not be answered at once.
func (s *Shard) askLater(group uint32, command *wire.Command, done func(*wire.Reply)) {
	c := s.newCall(command, done)
	c.group = &s.groups[group]
	s.deferred = append(s.deferred, c)
}

// TellDirectory sends a command that its caller simply sends again if it has no effect.
func (s *Shard) TellDirectory(command *wire.Command) {
	s.askLater(directory.Group, command, func(*wire.Reply) {})
}

// Gather counts the parts of a call, and runs a function when the last has ended.
type Gather struct {
	open int
	done func()
}

// NewGather starts with one part open: the caller's, which it must End once all have begun.
func NewGather(done func()) *Gather { return &Gather{open: 1, done: done} }

// Part opens a part, and returns the function that gives take its reply and ends it.
func (g *Gather) Part(take func(*wire.Reply)) func(*wire.Reply) {
	g.open++
	return func(reply *wire.Reply) {
		take(reply)
		g.End()
	}
}

// End ends a part.
func (g *Gather) End() {
	g.open--
	if g.open == 0 {
		g.done()
	}
}
