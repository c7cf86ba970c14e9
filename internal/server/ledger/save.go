package ledger

import "slices"

// summarized returns the end of the last summary that the store is known to show.
func (t *taskState) summarized() offset {
	if t.archive == nil {
		return 0
	}
	return t.archive.end
}

// Save writes all that changed since the last Save. Every key starts with 'T' or 'u'. Saved must
// be called before the next Save.
func (t *Task) Save(w Writer) {
	if t.rests() {
		t.saveHistory(w)
		return
	}
	defer t.env.chunks.Release()
	if t.Purging() {
		t.archivist().saveTombstone(w)
	}
	t.archivist().saveUpkeep(w)
	if t.history.Saved() == t.history.End() {
		return
	}
	t.saveHistory(w)
	if t.archivist().summaryDue() {
		t.archivist().spill(w)
	}
}

// Saved says that the store now shows the last Save, so that memory may be dropped. Until
// then, the task does not depend on whether it does.
func (t *Task) Saved() {
	if t.rests() && t.history.Saved() <= offset(t.recentBytes()) {
		return
	}
	if t.rests() {
		t.wake()
	}
	if a := t.archive; a != nil && a.next != nil {
		if !a.filter.Full() {
			a.filter.Add(a.next.marks)
		}
		t.effects = slices.Clone(t.effects[a.next.effects:])
		a.written.steps, a.written.claims = append(a.written.steps, a.next.steps...), append(a.written.claims, a.next.claims...)
		a.extent, a.next = a.next.extent, nil
	}
	t.archivist().evictSome(evictedAtSave)
	t.archivist().trimHistory()
}

// SaveIsDue reports that the next Save has a few milliseconds of work, which grows with each change.
// It cannot be done in parts.
func (t *Task) SaveIsDue() bool {
	const longSaveFacts = 4096
	return !t.rests() && t.facts >= longSaveFacts && t.archivist().summaryDue()
}

func (t archivist) summaryDue() bool {
	tuning := t.env.tuning()
	facts, size := tuning.FirstSummaryFacts, 0
	if t.archive != nil {
		facts, size = tuning.NextSummaryFacts, t.archive.size
	}
	grown := int(t.history.End() - t.summarized())
	return t.staleArchive || (t.facts >= facts || grown >= tuning.SummaryBytes) && grown >= size*tuning.SummaryRatio
}
