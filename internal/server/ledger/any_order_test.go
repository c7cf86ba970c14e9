package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// A telling is all that the ledger hears of one effect, X, from a provider that tells the truth. The agent's
// requests keep their order. Each word may come at any time after the request that leads to it, and any number of times.
type telling struct {
	setup, adoption, cancellation []string
	first                         string // The word without which the agent cannot go on.
	ofCall, ofCancellation        []string
}

func drawTelling(rng *rand.Rand) telling {
	pick := func(choices ...string) string { return choices[rng.IntN(len(choices))] }
	some := func(words ...string) []string {
		return slices.DeleteFunc(words, func(string) bool { return rng.IntN(2) == 0 })
	}
	price := pick("300", "450")
	final := func() string { return pick("", " amount="+price) + pick("", " receipt=final") }
	pending := func() string { return " pending" + pick("", " amount=350") + pick("", " receipt=accepted") }
	follows := pick("", " amends=B", " swaps=B")
	tl := telling{setup: []string{
		"set card:10000 gate=step", "begin book a", "claim book/1 B room subject=ann budget=card amount=300", "commit book/1 B receipt=b",
		"claim book/1 P charge needs=B budget=card amount=300", "commit book/1 P finish", "begin s a",
		"claim s/1 X room budget=card amount=300 request=x subject=" + when(follows == "", "bo") + when(follows != "", "ann") + follows,
	}}
	tl.ofCall = some("report X CONFIRMED", "report X CONFIRMED"+pick("", " amount="+price)+pick("", " receipt=webhook"))
	commit, attempt := "commit s/1 X"+pick(final(), pending()), "s/1"
	if tl.first = commit; rng.IntN(2) == 0 {
		tl.setup, attempt = append(tl.setup, "begin s b takeover"), "s/2"
		tl.ofCall = append(tl.ofCall, some(commit, "finding X EXISTS"+final(), "finding X EXISTS"+pending())...)
		tl.first = pick("report X CONFIRMED", "finding X EXISTS"+final())
	}
	if follows == " swaps=B" { // A pending one cannot be adopted.
		tl.adoption = []string{"report X CONFIRMED"}
	}
	tl.adoption = append(tl.adoption, "adopt "+attempt+" X")
	if rng.IntN(3) > 0 {
		tl.cancellation = []string{"cancel " + attempt + " X"}
		tl.ofCancellation = some("finding X CANCELLED covers-all amount=25", "finding X CANCELLED covers-all",
			"report X ENDED", "report X UNDO_FAILED", "finding X KEPT manual note=phoned")
	}
	return tl
}

// inSomeOrder returns the telling's commands. If rng is nil, each word comes once and on time.
func (tl telling) inSomeOrder(rng *rand.Rand) []string {
	lines := slices.Concat(tl.setup, []string{tl.first}, tl.adoption, tl.cancellation)
	if rng == nil {
		return slices.Concat(tl.setup, []string{tl.first}, tl.ofCall, tl.adoption, tl.cancellation, tl.ofCancellation)
	}
	scatter := func(words []string, earliest int) {
		for _, word := range words {
			for range 1 + rng.IntN(3) {
				lines = slices.Insert(lines, earliest+rng.IntN(len(lines)-earliest+1), word)
			}
		}
	}
	scatter(tl.ofCancellation, len(lines))
	scatter(append([]string{tl.first}, tl.ofCall...), len(tl.setup))
	return lines
}

// endOf plays commands, and returns what stands, what was spent, and whether the charge is listed.
func endOf(t *testing.T, lines []string) string {
	s := newScript(newReplica(t, eager))
	for _, line := range lines {
		s.play("%s", line)
		s.reopen()
	}
	var end []string
	for _, id := range []string{"B", "P", "X"} {
		if c := s.Claim(s.token(id)); holds(c) && !in(c, "AMENDED") {
			end = append(end, fmt.Sprintf("%s stands at %d with %q", id, c.Amount, c.Receipt))
		}
	}
	budget := s.getTask().Budgets[0]
	end = append(end, fmt.Sprintf("%d spent, %d reserved", budget.Spent, budget.Reserved))
	if x := s.Claim(s.token("X")); in(x, "COMMITTED") && x.Amount == 450 && x.Follows != nil && !s.Claim(s.token("P")).Unfounded && in(s.Claim(s.token("B")), "AMENDED") {
		t.Errorf("the room has a new price, and its charge is not listed after:\n%s", strings.Join(lines, "\n"))
	}
	return strings.Join(end, "; ")
}

func TestWhatStandsAndWhatWasSpentAreTheSameInAnyOrderOfFindingsAndReports(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1000) {
		rng := rand.New(rand.NewPCG(seed, 11))
		tl := drawTelling(rng)
		onTime := tl.inSomeOrder(nil)
		want := endOf(t, onTime)
		for range 4 {
			lines := tl.inSomeOrder(rng)
			if got := endOf(t, lines); got != want {
				t.Fatalf("seed %d:\n%s\n=> %s\n\n%s\n=> %s", seed, strings.Join(onTime, "\n"), want, strings.Join(lines, "\n"), got)
			}
		}
	}
}
