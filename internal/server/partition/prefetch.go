package partition

import (
	"iter"
	"slices"

	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/tasks"
)

// prefetchedChanges is how far a follower that must wait for one entry's tasks looks for later
// ones. If it waited once for each entry, it could not keep up with its leader.
const prefetchedChanges = 1024

// NeedsPrefetch implements replica.Prefetcher. If it is false, Fold finds the entry decoded.
func (p *Partition) NeedsPrefetch(entry []byte) bool {
	return p.decoded.decode(entry) == nil && p.lacksStoredTask()
}

// Prefetch implements replica.Prefetcher.
func (p *Partition) Prefetch(entries iter.Seq[[]byte], ready func()) (waits bool) {
	var created map[ledger.Key]bool
	why, seen := tasks.ForWrite, 0
	for entry := range entries {
		if p.decoded.decode(entry) != nil {
			break // Fold will say so.
		}
		if !waits && !p.lacksStoredTask() {
			return false // Fold finds the entry decoded.
		}
		if !waits {
			waits, created = true, map[ledger.Key]bool{}
			p.startPrefetch(ready)
		}
		p.wantStoredTasks(why, created)
		why, seen = tasks.ForLater, seen+len(p.decoded.Changes)
		if seen >= prefetchedChanges {
			break
		}
	}
	p.decoded.release()
	return waits && !p.loader.Idle()
}

// lacksStoredTask reports whether the decoded entry goes on with a task that is neither in memory
// nor made by that entry. It warms the others for Fold.
func (p *Partition) lacksStoredTask() (lacks bool) {
	changes := p.decoded.Changes
	p.tasks.WarmChanges(changes, func(i int) {
		lacks = lacks || p.mayBeStored(changes[i]) && !isNamed(changes[i], changes[:i])
	})
	return lacks
}

// mayBeStored is true even of a task's first change, while the store is ahead of the fold.
func (p *Partition) mayBeStored(c facts.Change) bool { return c.Offset > 0 || p.replica.Repeating() }

// isNamed searches from the end, since a task's changes mostly follow each other.
func isNamed(c facts.Change, earlier []facts.Change) bool {
	for _, other := range slices.Backward(earlier) {
		if other.Task == c.Task && other.Namespace == c.Namespace {
			return true
		}
	}
	return false
}

func (p *Partition) startPrefetch(ready func()) {
	p.closeLoader()
	// Eviction waits for the next checkpoint, or it might drop what has just been read.
	p.loader = tasks.NewLoader(p.tasks, loadHost{p.replica}, p.host.Logger(), tasks.NoEviction, func(ledger.Key) {
		if p.loader.Idle() {
			ready()
		}
	})
}

// wantStoredTasks passes over the tasks that are created on the way, which no store has yet.
func (p *Partition) wantStoredTasks(why tasks.Purpose, created map[ledger.Key]bool) {
	for _, c := range p.decoded.Changes {
		task := tasks.ChangeKey(c)
		switch {
		case !p.mayBeStored(c):
			created[task] = true
		case !created[task] && !p.tasks.Has(task):
			p.loader.Want(task, why)
		}
	}
}
