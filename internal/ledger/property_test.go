package ledger_test

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/wire"
)

// moves are the edges of the state table in docs/protocol.md.
var moves = []string{
	"UNSPECIFIED>CLAIMED", "CLAIMED>VOID", "CLAIMED>IN_DOUBT", "CLAIMED>COMMITTED",
	"IN_DOUBT>COMMITTED", "IN_DOUBT>FOUND", "IN_DOUBT>VOID", "FOUND>COMMITTED", "FOUND>CANCELLING",
	"COMMITTED>CANCELLING", "CANCELLING>COMPENSATED", "CANCELLING>FOUND", "CANCELLING>COMMITTED",
	"VOID>STRAY", "STRAY>COMPENSATED", "STRAY>DUPLICATE", "DUPLICATE>COMPENSATED",
	"VOID>VOID", // A watch ends.
}

func stateName(s v1.ClaimState) string { return strings.TrimPrefix(s.String(), "CLAIM_STATE_") }

func in(c *v1.Claim, states ...string) bool { return slices.Contains(states, stateName(c.GetState())) }
func holds(c *v1.Claim) bool                { return !in(c, "VOID", "COMPENSATED") }
func unresolved(c *v1.Claim) bool           { return in(c, "IN_DOUBT", "FOUND", "CANCELLING", "STRAY") }

func overlap(a, b *v1.Intent) bool {
	return a.Kind == b.Kind && (a.Subject == "" || b.Subject == "" || a.Subject == b.Subject) &&
		(a.Span == nil || b.Span == nil || a.Span.From < b.Span.To && b.Span.From < a.Span.To)
}

// A witness keeps its own plain record of a task, and checks each answer against it by brute force.
type witness struct {
	*replica
	heard *recorder
	seen  map[string]int // Moves and answers, over all seeds.
	where string

	claims    []*v1.Claim       // By fence.
	live      map[string]uint64 // By step.
	done      map[string]bool
	granted   map[string]string // Token by attempt and claim id.
	canceller map[string]string // Step by token.
	accounted map[string]uint64 // Epoch by token.
	fees      map[string]int64
	settings  *v1.SetTaskRequest
	effects   []*v1.Effect
	closed    *v1.CloseTaskRequest
	kept      map[string]bool    // By token.
	rivals    map[[2]string]bool // By step and token: it asked to cancel what another step had.
}

func (w *witness) require(ok bool, format string, args ...any) {
	if !ok {
		w.tb.Helper()
		w.tb.Fatalf("%s: %s", w.where, fmt.Sprintf(format, args...))
	}
}

func (w *witness) any(wanted func(*v1.Claim) bool) bool { return slices.ContainsFunc(w.claims, wanted) }

func (w *witness) runs(a *v1.Attempt) bool { return a.Epoch != 0 && w.live[a.Step] == a.Epoch }

func (w *witness) concerns(c *v1.Claim, a *v1.Attempt) bool {
	return c.Step == a.Step || w.canceller[c.Token] == a.Step
}

func (w *witness) owes(c *v1.Claim, a *v1.Attempt) bool {
	return in(c, "COMMITTED") && c.Step == a.Step && c.Epoch < a.Epoch && w.accounted[c.Token] != a.Epoch
}

func (w *witness) budget(name string) *v1.Budget {
	b := &v1.Budget{Name: name, Limit: w.settings.GetBudgets()[name], Spent: w.fees[name]}
	for _, c := range w.claims {
		if c.Budget == name && holds(c) && c.CommitSeq == 0 {
			b.Reserved += c.Amount
		} else if c.Budget == name && holds(c) {
			b.Spent += c.Amount
		}
	}
	return b
}

func claimKey(r *v1.ClaimRequest) string {
	return fmt.Sprint(r.Attempt.Step, "/", r.Attempt.Epoch, "/", r.ClaimId)
}

func (w *witness) expectClaim(r *v1.ClaimRequest) string {
	a, repeat := r.Attempt, w.granted[claimKey(r)]
	_, known := w.settings.GetBudgets()[r.Budget]
	b := w.budget(r.Budget)
	switch {
	case !w.runs(a):
		return "FENCED"
	case w.any(func(c *v1.Claim) bool { return c.Token == repeat && in(c, "CLAIMED") }):
		return "granted"
	case w.any(func(c *v1.Claim) bool { return c.Token == repeat && in(c, "COMMITTED") }):
		return "exists"
	case repeat != "":
		return "CONFLICT"
	case w.any(func(c *v1.Claim) bool {
		return unresolved(c) && (w.settings.GetGate() != v1.Gate_GATE_STEP || w.concerns(c, a) || overlap(c.Intent, r.Intent))
	}):
		return "UNRESOLVED"
	case w.any(func(c *v1.Claim) bool { return in(c, "COMMITTED") && c.Intent.EqualVT(r.Intent) }):
		return "exists"
	case w.any(func(c *v1.Claim) bool { return holds(c) && overlap(c.Intent, r.Intent) }):
		return "CONFLICT"
	case w.any(func(c *v1.Claim) bool {
		return w.rivals[[2]string{a.Step, c.Token}] && in(c, "CANCELLING", "COMPENSATED") && c.Intent.Kind == r.Intent.Kind
	}):
		return "CONFLICT"
	case w.any(func(c *v1.Claim) bool { return w.owes(c, a) && c.Intent.Kind == r.Intent.Kind }):
		return "DRIFT"
	case r.Budget != "" && !known:
		return "not_found"
	case r.Budget != "" && b.Reserved+b.Spent+r.Amount > b.Limit:
		return "OVER_BUDGET"
	}
	return "granted"
}

func (w *witness) expectFinish(a *v1.Attempt) string {
	switch {
	case w.any(func(c *v1.Claim) bool { return w.concerns(c, a) && (in(c, "CLAIMED") || unresolved(c)) }):
		return "UNRESOLVED"
	case w.any(func(c *v1.Claim) bool { return w.owes(c, a) }):
		return "DRIFT"
	}
	return "ok"
}

func verdict(r *v1.Result) string {
	switch {
	case r.GetError().GetRefusal() != nil:
		return strings.TrimPrefix(r.GetError().Refusal.Reason.String(), "REASON_")
	case r.GetError() != nil:
		return "not_found"
	case r.GetClaim().GetGranted():
		return "granted"
	case r.GetClaim() != nil:
		return "exists"
	}
	return "ok"
}

func (w *witness) apply(cmd *wire.Command) *v1.Result {
	op, want := cmd.GetOp(), ""
	a := op.Attempt()
	wasLive := a != nil && w.runs(a)
	if r := op.GetClaim(); r != nil {
		want = w.expectClaim(r)
	} else if op.GetFinish() != nil && wasLive {
		want = w.expectFinish(a)
	} else if w.closed != nil && (op.GetBegin() != nil || op.GetSetTask() != nil) {
		want = "CLOSED"
	} else if r := cmd.GetReview().GetClose(); r != nil {
		if w.closed, want = cmp.Or(w.closed, r), "ok"; r.Cancel != w.closed.Cancel {
			want = "CONFLICT"
		}
	}
	dry := w.Blocked(cmd)
	outcome := w.applyFromLog(cmd, true)
	got := verdict(outcome.Result)
	w.seen[got]++
	w.require(want == "" || got == want, "got %s, want %s", got, want)
	w.require(dry == (outcome.Blocked && !outcome.Changed), "the dry run said %v of %+v", dry, outcome)
	if a != nil && !wasLive {
		repeat := got == "ok" && (op.GetCommit() != nil || op.GetFinish() != nil || op.GetFail() != nil)
		w.require(got == "FENCED" || repeat, "a fenced attempt got %s", got)
		w.require(!outcome.Changed || op.GetCommit() != nil && got == "FENCED", "a fenced attempt changed the task")
	}
	for _, e := range w.heard.take() {
		w.hear(e, cmd, wasLive)
	}
	w.learn(op, outcome.Result, wasLive)
	if outcome.Changed {
		w.checkState()
	}
	again := w.applyFromLog(cmd, true)
	w.require(!again.Changed && len(w.heard.take()) == 0, "a repeat of %v changed the task", cmd)
	w.require(again.Result.EqualVT(outcome.Result) || outcome.Changed && verdict(again.Result) == "FENCED" && op.GetCommit() == nil,
		"a repeat got %v after %v", again.Result, outcome.Result)
	return outcome.Result
}

var tokenForm = regexp.MustCompile(`^[A-Z0-9]{20}$`)

func (w *witness) hear(e event, cmd *wire.Command, wasLive bool) {
	if e.leaseMs != 0 {
		w.require(w.live[e.step] == 0 && !w.done[e.step], "an attempt began at a step that is live or done")
		w.live[e.step] = e.epoch
		return
	} else if e.step != "" {
		w.require(w.live[e.step] == e.epoch, "an attempt ended that was not live")
		delete(w.live, e.step)
		return
	}
	c, a := w.Claim(e.claim.Token), cmd.GetOp().Attempt()
	if w.closed != nil && e.claim.State == v1.ClaimState_CLAIM_STATE_FOUND { // The close may have moved it on at once.
		c.State, c.CommitSeq = e.claim.State, 0
	}
	w.require(c.State == e.claim.State && tokenForm.MatchString(c.Token), "heard %v of %v", e.claim, c)
	if int(c.Fence) == len(w.claims)+1 {
		w.claims = append(w.claims, nil)
	}
	was := w.claims[c.Fence-1]
	w.claims[c.Fence-1] = c
	move := stateName(was.GetState()) + ">" + stateName(c.State)
	w.seen[move]++
	w.require(slices.Contains(moves, move), "the move %s is not in the table", move)
	w.kept[c.Token] = w.kept[c.Token] || in(was, "CANCELLING") && in(c, "FOUND", "COMMITTED")
	if w.closed != nil {
		w.hearOfClosed(was, c)
	} else if c.CommitSeq != was.GetCommitSeq() {
		w.require(wasLive && c.CommitEpoch == a.Epoch && int(c.CommitSeq) == len(w.effects)+1, "a bad commit: %v", c)
	}
	if c.CommitSeq != was.GetCommitSeq() || in(c, "COMPENSATED") && c.CommitSeq != 0 {
		w.effects = append(w.effects, &v1.Effect{Seq: uint64(len(w.effects) + 1), Claim: c})
	}
	if in(c, "CANCELLING") && w.closed == nil {
		w.require(wasLive && w.canceller[c.Token] == "", "a bad cancel: %v", c)
		w.canceller[c.Token] = a.Step
	} else if in(c, "COMPENSATED") {
		w.fees[c.Budget] += cmd.GetSettlement().Finding.GetAmount()
	}
}

func (w *witness) learn(op *v1.Op, r *v1.Result, wasLive bool) {
	a, accounted := op.Attempt(), r.GetClaim().GetClaim()
	if r.GetClaim().GetGranted() {
		w.granted[claimKey(op.GetClaim())] = accounted.Token
	}
	if asked := op.GetResolve(); wasLive && asked.GetResolution() == v1.Resolution_RESOLUTION_CANCEL && verdict(r) != "CONFLICT" {
		c, owner := w.Claim(asked.Token), w.canceller[asked.Token]
		if in(c, "CANCELLING", "COMPENSATED") && c.CommitSeq != 0 && owner != "" && owner != a.Step {
			w.rivals[[2]string{a.Step, c.Token}] = true
		}
	}
	if r.GetResolve() != nil && !op.GetResolve().Provisional {
		accounted = r.GetResolve().Claim
	}
	if in(accounted, "COMMITTED") && accounted.Step == a.Step {
		w.accounted[accounted.Token] = a.Epoch
	}
	if wasLive && (r.GetFinish() != nil || r.GetCommit().GetFinished()) {
		w.require(w.expectFinish(a) == "ok", "a step finished too early")
		w.done[a.Step] = true
	}
	if r.GetSetTask() != nil {
		w.settings = op.GetSetTask()
	}
	if b := r.GetBegin(); b != nil {
		step := op.GetBegin().Step
		w.require(b.Done == w.done[step], "Begin said done: %v", b.Done)
		w.requireClaims("inherited", b.Inherited, func(c *v1.Claim) bool {
			return c.Step == step && c.Epoch < b.Attempt.GetEpoch() && holds(c)
		})
	}
}

func (w *witness) requireClaims(what string, got []*v1.Claim, wanted func(*v1.Claim) bool) {
	want := slices.DeleteFunc(slices.Clone(w.claims), func(c *v1.Claim) bool { return !wanted(c) })
	w.require(slices.EqualFunc(got, want, (*v1.Claim).EqualVT), "%s: got %v, want %v", what, got, want)
}

func (w *witness) checkState() {
	var standing []*v1.Claim // Of these, only a late effect may overlap another.
	for _, c := range w.claims {
		w.require(!in(c, "CLAIMED") || w.live[c.Step] == c.Epoch, "%v outlived its attempt", c)
		if holds(c) && !in(c, "STRAY", "DUPLICATE") {
			twice := slices.ContainsFunc(standing, func(o *v1.Claim) bool { return overlap(c.Intent, o.Intent) })
			w.require(!twice, "the slot of %v is held twice", c)
			standing = append(standing, c)
		}
	}
	if w.closed != nil {
		w.checkClosed()
	}
	task := w.getTask()
	w.requireClaims("open", task.Open, func(c *v1.Claim) bool { return holds(c) && !in(c, "COMMITTED") })
	var budgets []*v1.Budget
	for _, name := range slices.Sorted(maps.Keys(w.settings.GetBudgets())) {
		budgets = append(budgets, w.budget(name))
	}
	w.require(slices.EqualFunc(task.Budgets, budgets, (*v1.Budget).EqualVT), "budgets: got %v, want %v", task.Budgets, budgets)
	w.require(slices.EqualFunc(w.list(0, 0).Effects, w.effects, (*v1.Effect).EqualVT), "the effects are not as they were committed")
	w.require(w.Live() == (len(w.replay()) > 0) && len(w.replay()) >= len(w.live)+len(task.Open), "Replay left something out")
}

func TestPromisesHoldUnderRepeatedLateAndReorderedRequests(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := range uint64(60) {
		g := newTraffic(t, 1000+seed)
		w := &witness{
			replica: newReplica(t, eager), seen: seen, live: map[string]uint64{}, done: map[string]bool{},
			granted: map[string]string{}, canceller: map[string]string{}, accounted: map[string]uint64{}, fees: map[string]int64{},
			kept: map[string]bool{}, rivals: map[[2]string]bool{},
		}
		w.heard = w.observe()
		g.ends, g.closeFrom = w.replica, 800+g.rng.IntN(100)
		for i := range 1400 {
			w.where = fmt.Sprintf("seed %d, command %d", 1000+seed, i)
			g.hear(w.apply(g.next()))
			if seed%2 == 0 && g.chance(10) {
				w.flush()
			}
		}
		w.checkHistory()
	}
	answers := []string{"granted", "exists", "not_found", "FENCED", "BUSY", "UNRESOLVED", "CONFLICT", "DRIFT", "OVER_BUDGET", "KEPT",
		"CLOSED", "close keeps", "close cancels FOUND", "close cancels COMMITTED", "close gives up", "settled"}
	for _, what := range append(answers, moves...) {
		if seen[what] == 0 {
			t.Errorf("no run saw %s", what)
		}
	}
	t.Log(seen)
}
