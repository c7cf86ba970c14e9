//go:build known

package ledger_test

import "testing"

func TestKnownN615ATurnPassesAndIsThenRefused(t *testing.T) {
	replayTurns(t, misjudgedTurns(t, "passes"))
}

func TestKnownN616ATurnFailsAlthoughItsCallsCanBeMade(t *testing.T) {
	replayTurns(t, append(misjudgedTurns(t, "fails"), misjudgedTurns(t, "clashes")...))
}

func replayTurns(t *testing.T, seeds []uint64) {
	for _, seed := range seeds {
		if flaw, transcript := playRandomTurn(t, seed); flaw != "" {
			t.Errorf("seed %d: %s\n%s", seed, flaw, transcript)
		}
	}
}
