package replica

import (
	"testing"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

func TestAnAppendThatContradictsTheAppliedEntryIsNoticed(t *testing.T) {
	applied := storage.Point{Index: 10, Term: 3}
	for name, c := range map[string]struct {
		after, afterTerm uint64
		terms            []uint64
		want             bool
	}{
		"it follows that entry":           {10, 3, []uint64{9}, false},
		"it repeats that entry":           {8, 2, []uint64{3, 3, 9}, false},
		"it lies beyond that entry":       {11, 9, nil, false},
		"it follows another":              {10, 2, nil, true},
		"it replaces that entry":          {9, 3, []uint64{9}, true},
		"it has a later term before that": {5, 3, []uint64{9}, true},
	} {
		m := &wire.RaftMessage{Index: c.after, LogTerm: c.afterTerm}
		for _, term := range c.terms {
			m.Entries = append(m.Entries, &wire.RaftEntry{Term: term})
		}
		if got := contradictsCommitted(applied, m); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
