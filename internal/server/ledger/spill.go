package ledger

import (
	"cmp"
	"slices"
)

// A spill is a summary and the records that go with it. It writes what has changed since the last,
// so its cost does not grow with the task's live work.
type spill struct {
	extent
	changes // What it wrote, and so may leave memory.
	marks   []byte
	effects int // How many of the resident ones it wrote.
}

// changes are the steps and claims that have changed, or become resident, since the last spill.
type changes struct {
	steps  []*step
	claims []*claim
}

// spillState is what a resident step or claim knows of its place in the store.
type spillState struct {
	queued     bool // It is among the archive's changes.
	storedLive bool // The store has it among the records that are loaded with the task.
}

// queueStep has a resident step looked at by the next spill. The first spill looks at all.
func (t *Task) queueStep(s *step) {
	if t.archive != nil && !s.queued {
		s.queued = true
		t.archive.steps = append(t.archive.steps, s)
	}
}

func (t *Task) queueClaim(c *claim) {
	if t.archive != nil && !c.queued {
		c.queued = true
		t.archive.claims = append(t.archive.claims, c)
	}
}

// stepChanged must follow each change to a step, or the step would leave memory without it.
func (t *Task) stepChanged(s *step, at offset) {
	s.last = at
	t.queueStep(s)
}

// takeChanges empties the queues.
func (a *archive) takeChanges() changes {
	taken := a.changes
	const usualChanges = 1024
	a.steps = make([]*step, 0, min(len(taken.steps), usualChanges))
	a.claims = make([]*claim, 0, min(len(taken.claims), usualChanges))
	for _, s := range taken.steps {
		s.queued = false
	}
	for _, c := range taken.claims {
		c.queued = false
	}
	return taken
}

// effectsPerPage bounds what a read of a few effects has to decode.
const effectsPerPage = 1024

// A spiller writes one spill.
type spiller struct {
	*Task
	w     Writer
	since offset // The end of the last summary.
	next  *spill
	marks []mark
	out   codec // Of put, which would otherwise allocate one for each record.
}

func (t *Task) spill(w Writer) {
	if t.archive == nil {
		t.startArchive()
	}
	next := &spill{extent: t.archive.extent, changes: t.archive.takeChanges(), effects: len(t.effects)}
	next.end, next.size = t.history.end, 0
	x := spiller{Task: t, w: w, since: t.archive.end, next: next}
	for _, s := range next.steps {
		x.writeStep(s)
	}
	for _, c := range next.claims {
		x.writeClaim(c)
	}
	x.writeNodes()
	x.writeEffects()
	next.marks = encodeMarks(x.marks)
	if len(x.marks) > 0 {
		w.Put(t.numberedKey(familyMarks, uint64(next.end)), next.marks)
	}
	s := summary{extent: next.extent, totals: t.totals}
	next.size += x.put(t.familyKey(familySummary), s.code)
	t.archive.next, t.facts = next, 0
}

// startArchive queues all that there is, in an order that does not depend on a map's.
func (t *Task) startArchive() {
	t.restoreFinished()
	t.archive = newArchive()
	for _, s := range slices.SortedFunc(t.steps.values(), func(a, b *step) int { return cmp.Compare(a.name, b.name) }) {
		t.queueStep(s)
	}
	for _, c := range slices.SortedFunc(t.claims.values(), byAge) {
		t.queueClaim(c)
	}
}

// put returns the size of the record.
func (x *spiller) put(key []byte, code func(*codec)) int {
	x.out = x.env.encoder()
	code(&x.out)
	x.w.Put(key, x.env.encoded(x.out))
	return len(x.out.buf)
}

func (x *spiller) writeStep(s *step) {
	changed, stays := s.last != 0 && s.last >= x.since, x.staysResident(s)
	switch {
	case !changed && stays == s.storedLive:
	case stays:
		x.writeResidentStep(s)
	default:
		x.put(x.stepKey(familyStep, s.name), s.code)
		x.marks = append(x.marks, stepMark(s.name))
		if s.storedLive {
			x.w.Delete(x.stepKey(familyResidentStep, s.name))
			x.writePages(s, 0)
		}
	}
	s.storedLive = stays
}

func (x *spiller) writeResidentStep(s *step) {
	record := residentStep{step: *s}
	if s.big != nil || len(s.claims) > x.env.tuning().claimsPerPage() {
		record.pageSize = x.makeBig(s).pageSize
		record.pages = len(s.claims) / record.pageSize
		record.claims = s.claims[record.pages*record.pageSize:]
		x.writePages(s, record.pages)
	}
	// A step with many decisions or links is written whole, so it delays the next summary as a big one would.
	x.next.size = max(x.next.size, x.put(x.stepKey(familyResidentStep, s.name), record.code))
}

// writePages leaves the store with so many pages of a step's claims.
func (x *spiller) writePages(s *step, pages int) {
	big := s.big
	if big == nil {
		return
	}
	for n := pages; n < len(big.stored); n++ {
		x.w.Delete(x.pageKey(s.name, n))
	}
	big.stored = append(big.stored, make([]bool, max(pages-len(big.stored), 0))...)[:pages]
	for n, stored := range big.stored {
		if !stored {
			page := s.claims[n*big.pageSize:][:big.pageSize]
			x.put(x.pageKey(s.name, n), func(c *codec) { codeStepClaims(c, &page) })
			big.stored[n] = true
		}
	}
}

func (x *spiller) writeClaim(c *claim) {
	latestFact := func(out *codec) { number(out, &c.last) }
	if c.active() {
		x.put(x.numberedKey(familyActive, uint64(c.at)), latestFact)
		c.storedLive = true
		return
	}
	if c.storedLive {
		x.w.Delete(x.numberedKey(familyActive, uint64(c.at)))
		c.storedLive = false
	}
	x.put(x.claimKey(c.token), latestFact)
	if c.step.runs(c.epoch) {
		x.marks = append(x.marks, tokenMark(c.token))
	}
	for _, e := range c.entries(make([]slotEntry, 0, 2)) {
		if c.state == committed {
			x.put(x.slotKey(e), func(out *codec) { codeLength(out, c.length()) })
			x.marks = append(x.marks, markOf(e.bucket))
			x.next.horizon[c.class()] = max(x.next.horizon[c.class()], c.to)
		} else if c.commitSeq != 0 && c.at < x.since {
			x.w.Delete(x.slotKey(e))
		}
	}
}

func (x *spiller) writeNodes() {
	for _, at := range x.graph.takeChanges() {
		x.put(x.numberedKey(familyNode, uint64(at)), x.graph.at(at).code)
	}
}

func (x *spiller) writeEffects() {
	seq := x.lastEffect - uint64(len(x.effects))
	for page := range slices.Chunk(x.effects, effectsPerPage) {
		seq += uint64(len(page))
		x.put(x.numberedKey(familyEffects, seq), func(out *codec) { codeOffsets(out, &page) })
	}
}

// evict drops what a spill has put in the archive, unless that has changed again.
func (t *Task) evict(written changes) {
	settled := slices.DeleteFunc(written.claims, func(c *claim) bool { return c.active() || c.queued })
	for _, c := range settled {
		t.evictClaim(c)
	}
	t.unindexSlots(settled)
	for _, s := range written.steps {
		t.evictIfUnused(s)
	}
	t.steps.shrink()
	t.claims.shrink()
}

func (t *Task) evictClaim(c *claim) {
	t.claims.remove(c.token)
	if e := c.step.entry(c.at); e != nil {
		e.resident = nil
	}
	t.unlinkClaim(c)
	t.evictIfUnused(c.step)
	if c.canceller != nil {
		t.evictIfUnused(c.canceller)
	}
}

// unindexSlots takes evicted claims out of the index. Usually that is nearly all of them, and it
// is quicker to index the rest anew.
func (t *Task) unindexSlots(evicted []*claim) {
	claims, sign := slices.Values(evicted), -1
	if t.claims.len() < len(evicted) {
		t.slots = slotIndex{}
		claims, sign = t.claims.values(), +1
	}
	for c := range claims {
		if c.state.holds() {
			t.slots.track(c, sign)
		}
	}
}

// unlinkClaim is for a claim that has stopped being resident.
func (t *Task) unlinkClaim(c *claim) {
	t.weight -= claimWeight
	c.step.referrers--
	if c.canceller != nil {
		c.canceller.referrers--
	}
}

func (t *Task) evictIfUnused(s *step) {
	t.env.visits++
	inUse := s.referrers > 0 || s.queued || s.storedLive || t.staysResident(s)
	if !inUse && t.steps.remove(s.name) {
		t.weight -= s.weight()
	}
}
