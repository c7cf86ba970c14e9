package node

import (
	"slices"
	"sync/atomic"
	"time"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/wire"
)

// Freshness says how far a node's copy of the directory can be trusted to show the keys that were revoked.
type Freshness int32

const (
	// Borrowed: the node lost its disk, and was shown a peer's copy, which may be of any age. Only a read
	// from the directory's majority ends this, and a restart does not.
	Borrowed Freshness = iota
	// Stored: the node has just started, and its copy lacks whatever changed while it was down.
	Stored
	// Current: it has taken its peers' newest copy since it started.
	Current
)

const (
	readAgainAfter = 100 * time.Millisecond
	// A node that has found no majority among its own groups in this time looks among all.
	askEveryoneAfter = 2 * time.Second
)

// freshening takes a node's copy to Current.
type freshening struct {
	freshness atomic.Int32
	reading   bool
	readAt    time.Duration
	enteredAt time.Duration // The cluster. A founder may have run for long before that.
}

// Freshness is that of the node's copy of the directory. Any goroutine may call it.
func (n *Node) Freshness() Freshness { return n.control.copyFreshness() }

func (n *control) copyFreshness() Freshness { return Freshness(n.freshness.Load()) }

func (n *control) setFreshness(f Freshness) { n.freshness.Store(int32(f)) }

func (n *control) tickFreshness() {
	switch n.copyFreshness() {
	case Borrowed:
		n.readFromMajority()
	case Stored:
		if log := n.config.Disk.Log; n.config.Restored || log.Contradicted() || log.Copied() {
			n.readFromMajority() // Its peers' disks may be old too, and only the directory's recovery suspends the keys.
		} else if n.hasPeersNewest() {
			n.setFreshness(Current)
		}
	case Current:
	}
}

func (n *control) readFromMajority() {
	if n.reading || n.now < n.readAt {
		return
	}
	n.reading = true
	n.AskGroup(directory.Group, wire.ReadDirectoryCommand(), shard.Patiently, func(reply *wire.Reply) {
		n.reading, n.readAt = false, n.now+readAgainAfter
		n.followCopy()
		if reply.Directory != nil && directory.Includes(n.dir.Directory, reply.Directory.Version) {
			n.setFreshness(Current)
			n.saveSoon = true
		}
	})
}

// hasPeersNewest reports whether the node has caught up with a majority of some group, as a request would need,
// and with each neighbour and keeper of the directory that answers. The directory itself needs no majority.
func (n *control) hasPeersNewest() bool {
	majority, allNear := false, true
	for _, group := range append([]uint32{directory.Group}, n.heldGroups()...) {
		unheard, enough := n.catchUpWithGroup(group)
		majority = majority || enough
		allNear = allNear && !slices.ContainsFunc(unheard, func(id uint64) bool { return !n.Silent(id) })
	}
	if !majority && n.now-n.enteredAt >= askEveryoneAfter {
		for group := range n.dir.Groups() {
			_, enough := n.catchUpWithGroup(group)
			majority = majority || enough
		}
	}
	return majority && allNear
}

// catchUpWithGroup has the holders pinged that this node has yet to catch up with.
func (n *control) catchUpWithGroup(group uint32) (unheard []uint64, heardMajority bool) {
	holders := n.dir.Replicas(group)
	unheard = slices.DeleteFunc(slices.Clone(holders), func(id uint64) bool { return n.caughtUpWith(id, 0) })
	return unheard, len(holders)-len(unheard) > len(n.dir.Placements[group].Target)/2
}
