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

// These are beside the node's copy of the directory in storage.OwnGroup.
var (
	idKey       = []byte("id")
	borrowedKey = []byte("borrowed") // It is there while the copy is Borrowed.
)

// recover enters the cluster that the disk belongs to, if there is one. No loop runs yet.
func (n *control) recover() error {
	disk, self := n.config.Disk, n.config.Self
	record := disk.State.Group(storage.OwnGroup)
	d := directory.Get(record)
	if d == nil {
		n.forgetAllGroups()
		return nil
	}
	id, _ := binary.Uvarint(record.Get(idKey))
	if m := d.Members[id-1]; !n.isSelf(m) {
		return fmt.Errorf("the data folder belongs to the node named %q at peer address %s, not to %q at %s",
			m.Name, m.PeerAddr, self.Name, self.PeerAddr)
	}
	if level := directory.LevelOf(d); level > n.Level {
		return shard.UnknownLevel(level, n.Level)
	}
	trust := replica.Unknown
	switch {
	case n.config.Restored:
		trust = replica.Restored
	case disk.Log.Witnessed():
		trust = replica.Witnessed
	case disk.Log.Contradicted():
		n.Log.Warn("the data folder lacks writes that this node has acknowledged: it is an old copy, or has lost the end of its log")
		trust = replica.Contradicted
	}
	if record.Get(borrowedKey) == nil {
		n.setFreshness(Stored)
	}
	stored := n.enter(d, id)
	for _, s := range n.set.Shards {
		s.Enter(stored, trust)
	}
	return nil
}

// forgetAllGroups erases what a crash left of a first start.
func (n *control) forgetAllGroups() {
	state := n.config.Disk.State
	for _, id := range state.Groups() {
		n.Disk().Work(func() error { return state.Drop(id) }, func() {})
	}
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
	state := n.config.Disk.State
	own := state.Group(storage.OwnGroup)
	batch := own.NewBatch()
	batch.Put(idKey, binary.AppendUvarint(nil, id))
	if n.copyFreshness() == Borrowed {
		batch.Put(borrowedKey, []byte{1})
	} else {
		batch.Delete(borrowedKey)
	}
	directory.Put(batch, d)
	n.Disk().Work(func() error {
		if err := own.Write(batch, storage.Mark{}); err != nil {
			return err
		}
		return state.Flush()
	}, func() {
		n.savingOwn = false
		then()
	})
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
