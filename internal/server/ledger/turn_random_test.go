package ledger_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

// A randomTrip plays in the words of the scenarios, so that its transcript can become one.
type randomTrip struct {
	*script
	random     *rand.Rand
	calls      int
	made       []string // The ids of the claims that were committed.
	transcript string
}

func (g *randomTrip) oneOf(choices ...string) string { return choices[g.random.IntN(len(choices))] }

var nowCancelling = regexp.MustCompile(`(\w+)>CANCELLING`)

// say runs a line. A worker then carries out each cancellation that it has led to.
func (g *randomTrip) say(format string, args ...any) string {
	line := fmt.Sprintf(format, args...)
	answer := g.line(strings.Fields(line))
	g.transcript += line + "  => " + answer + "\n"
	for _, match := range nowCancelling.FindAllStringSubmatch(answer, -1) {
		g.say("finding %s CANCELLED", match[1])
	}
	return answer
}

func (g *randomTrip) nextCall() string {
	g.calls++
	id := fmt.Sprint("c", g.calls)
	booking := g.oneOf("room subject=ann", "room subject=ann", "room subject=bob", "flight")
	price, little := g.oneOf("100", "200", "300"), g.oneOf("20", "100", "200")
	opens := " amount=" + price + " request=" + g.oneOf(id, "usual") + g.oneOf("", " if=REPLACE", " if=REPLACE", " if=SWAP")
	needs := g.oneOf("", " needs=@room", " needs=@room", " needs=@room on-loss", " needs=@room,@flight")
	follows := " key=" + id + " amount=" + little
	switch n := g.random.IntN(12); {
	case n < 3 || len(g.made) == 0:
		return id + " " + booking + " for=BOOK budget=card" + opens
	case n < 6:
		return id + " payment for=CHARGE" + opens + needs + g.oneOf("", "", "", " net")
	case n < 8:
		return id + " " + booking + g.oneOf(" for=ADD", " for=REFUND") + follows
	case n < 10:
		return id + " payment" + g.oneOf(" for=ADD", " for=REFUND") + follows
	}
	return "cancel " + g.oneOf(g.made...)
}

// make reports whether a call got what it asked for.
func (g *randomTrip) make(attempt, call string) bool {
	g.calls++
	id, rest, _ := strings.Cut(call, " ")
	line := fmt.Sprintf("claim %s %s seq=%d", attempt, call, g.calls)
	if id == "cancel" {
		line = fmt.Sprintf("cancel %s %s seq=%d", attempt, rest, g.calls)
	}
	answer := g.say("%s", line)
	if strings.HasPrefix(answer, "UNRESOLVED") {
		answer = g.say("%s", line)
	}
	if strings.HasPrefix(answer, "granted") {
		g.say("commit %s %s", attempt, id)
		g.made = append(g.made, id)
		return true
	}
	return strings.HasPrefix(answer, "ok") || strings.HasPrefix(answer, "exists [")
}

const (
	passesWrongly     = "the turn passes, and a call is then refused"
	failsWrongly      = "the turn fails, although all its calls can be made"
	clashesWithItself = "the turn fails over two calls for one slot, although they can be made in a row"
)

// onlyClashesWithItself reports whether a turn's first refusal is the CONFLICT of a cancel or a new sale, in the slot of an earlier call.
func (g *randomTrip) onlyClashesWithItself(calls []string, order []int, judged *v1.CheckTurnResponse) bool {
	touched := map[string]bool{}
	for _, i := range order {
		w := words(strings.Fields(calls[i]))
		slot := w[1] + w.text("subject")
		if w[0] == "cancel" {
			intent := g.Claim(g.token(w[1])).Intent
			slot = intent.Kind + intent.Subject
		}
		if refusal := judged.Verdicts[i].Refusal; refusal != nil {
			return touched[slot] && w.text("key") == "" && refusal.Reason == v1.Reason_REASON_CONFLICT
		}
		touched[slot] = true
	}
	return false
}

// playRandomTurn checks a turn on a trip, and then makes its calls wave by wave. It returns how the two disagree, if they do.
func playRandomTurn(t *testing.T, seed uint64) (flaw, transcript string) {
	g := &randomTrip{script: newScript(newReplica(t, nil)), random: rand.New(rand.NewPCG(seed, 122))}
	g.say("set card:%s", g.oneOf("600", "9000"))
	attempt := g.oneOf("third/1", "third/1", "second/2")
	var failing []string // Refunds, which fail before the turn's attempt begins, or after.
	for _, step := range []string{"first", "second"} {
		g.say("begin %s a", step)
		if step == "first" && g.random.IntN(2) == 0 {
			g.make("first/1", "ann room subject=ann for=BOOK budget=card amount=300 request=usual")
			g.make("first/1", "pay payment for=CHARGE amount=300 request=usual needs=@room"+g.oneOf("", " on-loss"))
		}
		for range 1 + g.random.IntN(3) {
			call := g.nextCall()
			if g.make(step+"/1", call) && strings.Contains(call, "REFUND") && g.random.IntN(3) == 0 {
				failing = append(failing, g.made[len(g.made)-1])
			}
		}
		if step+"/2" == attempt || !strings.HasPrefix(g.say("finish %s/1", step), "ok") {
			g.say("release %s/1", step)
		}
	}
	events := []string{"begin " + attempt[:len(attempt)-2] + " b"}
	for _, id := range failing {
		events = slices.Insert(events, g.random.IntN(len(events)+1), "report "+id+" ENDED")
	}
	for _, event := range events {
		g.say("%s", event)
	}
	calls, order := make([]string, 2+g.random.IntN(2)), []int{}
	for i := range calls {
		calls[i], order = g.nextCall(), append(order, i)
	}
	line := "turn " + attempt + " " + strings.Join(calls, " + ")
	judged := g.run(g.request(strings.Fields(line))).GetCheckTurn()
	if judged == nil { // The whole attempt is out of date.
		return "", g.transcript
	}
	g.say("%s", line)
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(judged.Verdicts[a].Wave, judged.Verdicts[b].Wave) })
	switch refused := slices.ContainsFunc(order, func(i int) bool { return !g.make(attempt, calls[i]) }); {
	case judged.Passes && refused:
		flaw = passesWrongly
	case !judged.Passes && !refused && g.onlyClashesWithItself(calls, order, judged):
		flaw = clashesWithItself
	case !judged.Passes && !refused:
		flaw = failsWrongly
	}
	return flaw, g.transcript
}

// misjudgedTurns returns the seeds whose turns are known to pass wrongly, or to fail wrongly.
func misjudgedTurns(t *testing.T, how string) (seeds []uint64) {
	text, err := os.ReadFile("testdata/misjudged_turns.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		if seed, ok := strings.CutSuffix(line, " "+how+"\n"); ok {
			seeds = append(seeds, uint64(integer(seed)))
		}
	}
	return seeds
}

func TestARandomTurnPassesJustIfItsCallsCanBeMade(t *testing.T) {
	t.Parallel()
	known := map[string][]uint64{passesWrongly: misjudgedTurns(t, "passes"), failsWrongly: misjudgedTurns(t, "fails")}
	const parts, seeds = 8, 20_000
	for part := range uint64(parts) {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			for seed := part; seed < seeds; seed += parts {
				if flaw, transcript := playRandomTurn(t, seed); flaw != "" && flaw != clashesWithItself && !slices.Contains(known[flaw], seed) {
					t.Errorf("seed %d: %s\n%s", seed, flaw, transcript)
				}
			}
		})
	}
}

// A retry's addition after a cancel or a swap, and an equal charge that needs more than the first.
func TestTurnsThatOnceStoppedHalfwayAreRefusedWhole(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{22828, 32966, 30512, 78666, 24545, 80240, 122315, 161475, 179715, 193895} {
		if flaw, transcript := playRandomTurn(t, seed); flaw != "" {
			t.Errorf("seed %d: %s\n%s", seed, flaw, transcript)
		}
	}
}
