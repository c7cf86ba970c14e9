package ledger

import "bytes"

// Open returns a task as the store has it.
func Open(env *Env, key Key) *Task {
	t := New(env, key)
	t.Load()
	return t
}

// LoadFrom is Load for another goroutine than the Env's, which must leave the task alone meanwhile.
// Of the Env it reads only the tuning. store must show the task as of one Save throughout.
func (t *Task) LoadFrom(store Store) {
	shared := t.env
	t.env = &Env{Store: store, Tuning: shared.Tuning}
	defer func() { t.env = shared }()
	t.Load()
	if t.summarized() > 0 {
		t.buildFilter() // Or the first command would.
	}
}

// Load reads a new task from the store: its summary, if it has one, and the facts after that. An
// unknown task stays empty, and costs one Get.
func (t *Task) Load() {
	env := t.env
	h := &t.history
	defer h.release()
	first := env.Store.Get(t.numberedKey(familyChunk, 0))
	if first == nil {
		return
	}
	defer func() { t.upkeepMs = t.nextUpkeepMs() }()
	if bytes.HasPrefix(first, []byte{tombstoneTag}) {
		t.restoreTombstone(first)
		return
	}
	if record := env.Store.Get(t.familyKey(familySummary)); record != nil {
		t.restore(record, first)
	} else {
		h.add(block{0, first})
	}
	// A scan would read a block of every table, where Bloom filters lead a Get to the right one.
	for {
		chunk := env.Store.Get(t.numberedKey(familyChunk, uint64(h.end)))
		if len(chunk) == 0 {
			break
		}
		h.add(block{h.end, chunk})
	}
	for at := t.summarized(); at < h.end; {
		var f fact
		at = t.read(at, &f)
		t.refold(&f, nil)
	}
	h.saved = h.end
	t.packFinished()
	t.trimHistory()
}

func (t *Task) restore(record, firstChunk []byte) {
	var s summary
	c := decoder(record)
	s.code(&c)
	var born fact
	c = decoder(firstChunk)
	born.code(&c)
	s.size, s.version = len(record), uint8(born.number)
	t.totals, t.archive, t.history.end = s.totals, &archive{extent: s.extent}, s.end
	vacated := t.loadNodes()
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

func (t *Task) restoreStep(s *step) {
	t.keepStep(s)
	if s.live() {
		t.live.add(s.began, s)
	}
}

// scanFamily visits the task's records of a family, with what their keys have after it.
func (t *Task) scanFamily(f family, visit func(rest []byte, value *codec)) {
	prefix := t.familyKey(f)
	t.env.Store.Scan(prefix, t.familyKey(f+1), func(key, value []byte) bool {
		c := decoder(value)
		visit(key[len(prefix):], &c)
		return true
	})
}

func (t *Task) loadNodes() (vacated []offset) {
	g := t.graph
	if g == nil {
		return nil
	}
	t.scanFamily(familyNode, func(key []byte, c *codec) {
		at := offset(keyNumber(key))
		n := g.edit(at)
		n.code(c)
		if n.vacated {
			vacated = append(vacated, at)
		}
		for _, base := range n.needs {
			g.edit(base).dependents = append(g.at(base).dependents, at)
		}
	})
	g.takeChanges() // The store has them as they are.
	return vacated
}

func (t *Task) loadResidentSteps() (steps []*step) {
	var records []*residentStep
	t.scanFamily(familyResidentStep, func(name []byte, c *codec) {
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
func (t *Task) loadPages(r *residentStep) {
	r.big = &bigStep{pageSize: r.pageSize}
	var claims []stepClaim
	for n := range r.pages {
		var page []stepClaim
		c := decoder(t.env.Store.Get(t.pageKey(r.name, n)))
		codeStepClaims(&c, &page)
		claims, r.big.stored = append(claims, page...), append(r.big.stored, true)
	}
	r.claims = append(claims, r.claims...)
	r.countOwed()
}

// loadActiveClaims returns the latest fact of each, in the order of their grants.
func (t *Task) loadActiveClaims() (facts []offset) {
	t.scanFamily(familyActive, func(_ []byte, c *codec) {
		var last offset
		number(c, &last)
		facts = append(facts, last)
	})
	return facts
}
