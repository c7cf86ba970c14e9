package shard

import (
	"time"

	"intentledger/internal/server/balance"
	"intentledger/internal/server/loop"
	"intentledger/internal/server/replica"
)

const (
	// Followers that are behind get this much a second, besides twice what the shard's leaders
	// write, so that they always gain.
	copyBytesPerS = 24 << 20
)

// loads is how much a shard's leaders have had to do.
type loads struct {
	copyCredit  int
	landedBytes int // in this tick
}

func (h replicaHost) Landed(size int) { h.s.landedBytes += size }

func (h replicaHost) MayCopy() bool   { return h.s.copyCredit > 0 }
func (h replicaHost) Copied(size int) { h.s.copyCredit -= size }
func (h replicaHost) Resting() bool   { return h.s.Node.Condition().Resting }

func (h replicaHost) MayHandBack(r *replica.Replica, to uint64) bool {
	preferred := h.s.link(to).Status()
	return !preferred.Unsteady && balance.MayHandBack(h.s.Node.Condition().Health, preferred.Health, h.s.groups[r.Group()].load)
}

func (s *Shard) tickLoad() {
	const perTick = copyBytesPerS / int(time.Second/loop.TickEvery)
	s.copyCredit = min(s.copyCredit, 0) + perTick + 2*s.landedBytes
	s.landedBytes = 0
}

// Weigh is called once in each balance.WeighEvery. It returns the requests a second at the shard's leaders.
func (s *Shard) Weigh() (load int) {
	for _, r := range s.replicas {
		g := &s.groups[r.Group()]
		g.load, g.served = (g.load+g.served)/2, 0
		if r.Serving() {
			load += g.load
		}
	}
	return load
}

// Shed says why leaderships have been handed over.
type Shed struct{ ToFaster, ToLighter bool }

// ShedLeaders hands over the leaderships that a verdict calls for.
func (s *Shard) ShedLeaders(verdict balance.Verdict) (shed Shed) {
	for _, r := range s.replicas {
		if !r.Serving() {
			continue
		}
		// In the placement's order, which spreads a node's partitions over its peers.
		for _, id := range s.dir.Placements[r.Group()].Target {
			if verdict.Faster(id) && r.HandTo(id) {
				shed.ToFaster = true
				break
			}
			if verdict.Lighter(id, s.groups[r.Group()].load) && r.HandTo(id) {
				shed.ToLighter = true
				return shed
			}
		}
	}
	return shed
}
