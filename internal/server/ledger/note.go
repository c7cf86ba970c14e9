package ledger

import (
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/wire"
)

// note records a noted fact about an attempt and a claim, either of which may be 0. The attempt need not be live.
func (x *call) note(attempt, claim offset, n *wire.Note) {
	isEvent := n.Call.GetKind() == wire.CallNote_KIND_REFUSED
	x.record(&fact{kind: factNoted, attempt: attempt, claim: claim, payload: encodeNote(n), isEvent: isEvent}, nil, nil)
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
	if n.Passing != nil {
		t.foldPassing(f, n.Passing)
	}
	if n.Call != nil {
		t.foldCall(f, n.Call)
	}
	t.foldCopiesNote(f, &n)
	t.foldNodeNote(f, &n)
	t.foldLineageNote(f, &n)
	t.foldDue(n.Due)
}
