package shard

import (
	"slices"
	"time"
)

// This file tells the scheduler what the node knows, and the node what the scheduler has found.

func (s *Shard) tickScheduler() {
	growthPerS := s.Node.Condition().GrowthPerS
	if growthPerS > 0 {
		growthPerS = max(growthPerS/s.partitionShards(), 1)
	}
	s.scheduler.LimitGrowth(growthPerS)
	for _, r := range s.replicas {
		r.Writes().MemoryShort = r.Serving() && s.memoryShort(r.Group())
	}
	s.scheduler.Tick()

	overloaded := s.scheduler.Overloaded()
	switch {
	case overloaded && !s.wasOverloaded:
		s.Log.Warn("overloaded: new attempts wait, or are shed", "queued", s.scheduler.Len())
	case !overloaded && s.wasOverloaded:
		s.Log.Info("no longer overloaded")
	}
	s.wasOverloaded = overloaded
}

// memoryShort asks every node that holds a group, since followers keep its live tasks in memory too.
func (s *Shard) memoryShort(group uint32) bool {
	return s.Node.Condition().MemoryShort || slices.ContainsFunc(s.dir.Placements[group].Target, func(id uint64) bool {
		if id == s.id {
			return false
		}
		peer := s.link(id).Status()
		return peer.MemoryShort && !peer.Silent
	})
}

// Overloaded outlasts the shedding, since clients then still have a backlog of answers to read.
func (h partitionHost) Overloaded() bool { return h.s.scheduler.OverloadedWithin(2 * time.Second) }
