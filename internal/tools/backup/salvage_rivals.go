package backup

import (
	"bytes"

	"intentledger/internal/server/facts"
)

// A partition that has lost writes goes on otherwise: its hold fences an attempt where the backup has that attempt's payment.
// The two histories cannot be merged, since facts name each other by their offsets. So the task is closed, and keeps one of them.

// extendOneCopy adds a piece to the history that it belongs to, unless it could be either's or is neither's.
func (t *joinedTask) extendOneCopy(piece facts.Change) {
	at := int(piece.Offset)
	// shared is how many of its bytes a history has already, or -1 if it does not fit there.
	shared := func(history []byte) int {
		n := min(len(history)-at, len(piece.Facts))
		if n < 0 || !bytes.Equal(history[at:at+n], piece.Facts[:n]) {
			return -1
		}
		return n
	}
	switch own, rival := shared(t.history), shared(t.rival); {
	case at+len(piece.Facts) > mostFoldedBytes:
	case own > rival:
		t.history = append(t.history, piece.Facts[own:]...)
	case rival > own:
		t.rival = append(t.rival, piece.Facts[rival:]...)
	}
}

// keepBetterCopy follows the last piece. Both copies have all that they agree on, and the better has more effects.
func (t *joinedTask) keepBetterCopy() {
	effects := func(history []byte) int {
		var check historyCheck
		if check.add(facts.Change{Namespace: t.key.Namespace, Task: t.key.Name, Facts: history}) != nil {
			return -1
		}
		return int(check.task.Describe().Effects)
	}
	if t.rival != nil && effects(t.rival) > effects(t.history) {
		t.history = t.rival
	}
}
