package ledger

import (
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/taskstore"
)

// A task that rests folds its history again at its next call. Most of that history is finished steps, which add up
// to a few numbers. So a task that has rested encodes its state whenever all its steps have finished, and
// wakes from there. Such a shortcut has no pointers, and is never stored.

// keepShortcut follows packFinished. end is the offset up to which the history has been folded.
func (t *Task) keepShortcut(end offset) {
	allPacked := t.steps.Len() == 0 && t.claims.Len() == 0 && t.slots.big == nil
	plain := t.graph == nil && t.changeLog == nil && t.closure == nil && t.due == nil && t.archive == nil
	if t.resting.hasRested && allPacked && plain {
		c := t.env.encoder()
		t.codeShortcut(&c, &end)
		t.shortcut = append([]byte(nil), t.env.encoded(c)...) // The old one's bytes may be the names of budgets.
	}
}

// takeShortcut fills an empty state, and returns the offset from which to fold the rest.
func (t *Task) takeShortcut() (end offset) {
	if t.shortcut != nil {
		c := history.Decoder(t.shortcut)
		t.codeShortcut(&c, &end)
	}
	return end
}

func (f *folded) codeShortcut(c *codec, end *offset) {
	history.Number(c, end)
	history.Number(c, &f.facts)
	c.Byte(&f.version)
	f.codeCounts(c)
	c.Uint(&f.skippedFences)
	history.Number(c, &f.firstSettings)
	for i := range history.List(c, &f.effects) {
		history.Number(c, &f.effects[i])
	}
	for i := range history.List(c, &f.finished) {
		e := &f.finished[i]
		c.Word32((*uint32)(&e.mark))
		history.Number(c, &e.at)
		history.Number(c, &e.first)
	}
	for i := range history.List(c, &f.slots.flat) {
		e := &f.slots.flat[i]
		c.Word64(&e.bucket)
		c.Int(&e.from)
		e.to = e.from + int64(taskstore.CodeLength(c, uint64(e.to-e.from)))
		history.Number(c, &e.at)
	}
	f.codePositions(c)
}
