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
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// moves are the edges of the diagram in docs/concepts.md, and the other moves in docs/protocol.md.
var moves = []string{
	"UNSPECIFIED>CLAIMED", "CLAIMED>VOID", "CLAIMED>IN_DOUBT", "CLAIMED>COMMITTED",
	"IN_DOUBT>COMMITTED", "IN_DOUBT>FOUND", "IN_DOUBT>VOID", "FOUND>COMMITTED", "FOUND>CANCELLING",
	"COMMITTED>CANCELLING", "CANCELLING>COMPENSATED", "CANCELLING>FOUND", "CANCELLING>COMMITTED",
	"VOID>STRAY", "STRAY>COMPENSATED", "STRAY>DUPLICATE", "DUPLICATE>COMPENSATED",
	"VOID>VOID",                                  // A watch ends.
	"IN_DOUBT>IN_DOUBT",                          // It becomes search-only.
	"COMMITTED>COMPENSATED", "FOUND>COMPENSATED", // After a cancellation was dropped.
}

func stateName(s v1.ClaimState) string { return strings.TrimPrefix(s.String(), "CLAIM_STATE_") }

func in(c *v1.Claim, states ...string) bool { return slices.Contains(states, stateName(c.GetState())) }
func holds(c *v1.Claim) bool                { return !in(c, "VOID", "COMPENSATED") }
func holdsSlot(c *v1.Claim) bool            { return holds(c) && (!in(c, "DUPLICATE") || !c.WrittenOff) }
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

	claims                            []*v1.Claim       // By fence.
	live                              map[string]uint64 // By step.
	done                              map[string]bool
	granted                           map[string]string       // Token by attempt and claim id.
	canceller                         map[string]string       // Step by token.
	counted                           map[stepAndToken]uint64 // The last epoch to make the effect, adopt it or be handed it.
	accounted                         map[stepAndToken]uint64 // The same, but for the drift guard, so asking to cancel it does not end this.
	atOdds                            map[stepAndToken]uint64
	claimedAmounts                    map[string]int64  // By token.
	epochs                            map[string]uint64 // The latest, by step.
	unread, dropped, leftBehind       map[string]bool   // By token.
	fees                              map[string]int64
	settings, firstSettings           *v1.SetTaskRequest
	settingsVersion                   uint64
	effects                           []*v1.Effect
	closed                            *v1.CloseTaskRequest
	kept                              map[string]bool       // By token.
	rivals                            map[stepAndToken]bool // It asked to cancel what another step had.
	unowned, cancelledByPerson        map[string]bool       // By token.
	landed, amountIsKnown, feeIsKnown map[string]bool       // By token.
	saidByPerson                      map[string]bool       // Each manual EXISTS that was recorded.
}

type stepAndToken struct{ step, token string }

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
	return in(c, "COMMITTED") && c.Step == a.Step && c.Epoch < a.Epoch && w.accounted[stepAndToken{a.Step, c.Token}] != a.Epoch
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
	a, atOdds := op.Attempt(), maps.Clone(w.atOdds)
	wasLive := a != nil && w.runs(a)
	if r := op.GetClaim(); r != nil {
		want = w.expectClaim(r)
	} else if op.GetFinish() != nil && wasLive {
		want = w.expectFinish(a)
	} else if w.closed != nil && (op.GetBegin() != nil || op.GetSetTask() != nil) {
		want = "CLOSED"
	} else if r := op.GetBegin(); r != nil && w.done[r.Step] {
		want = w.expectAtFinishedStep(r)
	} else if r := cmd.GetReview().GetClose(); r != nil {
		if w.closed, want = cmp.Or(w.closed, r), "ok"; r.Cancel != w.closed.Cancel {
			want = "CONFLICT"
		}
	}
	was := w.Claim(cmp.Or(op.GetCommit().GetToken(), cmd.GetSettlement().GetFinding().GetToken()))
	finding := cmd.GetSettlement().GetFinding()
	heeded := w.heedsPerson(finding, was)
	dry := w.Blocked(cmd)
	outcome := w.applyFromLog(cmd, true)
	got := verdict(outcome.Result)
	w.seen[got]++
	if want != "" && wasLive && w.overruled(a, outcome.Result) {
		want, w.atOdds = got, atOdds
	}
	w.require(want == "" || got == want, "%v got %v, want %s", op, outcome.Result, want)
	w.require(dry == (outcome.Blocked && !outcome.Changed), "the dry run said %v of %+v", dry, outcome)
	w.require(!isPersonsExists(finding) || outcome.Changed == heeded, "%v of %v changed the task: %v", finding, was, outcome.Changed)
	if a != nil && !wasLive {
		repeat := got == "ok" && (op.GetCommit() != nil || op.GetFinish() != nil || op.GetFail() != nil)
		w.require(got == "FENCED" || repeat, "a fenced attempt got %s", got)
		w.require(!outcome.Changed || op.GetCommit() != nil && got == "FENCED", "a fenced attempt changed the task")
	}
	for _, e := range w.heard.take() {
		w.hear(e, cmd, wasLive)
	}
	w.learn(op, outcome.Result, wasLive)
	if heeded && finding.Corrects != nil {
		w.learnOfCorrection(finding, was)
	}
	w.learnOfLateWord(cmd, was, heeded)
	if now := w.Claim(was.GetToken()); was.GetCommitSeq() != 0 && holds(now) && now.Amount != was.Amount {
		w.effects = append(w.effects, &v1.Effect{Seq: uint64(len(w.effects) + 1), Claim: now})
	}
	if outcome.Changed {
		w.takeLooseEnds()
	}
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
	if e.step != "" && !e.ended {
		w.require(w.live[e.step] == 0 && !w.done[e.step], "an attempt began at a step that is live or done")
		if begin := cmd.GetOp().GetBegin(); begin == nil || begin.Reopen != e.epoch-1 {
			w.goOnCounting(e.step, e.epoch)
		}
		w.live[e.step], w.epochs[e.step] = e.epoch, e.epoch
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
	if cmd.GetReview().GetImport() != nil {
		a, wasLive = &v1.Attempt{Step: c.Step, Epoch: c.Epoch}, true
		if e.claim.State == v1.ClaimState_CLAIM_STATE_CLAIMED { // It is committed in the same write.
			c.State, c.CommitSeq = e.claim.State, 0
			w.unowned[c.Token] = c.Step == limits.DefaultImportStep
			w.amountIsKnown[c.Token] = true
		}
	}
	w.require(c.State == e.claim.State && tokenForm.MatchString(c.Token), "heard %v of %v", e.claim, c)
	if int(c.Fence) == len(w.claims)+1 {
		w.claims = append(w.claims, nil)
		w.counted[stepAndToken{c.Step, c.Token}] = c.Epoch
		w.claimedAmounts[c.Token] = c.Amount
	}
	was := w.claims[c.Fence-1]
	w.claims[c.Fence-1] = c
	if was.GetState() == c.State {
		w.seen[stateName(c.State)+">"+stateName(c.State)]++
		return // Its loose ends have changed.
	}
	if in(was, "COMMITTED") && in(c, "COMPENSATED") && cmd.GetSettlement().GetFinding().GetManual() {
		w.seen["a person cancelled"]++
		w.require(len(was.LooseEnds) > 0 || w.kept[c.Token] || w.dropped[c.Token], "a person cancelled %v, which nobody doubted", was)
		w.cancelledByPerson[c.Token], w.canceller[c.Token] = true, ""
	}
	byHand := w.closed == nil && in(was, "FOUND") && cmd.GetSettlement().GetFinding().GetManual()
	if byHand && in(c, "COMPENSATED") {
		w.cancelledByPerson[c.Token], w.canceller[c.Token] = true, ""
	}
	move := stateName(was.GetState()) + ">" + stateName(c.State)
	w.seen[move]++
	w.require(slices.Contains(moves, move), "the move %s is not in the table", move)
	if cmd.GetSettlement().GetNoCancel() && in(was, "CANCELLING", "STRAY") && holds(c) {
		w.dropped[c.Token], w.canceller[c.Token] = true, ""
	} else if in(was, "CANCELLING") && in(c, "FOUND", "COMMITTED") {
		w.kept[c.Token] = true
	}
	if f := cmd.GetSettlement().GetFinding(); f.GetManual() && in(was, "CANCELLING", "STRAY") && holds(c) {
		w.dropped[c.Token] = true
	}
	if in(was, "COMMITTED") && in(c, "COMPENSATED") {
		w.canceller[c.Token] = ""
	}
	w.require(!in(was, "FOUND", "COMMITTED") || !in(c, "COMPENSATED") || w.dropped[c.Token] || w.cancelledByPerson[c.Token], "%v was never being cancelled", c)
	if !cmd.GetOp().GetFail().GetDeclined() && in(was, "CLAIMED") && in(c, "VOID", "IN_DOUBT") {
		w.require(in(c, "VOID") == w.unread[c.Token], "%v was marked unread: %v", c, w.unread[c.Token])
		w.seen["fenced: "+stateName(c.State)]++
	}
	if w.closed != nil {
		w.hearOfClosed(was, c)
	} else if c.CommitSeq != was.GetCommitSeq() {
		w.require((wasLive || byHand) && c.CommitEpoch == a.GetEpoch() && int(c.CommitSeq) == len(w.effects)+1, "a bad commit: %v", c)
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
	if asked := op.GetClaim(); asked.GetDry() != nil || asked.GetStrict() && r.GetClaim().GetDiffers() && w.owesAnyhow(accounted, a) {
		return
	}
	if mark := op.GetMark(); r.GetMark() != nil && mark.Amount == nil {
		unread, marked := w.unread[mark.Token]
		w.unread[mark.Token] = !mark.Read && (unread || !marked)
	}
	if r.GetClaim().GetGranted() {
		w.granted[claimKey(op.GetClaim())] = accounted.Token
	}
	if asked := op.GetResolve(); wasLive && asked.GetResolution() == v1.Resolution_RESOLUTION_CANCEL && verdict(r) != "CONFLICT" {
		if c := w.Claim(asked.Token); verdict(r) == "ok" && in(c, "COMPENSATED") && w.canceller[c.Token] == "" {
			w.canceller[c.Token] = a.Step // It takes over an effect that no step had ended.
		}
		if w.succeededByOther(w.Claim(asked.Token), a.Step) {
			w.rivals[stepAndToken{a.Step, asked.Token}] = true
			delete(w.counted, stepAndToken{a.Step, asked.Token})
		}
	}
	if a != nil && r.GetResolve() != nil && !op.GetResolve().Provisional {
		accounted = r.GetResolve().Claim
	}
	if in(accounted, "COMMITTED") {
		w.counted[stepAndToken{a.Step, accounted.Token}] = a.Epoch
		w.accounted[stepAndToken{a.Step, accounted.Token}] = a.Epoch
	}
	if wasLive && (r.GetFinish() != nil || r.GetCommit().GetFinished()) {
		w.require(w.expectFinish(a) == "ok", "a step finished too early")
		w.done[a.Step] = true
		w.finishOn(a)
	}
	if set := r.GetSetTask(); set != nil {
		w.learnOfSettings(op.GetSetTask(), set.SettingsVersion)
	}
	if b := r.GetBegin(); b != nil {
		step := op.GetBegin().Step
		w.require(b.Done == w.done[step], "Begin said done: %v", b.Done)
		w.requireClaims("inherited", b.Inherited, func(c *v1.Claim) bool {
			return c.Step == step && c.Epoch < b.Attempt.GetEpoch() && holds(c) && !w.leftBehind[c.Token]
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
	for _, c := range task.Open {
		w.require((c.Why != "" && c.Remedy != "") == (in(c, "DUPLICATE") || len(c.LooseEnds) > 0), "%v is explained wrongly", c)
		c.Why, c.Remedy, c.Version, c.StoppedStep = "", "", 0, ""
	}
	w.requireClaims("open", task.Open, func(c *v1.Claim) bool { return holdsSlot(c) && !in(c, "COMMITTED") || len(c.LooseEnds) > 0 })
	var budgets []*v1.Budget
	for _, name := range slices.Sorted(maps.Keys(w.settings.GetBudgets())) {
		budgets = append(budgets, w.budget(name))
	}
	w.require(slices.EqualFunc(task.Budgets, budgets, (*v1.Budget).EqualVT), "budgets: got %v, want %v", task.Budgets, budgets)
	effects := w.list(0, 0).Effects
	w.require(len(effects) == len(w.effects), "there are %d effects, want %d", len(effects), len(w.effects))
	for i, e := range effects {
		// The witness saw the claim at the end of the write, which may have mended these.
		e.Claim.LooseEnds = w.effects[i].Claim.LooseEnds
		w.require(e.EqualVT(w.effects[i]), "%v was committed as %v", e, w.effects[i])
	}
	w.require(w.Live() == (len(w.replay()) > 0) && len(w.replay()) >= len(w.live)+len(task.Open), "Replay left something out")
}

func TestPromisesHoldUnderRepeatedLateAndReorderedRequests(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := range uint64(60) {
		g := newTraffic(t, 1000+seed)
		w := &witness{
			replica: newReplica(t, eager), seen: seen, live: map[string]uint64{}, done: map[string]bool{},
			granted: map[string]string{}, canceller: map[string]string{}, fees: map[string]int64{},
			kept: map[string]bool{}, rivals: map[stepAndToken]bool{}, counted: map[stepAndToken]uint64{}, atOdds: map[stepAndToken]uint64{},
			claimedAmounts: map[string]int64{}, epochs: map[string]uint64{}, unread: map[string]bool{}, dropped: map[string]bool{}, leftBehind: map[string]bool{},
			accounted: map[stepAndToken]uint64{}, unowned: map[string]bool{}, cancelledByPerson: map[string]bool{},
			landed: map[string]bool{}, amountIsKnown: map[string]bool{}, feeIsKnown: map[string]bool{}, saidByPerson: map[string]bool{},
		}
		w.heard = w.observe()
		g.ends, g.closeFrom = w.replica, 800+g.rng.IntN(100)
		for i := range 1400 {
			w.where = fmt.Sprintf("seed %d, command %d", 1000+seed, i)
			cmd := g.next()
			if w.Closed() && cmd.GetSettlement().GetNoCancel() {
				continue // The close would ask again at once, since this task's providers can cancel.
			}
			g.hear(w.apply(cmd))
			if seed%2 == 0 && g.chance(10) {
				w.flush()
			}
		}
		w.correctBackAndForth()
		w.checkHistory()
	}
	answers := []string{"granted", "exists", "not_found", "FENCED", "BUSY", "UNRESOLVED", "CONFLICT", "DRIFT", "OVER_BUDGET", "KEPT",
		"CLOSED", "close keeps", "close cancels FOUND", "close cancels COMMITTED", "close gives up", "settled",
		"UNDONE", "reopened", "waits for a cancellation", "lost a succession", "at odds", "corrected", "fenced: VOID", "fenced: IN_DOUBT"}
	rare := []string{"overruled: UNDONE", "overruled: UNRESOLVED", "owes an import", "a person cancelled", "a late amount", "a late fee",
		"a person's finding came again"}
	for _, what := range slices.Concat(answers, moves, rare) {
		if seen[what] == 0 {
			t.Errorf("no run saw %s", what)
		}
	}
	t.Log(seen)
}
