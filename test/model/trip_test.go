package model

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A trip sends each request to the model and to three copies of the real task, and compares them.
type trip struct {
	setting
	model    *record
	leader   *replica
	reloaded *replica // It judges too, but keeps as little as it can in memory.
	follower *replica // It only takes the leader's facts.
	seed     uint64
	dice     *rand.PCG // The state of rng.
	rng      *rand.Rand
	trace    []exchange
}

type exchange struct {
	request any
	got     answer
}

// A disagreement ends a trip, as a panic.
type disagreement struct{ kind, detail string }

func (t *trip) require(ok bool, kind, format string, args ...any) {
	if !ok {
		panic(disagreement{kind, fmt.Sprintf(format, args...)})
	}
}

func (t *trip) send(request any) *v1.Result {
	if !t.whole && t.model.bookMayAnswer(request) {
		t.model.saw("a request was kept from the call book")
		return nil
	}
	m, cmd, from := t.model, command(request), t.leader.End()
	want := m.predict(request)
	blocked := t.leader.Blocked(cmd)
	outcome := t.leader.Apply(cmd, nowMs, true)
	result := outcome.Result
	t.leader.doUpkeep()
	m.learnSpellings(want, result)
	got := m.read(request, result)
	t.trace = append(t.trace, exchange{request, got})

	kind := fmt.Sprintf("%T: the model says %s, the ledger %s", request, strings.Fields(want.text)[0], strings.Fields(got.text)[0])
	t.require(want.agreesWith(got), kind, "want %v\ngot  %v %s", want, got, result.GetError().GetMessage())
	t.require(blocked == (outcome.Blocked && !outcome.Changed), "Blocked disagrees with Apply", "Blocked said %v of %+v", blocked, outcome)
	t.checkState()
	t.checkLaw(request, got)
	t.checkCopies(request, result, from)
	if t.rng.IntN(4) == 0 {
		from, before := t.leader.End(), t.leader.getTask()
		again := t.leader.Apply(command(request), nowMs, true)
		_, isGroup := request.(*v1.ClaimAllRequest)
		// The copy of a refused group may be refused at another member, and log that refusal too.
		excused := isGroup && !t.whole && again.Result.GetError() != nil && t.leader.getTask().EqualVT(before)
		t.require(!again.Changed || excused, fmt.Sprintf("a repeated %T changed the task", request), "it got %v", m.read(request, again.Result))
		if again.Changed {
			t.checkCopies(request, again.Result, from)
		}
	}
	return result
}

func (t *trip) checkState() {
	m, task := t.model, t.leader.getTask()
	for _, c := range m.claims {
		real := t.leader.Claim(m.token(c))
		t.require(real.GetState() == c.state, fmt.Sprint("state ", c.state, " is ", real.GetState()), "%v", c)
		t.require(cmp.Or(real.Lineage, real.Token) == m.token(c.first()), "lineages differ", "%v begins at %v", c, c.first())
		t.require(real.Amount == c.amount, "amounts differ", "%v: want %d, got %d", c, c.amount, real.Amount)
		t.require(!stands(c) || real.Pending == c.pending, "pending differs", "%v: want %v", c, c.pending)
		if c.in(claimed, duplicate) || c.unresolved() {
			t.require(slices.Contains(m.known(task.Open), c), "an open claim is not listed", "%v", c)
			continue
		}
		want, got := m.looseEnds(c), slices.Sorted(slices.Values(real.LooseEnds))
		if !slices.Equal(want, got) {
			t.require(false, fmt.Sprint("loose ends ", want, " are ", got), "%v %v", c, c.state)
		}
		t.require(slices.Contains(m.known(task.Open), c) == (want != nil), "the list is wrong", "%v has %v", c, want)
		for _, end := range want {
			m.saw(end.String())
		}
	}
	if m.closed != nil {
		closure := t.leader.Describe().Closure
		t.require(closure.Settled == m.settled(), "settled differs", "got %v", closure)
		m.saw(fmt.Sprint("closed, and settled: ", closure.Settled))
	}
	t.require(len(task.Budgets) == len(m.current().GetBudgets()), "settings differ", "got %v", task.Budgets)
	for _, b := range task.Budgets {
		t.require(b.EqualVT(m.budget(b.Name)), "budgets differ", "want %v, got %v", m.budget(b.Name), b)
	}
}

func (t *trip) checkCopies(request any, result *v1.Result, from uint64) {
	other := t.reloaded.Apply(command(request), nowMs, true).Result
	t.reloaded.doUpkeep()
	t.require(other.EqualVT(result), fmt.Sprintf("%T: the reloaded copy answers otherwise", request), "want %v\ngot  %v", result, other)
	if facts := t.leader.Export(from); len(facts) > 0 {
		err := t.follower.Follow(from, slices.Clone(facts))
		t.require(err == nil, "the follower fails", "%v", err)
	}
	switch t.rng.IntN(8) {
	case 0, 1:
		t.reloaded.reload()
	case 2:
		t.reloaded.save()
	case 3:
		t.leader, t.follower = t.follower, t.leader // So the follower's fold is judged by later answers too.
	}
	task := t.leader.getTask()
	for _, replica := range []*replica{t.reloaded, t.follower} {
		t.require(replica.getTask().EqualVT(task), "a copy reads otherwise", "want %v\ngot  %v", task, replica.getTask())
	}
}

var noise = regexp.MustCompile(`task:"trip" *|provider:"p" *|budget:"card" *|wait_ms:\d+ *|\*(ledgerv1|wire)\.|Request|[A-Z]+_(STATE_|DIFFERS_|END_)|"|kind:|subject:|span:|intent:`)

// transcript returns the trip so far, with claims by number in place of their tokens.
func (t *trip) transcript() string {
	var text strings.Builder
	for _, e := range t.trace {
		fmt.Fprintf(&text, "%T %v", e.request, e.request)
		if _, silent := e.request.(*wire.Settlement); !silent {
			fmt.Fprintf(&text, " => %v", e.got)
		}
		text.WriteString("\n")
	}
	short := text.String()
	for n, token := range t.model.tokens {
		short = strings.ReplaceAll(short, token, fmt.Sprint("c", n))
	}
	return strings.ReplaceAll(noise.ReplaceAllString(short, ""), "  ", " ")
}
