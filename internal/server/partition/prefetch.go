package partition

import (
	"iter"

	"intentledger/internal/server/ledger"
)

// prefetchedChanges is how far a follower that must wait for one entry's tasks looks for later
// ones. If it waited once for each entry, it could not keep up with its leader.
const prefetchedChanges = 1024

// Prefetch implements replica.Prefetcher.
func (p *Partition) Prefetch(entries iter.Seq[[]byte], ready func()) (waits bool) {
	defer func() { clear(p.decoded.Changes) }() // They would keep the entry in memory.
	var created map[ledger.Key]bool
	why, seen := forWrite, 0
	for entry := range entries {
		if p.decoded.Decode(entry) != nil {
			break // Fold will say so.
		}
		if !waits && !p.lacksStoredTask() {
			return false
		}
		if !waits {
			waits, created = true, map[ledger.Key]bool{}
			p.startPrefetch(ready)
		}
		p.wantStoredTasks(why, created)
		why, seen = forLater, seen+len(p.decoded.Changes)
		if seen >= prefetchedChanges {
			break
		}
	}
	return waits && !p.loader.idle()
}

// lacksStoredTask reports whether the decoded entry goes on with a task that is not in memory.
func (p *Partition) lacksStoredTask() bool {
	changes := p.decoded.Changes
	for i, c := range changes {
		if i%warmAtOnce == 0 {
			warm(&p.tasks.index, changes[i:], changeKey, func(*entry) byte { return 0 })
		}
		if c.Offset > 0 && p.tasks.find(changeKey(c)) == nil {
			return true
		}
	}
	return false
}

func (p *Partition) startPrefetch(ready func()) {
	p.closeLoader()
	// Eviction waits for the next checkpoint, or it might drop what has just been read.
	noEviction := func() (excess int) { return 0 }
	p.loader = newLoader(&p.tasks, p.replica, noEviction, func(ledger.Key) {
		if p.loader.idle() {
			ready()
		}
	})
}

// wantStoredTasks passes over the tasks that are created on the way, which no store has yet.
func (p *Partition) wantStoredTasks(why purpose, created map[ledger.Key]bool) {
	for _, c := range p.decoded.Changes {
		task := changeKey(c)
		switch {
		case c.Offset == 0:
			created[task] = true
		case !created[task] && p.tasks.find(task) == nil:
			p.loader.want(task, why)
		}
	}
}
