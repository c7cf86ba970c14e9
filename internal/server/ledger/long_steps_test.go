package ledger_test

import (
	"strings"
	"testing"

	"intentledger/internal/server/ledger"
)

func TestALoopOfThousandsWithHundredsOfDeclinesFinishes(t *testing.T) {
	t.Parallel()
	const items = 3_000
	for _, style := range []loopStyle{{stated: true}, {stated: true, reworded: true}} {
		var list []*move
		for n := range items {
			list = append(list, style.item(n, n%10 == 3))
		}
		w := newWorld(t, nil)
		first := (&worker{world: w, strict: true}).run("s", list)
		if len(first.refusals) != 1 || !strings.HasPrefix(first.refusals[0].Message, "UNMET") {
			t.Fatalf("%+v: the first Finish is refused with %v", style, first.refusals)
		}
		w.relents = func() bool { return true }
		if retry := (&worker{world: w, strict: true}).run("s", list); !retry.finished() || len(w.sales) != items {
			t.Fatalf("%+v: the retry %s with %d items made, after %v", style, retry.ended, len(w.sales), retry.refusals)
		}
	}
}

// A step changes its room until its book is full, and gives up.
func TestAStepIsRefusedTheChangeThatItsRetryCouldNotRepeat(t *testing.T) {
	t.Parallel()
	rooms := parseMoves("room book ritz 300 swap", "room book savoy 450 swap")
	var program []*move
	for n := range ledger.MaxBookedCalls + 10 {
		program = append(program, rooms[n%2])
	}
	w := newWorld(t, nil)
	first := w.attempt("s", program, failure{})
	if len(first.refusals) == 0 || !strings.Contains(first.refusals[0].Message, "make this change in a new step") {
		t.Fatalf("the changes past the limit are refused with %v", first.refusals)
	}
	calls := len(w.calls)
	if retry := w.attempt("s", program[:len(first.told)], failure{}); !retry.finished() || len(w.calls) != calls {
		t.Fatalf("the retry %s, and makes %d more calls", retry.ended, len(w.calls)-calls)
	}
}
