package node

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// Saving the directory flushes the state, so it is not done for every version.
const saveOwnEvery = 500 * time.Millisecond

// runsKept is how often a founder may restart before it hears of its cluster.
const runsKept = 100

// These are beside the node's copy of the directory in storage.OwnGroup.
var (
	idKey       = []byte("id")
	borrowedKey = []byte("borrowed") // It is there while the copy is Borrowed.
	runsKey     = []byte("runs")     // It is there until the node belongs to a cluster.
	backingKey  = []byte("backing")  // It is there while such a node backs another's bid.
)

// MemberIn returns the member id that a stored record holds, or 0 if it is any other record.
func MemberIn(key, value []byte) uint64 {
	if !slices.Equal(key, idKey) {
		return 0
	}
	id, _ := binary.Uvarint(value)
	return id
}

// recover enters the cluster that the disk belongs to, if there is one. No loop runs yet.
func (n *control) recover() error {
	disk, self := n.config.Disk, n.config.Self
	record := disk.State.Group(storage.OwnGroup)
	d := directory.Get(record)
	if d == nil {
		n.forgetAllGroups()
		n.storeRun(record.Get(runsKey))
		return n.recoverBacking(record.Get(backingKey))
	}
	id, _ := binary.Uvarint(record.Get(idKey))
	if m := d.Members[id-1]; !n.isSelf(m) {
		return fmt.Errorf("the data folder belongs to the node named %q at peer address %s, not to %q at %s",
			m.Name, m.PeerAddr, self.Name, self.PeerAddr)
	}
	if level := directory.LevelOf(d); level > n.Level {
		return shard.UnknownLevel(level, n.Level)
	}
	trust := n.trustInDisk()
	if record.Get(borrowedKey) == nil {
		n.setFreshness(Stored)
	}
	stored := n.enter(d, id)
	for _, s := range n.set.Shards {
		s.Enter(stored, trust)
	}
	n.awaitsCopies = n.awaitsCopies || slices.ContainsFunc(n.set.Shards, (*shard.Shard).AmidRecovery)
	n.awaitsMembers = !n.awaitsCopies
	for _, s := range n.set.Shards {
		if n.awaitsCopies {
			s.AwaitCopies()
		} else {
			s.AwaitMembers()
		}
	}
	return nil
}

func (n *control) trustInDisk() replica.Trust {
	trust := replica.Unknown
	switch {
	case n.config.Restored:
		trust = replica.Restored
	case n.config.Disk.Log.Witnessed():
		trust = replica.Witnessed
	case n.config.Disk.Log.Contradicted():
		n.Log.Warn("the data folder lacks writes that this node has acknowledged: it is an old copy, or has lost the end of its log")
		trust = replica.Contradicted
	case n.config.Disk.Log.Copied():
		n.Log.Warn("the data folder is a copy, so it counts as old until its peers have answered")
		trust = replica.Contradicted
	}
	return trust
}

// forgetAllGroups erases what a crash left of a first start.
func (n *control) forgetAllGroups() {
	state := n.config.Disk.State
	for _, id := range state.Groups() {
		if id != storage.OwnGroup {
			n.Disk().Work(func() error { return state.Drop(id) }, func() {})
		}
	}
}

// storeRun adds this run to those that the disk has had. Init counts on runs, and a founder that is
// restarted before it has heard of the cluster must not be taken for one that has lost its disk.
func (n *control) storeRun(earlier []byte) {
	const runBytes = 8
	earlier = slices.Clone(earlier[max(len(earlier)-runsKept*runBytes, 0):])
	for run := range slices.Chunk(earlier, runBytes) {
		n.earlierRuns = append(n.earlierRuns, binary.LittleEndian.Uint64(run))
	}
	n.writeOwn(func(batch *storage.Batch) { batch.Put(runsKey, binary.LittleEndian.AppendUint64(earlier, n.Run)) }, func() {})
}

// saveDirectory keeps the node's copy, so that it can serve after a restart while the directory
// has no majority.
func (n *control) saveDirectory() {
	next := n.dir
	due := next != n.stored && (n.now >= n.saveOwnAt || len(n.storeRequests) > 0)
	if n.savingOwn || !due && !n.saveSoon {
		return
	}
	n.saveSoon = false
	n.storeOwn(next.Directory, n.id, func() {
		n.setStored(next)
		n.tellShards(func(s *shard.Shard) { s.Place(next) })
	})
}

func (n *control) storeOwn(d *wire.Directory, id uint64, then func()) {
	n.savingOwn, n.saveOwnAt = true, n.now+saveOwnEvery
	n.writeOwn(func(batch *storage.Batch) {
		batch.Put(idKey, binary.AppendUvarint(nil, id))
		batch.Delete(runsKey)
		batch.Delete(backingKey)
		if n.copyFreshness() == Borrowed {
			batch.Put(borrowedKey, []byte{1})
		} else {
			batch.Delete(borrowedKey)
		}
		directory.Put(batch, d)
	}, func() {
		n.savingOwn = false
		then()
	})
}

// writeOwn calls fill at once, and then once the change to the node's own records is durable.
func (n *control) writeOwn(fill func(*storage.Batch), then func()) {
	state := n.config.Disk.State
	own := state.Group(storage.OwnGroup)
	batch := own.NewBatch()
	fill(batch)
	n.Disk().Work(func() error {
		if err := own.Write(batch, storage.Mark{}); err != nil {
			return err
		}
		return state.Flush()
	}, then)
}

// setStored also works out which peers are neighbours.
func (n *control) setStored(stored *directory.Map) {
	n.stored = stored
	for _, p := range n.Peers.All() {
		p.Neighbour = false
	}
	for group := range stored.Groups() {
		members := stored.Replicas(group)
		if !slices.Contains(members, n.id) {
			continue
		}
		for _, member := range members {
			if member != n.id {
				n.Peers.Of(member).Neighbour = true
			}
		}
	}
}
