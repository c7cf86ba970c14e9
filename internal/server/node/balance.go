package node

import (
	"time"

	"intentledger/internal/server/balance"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/shard"
)

// Peers hear of a write that has been out for this long at once, and not only after the next weighing.
const slowWrite = 250 * time.Millisecond

// balancing weighs the node against its peers; see package balance.
type balancing struct {
	scales        balance.Scales
	rest          balance.Rest
	stalls        balance.Stalls
	weighAt       time.Duration
	weighing      bool
	load          int
	writeTime     time.Duration
	longestCostly time.Duration // as of the last weighing
}

func (n *control) health() peers.Health {
	health := peers.Health{
		Load: n.load, WriteTime: n.writeTime, Stalled: n.stalls.Lately(n.Clock().Uptime),
		MemoryShort: n.config.MemoryShort != nil && n.config.MemoryShort(),
		Strained:    n.anyReport(func(r shard.Report) bool { return r.Strained }),
	}
	if n.config.GrowthPerS != nil {
		health.GrowthPerS = n.config.GrowthPerS()
	}
	return health
}

// tickWriteTimes lets the node and its neighbours find out in time that all their disks are slow at once.
func (n *control) tickWriteTimes() {
	if out := n.diskWatch.WritingFor(n.Disk().Disk, n.now); out > slowWrite {
		n.writeTime = max(n.writeTime, out)
	}
	n.diskWatch.PeersWriteTime = 0
	if n.writeTime > slowWrite {
		n.diskWatch.PeersWriteTime = balance.UsualWriteTime(n.Peers.All())
	}
}

func (n *control) tickBalance() {
	n.tickWriteTimes()
	if n.anyReport(func(r shard.Report) bool { return r.CatchingUp }) {
		n.rest.CatchingUp(n.now)
	}
	if n.weighing || n.now < n.weighAt {
		return
	}
	n.weighing, n.weighAt = true, n.now+balance.WeighEvery
	n.writeTime = balance.WriteTimeWithout(n.diskWatch.TakeWriteTime(n.Disk().Disk, n.now), n.longestCostly)
	askShards(n, unlimited, func(s *shard.Shard, answer func(shard.Weight)) { answer(s.Weigh()) }, func(weights []shard.Weight) {
		n.weighing, n.load, n.longestCostly = false, 0, 0
		for _, weight := range weights {
			n.load += weight.Load
			n.longestCostly = max(n.longestCostly, weight.LongestCostly)
		}
		n.shedLeaders(n.set.Shards, n.scales.Weigh(n.health(), n.Peers.All()))
	})
}

// A starved node that serves fewer requests a second than this holds few up, and leaves the verdict to the scales.
const leastStarvedLoad = 50

func (n *control) noteLateness(late time.Duration) {
	if n.stalls.Note(n.Clock().Uptime, late) && n.load >= leastStarvedLoad {
		n.shedLeaders(n.set.Shards, balance.Starved(n.Peers.All()))
	}
}

// shedLeaders asks one shard after another, since only one partition may move to a lighter peer.
func (n *control) shedLeaders(shards []*shard.Shard, verdict balance.Verdict) {
	if len(shards) == 0 || !verdict.Any() {
		return
	}
	s := shards[0]
	s.Post(func() {
		shed := s.ShedLeaders(verdict)
		n.Post(func() {
			if shed.ToFaster {
				n.stayAway()
			}
			if !shed.ToLighter {
				n.shedLeaders(shards[1:], verdict)
			}
		})
	})
}

func (n *control) stayAway() {
	away := n.rest.TooSlow(n.now)
	if away > 0 {
		n.publishCondition()
		n.Log.Warn("much slower than its peers: handing leaderships over", "write_time", n.writeTime, "for_at_least", away)
	}
}
