package shard

import (
	"slices"
	"time"

	"intentledger/internal/server/partition"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/room"
)

// This file tells the scheduler what the node knows, and the node what the scheduler has found.

// mostReplicas is how many a group has at most, between moves.
const mostReplicas = 5

func (s *Shard) limitGrowth() {
	growthPerS, leaders := 0, 0
	for _, r := range s.replicas {
		if r.Serving() {
			leaders++
		}
	}
	for _, r := range s.replicas {
		r.Writes().Leaders = leaders
		members := s.countedOn(r, make([]uint64, 0, mostReplicas))
		short, groupsGrowth := s.memoryFor(members)
		r.Writes().MemoryShort, r.Writes().GrowsFreely = short && r.Serving(), groupsGrowth == 0
		r.Writes().Room, r.Writes().FullNode = s.roomFor(r, members)
		r.Writes().SpareMemory = s.spareMemoryFor(members)
		r.Writes().AwaitsRebuild = r.OutpacesRebuild()
		growthPerS = slower(growthPerS, groupsGrowth)
		if short {
			r.Pacer().NoteShortage()
		}
		if p, ok := r.Machine().(*partition.Partition); ok {
			p.Evict()
		}
		if s.Node.Condition().MemoryShort {
			r.HurryCheckpoint()
			s.stayAlert()
		}
	}
	if growthPerS > 0 {
		growthPerS = max(growthPerS/s.partitionShards(), 1)
	}
	s.scheduler.LimitGrowth(growthPerS)
}

func (s *Shard) tickScheduler() {
	if !s.dozing {
		s.limitGrowth()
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

// countedOn appends the members that a group's writes count on, or only this node if it does not lead the group. Silent
// members are left out. So are those that cannot store, which take no more entries, unless the others are no majority.
func (s *Shard) countedOn(r *replica.Replica, ids []uint64) []uint64 {
	if !r.Serving() {
		return append(ids, s.id)
	}
	members, storing := s.dir.Placements[r.Group()].Target, 0
	for _, id := range members {
		if !s.Silent(id) {
			ids = append(ids, id)
			if s.healthOf(id).CanStore() {
				storing++
			}
		}
	}
	if storing < len(ids) && storing > len(members)/2 {
		return slices.DeleteFunc(ids, func(id uint64) bool { return !s.healthOf(id).CanStore() })
	}
	return ids
}

// memoryFor asks this node and each of a group's members, since followers keep its live tasks in memory too.
func (s *Shard) memoryFor(members []uint64) (short bool, growthPerS int) {
	own := s.Node.Condition()
	short, growthPerS = own.MemoryShort, own.GrowthPerS
	for _, id := range members {
		health := s.healthOf(id)
		short, growthPerS = short || health.MemoryShort, slower(growthPerS, health.GrowthPerS)
	}
	return short, growthPerS
}

// spareMemoryFor divides this node's among its replicas. It is 0 if memory is tight at any of a group's members.
func (s *Shard) spareMemoryFor(members []uint64) int {
	for _, id := range members {
		if health := s.healthOf(id); health.MemoryTight || health.MemoryShort {
			return 0
		}
	}
	return s.Node.Condition().SpareMemory / (s.partitionShards() * len(s.replicas))
}

// roomFor returns the level of the disks that a group which is led here needs. If that is short, it names one.
func (s *Shard) roomFor(r *replica.Replica, members []uint64) (level room.Level, fullNode string) {
	if !r.Serving() {
		return room.Ample, ""
	}
	var census room.Census
	var oneAt [room.Levels]uint64
	for _, id := range members {
		level = s.healthOf(id).Room
		census[level]++
		oneAt[level] = id
	}
	if level = census.OfMajority(len(s.dir.Placements[r.Group()].Target)); level < room.Short {
		return level, ""
	}
	return level, s.dir.Member(oneAt[level]).GetName()
}

// slower takes two rates of growth, in which 0 is no limit.
func slower(a, b int) int {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// Overloaded outlasts the shedding, since clients then still have a backlog of answers to read. A surge also
// comes in waves, as the callers that were shed return, up to 5 s later.
func (h partitionHost) Overloaded() bool { return h.s.scheduler.OverloadedWithin(6 * time.Second) }

func (h partitionHost) Backlogged() bool { return h.s.Node.Condition().Backlogged }

func (h partitionHost) LineOverrun() time.Duration { return h.s.Node.Condition().Line.Overrun }
