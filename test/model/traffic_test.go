package model

import (
	"fmt"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// traffic plays the agents, workers, providers and people of one trip. It looks into the model
// to pick claims that are worth a request.
type traffic struct {
	*trip
	agents []*agent // Zombies too.
	sent   []any
	serial uint64 // For ids and seqs.
	mishap int    // How often a call goes wrong, in percent.
	played []playedMove
}

// An agent is one attempt.
type agent struct {
	attempt *v1.Attempt
	seen    string
	calls   []*v1.CallOutcome
}

// A move is one thing that can happen next.
type move struct {
	weight int
	play   func(*traffic)
}

var moves = []move{
	{8, (*traffic).beginStep}, {5, (*traffic).finishStep}, {1, (*traffic).die},
	{8, (*traffic).book}, {5, (*traffic).pay}, {6, (*traffic).change}, {5, (*traffic).claimAgain},
	{3, (*traffic).cancel}, {3, (*traffic).adopt}, {1, (*traffic).group}, {2, (*traffic).turn},
	{8, (*traffic).doChore}, {2, (*traffic).report}, {1, (*traffic).personCancels}, {1, (*traffic).importEffect},
	{1, (*traffic).setTask}, {3, (*traffic).redeliver},
}

// run plays a trip. Each has its own mix, in which some moves are missing and others common.
func (g *traffic) run(length int) {
	var mix []func(*traffic)
	for _, move := range moves {
		for range move.weight * oneOf(g, 0, 1, 1, 1, 3) {
			mix = append(mix, move.play)
		}
	}
	mix = append(mix, (*traffic).beginStep, (*traffic).doChore)
	g.mishap = oneOf(g, 0, 10, 10, 30)
	g.play((*traffic).setTask)
	g.play((*traffic).beginStep)
	for len(g.trace) < length {
		g.play(oneOf(g, mix...))
	}
	if g.model.where(isFound) != nil && g.chance(50) {
		g.play((*traffic).personResolves)
		for range length / 10 {
			g.play(oneOf(g, mix...))
		}
	}
	g.play(func(g *traffic) { g.closeAndSettle(length / 2) })
}

func isFound(c *claim) bool { return c.in(found) }

func (g *traffic) personResolves() {
	if left := g.model.where(isFound); left != nil {
		g.send(&wire.Settlement{Finding: &v1.Finding{
			Task: key.Name, Token: g.model.token(oneOf(g, left...)), Outcome: oneOf(g, kept, cancelled), Manual: true, Note: "by hand",
		}})
	}
}

// closeAndSettle ends a trip. Its agents are gone, but their requests may still arrive.
func (g *traffic) closeAndSettle(requests int) {
	closeTask := func() { g.ask(&v1.CloseTaskRequest{Task: key.Name, Cancel: g.chance(75), Note: "over"}) }
	closeTask()
	for _, c := range g.model.where(func(c *claim) bool { return c.in(cancelling) }) {
		if g.chance(50) {
			g.ask(&wire.Settlement{Finding: &v1.Finding{Task: key.Name, Token: g.model.token(c), Outcome: kept}, NeverHandedOut: true})
		}
	}
	for range requests {
		if g.model.settled() && g.chance(50) {
			return
		}
		oneOf(g, g.doChore, g.doChore, g.doChore, g.doChore, g.doChore, g.doChore, g.report, g.personCancels, g.redeliver, closeTask)()
	}
}

func oneOf[T any](g *traffic, choices ...T) T { return choices[g.rng.IntN(len(choices))] }

func (g *traffic) chance(percent int) bool { return g.rng.IntN(100) < percent }

func (g *traffic) next() uint64 {
	g.serial++
	return g.serial
}

func (g *traffic) ask(request any) *v1.Result {
	g.sent = append(g.sent, request)
	return g.send(request)
}

func (g *traffic) redeliver() { g.send(oneOf(g, g.sent[max(0, len(g.sent)-12):]...)) }

// agent mostly picks a live one.
func (g *traffic) agent() *agent {
	live := filter(g.agents, func(a *agent) bool { return g.model.running(a.attempt) != nil })
	if live == nil && g.chance(90) {
		g.beginStep()
	}
	if live == nil || g.chance(2) {
		return g.agents[len(g.agents)-1]
	}
	return oneOf(g, live[len(live)-1], oneOf(g, live...))
}

// pick returns one of the wanted claims, seldom any claim, or nil.
func (g *traffic) pick(wanted func(*claim) bool) *claim {
	claims := g.model.where(wanted)
	if g.chance(12) {
		claims = g.model.claims
	}
	if len(claims) == 0 {
		return nil
	}
	return oneOf(g, claims...)
}

func stands(c *claim) bool { return c.in(committed, found) }

// hear lets an agent's caller be told of a STALE, mostly.
func (g *traffic) hear(a *agent, r *v1.Result) *v1.Result {
	if view := r.GetError().GetRefusal().GetView(); view != "" && g.chance(80) {
		a.seen = view
	}
	return r
}

func (g *traffic) beginStep() {
	name := fmt.Sprint("s", g.rng.IntN(min(len(g.model.steps)+1, 6)))
	r := &v1.BeginRequest{Task: key.Name, Step: name, AttemptId: fmt.Sprint(g.next()), Takeover: g.chance(85), WaitMs: 1}
	r.Input = oneOf(g, nil, nil, nil, []byte("north"), []byte("north"), []byte("north"), []byte("north"), []byte("south"))
	if earlier := filter(g.agents, func(a *agent) bool { return a.attempt.Step == name }); earlier != nil && g.chance(25) {
		r.Resumes = oneOf(g, earlier...).seen
	}
	result := g.ask(r)
	if finish := result.GetError().GetRefusal().GetFinish(); finish != 0 && g.chance(70) {
		r = r.CloneVT()
		r.Reopen, r.Resumes = finish, ""
		result = g.ask(r)
	}
	if begun := result.GetBegin(); begun.GetAttempt() != nil {
		g.agents = append(g.agents, &agent{attempt: begun.Attempt, seen: begun.View})
	}
}

func (g *traffic) finishStep() {
	a := g.agent()
	r := &v1.FinishRequest{Attempt: a.attempt, Seen: a.seen, LeaveUnfounded: g.chance(30)}
	if g.chance(15) {
		r.Requires = []*v1.Intent{g.room()}
	}
	if g.chance(40) {
		r.Calls = a.calls
	}
	g.hear(a, g.ask(r))
}

func (g *traffic) die() {
	a := g.agent().attempt
	g.ask(oneOf[any](g, &wire.Expiry{Attempt: a}, &wire.Expiry{Attempt: a}, &v1.ReleaseRequest{Attempt: a}))
}

func (g *traffic) setTask() {
	g.ask(&v1.SetTaskRequest{
		Task: key.Name, Budgets: map[string]int64{"card": oneOf[int64](g, 40, 70, 1000, 1000)},
		Gate:            oneOf(g, v1.Gate_GATE_TASK, v1.Gate_GATE_STEP),
		SettingsVersion: oneOf(g, 0, uint64(len(g.model.settings)), uint64(len(g.model.settings))),
	})
}

// doChore answers for an open claim, as a worker does.
func (g *traffic) doChore() {
	if c := g.pick(func(c *claim) bool { return c.unresolved() && !c.in(found) || c.pending }); c != nil {
		g.answerFor(c)
	}
}

func (g *traffic) answerFor(c *claim) {
	f := &v1.Finding{Task: key.Name, Token: g.model.token(c), Outcome: oneOf(g, exists, exists, barred, absent)}
	switch {
	case c.in(cancelling, stray) && g.chance(g.mishap):
		f.Outcome = kept
	case c.in(cancelling, stray):
		f.Outcome, f.CoversAmendments, f.Amount = cancelled, new(true), oneOf(g, nil, nil, nil, new(int64(3)))
	case f.Outcome == exists:
		f.Pending = g.chance(g.mishap)
	}
	g.ask(&wire.Settlement{Finding: f, PastBound: f.Outcome == absent && g.chance(70)})
}

func (g *traffic) report() {
	if c := g.pick(func(c *claim) bool { return c.holds() }); c != nil {
		g.ask(&v1.ReportRequest{Task: key.Name, Token: g.model.token(c), Outcome: oneOf(g, ended, ended, confirmed)})
	}
}

func (g *traffic) personCancels() {
	if c := g.pick(func(c *claim) bool { return !c.unresolved() && g.model.looseEnds(c) != nil }); c != nil && !c.unresolved() {
		g.ask(&wire.Settlement{Finding: &v1.Finding{
			Task: key.Name, Token: g.model.token(c), Outcome: cancelled, Manual: true, Note: fmt.Sprint(g.next()),
		}})
	}
}

func (g *traffic) importEffect() {
	g.ask(&v1.ImportRequest{
		Task: key.Name, Step: fmt.Sprint("s", g.rng.IntN(min(len(g.model.steps)+1, 6))), Intent: g.room(), Provider: "p",
		Request: []byte("x"), Receipt: fmt.Append(nil, g.next()), Budget: "card", Amount: 10, Terms: g.terms(),
	})
}
