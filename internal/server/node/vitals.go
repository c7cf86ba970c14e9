package node

import (
	"time"

	"intentledger/internal/server/chores"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/tally"
)

// A shard that has not answered within this time is described as it last was.
const vitalsWithin = 200 * time.Millisecond

// vitals asks no other node, and changes nothing.
func (n *control) vitals(done func(*tally.Vitals)) {
	askShards(n, vitalsWithin, func(s *shard.Shard, answer func(*tally.Vitals)) { answer(s.Vitals()) }, func(parts []*tally.Vitals) {
		v := n.ownVitals()
		for i, part := range parts {
			if part != nil {
				n.lastVitals[i] = part
			}
			if n.lastVitals[i] != nil {
				v.AddShard(n.lastVitals[i])
			}
		}
		done(v)
	})
}

func (n *control) ownVitals() *tally.Vitals {
	v := &tally.Vitals{Providers: map[chores.Provider]tally.Backlog{}}
	scrub := n.upkeep.ScrubStatus()
	v.ScrubProgress, v.ScrubFinishedAtMs, v.DamageFound = scrub.Progress, scrub.LastFinishedAtMs, scrub.Finds
	v.Holes, v.SetAside = n.Disk().State.Holes(), n.upkeep.KeptFiles().SetAside
	v.ErasureAge, v.EraseWithin = n.upkeep.ErasureAge(), n.config.EraseWithin
	v.Overloaded = n.condition.Load().MemoryShort
	if n.dir == nil {
		return v
	}
	v.Member, v.DiskStalled = !n.removed(), n.condition.Load().DiskStalled
	v.Recovering = n.anyReport(func(r shard.Report) bool { return !r.Recovered })
	v.Partitions = int(n.dir.Groups()) - 1
	for _, p := range n.Peers.All() {
		if p.Neighbour && p.Status().Silent {
			v.SilentPeers++
		}
	}
	return v
}
