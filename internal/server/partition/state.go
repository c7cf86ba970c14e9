package partition

import (
	"time"

	"intentledger/internal/server/facts"
	"intentledger/internal/server/feed"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/tasks"
)

// This file joins package tasks to the replica's checkpoints and jobs.

// Load implements replica.Machine.
func (p *Partition) Load() { p.reload(p.tasks.Load) }

// Forget implements replica.Machine.
func (p *Partition) Forget() { p.reload(p.tasks.Forget) }

func (p *Partition) reload(dropTasks func()) {
	p.format1 = nil
	p.loadOwnRecords()
	p.accounts.Forget(p.tasks.Env.Store)
	p.loggedProviders = loggedProviders{}
	p.feeds = feed.Feeds{}
	p.closeLoader()
	dropTasks()
	p.loader = p.tasks.NewLiveLoader(loadHost{p.replica}, p.host.Logger())
	p.replica.Start(replica.JobLoad, p.loadStep)
}

// loadOwnRecords takes the hold and the time served in one read, since their keys are neighbours.
func (p *Partition) loadOwnRecords() {
	records, last := map[string][]byte{}, servedKey(p.replica.Group())
	p.tasks.Env.Store.Scan(holdKey, storage.OneKey(last).Hi, func(key, value []byte) bool {
		records[string(key)] = append([]byte{}, value...) // An empty record is not a missing one.
		return true
	})
	p.loadHold(records[string(holdKey)])
	p.loadServed(records[string(last)])
}

func (p *Partition) loadStep() (done bool) {
	if p.logged == nil {
		p.loadProviders()
	}
	done = p.tasks.LoadStep(p.loader)
	p.evict()
	if done {
		p.closeLoader()
	}
	return done
}

func (p *Partition) closeLoader() {
	if p.loader != nil {
		p.loader.Close()
		p.loader = nil
	}
}

// Save implements replica.Machine.
func (p *Partition) Save(b *storage.Batch) { p.SavePart(b, 0) }

// SavePart implements replica.PartialSaver. The hold, the time served and the providers may be ahead of the mark,
// since a fold that passes through their earlier values ends at the same ones.
func (p *Partition) SavePart(b *storage.Batch, n int) (left int) {
	p.feeds.Save(b)
	p.saveHold(b)
	p.saveServed(b)
	p.saveProviders(b)
	p.accounts.Save(b)
	p.replica.Start(replica.JobSave, p.tasks.SaveStep)
	return p.tasks.BeginSave(b, n)
}

// Saved implements replica.Machine.
func (p *Partition) Saved() {
	p.feeds.Saved()
	p.tasks.Saved()
	p.accounts.Saved()
	p.evict()
}

// evict lets idle tasks have the memory that busy ones had lately. Under overload many tasks wait
// between two steps, and reading one back costs every replica more than several effects do.
// It returns how many bytes the idle tasks may take.
func (p *Partition) evict() (limit int) {
	limit = p.host.IdleBytes(p.tasks.FewerBusy(p.host.Now()))
	p.tasks.Evict(limit, p.inDemand)
	return limit
}

func (p *Partition) inDemand(task ledger.Key) bool {
	return p.lead != nil && (p.replica.Awaits(task) || p.waiters.has(task))
}

// Digest summarizes a task, for comparing replicas.
func (p *Partition) Digest(task ledger.Key) uint64 { return p.tasks.Digest(task) }

// logChange adds to the entry what a task has gained since its history ended at before.
func (p *Partition) logChange(j *judgement, e *tasks.Entry, before uint64, changed bool) {
	if !changed {
		return
	}
	p.tasks.Changed(e)
	if e.Task.SaveIsDue() {
		p.replica.CheckpointSoon()
	}
	if e.Uncommitted == 0 {
		e.CommittedEnd = before
	}
	e.Uncommitted++
	key := e.Task.Key()
	p.waiters.changed(key) // A request that this frees can then share its sync.
	change := facts.Change{Namespace: key.Namespace, Task: key.Name, Offset: before, Facts: e.Task.Export(before)}
	// Followers must fold a change that voids a claim, so as to note the time.
	if voided := p.voids.takeNews(); !voided {
		change.Listing = e.Listing()
	}
	j.entry.Changes = append(j.entry.Changes, change)
	j.changed = append(j.changed, changedTask{e, e.Task.End()})
}

// cacheOwner implements tasks.Owner.
type cacheOwner struct{ *Partition }

func (o cacheOwner) Now() time.Duration { return o.host.Now() }
func (o cacheOwner) Leads() bool        { return o.lead != nil }
func (o cacheOwner) MemoryShort() bool  { return o.host.MemoryShort() }
func (o cacheOwner) NameBytes() int     { return o.replica.FilterBytes() }

func (o cacheOwner) ReadStore(read func(*storage.GroupState), done func()) {
	o.replica.ReadStore(read, done)
}

// loadHost implements tasks.Host.
type loadHost struct{ *replica.Replica }

func (h loadHost) AtEndOfPass(do func()) {
	h.Start(replica.JobFetch, func() (done bool) {
		do()
		return true
	})
}
