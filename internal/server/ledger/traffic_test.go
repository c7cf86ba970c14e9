package ledger_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// traffic draws the commands of agents, zombies, workers and operators on one task, over a
// network that repeats, delays and reorders them.
type traffic struct {
	tb       testing.TB
	rng      *rand.Rand
	attempts []*v1.Attempt // All that were granted.
	claims   []*v1.Claim   // As they were granted.
	sent     []*wire.Command
	version  uint64
	undone   []*v1.BeginRequest // What would reopen a step, for each UNDONE that was heard.
	last     *wire.Command      // The latest to arrive.
	calm     bool               // Calls mostly succeed and intents seldom meet, so the task grows.

	// If ends is set, closes and upkeep join in after closeFrom commands.
	ends        *replica
	closeFrom   int
	retentionMs uint64
}

func newTraffic(tb testing.TB, seed uint64) *traffic {
	return &traffic{tb: tb, rng: rand.New(rand.NewPCG(seed, 0)), calm: seed%3 == 0}
}

func oneOf[T any](g *traffic, choices ...T) T { return choices[g.rng.IntN(len(choices))] }

// recent mostly picks one of the last few.
func recent[T any](g *traffic, list []T) T {
	if g.chance(85) {
		list = list[max(0, len(list)-3):]
	}
	return oneOf(g, list...)
}

func (g *traffic) chance(percent int) bool { return g.rng.IntN(100) < percent }

// next returns the next command to arrive. Some are first sent and lost, to arrive late.
func (g *traffic) next() *wire.Command {
	g.last = g.draw()
	return g.last
}

func (g *traffic) draw() *wire.Command {
	for len(g.sent) == 0 || g.chance(80) {
		g.sent = append(g.sent, command(g.tb, g.request()))
		if g.chance(90) {
			return g.sent[len(g.sent)-1]
		}
	}
	return recent(g, g.sent)
}

// hear learns from an answer.
func (g *traffic) hear(r *v1.Result) {
	if a := r.GetBegin().GetAttempt(); a != nil {
		g.attempts = append(g.attempts, a)
	}
	if finish := r.GetError().GetRefusal().GetFinish(); finish != 0 && g.last.GetOp().GetBegin() != nil {
		g.undone = append(g.undone, &v1.BeginRequest{Step: g.last.GetOp().GetBegin().GetStep(), Reopen: finish})
	}
	if g.last.GetReview().GetImport() != nil && r.GetResolve() != nil {
		g.claims = append(g.claims, r.GetResolve().Claim)
	}
	if r.GetClaim().GetGranted() && r.GetClaim().Claim != nil {
		g.claims = append(g.claims, r.GetClaim().Claim)
	}
	if c := r.GetError().GetRefusal().GetClaims(); len(c) > 0 {
		g.claims = append(g.claims, c[0]) // So that what is in the way gets attention.
	}
	g.version = max(g.version, r.GetSetTask().GetSettingsVersion())
}

func (g *traffic) request() any {
	if g.ends != nil && len(g.sent) >= g.closeFrom && g.chance(60) {
		return g.ending()
	}
	draw := g.rng.IntN(100)
	if draw < 2 {
		return g.setTask()
	}
	if draw < 12 || len(g.attempts) == 0 {
		return g.begin()
	}
	if g.chance(15) && len(g.claims) > 0 {
		return g.rarity()
	}
	a := recent(g, g.attempts)
	if g.chance(1) {
		a = &v1.Attempt{Task: key.Name, Step: oneOf(g, a.Step, "unknown"), Epoch: oneOf[uint64](g, 0, 1000)}
	}
	switch {
	case draw < 16:
		return &v1.DecideRequest{Attempt: a, Decision: g.decision(), Revise: g.chance(50)}
	case draw < 19:
		return &v1.FinishRequest{Attempt: a, Result: g.payload()}
	case draw < 20:
		return oneOf[any](g, &v1.ReleaseRequest{Attempt: a}, &wire.Expiry{Attempt: a})
	case draw < 45 || len(g.claims) == 0:
		r := g.claim(a)
		if g.chance(20) {
			r.Dry = g.dryRun(a)
		}
		return r
	}
	c := recent(g, g.claims)
	if draw < 70 && g.chance(90) {
		a = &v1.Attempt{Task: key.Name, Step: c.Step, Epoch: c.Epoch}
	}
	token := c.Token
	if g.chance(1) {
		token = oneOf(g, "AAAAAAAAAAAAAAAAAAAA", "nonsense")
	}
	switch {
	case draw < 60 || g.calm && draw < 68:
		return &v1.CommitRequest{Attempt: a, Token: token, Receipt: g.payload(), Amount: g.actual(), Finish: g.chance(10), Result: g.payload()}
	case draw < 70:
		return &v1.FailRequest{Attempt: a, Token: token, Declined: g.chance(40)}
	case draw < 82:
		how := oneOf(g, v1.Resolution_RESOLUTION_ADOPT, v1.Resolution_RESOLUTION_ADOPT, v1.Resolution_RESOLUTION_CANCEL)
		return &v1.ResolveRequest{Attempt: a, Token: token, Resolution: how, WaitMs: g.wait(), Provisional: g.chance(30), Seq: g.rng.Uint64N(3)}
	}
	return &wire.Settlement{PastBound: g.chance(60), LastRecheck: g.chance(30), Finding: &v1.Finding{
		Task: key.Name, Token: token, Outcome: v1.Outcome(1 + g.rng.IntN(6)), Receipt: g.payload(), Amount: g.actual(),
		Manual: g.chance(20), Note: "note",
	}}
}

func (g *traffic) step() string { return fmt.Sprint("s", g.rng.IntN(3)+len(g.sent)/40) }

func (g *traffic) begin() *v1.BeginRequest {
	return &v1.BeginRequest{
		Task: key.Name, Step: g.step(), AttemptId: fmt.Sprint(len(g.sent)),
		LeaseMs: 100 + g.rng.Uint32N(100), Takeover: g.chance(40), WaitMs: g.wait(), Rank: oneOf[uint64](g, 0, 0, 0, 1, 2),
	}
}

// rarity returns to old steps and claims, as late retries and operators do.
func (g *traffic) rarity() any {
	c, a, begin := oneOf(g, g.claims...), recent(g, g.attempts), g.begin()
	finding := &v1.Finding{Task: key.Name, Token: recent(g, g.claims).Token, Note: "note"}
	switch draw := g.rng.IntN(100); {
	case draw < 15 && len(g.undone) > 0:
		undone := recent(g, g.undone)
		begin.Step, begin.Reopen = undone.Step, undone.Reopen
		return begin
	case draw < 30:
		begin.Step = oneOf(g, c, recent(g, g.claims)).Step
		return begin
	case draw < 42:
		g.claims = append(g.claims, c)
		return &v1.ResolveRequest{Attempt: a, Token: c.Token, Resolution: v1.Resolution_RESOLUTION_CANCEL, WaitMs: g.wait(), Seq: 2}
	case draw < 55:
		return &v1.FinishRequest{Attempt: a, Result: g.payload()}
	case draw < 70:
		c = recent(g, g.claims)
		mark := &v1.MarkRequest{Attempt: &v1.Attempt{Task: key.Name, Step: c.Step, Epoch: c.Epoch}, Token: c.Token, Read: g.chance(30)}
		if draw < 60 {
			mark.Amount, mark.Seq = new(c.Amount), uint64(draw-54)
		}
		return mark
	case draw < 78:
		return &v1.ImportRequest{
			Task: key.Name, Step: oneOf(g, "", g.step()), Intent: g.claim(a).Intent, Provider: "p", Receipt: g.payload(),
			Token: oneOf(g, "", "", "", c.Token), Amount: g.rng.Int64N(100),
		}
	case draw < 86:
		finding.Outcome, finding.Manual = v1.Outcome_OUTCOME_EXISTS, true
		finding.Corrects, finding.Receipt, finding.Amount = oneOf(g, []byte{}, []byte("same")), g.payload(), g.actual()
		return &wire.Settlement{Finding: finding}
	case draw < 93:
		finding.Outcome, finding.StampedInFuture = v1.Outcome_OUTCOME_UNKNOWN, g.chance(30)
		return &wire.Settlement{Finding: finding, WaitedMs: g.rng.Uint64N(9000)}
	}
	finding.Outcome = v1.Outcome_OUTCOME_KEPT
	return &wire.Settlement{Finding: finding, NoCancel: true}
}

func (g *traffic) dryRun(a *v1.Attempt) *v1.DryRun {
	dry := &v1.DryRun{}
	for range g.rng.IntN(min(len(g.claims), 2) + 1) {
		dry.Cancelled = append(dry.Cancelled, recent(g, g.claims).Token)
	}
	for range g.rng.IntN(3) {
		other := g.claim(a)
		dry.Beside = append(dry.Beside, &v1.PlannedClaim{Intent: other.Intent, Budget: other.Budget, Amount: other.Amount})
	}
	return dry
}

// ending closes the task, and then mostly answers for the claims that hold it up.
func (g *traffic) ending() any {
	var tokens []string
	for _, e := range g.ends.replay() {
		tokens = append(tokens, e.claim.Token)
	}
	switch {
	case !g.ends.Closed() || g.chance(5):
		return &v1.CloseTaskRequest{Task: key.Name, Cancel: g.chance(65), Note: "note", RetentionMs: g.retentionMs}
	case len(tokens) == 0 || g.chance(10):
		return upkeep
	}
	return &wire.Settlement{PastBound: g.chance(60), LastRecheck: g.chance(30), Finding: &v1.Finding{
		Task: key.Name, Token: oneOf(g, tokens...), Outcome: v1.Outcome(oneOf(g, 1, 2, 3, 4, 4, 4, 5)), Manual: g.chance(20), Note: "note",
	}}
}

func (g *traffic) setTask() *v1.SetTaskRequest {
	r := &v1.SetTaskRequest{Task: key.Name, Budgets: map[string]int64{}, SettingsVersion: g.version}
	r.Gate = oneOf(g, v1.Gate_GATE_TASK, v1.Gate_GATE_STEP, v1.Gate_GATE_STEP)
	for _, name := range []string{"air", "card"} {
		if g.chance(70) {
			r.Budgets[name] = g.rng.Int64N(500)
		}
	}
	return r
}

func (g *traffic) claim(a *v1.Attempt) *v1.ClaimRequest {
	r := &v1.ClaimRequest{
		Attempt: a, ClaimId: fmt.Sprint(len(g.sent)), Provider: oneOf(g, "p", "q"), Request: g.payload(),
		Budget: oneOf(g, "", "", "", "air", "card"), Amount: g.rng.Int64N(100), WaitMs: g.wait(),
		Intent: &v1.Intent{Kind: oneOf(g, "room", "seat"), Subject: oneOf(g, "", "ann", "bo", "cy")},
		Strict: g.chance(50), WorkerTimeMs: oneOf[int64](g, 0, 0, 0, 1),
	}
	width := int64(40)
	if g.calm {
		width = 4000
	}
	from := g.rng.Int64N(width) - 20
	switch draw := g.rng.IntN(100); {
	case draw < 15 && len(g.claims) > 0:
		r.Intent = recent(g, g.claims).Intent.CloneVT()
	case draw < 25:
		r.Intent.Kind = fmt.Sprint("k", g.rng.IntN(20))
	case draw < 27:
		r.Intent.Span = &v1.Span{From: oneOf(g, math.MinInt64, math.MinInt64+1, from), To: oneOf(g, math.MaxInt64, from+1)}
	case draw < 98:
		r.Intent.Span = &v1.Span{From: from, To: from + oneOf[int64](g, 1, 2, 3, 15, 16, 17, 256, 257)}
	}
	if g.chance(20) {
		r.Decisions = []*v1.Decision{g.decision(), g.decision()}
	}
	return r
}

func (g *traffic) wait() uint32 { return oneOf[uint32](g, 0, 500) }

func (g *traffic) decision() *v1.Decision {
	return &v1.Decision{Key: oneOf(g, "plan", "hotel", "why"), Value: g.payload()}
}

func (g *traffic) payload() []byte {
	return fmt.Append(nil, oneOf[any](g, "", "same", g.rng.Uint64(), make([]int, 40)))
}

func (g *traffic) actual() *int64 { return oneOf(g, nil, nil, new(g.rng.Int64N(120))) }
