package shard

import (
	"cmp"
	"iter"
	"slices"

	"intentledger/internal/server/replica"
)

// working lists the replicas that have work, in the order of their groups. A pass looks only at these, so that it
// costs no more with 300 partitions than with 12. A replica gets new work only after it has asked to be woken.
type working []worker

type worker struct {
	group   uint32
	replica *replica.Replica
}

func (w working) find(group uint32) (int, bool) {
	return slices.BinarySearchFunc(w, group, func(each worker, group uint32) int { return cmp.Compare(each.group, group) })
}

func (w *working) add(awake []*group) {
	for _, g := range awake {
		switch i, found := w.find(g.id); {
		case g.replica == nil:
		case found:
			(*w)[i].replica = g.replica // It may have been opened again.
		default:
			*w = slices.Insert(*w, i, worker{g.id, g.replica})
		}
	}
}

func (w *working) dropIdle() {
	*w = slices.DeleteFunc(*w, func(each worker) bool { return !each.replica.HasWork() })
}

// from goes once round the list, and begins at a group or the next after it.
func (w working) from(group uint32) iter.Seq[*replica.Replica] {
	return func(yield func(*replica.Replica) bool) {
		i, _ := w.find(group)
		for range w {
			if i == len(w) {
				i = 0
			}
			if !yield(w[i].replica) {
				return
			}
			i++
		}
	}
}

func (w working) any(is func(*replica.Replica) bool) bool {
	return slices.ContainsFunc(w, func(each worker) bool { return is(each.replica) })
}
