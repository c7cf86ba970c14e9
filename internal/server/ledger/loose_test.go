package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

func (s *script) play(format string, args ...any) string {
	return s.line(strings.Fields(fmt.Sprintf(format, args...)))
}

func TestAnAddedEffectMarksItsDependentsAFewAtATime(t *testing.T) {
	t.Parallel()
	const charges = 200
	for _, tuning := range []*ledger.Tuning{nil, eager} {
		s := newScript(newReplica(t, tuning))
		s.play("begin book a")
		s.play("claim book/1 H hotel subject=ann")
		s.play("commit book/1 H")
		for i := range charges {
			s.play("claim book/1 P%d charge subject=%[1]d needs=@hotel", i)
			s.play("commit book/1 P%d", i)
		}
		s.play("claim book/1 B hotel subject=bob")
		s.play("commit book/1 B")
		if marked := len(s.getTask().Open); marked != 64 || !s.Stalled() {
			t.Fatalf("one command marked %d, and the task waits for upkeep: %v", marked, s.Stalled())
		}
		s.play("claim book/1 L charge subject=late needs=@hotel") // It is made for both rooms.
		s.play("commit book/1 L")
		for upkeeps := 0; s.Stalled() && upkeeps < charges; upkeeps++ {
			s.reopen()
			s.play("upkeep")
		}
		if open := s.getTask().Open; len(open) != charges || s.Stalled() || s.Claim(s.token("L")).Unfounded {
			t.Errorf("%d of %d charges are listed, and the task waits for upkeep: %v", len(open), charges, s.Stalled())
		}
	}
}

// A looseTrip draws commands that cause and mend loose ends.
type looseTrip struct {
	*rand.Rand
	epochs   map[string]int
	ids      []string
	settings int
	steps    map[string]string // The attempt that asked for each id.
}

func newLooseTrip(seed uint64) *looseTrip {
	return &looseTrip{Rand: rand.New(rand.NewPCG(seed, 7)), epochs: map[string]int{}, ids: []string{"none"}, steps: map[string]string{}}
}

// hear takes the answer to its nth command.
func (g *looseTrip) hear(n int, line, answer string, s *script) {
	if w := strings.Fields(line); w[0] == "begin" {
		epoch := g.epochs[w[1]]
		_, _ = fmt.Sscanf(answer, "epoch %d", &epoch) // A refusal leaves it as it was.
		g.epochs[w[1]] = epoch
	}
	if id := fmt.Sprint("c", n); s.tokens[id] != "" {
		g.ids = append(g.ids, id)
	}
}

func (g *looseTrip) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

// recent mostly names one of the latest claims, so that calls end.
func (g *looseTrip) recent() string {
	return g.ids[max(len(g.ids)-1-g.IntN(1+g.IntN(12)), 0)]
}

func (g *looseTrip) next(n int) string {
	step := fmt.Sprint("s", n/25+g.IntN(2))
	attempt, id := fmt.Sprintf("%s/%d", step, g.epochs[step]), fmt.Sprint("c", n)
	effect := g.pick("hotel subject=ann", "hotel subject=bob", "flight", "charge needs=@hotel", "charge needs=@hotel on-loss", "charge", "fee needs="+g.recent()) +
		g.pick("", " amount=100", " amount=200") + g.pick("", "", " amends="+g.recent(), " replaces="+g.recent(), " swaps="+g.recent())
	switch draw, old := g.IntN(108), g.recent(); {
	case draw >= 104:
		return fmt.Sprint("report ", old, g.pick(" CONFIRMED", " ENDED"), " for=refund amount=10 key=", id, " as=", id)
	case draw >= 100:
		g.steps[id] = attempt
		return fmt.Sprint("claim ", attempt, " ", id, " charge ", g.pick("for=hold amount=100", "for=capture amount=50", "for=release", "for=refund amount=10 key=k", "for=add amount=10 key="+id))
	case draw == 0 && g.IntN(2) == 0:
		g.settings++
		return fmt.Sprint("set version=", g.settings-1, g.pick(" requires=charge within=5", " requires=flight,fee within=5", " no-deadline"))
	case draw < 3:
		return "upkeep later=10"
	case draw < 13:
		return fmt.Sprintf("begin %s %d reopen=%d", step, n, g.epochs[step])
	case draw < 35:
		g.steps[id] = attempt
		return fmt.Sprint("claim ", attempt, " ", id, " ", effect)
	case draw < 55 && g.steps[old] != "":
		return fmt.Sprint("commit ", g.steps[old], " ", old, g.pick("", "", "", " pending", " amount=300"))
	case draw < 56:
		return fmt.Sprint("import ", id, " car no-amount receipt=", id)
	case draw < 58:
		return fmt.Sprint("import ", id, " ", effect, " receipt=", id, g.pick("", " no-request"))
	case draw < 65:
		return fmt.Sprint(g.pick("adopt ", "cancel "), attempt, " ", old)
	case draw < 70:
		return g.pick("expire ", "finish ") + attempt
	case draw < 75:
		return fmt.Sprint("report ", old, g.pick(" ENDED", " CONFIRMED", " CONFIRMED amount=50", " UNDO_FAILED"))
	case draw < 80:
		return fmt.Sprint("finding ", old, g.pick(" KEPT", " CANCELLED", " EXISTS amount=70"), " manual note=", id)
	default:
		return fmt.Sprint("finding ", old, g.pick(" EXISTS", " EXISTS", " BARRED", " KEPT", " CANCELLED", " CANCELLED covers-all", " CANCELLED covers-part"))
	}
}

// clearByHand does what the remedies say.
func clearByHand(s *script, c *v1.Claim, note int) string {
	outcome := "CANCELLED"
	switch {
	case c.State == v1.ClaimState_CLAIM_STATE_IN_DOUBT:
		outcome = "ENDED"
	case slices.Contains(c.LooseEnds, v1.LooseEnd_LOOSE_END_AMOUNT_UNKNOWN):
		outcome = "EXISTS amount=1"
	case c.State == v1.ClaimState_CLAIM_STATE_COMMITTED || c.State == v1.ClaimState_CLAIM_STATE_DUPLICATE:
		outcome = "KEPT"
	}
	return fmt.Sprintf("finding %s %s manual note=%d", s.ids[c.Token], outcome, note)
}

func TestLooseEndsAreTheSameOnEveryCopyAndAPersonCanClearThemAll(t *testing.T) {
	t.Parallel()
	seen := map[v1.LooseEnd]int{}
	for seed := range uint64(60) {
		steady, reloaded, follower := newScript(newReplica(t, nil)), newScript(newReplica(t, eager)), newScript(newReplica(t, eager))
		play := func(line string) string {
			before := steady.End()
			answer := steady.play("%s", line)
			reloaded.reopen()
			if other := reloaded.play("%s", line); other != answer {
				t.Fatalf("seed %d, %s: after a reload the answer is %q, not %q", seed, line, other, answer)
			}
			if err := follower.Follow(before, steady.Export(before)); err != nil {
				t.Fatal(err)
			}
			follower.flush()
			if steady.Digest() != reloaded.Digest() || steady.Digest() != follower.Digest() {
				t.Fatalf("seed %d, %s: the copies differ", seed, line)
			}
			return answer
		}
		g := newLooseTrip(seed)
		if seed%10 == 0 { // Chance seldom leads to a charge that rests on an unclear refund.
			for line := range strings.SplitSeq("begin old a;claim old/1 H hotel amount=100;commit old/1 H;claim old/1 P charge needs=@hotel amount=200;commit old/1 P;"+
				"claim old/1 C charge amends=P amount=150;commit old/1 C;claim old/1 N charge needs=@hotel swaps=C amount=50;commit old/1 N;finding C CANCELLED covers-all", ";") {
				play(line)
			}
		}
		for n := range 300 {
			line := g.next(n)
			g.hear(n, line, play(line), steady)
			for _, c := range steady.getTask().Open {
				for _, end := range c.LooseEnds {
					seen[end]++
				}
			}
		}
		play("listed")
		play(g.pick("close", "close cancel"))
		for round := 0; len(steady.getTask().Open) > 0 || steady.Stalled(); round++ {
			if round == 50 {
				t.Fatalf("seed %d: a person cannot clear these: %s", seed, play("listed"))
			}
			play("upkeep")
			for _, c := range steady.getTask().Open {
				play(clearByHand(steady, c, round))
			}
		}
	}
	// These take an upgrade or a provider's setting, and each has a test of its own.
	elsewhere := []v1.LooseEnd{v1.LooseEnd_LOOSE_END_UNCOMPARED, v1.LooseEnd_LOOSE_END_TWIN, v1.LooseEnd_LOOSE_END_LEFT_OUT}
	for number, name := range v1.LooseEnd_name {
		if end := v1.LooseEnd(number); end != 0 && seen[end] == 0 && !slices.Contains(elsewhere, end) {
			t.Errorf("no run saw %s", name)
		}
	}
}

func TestACorrectionListsAllItsDependentsAndGoingBackUnlistsThem(t *testing.T) {
	t.Parallel()
	const charges = 200
	for _, tuning := range []*ledger.Tuning{nil, eager} {
		s := newScript(newReplica(t, tuning))
		s.play("begin book a")
		s.play("claim book/1 H hotel amount=300")
		s.play("commit book/1 H receipt=h")
		for i := range charges {
			s.play("claim book/1 P%d charge subject=%[1]d needs=H amount=1", i)
			s.play("commit book/1 P%d", i)
		}
		for _, step := range []struct{ amount, listed int }{{450, charges}, {300, 0}} {
			s.play("finding H EXISTS manual corrects=h amount=%d", step.amount)
			upkeeps := 0
			for ; s.Stalled() && upkeeps < charges; upkeeps++ {
				s.reopen()
				s.play("upkeep")
			}
			if open := s.getTask().Open; len(open) != step.listed || upkeeps < 2 || s.Stalled() {
				t.Errorf("at %d, %d charges are listed after %d upkeeps", step.amount, len(open), upkeeps)
			}
		}
	}
}

func TestAChargeForFortyRoomsNoticesEachOfThem(t *testing.T) {
	t.Parallel()
	s := newScript(newReplica(t, eager))
	s.play("begin book a")
	for i := range 40 {
		s.play("claim book/1 H%d hotel span=%[1]d:%d amount=100", i, i+1)
		s.play("commit book/1 H%d", i)
	}
	if needs := strings.Count(s.play("claim book/1 P charge needs=@hotel amount=4000"), "needs="); needs != 40 {
		t.Fatalf("the grant has %d needs", needs)
	}
	for _, step := range [][2]string{
		{"commit book/1 P;claim book/1 A hotel span=50:51;commit book/1 A;claim book/1 B hotel span=51:52;commit book/1 B", "[P COMMITTED unfounded]"},
		{"cancel book/1 A;finding A CANCELLED", "[P COMMITTED unfounded]"},
		{"finding P KEPT manual", "nothing"},
		{"cancel book/1 B;finding B CANCELLED", "[P COMMITTED unfounded]"},
	} {
		for line := range strings.SplitSeq(step[0], ";") {
			s.play("%s", line)
		}
		if got := s.play("listed"); got != "listed: "+step[1] {
			t.Errorf("after %s: %s", step[0], got)
		}
	}
}
