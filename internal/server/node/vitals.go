package node

import (
	"time"

	"intentledger/internal/server/chores"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

const (
	// A shard that has not answered within this time is described as it last was.
	vitalsWithin = 200 * time.Millisecond
	// It counts as stuck if its pass began this long ago.
	stuckAfter = 2 * time.Second
	// A node that holds no partition takes one's answer as good for this long.
	reachedFor = time.Second
)

// sampling is what one sample of the vitals leaves for the next.
type sampling struct {
	lastVitals   []*tally.Vitals // by shard
	probed       uint32          // counts the partitions that did not answer
	reachedUntil time.Duration
}

// vitals changes nothing. It asks another node only if this one holds no partition.
func (n *control) vitals(done func(*tally.Vitals)) {
	askShards(n, vitalsWithin, func(s *shard.Shard, answer func(*tally.Vitals)) { answer(s.Vitals()) }, func(parts []*tally.Vitals) {
		v := n.ownVitals()
		for i, part := range parts {
			if part != nil {
				n.lastVitals[i] = part
			} else if n.Clock().Uptime-n.set.Shards[i].PassBeganAt() > stuckAfter {
				v.ShardStuck = true
			}
			if n.lastVitals[i] != nil {
				v.AddShard(n.lastVitals[i])
			}
		}
		if !v.Member || v.Held > 0 || n.now < n.reachedUntil {
			done(v)
			return
		}
		n.probePartition(func(reached bool) {
			v.Stranded = !reached
			done(v)
		})
	})
}

// probePartition asks one partition's leader, as a client would. It keeps to a partition that answers.
func (n *control) probePartition(done func(reached bool)) {
	partition := 1 + n.probed%(n.dir.Groups()-1)
	n.AskGroup(partition, shard.Inspection(), confirmWithin, func(reply *wire.Reply) {
		reached := reply.Result.GetError() == nil
		if reached {
			n.reachedUntil = n.now + reachedFor
		} else {
			n.probed++
		}
		done(reached)
	})
}

func (n *control) ownVitals() *tally.Vitals {
	v := &tally.Vitals{Providers: map[chores.Provider]tally.Backlog{}}
	scrub := n.upkeep.ScrubStatus()
	v.ScrubProgress, v.ScrubFinishedAtMs, v.DamageFound = scrub.Progress, scrub.LastFinishedAtMs, scrub.Finds
	v.Holes, v.SetAside = n.Disk().State.Holes(), n.upkeep.KeptFiles().SetAside
	v.ErasureAge, v.EraseWithin = n.upkeep.ErasureAge(), n.config.EraseWithin
	v.Jobs, v.JobShare = n.upkeep.Jobs(), n.Disk().State.Pacer.Share()
	v.Overloaded = n.condition.Load().MemoryShort
	v.Space, v.Room = n.space, n.room
	if n.dir == nil {
		return v
	}
	v.Member, v.DiskStalled = !n.removed(), n.condition.Load().DiskStalled
	v.HeldUp, v.SlowsForwards = n.judge.HeldUp(), n.judge.SlowsForwards()
	for cause := range peers.Causes {
		v.Sick[cause] = n.judge.SickOf(cause)
	}
	v.Rebuilding = n.anyReport(func(r shard.Report) bool { return r.Rebuilding })
	v.Recovering = n.anyReport(func(r shard.Report) bool { return !r.Recovered })
	v.Partitions = int(n.dir.Groups()) - 1
	for _, p := range n.Peers.All() {
		if p.Neighbour && p.Status().Silent {
			v.SilentPeers++
		}
	}
	return v
}
