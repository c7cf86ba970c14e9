package node

import (
	"slices"
	"time"

	"intentledger/internal/server/storage"
)

// What is under damaged/ may be the last good copy of a record, so it stays until every replica of
// the node is whole again. It may also hold payloads that have since been erased, so then it goes.
const (
	keepOriginalsFor = 10 * time.Second
	// An operator who has just given up a partition's data may still want to look at it.
	keepSetAsideFor = 10 * time.Minute
	checkKeptEvery  = time.Second
)

type kept struct {
	deleted  bool
	checkAt  time.Duration
	wholeFor time.Duration
}

func (n *Node) keptFiles() storage.Kept {
	if n.scrub.kept.deleted {
		return storage.Kept{}
	}
	return n.Disk.Kept()
}

func (n *Node) tickKept() {
	k, files := &n.scrub.kept, n.keptFiles()
	if files == (storage.Kept{}) || n.now < k.checkAt {
		return
	}
	k.checkAt, k.wholeFor = n.now+checkKeptEvery, k.wholeFor+checkKeptEvery
	if !n.whole() {
		k.wholeFor = 0
	}
	if k.wholeFor > keepSetAsideFor || k.wholeFor > keepOriginalsFor && !files.SetAside {
		k.deleted = true
		n.work(n.Disk.DeleteKept, func() { n.Log.Info("all replicas here are whole again, so damaged/ has been emptied") })
	}
}

// whole reports whether the node holds all that it should, in groups that work.
func (n *Node) whole() bool {
	if n.removed() || n.Disk.State.Holes() > 0 {
		return false
	}
	for id := range n.dir.Groups() {
		r := n.groups[id].replica
		working := r != nil && r.InGoodStanding() && !r.Damaged() && r.Leader() != 0
		if !working && slices.Contains(n.dir.Replicas(id), n.id) {
			return false
		}
	}
	return true
}
