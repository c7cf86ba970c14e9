package shard

import (
	"connectrpc.com/connect/v2"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// setProvider has the directory judge a SetProvider. If that changes what is safe, the answer waits
// until every partition has logged the new settings. Nothing can be granted under the old ones after
// that, because a grant must be committed by the same log, however old its leader's directory is.
func (s *Shard) setProvider(c *Call) {
	s.AskGroup(directory.Group, c.Command, Patiently, func(answer *wire.Reply) {
		if answer.ToSpread == nil {
			c.Finish(answer)
			return
		}
		s.spread(answer.ToSpread, func(missed []uint32) {
			if len(missed) > 0 {
				c.Fail(connect.CodeUnavailable, "the settings are stored, but %d of %d partitions, such as %s, did not answer "+
					"and may still grant under the old ones; send the request again", len(missed), len(s.dir.Routes), directory.GroupName(missed[0]))
				return
			}
			s.TellDirectory(&wire.Command{Kind: &wire.Command_ProviderSpread{ProviderSpread: answer.ToSpread}})
			c.Finish(answer)
		})
	})
}

// spread has every partition log a provider's settings, and gives then those that may not have.
func (s *Shard) spread(provider *wire.Provider, then func(missed []uint32)) {
	command := &wire.Command{Kind: &wire.Command_LogProvider{LogProvider: provider}}
	var missed []uint32
	all := NewGather(func() { then(missed) })
	for _, route := range s.dir.Routes {
		s.AskGroup(route.Partition, command, Patiently, all.Part(func(reply *wire.Reply) {
			if reply.Result.GetError() != nil {
				missed = append(missed, route.Partition)
			}
		}))
	}
	all.End()
}
