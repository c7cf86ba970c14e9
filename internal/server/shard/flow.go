package shard

import (
	"time"

	"intentledger/internal/server/partition"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/room"
)

// This file tells the scheduler what the node knows, and the node what the scheduler has found.

func (s *Shard) limitGrowth() {
	growthPerS, leaders := 0, 0
	for _, r := range s.replicas {
		if r.Serving() {
			leaders++
		}
	}
	for _, r := range s.replicas {
		r.Writes().Leaders = leaders
		short, groupsGrowth := s.memoryFor(r)
		r.Writes().MemoryShort, r.Writes().GrowsFreely = short && r.Serving(), groupsGrowth == 0
		r.Writes().Room, r.Writes().FullNode = s.roomFor(r)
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

// memoryFor asks every node that holds a group which is led here, since followers keep its live tasks in memory too.
func (s *Shard) memoryFor(r *replica.Replica) (short bool, growthPerS int) {
	own := s.Node.Condition()
	short, growthPerS = own.MemoryShort, own.GrowthPerS
	if !r.Serving() {
		return short, growthPerS
	}
	for _, id := range s.dir.Placements[r.Group()].Target {
		if id == s.id {
			continue
		}
		if peer := s.link(id).Status(); !peer.Silent {
			short, growthPerS = short || peer.MemoryShort, slower(growthPerS, peer.GrowthPerS)
		}
	}
	return short, growthPerS
}

// roomFor returns the level of the disks that a group which is led here needs. If that is short, it names one.
func (s *Shard) roomFor(r *replica.Replica) (level room.Level, fullNode string) {
	if !r.Serving() {
		return room.Ample, ""
	}
	var census room.Census
	var oneAt [room.Levels]uint64
	members := s.dir.Placements[r.Group()].Target
	for _, id := range members {
		if level = s.Node.Condition().Room; id != s.id {
			peer := s.link(id).Status()
			if peer.Silent {
				continue
			}
			level = peer.Room
		}
		census[level]++
		oneAt[level] = id
	}
	if level = census.OfMajority(len(members)); level < room.Short {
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
