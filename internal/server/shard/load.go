package shard

import (
	"cmp"
	"time"

	"intentledger/internal/server/balance"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/loop"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/replica"
)

const (
	// Followers that are behind get this much a second, besides twice what the shard's leaders
	// write, so that they always gain.
	copyBytesPerS = 24 << 20
	// maxUnpaced is how many of a node's leaders may copy with no pace at once, though each shard may have
	// one. Each has up to 4 MiB on its way to a follower, and the transport drops what exceeds 32 MiB.
	maxUnpaced = 6
)

// loads is how much a shard's leaders have had to do.
type loads struct {
	copyCredit  int
	landedBytes int // in this tick

	tickedAt, stalledAt time.Duration // as uptime
	longestStall        time.Duration
}

// A stall of the loop is remembered for this long, unless a longer one follows.
const stallCountsFor = 30 * time.Second

func (h replicaHost) LongestStall() time.Duration { return h.s.longestStall }

func (s *Shard) noteStall() {
	now := s.clock.Uptime
	if gap := now - cmp.Or(s.tickedAt, now); gap > s.longestStall || now-s.stalledAt > stallCountsFor {
		s.longestStall, s.stalledAt = gap, now
	}
	s.tickedAt = now
}

func (h replicaHost) Landed(size int) { h.s.landedBytes += size }

func (h replicaHost) MayCopy() bool   { return h.s.copyCredit > 0 }
func (h replicaHost) Copied(size int) { h.s.copyCredit -= size }
func (h replicaHost) Resting() bool   { return h.s.Node.Condition().Resting }

func (h replicaHost) Rests(member uint64) bool {
	return member != h.s.id && h.s.link(member).Status().Load == peers.RestingLoad
}

func (h replicaHost) Sick() bool { return h.s.Node.Condition().Sick }

func (h replicaHost) TakeTurnToReturn() bool {
	at, now := h.s.returnAt.Load(), h.s.clock.Uptime
	return int64(now) >= at && h.s.returnAt.CompareAndSwap(at, int64(now+h.s.Node.Condition().ReturnGap))
}

func (h replicaHost) MayHandBack(r *replica.Replica, to uint64) bool {
	preferred := h.s.link(to).Status()
	own, other := h.s.Node.Condition().Health, preferred.Health
	load := h.s.groups[r.Group()].load
	if h.Outranks(to, h.s.id) { // The operator wants the load there.
		other.Load, load = 0, 0
	}
	// Behind a transfer, the order to campaign would come after the hand-over has been given up.
	return !preferred.Unsteady && !preferred.Transferring && balance.MayHandBack(own, other, load)
}

func (h replicaHost) Outranks(a, b uint64) bool {
	return directory.SiteRank(h.s.dir.Directory, a) < directory.SiteRank(h.s.dir.Directory, b)
}

func (s *Shard) tickLoad() {
	s.noteStall()
	perTick := cmp.Or(s.Replica.CopyBytesPerS, copyBytesPerS) / int(time.Second/loop.TickEvery)
	s.copyCredit = min(s.copyCredit, 0) + perTick + 2*s.landedBytes
	s.landedBytes = 0
	if s.dozing {
		return
	}

	turns := max(maxUnpaced/s.partitionShards(), 1)
	for _, r := range s.replicas {
		unpaced := turns > 0 && r.NeedsLaggard()
		r.SetUnpaced(unpaced)
		if unpaced {
			turns--
		}
	}
}

// Weigh returns the requests a second at the shard's leaders. It is called once in each balance.WeighEvery.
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

// ShedLeaders hands over the leaderships that a verdict calls for, and reports whether one goes to a lighter peer.
func (s *Shard) ShedLeaders(verdict balance.Verdict) (toLighter bool) {
	for _, r := range s.replicas {
		if r.Leader() != s.id { // A slow leader may have stopped serving.
			continue
		}
		// In the placement's order, which spreads a node's partitions over its peers.
		for _, id := range s.dir.Placements[r.Group()].Target {
			if verdict.Healthier(id) && r.HandTo(id) {
				break
			}
			if verdict.Lighter(id, s.groups[r.Group()].load) && !(replicaHost{s}).Outranks(s.id, id) && r.HandTo(id) {
				return true
			}
		}
	}
	return false
}
