package node

import (
	"math/rand/v2"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/partition"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/wire"
)

// maxPulls is how many snapshots a node receives at once.
const maxPulls = 2

func (n *Node) open(id uint32, trust replica.Trust) {
	store := n.Disk.State.Group(id)
	r := replica.Open(replica.Config{
		Group: id, Self: n.id, Placement: n.dir.Placements[id], Trust: trust,
		Disk: n.Disk, Host: replicaHost{n}, Log: n.Log, Tuning: n.Replica,
		Tasks: ledger.Env{Cluster: n.dir.Cluster, Tuning: n.Ledger},
	}, func(r *replica.Replica) replica.Machine {
		if id == directory.Group {
			return directory.NewMachine(r, store, directoryHost{replicaHost{n}})
		}
		return partition.New(n.dir.Cluster, r, store, n.Ledger, n.Probe, partitionHost{replicaHost{n}})
	})
	r.Place(n.dir.Placements[id]) // Opening the directory's replica may have brought a newer version.
	n.groups[id].replica = r
	n.replicas = append(n.replicas, r)
}

func (n *Node) forget(r *replica.Replica) {
	n.groups[r.Group()].replica = nil
	n.replicas = slices.DeleteFunc(slices.Clone(n.replicas), func(other *replica.Replica) bool { return other == r })
}

// reopen replaces a closed replica, as a restart of the process would.
func (n *Node) reopen(r *replica.Replica) {
	n.afterSync(func() {
		n.work(n.Disk.State.Flush, func() {
			switch {
			case n.groups[r.Group()].replica != r: // It has been erased.
			case n.savingOwn: // That directory may retire it, and it must then stay silent.
				n.reopen(r)
			default:
				n.forget(r)
				n.open(r.Group(), replica.Witnessed)
			}
		})
	})
}

// erase closes a replica and removes its data, the log first: a state without its log is
// only an old disk. If the node should hold the group, it then starts again from nothing.
func (n *Node) erase(id uint32) {
	g := &n.groups[id]
	if r := g.replica; r != nil {
		n.forget(r)
		r.Close()
	}
	g.erasing = true
	n.Disk.Log.Drop(id)
	n.afterSync(func() {
		n.work(func() error {
			if err := n.Disk.State.Drop(id); err != nil {
				return err
			}
			return n.Disk.State.Flush()
		}, func() {
			g.erasing = false
			n.place(replica.Unknown)
		})
	})
}

func (n *Node) resumed() {
	n.readingsStaleUntil = n.now + clockReadingFor/4
	for _, r := range n.replicas {
		if p, ok := r.Machine().(*partition.Partition); ok {
			p.Resumed()
		}
	}
}

func (n *Node) wake(g *group) {
	if !g.awake {
		g.awake = true
		n.awake = append(n.awake, g)
	}
}

// replicaHost implements replica.Host.
type replicaHost struct{ n *Node }

func (h replicaHost) Now() time.Duration                   { return h.n.now }
func (h replicaHost) UnixMs() int64                        { return h.n.unixMs }
func (h replicaHost) Rand() *rand.Rand                     { return h.n.Rand }
func (h replicaHost) AfterSync(f func())                   { h.n.afterSync(f) }
func (h replicaHost) Work(work func() error, done func())  { h.n.work(work, done) }
func (h replicaHost) Fetch(work func() error, done func()) { h.n.Env.Run(ReadLane, work, done) }
func (h replicaHost) Spent() time.Duration                 { return h.n.Env.Spent() }
func (h replicaHost) DiskStalled() bool                    { return h.n.stalled() }
func (h replicaHost) Reopen(r *replica.Replica)            { h.n.reopen(r) }
func (h replicaHost) Wake(r *replica.Replica)              { h.n.wake(&h.n.groups[r.Group()]) }

func (h replicaHost) Send(to uint64, m *wire.GroupMessage) {
	if h.n.silent(to) {
		return // it would only pile up, to flood a peer that was paused; pings tell when it is back
	}
	out := h.n.envelope(h.n.peer(to))
	out.Messages = append(out.Messages, m)
}

func (h replicaHost) LeaderChanged(r *replica.Replica) {
	g := &h.n.groups[r.Group()]
	g.hint = r.Leader()
	if r.Serving() {
		h.n.counts.Elections++
	}
	h.n.deferred = append(h.n.deferred, g.waiting...)
	g.waiting = nil
}

func (h replicaHost) MayPull() bool {
	pulls := 0
	for _, r := range h.n.replicas {
		if r.Pulling() {
			pulls++
		}
	}
	return pulls < maxPulls
}

func (h replicaHost) Leaving(member uint64) bool { return h.n.peer(member).leaving }

func (h replicaHost) Busy(uint64) bool { return false }

func (h replicaHost) Diverged(r *replica.Replica) {
	h.n.Log.Error("this replica holds entries that its group gave up; erasing it to be rebuilt", "group", r.Group())
	h.n.erase(r.Group())
}

func (h replicaHost) Settled(r *replica.Replica, plan uint64) {
	h.n.tellDirectory(&wire.Command{Kind: &wire.Command_Settled{Settled: &wire.Settled{Group: r.Group(), Plan: plan}}})
}

// directoryHost implements directory.Host.
type directoryHost struct{ replicaHost }

func (h directoryHost) Learn(d *wire.Directory) { h.n.learn(d) }

func (h directoryHost) Probe(member uint64) bool {
	if member != h.n.id {
		h.n.probe(member)
	}
	return h.n.silent(member)
}

// partitionHost implements partition.Host.
type partitionHost struct{ replicaHost }

func (h partitionHost) IdleBytes(more int) int {
	if h.n.ownMemoryShort() {
		more = 0
	}
	return h.n.IdleBytes/max(len(h.n.replicas), 1) + more*(h.n.IdleBytes/idleTasks)
}

func (h partitionHost) Uptime() time.Duration { return h.n.lastPass }

func (h partitionHost) Cancels(p chores.Provider) wire.Cancels { return h.n.dir.Cancels(p) }

func (h partitionHost) MadeForRestore() bool { return h.n.dir.RestoredFrom != "" }

func (h partitionHost) Holds(group uint32, task string) bool { return h.n.dir.Partition(task) == group }

func (h partitionHost) Settings(p chores.Provider) *v1.SetProviderRequest { return h.n.dir.Settings(p) }

func (h partitionHost) Send(command *wire.Command, done func(*wire.Reply)) {
	c := h.n.newCall(command, done)
	c.group = &h.n.groups[directory.Group]
	if a := command.GetAnnouncement(); a != nil {
		c.group = &h.n.groups[h.n.dir.Partition(a.Provider)]
	}
	h.n.deferred = append(h.n.deferred, c)
}
