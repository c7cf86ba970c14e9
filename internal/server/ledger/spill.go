package ledger

import (
	"cmp"
	"slices"

	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/taskstore"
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
func (t *taskState) queueStep(s *step) {
	if t.archive != nil && !s.queued {
		s.queued = true
		t.archive.steps = append(t.archive.steps, s)
	}
}

func (t folder) queueClaim(c *claim) {
	if t.archive != nil && !c.queued {
		c.queued = true
		t.archive.claims = append(t.archive.claims, c)
	}
}

// stepChanged must follow each change to a step, or the step would leave memory without it.
func (t folder) stepChanged(s *step, at offset) {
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
	archivist
	w     Writer
	since offset // The end of the last summary.
	next  *spill
	marks []taskstore.Mark
	out   codec // Of put, which would otherwise allocate one for each record.
}

func (t archivist) spill(w Writer) {
	if t.staleArchive {
		taskstore.EraseArchive(w, t.key)
		t.staleArchive = false
	}
	if t.archive == nil {
		t.startArchive()
	}
	next := &spill{extent: t.archive.extent, changes: t.archive.takeChanges(), effects: len(t.effects)}
	next.end, next.size = t.history.End(), 0
	x := spiller{archivist: t, w: w, since: t.archive.end, next: next}
	for _, s := range next.steps {
		x.writeStep(s)
	}
	for _, c := range next.claims {
		x.writeClaim(c)
	}
	x.writeNodes()
	x.writeChanges()
	x.writeEffects()
	next.marks = taskstore.EncodeMarks(x.marks)
	if len(x.marks) > 0 {
		w.Put(t.key.NumberedKey(taskstore.FamilyMarks, uint64(next.end)), next.marks)
	}
	s := summary{extent: next.extent, totals: t.totals}
	if t.archive.keepsWrittenOff {
		s.keepsWrittenOff = 1
	}
	next.size += x.put(t.key.FamilyKey(taskstore.FamilySummary), s.code)
	t.archive.next, t.facts = next, 0
}

// startArchive queues all that there is, in an order that does not depend on a map's.
func (t archivist) startArchive() {
	t.restoreFinished()
	t.archive = newArchive()
	for _, s := range slices.SortedFunc(t.steps.Values(), func(a, b *step) int { return cmp.Compare(a.name, b.name) }) {
		t.queueStep(s)
	}
	for _, c := range slices.SortedFunc(t.claims.Values(), byAge) {
		t.queueClaim(c)
	}
}

// put returns the size of the record.
func (x *spiller) put(key []byte, code func(*codec)) int {
	x.out = x.env.encoder()
	code(&x.out)
	x.w.Put(key, x.env.encoded(x.out))
	return len(x.out.Buf)
}

func (x *spiller) writeStep(s *step) {
	changed, stays := s.last != 0 && s.last >= x.since, x.staysResident(s)
	switch {
	case !changed && stays == s.storedLive:
	case stays:
		x.writeResidentStep(s)
	default:
		x.put(x.key.StepKey(taskstore.FamilyStep, s.name), s.codeRecord)
		x.marks = append(x.marks, taskstore.StepMark(s.name))
		if s.storedLive {
			x.w.Delete(x.key.StepKey(taskstore.FamilyResidentStep, s.name))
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
	x.next.size = max(x.next.size, x.put(x.key.StepKey(taskstore.FamilyResidentStep, s.name), record.code))
}

// writePages leaves the store with so many pages of a step's claims.
func (x *spiller) writePages(s *step, pages int) {
	big := s.big
	if big == nil {
		return
	}
	for n := pages; n < len(big.stored); n++ {
		x.w.Delete(x.key.PageKey(s.name, n))
	}
	big.stored = append(big.stored, make([]bool, max(pages-len(big.stored), 0))...)[:pages]
	for n, stored := range big.stored {
		if !stored {
			page := s.claims[n*big.pageSize:][:big.pageSize]
			x.put(x.key.PageKey(s.name, n), func(c *codec) { codeStepClaims(c, &page) })
			big.stored[n] = true
		}
	}
}

func (x *spiller) writeClaim(c *claim) {
	latestFact := func(out *codec) { history.Number(out, &c.last) }
	if c.staysInMemory() {
		x.put(x.key.NumberedKey(taskstore.FamilyActive, uint64(c.at)), latestFact)
		c.storedLive = true
		return
	}
	if c.storedLive {
		x.w.Delete(x.key.NumberedKey(taskstore.FamilyActive, uint64(c.at)))
		c.storedLive = false
	}
	x.put(x.key.ClaimKey(c.token), latestFact)
	if c.step.runs(c.epoch) {
		x.marks = append(x.marks, taskstore.TokenMark(c.token))
	}
	for _, e := range c.entries(make([]slotEntry, 0, 2)) {
		if c.state == committed {
			x.put(x.key.SlotKey(e.bucket, e.from, e.at), func(out *codec) { taskstore.CodeLength(out, c.length()) })
			x.marks = append(x.marks, taskstore.MarkOf(e.bucket))
			x.next.horizon[c.class()] = max(x.next.horizon[c.class()], c.to)
		} else if c.commitSeq != 0 && c.at < x.since {
			x.w.Delete(x.key.SlotKey(e.bucket, e.from, e.at))
		}
	}
}

func (x *spiller) writeNodes() {
	for _, at := range x.graph.takeChanges() {
		x.put(x.key.NumberedKey(taskstore.FamilyNode, uint64(at)), x.graph.at(at).code)
	}
}

func (x *spiller) writeEffects() {
	seq := x.lastEffect - uint64(len(x.effects))
	for page := range slices.Chunk(x.effects, effectsPerPage) {
		seq += uint64(len(page))
		x.put(x.key.NumberedKey(taskstore.FamilyEffects, seq), func(out *codec) { codeOffsets(out, &page) })
	}
}

// A spill may be of tens of thousands of steps and claims, and to drop them all at once would stall the node. So
// Saved drops a few milliseconds' worth, and each later command or fact drops more than it can have added.
const evictedAtSave, evictedPerFact = 1024, 4

// evictSome drops what spills have put in the archive, unless that has changed again. No call may be under way.
func (t archivist) evictSome(limit int) {
	a := t.archive
	if a == nil || a.next != nil { // What the next spill has written looks unchanged, but cannot be read yet.
		return
	}
	if len(a.written.claims)+len(a.written.steps) == 0 {
		return
	}
	var evicted []*claim
	for _, c := range cut(&a.written.claims, limit) {
		if !c.staysInMemory() && !c.queued && t.claims.Get(c.token) == c {
			t.evictClaim(c)
			evicted = append(evicted, c)
		}
	}
	t.unindexSlots(evicted)
	for _, s := range cut(&a.written.steps, limit) {
		t.evictIfUnused(s)
	}
	t.steps.Shrink()
	t.claims.Shrink()
}

// cut moves the first items of a list to a new one, so that the list does not keep them in memory.
func cut[T any](list *[]T, limit int) []T {
	n := min(len(*list), limit)
	first := slices.Clone((*list)[:n])
	clear((*list)[:n])
	*list = (*list)[n:]
	return first
}

func (t archivist) evictClaim(c *claim) {
	t.claims.Remove(c.token)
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
func (t archivist) unindexSlots(evicted []*claim) {
	claims, sign := slices.Values(evicted), -1
	if t.claims.Len() < len(evicted) {
		t.slots = slotIndex{}
		claims, sign = t.claims.Values(), +1
	}
	for c := range claims {
		if c.holdsSlot() {
			t.slots.track(c, sign)
		}
	}
}

// unlinkClaim is for a claim that has stopped being resident.
func (t folder) unlinkClaim(c *claim) {
	t.weight -= claimWeight
	c.step.referrers--
	if c.canceller != nil {
		c.canceller.referrers--
	}
}

func (t archivist) evictIfUnused(s *step) {
	t.env.visits++
	inUse := s.referrers > 0 || s.queued || s.storedLive || t.staysResident(s)
	if !inUse && t.steps.Get(s.name) == s { // A copy may have taken its place.
		t.steps.Remove(s.name)
		t.weight -= s.weight()
	}
}
