package ledger

import (
	"bytes"

	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/taskstore"
)

// Open returns a task as the store has it.
func Open(env *Env, key Key) *Task {
	t := New(env, key)
	t.Load()
	return t
}

// LoadFrom is Load for another goroutine than the Env's, which must leave the task alone meanwhile.
// Of the Env it reads only the tuning. store must show the task as of one Save throughout.
func (t *Task) LoadFrom(store Store) {
	first := t.firstChunk(store)
	if first == nil {
		return
	}
	shared := t.env
	t.env = &Env{Store: store, Tuning: shared.Tuning}
	defer func() {
		if !t.rests() {
			t.env.awake.remove(t)
		}
		t.env, t.id = shared, 0
	}()
	t.archivist().loadAfter(first)
	if !t.rests() && t.summarized() > 0 {
		t.archivist().buildWhatIsNotStored()
	}
}

// buildWhatIsNotStored does for a big task what its first commands would otherwise do on the loop.
func (t archivist) buildWhatIsNotStored() {
	t.buildFilter()
	t.recoverWrittenOff()
	t.lastOvertaker()
	if t.changeLog != nil {
		for s := range t.live.Values() {
			t.notice(s)
		}
	}
}

// Load reads a new task from the store: its summary, if it has one, and the facts after that. An
// unknown task stays empty, and costs one Get.
func (t *Task) Load() {
	if first := t.firstChunk(t.env.Store); first != nil {
		t.archivist().loadAfter(first)
	}
}

// firstChunk is nil for an unknown task.
func (t *factLog) firstChunk(store Store) []byte { return store.Get(taskstore.ChunkKey(t.key, 0)) }

func (t archivist) loadAfter(first []byte) {
	env, h := t.env, &t.history
	t.enter()
	defer t.leave()
	defer func() { t.upkeepMs = t.nextUpkeepMs() }()
	if bytes.HasPrefix(first, []byte{taskstore.TombstoneTag}) {
		t.restoreTombstone(first)
		return
	}
	if record := env.Store.Get(t.key.FamilyKey(taskstore.FamilySummary)); record != nil {
		t.restore(record, first)
	} else {
		h.AddSaved(first)
	}
	// A scan would read a block of every table, where Bloom filters lead a Get to the right one.
	for {
		chunk := env.Store.Get(taskstore.ChunkKey(t.key, uint64(h.End())))
		if len(chunk) == 0 {
			break
		}
		h.AddSaved(chunk)
	}
	t.refoldFrom(t.summarized())
	t.trimHistory()
}

func (t archivist) restore(record, firstChunk []byte) {
	var s summary
	c := history.Decoder(record)
	s.code(&c)
	var born fact
	c = history.Decoder(firstChunk)
	born.code(&c)
	s.size, s.version = len(record), uint8(born.number)
	t.totals, t.archive = s.totals, &archive{extent: s.extent, keepsWrittenOff: s.keepsWrittenOff == 1}
	t.history.SkipTo(s.end)
	t.copyNames() // Or the budgets would keep the whole record in memory.
	vacated := t.loadNodes()
	t.loadChanges()
	for _, step := range t.loadResidentSteps() {
		t.restoreStep(step)
	}
	for _, last := range t.loadActiveClaims() {
		c := t.claimAsOf(last)
		c.storedLive = true
		t.keepClaim(c)
	}
	t.archive.takeChanges() // The store has all these as they are.

	// A summary of format 1 holds them itself. They are queued, so the next spill gives each its record.
	for _, step := range s.live {
		t.restoreStep(step)
	}
	for _, last := range s.active {
		t.keepClaim(t.claimAsOf(last))
	}
	for _, at := range vacated {
		t.trackVacancy(t.claimAt(at), +1)
	}
}

func (t archivist) restoreStep(s *step) {
	t.keepStep(s)
	if s.live() {
		t.live.Add(s.began, s)
	}
}

func (t archivist) loadNodes() (vacated []offset) {
	g := t.graph
	if g == nil {
		return nil
	}
	taskstore.ScanFamily(t.env.Store, t.key, taskstore.FamilyNode, func(key []byte, c *codec) {
		at := offset(taskstore.KeyNumber(key))
		n := g.edit(at)
		n.code(c)
		g.trackWants(at, +1)
		g.trackUnowned(at, +1)
		g.loadLineage(at)
		g.trackAmender(at)
		if n.vacated {
			vacated = append(vacated, at)
		}
		for _, base := range n.needs {
			g.addDependent(base, at)
		}
	})
	g.takeChanges() // The store has them as they are.
	return vacated
}

func (t archivist) loadResidentSteps() (steps []*step) {
	var records []*residentStep
	taskstore.ScanFamily(t.env.Store, t.key, taskstore.FamilyResidentStep, func(name []byte, c *codec) {
		r := &residentStep{step: step{name: string(name)}}
		r.code(c)
		records = append(records, r)
	})
	for _, r := range records {
		r.storedLive = true
		if r.pageSize > 0 {
			t.loadPages(r)
		}
		steps = append(steps, &r.step)
	}
	return steps
}

// loadPages puts them before the claims of the step's own record.
func (t archivist) loadPages(r *residentStep) {
	r.big = &bigStep{pageSize: r.pageSize}
	var claims []stepClaim
	for n := range r.pages {
		var page []stepClaim
		c := history.Decoder(t.env.Store.Get(t.key.PageKey(r.name, n)))
		codeStepClaims(&c, &page)
		claims, r.big.stored = append(claims, page...), append(r.big.stored, true)
	}
	r.claims = append(claims, r.claims...)
	r.countOwed()
}

// loadActiveClaims returns the latest fact of each, in the order of their grants.
func (t archivist) loadActiveClaims() (facts []offset) {
	taskstore.ScanFamily(t.env.Store, t.key, taskstore.FamilyActive, func(_ []byte, c *codec) {
		var last offset
		history.Number(c, &last)
		facts = append(facts, last)
	})
	return facts
}
