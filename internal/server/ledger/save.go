package ledger

import (
	"bytes"
	"slices"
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
	t.shelve()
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
	t.totals, t.archive, t.history.end, t.attempts = s.totals, &archive{extent: s.extent}, s.end, len(s.live)
	for _, step := range s.live {
		t.indexLiveStep(t.keepStep(step))
	}
	for _, last := range s.active {
		t.keepClaim(t.claimAsOf(last))
	}
}

// summarized returns the end of the last summary that the store is known to show.
func (t *Task) summarized() offset {
	if t.archive == nil {
		return 0
	}
	return t.archive.end
}

// Save writes all that changed since the last Save. Every key starts with 'T' or 'u'. Saved must
// be called before the next Save.
func (t *Task) Save(w Writer) {
	if t.Purging() {
		t.saveTombstone(w)
	}
	t.saveUpkeep(w)
	if t.history.saved == t.history.end {
		return
	}
	t.saveHistory(w)
	if t.summaryDue() {
		t.spill(w)
	}
}

// Saved says that the store now shows the last Save, so that memory may be dropped. Until
// then, the task does not depend on whether it does.
func (t *Task) Saved() {
	if a := t.archive; a != nil && a.next != nil {
		if a.filter.room > 0 {
			a.filter.add(a.next.marks)
		}
		t.effects = slices.Clone(t.effects[a.next.effects:])
		a.extent, a.next = a.next.extent, nil
		t.evict()
	}
	t.trimHistory()
}

func (t *Task) summaryDue() bool {
	tuning := t.env.tuning()
	facts, size := tuning.FirstSummaryFacts, 0
	if t.archive != nil {
		facts, size = tuning.NextSummaryFacts, t.archive.size
	}
	grown := int(t.history.end - t.summarized())
	return (t.facts >= facts || grown >= tuning.SummaryBytes) && grown >= size*tuning.SummaryRatio
}

// A spill is a summary and the additions to the archive that go with it.
type spill struct {
	extent
	marks   []byte
	effects int // How many of the resident ones it wrote.
}

// effectsPerPage bounds what a read of a few effects has to decode.
const effectsPerPage = 1024

// spill archives what has changed since the last summary, unless the new summary holds it.
func (t *Task) spill(w Writer) {
	if t.archive == nil {
		t.clearShelf()
		t.archive = newArchive()
	}
	since := t.archive.end
	next := &spill{extent: t.archive.extent, effects: len(t.effects)}
	put := func(key []byte, code func(*codec)) int {
		c := t.env.encoder()
		code(&c)
		w.Put(key, t.env.encoded(c))
		return len(c.buf)
	}
	var marks []mark
	for _, s := range t.stepsWhere(func(s *step) bool { return !s.live() && s.last != 0 && s.last >= since }) {
		put(t.stepKey(s.name), s.code)
		marks = append(marks, stepMark(s.name))
	}
	for _, c := range slices.SortedFunc(t.claims.values(), byAge) {
		if c.active() {
			continue
		}
		put(t.claimKey(c.token), func(out *codec) { number(out, &c.last) })
		if c.step.runs(c.epoch) {
			marks = append(marks, tokenMark(c.token))
		}
		for _, e := range c.entries(make([]slotEntry, 0, 2)) {
			if c.state == committed {
				put(t.slotKey(e), func(out *codec) { codeLength(out, c.length()) })
				marks = append(marks, markOf(e.bucket))
				next.horizon[c.class()] = max(next.horizon[c.class()], c.to)
			} else if c.commitSeq != 0 && c.at < since {
				w.Delete(t.slotKey(e))
			}
		}
	}
	seq := t.lastEffect - uint64(len(t.effects))
	for page := range slices.Chunk(t.effects, effectsPerPage) {
		seq += uint64(len(page))
		put(t.numberedKey(familyEffects, seq), func(out *codec) { codeOffsets(out, &page) })
	}
	next.end, next.marks = t.history.end, encodeMarks(marks)
	if len(marks) > 0 {
		w.Put(t.numberedKey(familyMarks, uint64(next.end)), next.marks)
	}
	s := t.summarize()
	s.extent = next.extent
	next.size = put(t.familyKey(familySummary), s.code)
	t.archive.next, t.facts = next, 0
}

// evict drops what the archive now holds. It builds the tables anew, since they never shrink.
// The order in which it does so shows in no answer.
func (t *Task) evict() {
	steps, claims, end := t.steps, t.claims, t.archive.end
	t.residents = residents{}
	for s := range steps.values() {
		s.pending, s.unresolved = 0, 0
		if s.live() || s.last >= end {
			t.keepStep(s)
		}
	}
	for c := range claims.values() {
		if c.active() || c.last >= end {
			t.keepStep(c.step)
			if c.canceller != nil {
				t.keepStep(c.canceller)
			}
			t.keepClaim(c)
		} else if e := c.step.entry(c.at); e != nil {
			e.resident = nil
		}
	}
}
