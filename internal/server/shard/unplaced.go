package shard

import "intentledger/internal/server/wire"

// noteUnplaced tells every partition of a statement's lines that the ledger lacks. Each held one then refuses
// its release by itself, whichever others are down. One that is not held ignores the note.
func (s *Shard) noteUnplaced(c *Call) {
	answer := &wire.Reply{}
	all := NewGather(func() { c.Finish(answer) })
	for _, route := range s.dir.Routes {
		s.AskGroup(route.Partition, c.Command, Patiently, all.Part(func(reply *wire.Reply) {
			if reply.Result.GetError() != nil {
				answer.Result = reply.Result
			}
		}))
	}
	all.End()
}
