package ledger_test

import (
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func TestWhatARetryMakesInAGapIsListedUntilAPersonSettlesIt(t *testing.T) {
	program := parseMoves("room book ritz 300 replace", "room book savoy 450 refuse", "room cancel", "car book car 50 refuse")
	w := newWorld(t, nil, func(w *world) { w.env.Level = wire.StatedLevel - 1 })
	w.attempt("s", program, failure{3, dies})
	w.env.Level = wire.StatedLevel
	if !w.attempt("s", program, failure{}).finished() {
		t.Fatal(w.transcript())
	}
	w.reopen()
	open := w.getTask().CloneVT().Open
	for _, c := range open {
		if !slices.Equal(c.LooseEnds, []v1.LooseEnd{v1.LooseEnd_LOOSE_END_UNCOMPARED}) {
			t.Errorf("%s is listed as %v", c.Request, c.LooseEnds)
		}
		byHand := settlement(c.Token, v1.Outcome_OUTCOME_CANCELLED)
		if byHand.Finding.Manual = true; in(c, "COMMITTED") {
			byHand.Finding.Outcome = v1.Outcome_OUTCOME_KEPT
		}
		w.ask(byHand)
	}
	if len(open) != 2 || w.listed() {
		t.Errorf("%d claims were listed, and %v still are", len(open), w.getTask().Open)
	}
}
