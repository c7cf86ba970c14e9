package shard

import (
	"log/slog"
	"math/rand/v2"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/loop"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/wire"
)

const (
	// maxPulls is how many of a node's replicas receive a snapshot or mend at once, though each shard may have one.
	maxPulls = 2
	// ordinaryTaskBytes is about what a finished task takes in memory.
	ordinaryTaskBytes = 8 << 10
	// idleTasks is how many of those fit in the default IdleBytes. A smaller one has its tasks count for less.
	idleTasks = 6 << 10
)

// replicaHost implements replica.Host.
type replicaHost struct{ s *Shard }

func (h replicaHost) Now() time.Duration                   { return h.s.clock.Now }
func (h replicaHost) UnixMs() int64                        { return h.s.unixMs }
func (h replicaHost) Rand() *rand.Rand                     { return h.s.rand }
func (h replicaHost) AfterSync(f func())                   { h.s.disk.AfterSync(f) }
func (h replicaHost) Work(work func() error, done func())  { h.s.disk.Work(work, done) }
func (h replicaHost) Fetch(work func() error, done func()) { h.s.env.Run(loop.ReadLane, work, done) }
func (h replicaHost) Spent() time.Duration                 { return h.s.env.Spent() }
func (h replicaHost) DiskStalled() bool                    { return h.s.Node.Condition().DiskStalled }
func (h replicaHost) LogBacklog() int                      { return h.s.disk.Backlog() }
func (h replicaHost) MemoryShort() bool                    { return h.s.Node.Condition().MemoryShort }
func (h replicaHost) Reopen(r *replica.Replica)            { h.s.reopen(r) }
func (h replicaHost) Wake(r *replica.Replica)              { h.s.wake(&h.s.groups[r.Group()]) }

// TakesNothing covers a stalled state too. The log may then still be written, but the tasks that its entries change cannot leave memory.
func (h replicaHost) TakesNothing() bool {
	own := h.s.Node.Condition()
	return own.MakesRoom || own.DiskStalled && own.MemoryShort
}

func (h replicaHost) Send(to uint64, m *wire.GroupMessage) {
	if h.s.awaitsCopies && m.GetAsk() != nil {
		return
	}
	if h.s.Silent(to) {
		return // it would only pile up, to flood a peer that was paused; pings tell when it is back
	}
	h.s.sendMessage(h.s.link(to), m)
}

func (h replicaHost) LeaderChanged(r *replica.Replica) {
	g := &h.s.groups[r.Group()]
	h.s.stayAlert()
	g.hint.Store(r.Leader())
	h.s.noteLeaderless(g)
	h.s.noteLeader(g, r.Leader())
	if r.Serving() && r.Term() != g.ledTerm { // A leader may stop serving and begin again in one term.
		g.ledTerm = r.Term()
		h.s.counts.Elections++
	}
	h.s.unstrand(g)
}

func (h replicaHost) MayPull(group uint32) bool {
	h.s.stayAlert()
	return h.s.pulls.Turn(group, max(maxPulls/h.s.partitionShards(), 1))
}

func (h replicaHost) Transferring(member uint64) bool { return h.s.link(member).Status().Transferring }

func (h replicaHost) Placement(group uint32) *wire.Placement { return h.s.placement(group) }

func (h replicaHost) Leaving(member uint64) bool { return h.s.link(member).Status().Leaving }
func (h replicaHost) Deaf(member uint64) bool    { return h.s.link(member).Status().Deaf }
func (h replicaHost) Busy(member uint64) bool    { return h.s.link(member).Status().Busy }

func (h replicaHost) Diverged(r *replica.Replica) {
	h.s.Log.Error("this replica holds entries that its group gave up; erasing it to be rebuilt", "group", r.Group())
	h.s.erase(r.Group())
}

func (h replicaHost) Settled(r *replica.Replica, plan uint64) {
	h.s.TellDirectory(&wire.Command{Kind: &wire.Command_Settled{Settled: &wire.Settled{Group: r.Group(), Plan: plan}}})
}

// directoryHost implements directory.Host.
type directoryHost struct{ replicaHost }

func (h directoryHost) Learn(d *wire.Directory) { h.s.Learn(d) }

func (h directoryHost) Copies() []*wire.Directory { return h.s.Node.Copies() }

func (h directoryHost) CaughtUpSince(at time.Duration) bool { return h.s.Node.CaughtUpSince(at) }

func (h directoryHost) Probe(member uint64) bool {
	if member == h.s.id {
		return false
	}
	peer := h.s.Peers.Of(member)
	peer.Probe(h.s.clock.Now) // The directory's shard is on the control loop.
	return peer.Status().Silent || peer.Status().Deaf
}

func (h directoryHost) Health(member uint64) *peers.Health { return h.s.healthOf(member) }

func (h directoryHost) Serves(group uint32, done func(bool)) {
	h.s.askLater(group, Inspection(), func(reply *wire.Reply) { done(reply.Result.GetError() == nil) })
}

// partitionHost implements partition.Host.
type partitionHost struct{ replicaHost }

func (h partitionHost) IdleBytes(more int) int {
	if h.s.Node.Condition().MemoryShort {
		more = 0
	}
	return h.s.idleShare(h.s.partitionShards()*max(len(h.s.replicas), 1), more)
}

// idleShare bounds the room for more tasks, since those that were busy may have taken far less than ordinary ones.
func (c *Config) idleShare(replicas, more int) int {
	return c.IdleBytes/replicas + min(more*min(ordinaryTaskBytes, c.IdleBytes/idleTasks), c.AfterSurgeBytes/replicas)
}

func (h partitionHost) DistrustsKeys() bool { return h.s.Node.Condition().DistrustsKeys }

func (h partitionHost) Logger() *slog.Logger { return h.s.Log }

func (h partitionHost) Uptime() time.Duration { return h.s.clock.Uptime }

func (h partitionHost) Cancels(p chores.Provider) wire.Cancels { return h.s.dir.Cancels(p) }

func (h partitionHost) MadeForRestore() bool { return h.s.dir.RestoredFrom != "" }

func (h partitionHost) Holds(group uint32, task string) bool { return h.s.dir.Partition(task) == group }

func (h partitionHost) DirectorySettings(p chores.Provider) *v1.SetProviderRequest {
	return h.s.dir.Settings(p)
}

func (h partitionHost) DirectoryGeneration() uint64 { return h.s.dir.Generation }

func (h partitionHost) Send(command *wire.Command, done func(*wire.Reply)) {
	group := directory.Group
	if a := command.GetAnnouncement(); a != nil {
		group = h.s.queueOwner(a.Provider)
	}
	h.s.askLater(group, command, done)
}
