package ledger

import "slices"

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
		t.evict(a.next.changes)
		a.extent, a.next = a.next.extent, nil
	}
	t.trimHistory()
}

// SaveIsDue reports that the next Save has a few milliseconds of work, which grows with each change.
// Neither it nor Saved can be done in parts.
func (t *Task) SaveIsDue() bool {
	const longSaveFacts = 4096
	return t.facts >= longSaveFacts && t.summaryDue()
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
