package ledger

import (
	"math"
	"strings"

	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/taskstore"
)

// An archive is what a big task knows in memory of its indexes in the store, which is enough
// to keep a new step or a new slot from costing a read.
type archive struct {
	extent
	changes
	filter  taskstore.Filter
	next    *spill  // Written by Save, and not yet known to be readable.
	written changes // Readable, and not yet dropped from memory.
	// keepsWrittenOff says that every claim for which staysInMemory holds is resident. See recoverWrittenOff.
	keepsWrittenOff bool
}

// An extent describes the archive as of one summary.
type extent struct {
	end  offset // Of the history that the summary covers. 0 before the first.
	size int    // Of what it wrote whole, and the next may have to write again.
	// For each span class, a point that no archived span reaches past. Calendars mostly fill
	// forwards, and the filter cannot tell a calendar's free nights from its taken ones.
	horizon [spanClasses]int64
}

func newArchive() *archive {
	a := &archive{keepsWrittenOff: true}
	for class := range a.horizon {
		a.horizon[class] = math.MinInt64
	}
	return a
}

// findStep returns nil if the step has never begun.
func (t *taskState) findStep(name string) *step {
	if s := t.steps.Get(name); s != nil {
		return s
	}
	if t.archive == nil || !t.mayHave(taskstore.StepMark(name)) {
		return t.finishedStep(name)
	}
	record := t.get(t.key.StepKey(taskstore.FamilyStep, name))
	if record == nil {
		return nil
	}
	s, c := new(step).init(strings.Clone(name)), history.Decoder(record)
	s.codeRecord(&c)
	if t.staysResident(s) { // Format 1 archived big steps too.
		t.keepStep(s)
	}
	return s
}

// get reads a record of the archive.
func (t *factLog) get(key []byte) []byte {
	t.env.chunks.Reads++
	return t.env.Store.Get(key)
}

// mayHave is false only if the archive has nothing with that mark. The filter is built when
// it is first needed, and again when it is full.
func (t *taskState) mayHave(m taskstore.Mark) bool {
	a := t.archive
	if a == nil || a.end == 0 {
		return false
	}
	if a.filter.Full() {
		t.buildFilter()
	}
	return a.filter.MayHave(m)
}

func (t *taskState) buildFilter() {
	t.archive.filter = taskstore.ReadFilter(t.env.Store, t.key, t.archive.end)
}

func (t *taskState) mustFindStep(name string) *step {
	s := t.findStep(name)
	if s == nil {
		panic(history.Corrupt("a step is missing"))
	}
	return s
}

// stepOf returns the step of an attempt.
func (t *taskState) stepOf(attempt offset) *step {
	if s := t.live.Get(attempt); s != nil {
		return s
	}
	var began fact
	t.readKind(attempt, factBegan, &began)
	return t.mustFindStep(began.name)
}

// findClaim returns nil if the token is unknown.
func (t *taskState) findClaim(k token) *claim {
	if c := t.claims.Get(k); c != nil {
		return c
	}
	if t.history.Whole() && t.archive == nil {
		return t.finishedClaim(k)
	}
	return t.recallClaim(k)
}

// readClaim is findClaim for one that is not resident.
func (t *taskState) readClaim(k token) *claim {
	if t.summarized() == 0 {
		return t.finishedClaim(k)
	}
	record := t.get(t.key.ClaimKey(k))
	if record == nil {
		return nil
	}
	var last offset
	c := history.Decoder(record)
	history.Number(&c, &last)
	return t.claimAsOf(last)
}

func (t *taskState) findClaimByText(text string) *claim {
	if k, ok := taskstore.ParseToken(text); ok {
		return t.findClaim(k)
	}
	return nil
}

// findRepeat is findClaim for a token of the step's live attempt, which is nearly always new.
func (t *taskState) findRepeat(s *step, k token) *claim {
	if len(s.claims) == 0 || t.claims.Get(k) == nil && !t.mayHave(taskstore.TokenMark(k)) {
		return nil
	}
	return t.findClaim(k)
}

// claimAt returns the claim that was granted at an offset, as it is now.
func (t *taskState) claimAt(at offset) *claim {
	for _, resident := range t.claims.Few() {
		if resident.Value.at == at {
			return resident.Value
		}
	}
	t.env.visits++
	if c := t.activeAt(at); c != nil {
		return c
	}
	c := t.findClaim(t.recallToken(at))
	if c == nil {
		panic(history.Corrupt("the claim granted at %d is missing", at))
	}
	return c
}

func (t *taskState) claimOf(e *stepClaim) *claim {
	if e.resident != nil {
		return e.resident
	}
	return t.claimAt(e.at)
}

// claimAsOf returns a copy of a claim as it was after one of its facts.
func (t *taskState) claimAsOf(at offset) *claim {
	var latest, granted, began fact
	t.read(at, &latest)
	if latest.kind == factMoved {
		at = latest.claim
	}
	t.readKind(at, factGranted, &granted)
	t.readKind(granted.attempt, factBegan, &began)
	c := t.initClaim(t.newClaim(), &granted, t.keepText(began.name), began.epoch)
	if latest.kind == factMoved {
		c.status, c.last = latest.status, latest.at
	}
	return c
}

// archivedHolders appends the archive's claims that overlap s and are not resident, from an
// entry to the end of its bucket, until there are limit. The resident ones that it passes count too, since its caller has them
// already. Otherwise it would pass all 200,000 of a task whose effects are all listed.
func (t *taskState) archivedHolders(holders []*claim, s *slot, first slotEntry, limit int, passes func(offset) bool) []*claim {
	if t.archive == nil || s.from >= t.archive.horizon[first.bucket%spanClasses] || !t.mayHave(taskstore.MarkOf(first.bucket)) {
		return holders
	}
	next, from, end := first, s.from, t.key.SlotKey(first.bucket, s.to, 0)
	for more := true; more && len(holders) < limit; {
		var hits []offset
		room := limit - len(holders)
		more = false
		t.env.Store.Scan(t.key.SlotKey(next.bucket, next.from, next.at), end, func(key, value []byte) bool {
			next.from, next.at = taskstore.ParseSlotKey(key)
			more = len(hits) == room
			if more {
				return false
			}
			if c := history.Decoder(value); next.from+int64(taskstore.CodeLength(&c, 0)) > from && !passes(next.at) {
				hits = append(hits, next.at)
			}
			return true
		})
		for _, at := range hits {
			switch c := t.claimAt(at); {
			case !c.overlaps(s):
			case c.step == nil:
				holders = append(holders, c)
			case c.holdsSlot():
				limit--
			}
		}
	}
	return holders
}

// effectsAfter returns the facts of up to limit effects that follow a seq.
func (t *taskState) effectsAfter(seq uint64, limit int) []offset {
	if seq >= t.lastEffect {
		return nil
	}
	var facts []offset
	take := func(page []offset, last uint64) {
		wanted := last - seq - uint64(len(facts))
		if wanted > uint64(len(page)) {
			panic(history.Corrupt("effects before %d are missing", last))
		}
		page = page[len(page)-int(wanted):]
		facts = append(facts, page[:min(len(page), limit-len(facts))]...)
	}
	if archived := t.lastEffect - uint64(len(t.effects)); seq < archived {
		t.env.Store.Scan(t.key.NumberedKey(taskstore.FamilyEffects, seq+1), t.key.NumberedKey(taskstore.FamilyEffects, archived+1), func(key, value []byte) bool {
			var page []offset
			c := history.Decoder(value)
			codeOffsets(&c, &page)
			take(page, taskstore.KeyNumber(key))
			return len(facts) < limit
		})
	}
	if len(facts) < limit {
		take(t.effects, t.lastEffect)
	}
	return facts
}
