package node

import (
	"math"
	"time"

	"intentledger/internal/server/balance"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/shard"
)

// Peers hear of a write that has been out for this long at once, and not only after the next weighing.
const slowWrite = 250 * time.Millisecond

// balancing weighs the node against its peers; see package balance.
type balancing struct {
	scales    balance.Scales
	weighAt   time.Duration
	weighing  bool
	load      int
	writeTime time.Duration
	preferred int // groups of which it is the preferred leader
}

func (n *control) health() peers.Health {
	health := peers.Health{
		Load: n.load, WriteTime: n.writeTime, Stalled: n.delays.Stalled(n.Clock().Uptime), HeldUp: n.judge.HeldUp(),
		MemoryShort: n.config.MemoryShort != nil && n.config.MemoryShort(),
		MemoryTight: n.spareMemory() == 0,
		Room:        n.room,
		DiskStalled: n.diskWatch.Stalled(n.Disk().Disk, n.now) || n.now < n.makesRoomUntil,
		Strained:    n.anyReport(func(r shard.Report) bool { return r.Strained }),
	}
	if n.config.GrowthPerS != nil {
		health.GrowthPerS = n.config.GrowthPerS()
	}
	return health
}

func (n *control) spareMemory() int {
	if n.config.SpareMemory == nil {
		return math.MaxInt
	}
	return n.config.SpareMemory()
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
		n.judge.Rest(n.now)
	}
	if n.weighing || n.now < n.weighAt {
		return
	}
	n.weighing, n.weighAt = true, n.now+balance.WeighEvery
	n.writeTime, n.preferred = n.diskWatch.TakeWriteTime(n.Disk().Disk, n.now), 0
	for _, group := range n.heldGroups() {
		if n.dir.Placements[group].Target[0] == n.id {
			n.preferred++
		}
	}
	askShards(n, unlimited, func(s *shard.Shard, answer func(int)) { answer(s.Weigh()) }, func(loads []int) {
		n.weighing, n.load = false, 0
		for _, load := range loads {
			n.load += load
		}
		n.shedLeaders(n.set.Shards, n.scales.Weigh(n.load, n.Peers.All()))
	})
}

// shedLeaders asks one shard after another, since only one partition may move to a lighter peer.
func (n *control) shedLeaders(shards []*shard.Shard, verdict balance.Verdict) {
	if len(shards) == 0 || !verdict.Any() {
		return
	}
	s := shards[0]
	s.Post(func() {
		if toLighter := s.ShedLeaders(verdict); !toLighter {
			n.Post(func() { n.shedLeaders(shards[1:], verdict) })
		}
	})
}
