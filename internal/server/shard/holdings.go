package shard

import (
	"slices"
	"time"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/partition"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const (
	freeLogEvery    = 250 * time.Millisecond
	checkMovesEvery = time.Second
)

// holdings is the replicas that a shard holds.
type holdings struct {
	replicas  []*replica.Replica
	awake     []*group // whose replicas need a Flush
	wereAwake []*group // kept for its memory

	// stored is the version of the directory that is durable here. Replicas are made by it, so that a
	// restart never finds a replica that its directory has not heard of yet.
	stored *directory.Map
	wanted []*group // that the newest version places here

	whereabouts

	erasing      int // groups
	freeLogAt    time.Duration
	flushing     bool
	checkMovesAt time.Duration
}

// Enter opens the shard's replicas, once the node has stored a directory and joined its cluster.
func (s *Shard) Enter(stored *directory.Map, trust replica.Trust) {
	s.stored = stored
	s.searches, s.mayHaveLost = map[uint32]*search{}, map[uint32]bool{}
	if s.Restored && trust != replica.Founding {
		s.AwaitCopies()
	}
	s.takeDirectory(stored)
	for _, id := range slices.Concat(s.disk.Log.Groups(), s.disk.State.Groups()) {
		own := id != storage.OwnGroup && s.IndexOf(id) == s.index
		if own && !s.holds(stored, id) && s.groups[id].replica == nil {
			s.open(id, trust) // Only its group can say that it is no longer needed.
		}
	}
	s.place(trust)
}

// followDirectory takes up the node's newest copy.
func (s *Shard) followDirectory() {
	if s.dir == nil {
		return
	}
	newest := s.Node.Directory()
	if newest.Version > s.dir.Version {
		s.takeDirectory(newest)
	}
}

func (s *Shard) takeDirectory(dir *directory.Map) {
	s.dir, s.wanted = dir, nil
	for id := range dir.Groups() {
		if s.IndexOf(id) == s.index && s.holds(dir, id) {
			s.wanted = append(s.wanted, &s.groups[id])
		}
	}
}

// Learn gives the node a version of the directory, and has this shard use it at once.
func (s *Shard) Learn(d *wire.Directory) {
	s.Node.Learn(d)
	s.followDirectory()
}

func (s *Shard) holds(dir *directory.Map, group uint32) bool {
	return slices.Contains(dir.Replicas(group), s.id)
}

// Place opens the replicas that a directory lists, once that has been stored.
func (s *Shard) Place(stored *directory.Map) {
	s.stored, s.checkPlacesAt = stored, 0
	s.place(replica.Unknown)
}

func (s *Shard) place(trust replica.Trust) {
	for id := range s.stored.Groups() {
		if g := &s.groups[id]; s.IndexOf(id) == s.index && s.holds(s.stored, id) && g.replica == nil && !g.erasing {
			s.open(id, trust)
		}
	}
}

func (s *Shard) open(id uint32, trust replica.Trust) {
	store := s.disk.State.Group(id)
	r := replica.Open(replica.Config{
		Group: id, Self: s.id, Trust: trust,
		Disk: s.disk.Disk.Disk, Host: replicaHost{s}, Scheduler: s.scheduler, Log: s.Log, Tuning: s.Replica,
		Tasks: ledger.Env{Cluster: s.dir.Cluster, Tuning: s.Ledger},
	}, func(r *replica.Replica) replica.Machine {
		if id == directory.Group {
			return directory.NewMachine(r, store, directoryHost{replicaHost{s}})
		}
		return partition.New(s.dir.Cluster, r, store, s.Ledger, s.Probe, partitionHost{replicaHost{s}})
	})
	s.groups[id].replica = r
	s.replicas = append(s.replicas, r)
	s.noteLoss(r)
}

func (s *Shard) forget(r *replica.Replica) {
	g := &s.groups[r.Group()]
	g.replica, g.retired = nil, false
	s.disk.SetDispensable(g.id, 0)
	s.replicas = slices.DeleteFunc(slices.Clone(s.replicas), func(other *replica.Replica) bool { return other == r })
}

// reopen replaces a closed replica, as a restart of the process would.
func (s *Shard) reopen(r *replica.Replica) {
	g := &s.groups[r.Group()]
	s.disk.AfterSync(func() {
		s.disk.Work(s.disk.State.Flush, func() {
			if g.replica == r && !g.retired { // Otherwise it has been erased, or is no longer listed.
				s.forget(r)
				s.open(g.id, replica.Witnessed)
			}
		})
	})
}

func (s *Shard) giveUpReplica(id uint32) {
	s.Log.Info("giving up a replica", "group", id)
	delete(s.mayHaveLost, id)
	s.erase(id)
}

// erase closes a replica and removes its data, the log first: a state without its log is
// only an old disk. If the node should hold the group, it then starts again from nothing.
func (s *Shard) erase(id uint32) {
	g := &s.groups[id]
	if r := g.replica; r != nil {
		s.forget(r)
		r.Close()
	}
	g.erasing = true
	s.erasing++
	delete(s.searches, id)
	s.disk.Log.Drop(id)
	s.disk.AfterSync(func() {
		s.disk.Work(func() error {
			if err := s.disk.State.Drop(id); err != nil {
				return err
			}
			return s.disk.State.Flush()
		}, func() {
			g.erasing = false
			s.erasing--
			s.place(replica.Unknown)
		})
	})
}

// tickLog frees the log. An entry may go once the state that it led to is durable.
func (s *Shard) tickLog() {
	if s.clock.Now < s.freeLogAt {
		return
	}
	s.freeLogAt = s.clock.Now + freeLogEvery
	for _, r := range s.replicas {
		r.TendLog()
		s.disk.SetDispensable(r.Group(), r.Dispensable())
	}
	if s.index == Control {
		s.disk.Log.Reinforce() // It takes the time between two calls for how long the log has been quiet.
	}
	s.disk.Compact()
	if s.flushing || !s.disk.Log.Needs() {
		return
	}
	var flushed []func()
	for _, r := range s.replicas {
		if done := r.AwaitFlush(); done != nil {
			flushed = append(flushed, done)
		}
	}
	if len(flushed) == 0 {
		return
	}
	s.flushing = true
	s.disk.Work(s.disk.State.Flush, func() {
		s.flushing = false
		for _, done := range flushed {
			done()
		}
	})
}

func (s *Shard) tickMoves() {
	s.tickWhereabouts()
	s.reportStalls()
}

// reportStalls tells the directory of members that hold up the move of a group that is led here.
func (s *Shard) reportStalls() {
	if s.clock.Now < s.checkMovesAt || s.removed() {
		return
	}
	s.checkMovesAt = s.clock.Now + checkMovesEvery
	for _, r := range s.replicas {
		joining := s.dir.Placements[r.Group()].Joining
		if r.Serving() && joining != 0 && s.link(joining).Status().Absent && !s.dir.Member(joining).Lost {
			s.TellDirectory(&wire.Command{Kind: &wire.Command_Sighting{Sighting: &wire.Sighting{Member: joining, Stalls: true, StalledGroup: new(r.Group())}}})
		}
	}
}

func (s *Shard) resumed() {
	for _, r := range s.replicas {
		if p, ok := r.Machine().(*partition.Partition); ok {
			p.Resumed()
		}
	}
}

func (s *Shard) wake(g *group) {
	if !g.awake {
		g.awake = true
		s.awake = append(s.awake, g)
	}
}

// WriteTime goes by the last write too, since an idle node has made none lately.
func (h replicaHost) WriteTime() time.Duration {
	return max(h.s.Node.Condition().WriteTime, h.s.disk.LatestWriteTime())
}

func (h replicaHost) Overdue(member uint64) bool { return h.s.link(member).Status().Overdue }

func (h replicaHost) Gone(member uint64) bool {
	if member == h.s.id {
		return false
	}
	status := h.s.link(member).Status()
	return status.Silent || status.Suspected
}

// Leads reports whether the replica of one of this shard's groups is serving.
func (s *Shard) Leads(group uint32) bool {
	r := s.groups[group].replica
	return r != nil && r.Serving()
}
