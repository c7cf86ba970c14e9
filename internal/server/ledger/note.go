package ledger

import (
	"iter"

	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/wire"
)

// note records a noted fact about an attempt and a claim, either of which may be 0. The attempt need not be live.
func (x *call) note(attempt, claim offset, n *wire.Note) {
	x.record(&fact{kind: factNoted, attempt: attempt, claim: claim, payload: encodeNote(n)}, nil, nil)
}

func encodeNote(n *wire.Note) []byte {
	payload, err := n.MarshalVT()
	if err != nil {
		panic(err)
	}
	return payload
}

func decodeNote(f *fact, n *wire.Note) {
	if err := n.UnmarshalVT(f.payload); err != nil {
		panic(history.Corrupt("the note at %d is malformed: %v", f.at, err))
	}
}

// latestNotes yields the notes since an offset, newest first, among the last factsReplayed facts.
func (t rulebook) latestNotes(since offset) iter.Seq2[*fact, *wire.Note] {
	return func(yield func(*fact, *wire.Note) bool) {
		var f fact
		left := factsReplayed
		for at := range t.factsBeyond(0, true) {
			if left--; at <= since || left < 0 {
				return
			}
			if t.read(at, &f); f.kind != factNoted {
				continue
			}
			var n wire.Note
			if decodeNote(&f, &n); !yield(&f, &n) {
				return
			}
		}
	}
}

func (t folder) foldNoted(f *fact) {
	var n wire.Note
	decodeNote(f, &n)
	if n.Change != wire.Change_CHANGE_UNSPECIFIED {
		t.foldChange(f, n.Change)
	}
	if n.Reopened {
		t.foldReopened(f)
	}
	if n.RepeatedBy != 0 || n.Repeatable {
		t.foldRepeated(f, n.RepeatedBy)
	}
	if n.RanksForgotten != "" {
		t.foldRanksForgotten(f, n.RanksForgotten)
	}
	if n.GivenUp {
		t.endVacancy(f.claim)
	}
	t.foldNodeNote(f, &n)
	t.foldLineageNote(f, &n)
	t.foldDue(n.Due)
}
