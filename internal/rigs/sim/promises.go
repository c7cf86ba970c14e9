package sim

import (
	"bytes"
	"math"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// promises judges from outside. It knows only what clients have sent and heard, and what
// providers have done. Whatever any client has heard binds every request sent after that.
type promises struct {
	*world
	tasks map[string]*taskRecord
}

type taskRecord struct {
	steps   map[string]*stepRecord
	claims  map[string]*claimRecord // by token
	commits map[uint64]string       // acknowledged: the token at each seq
	lastSeq uint64                  // the highest that anyone has heard of
	effects map[uint64]*v1.Effect   // as they were read
	closing
}

type stepRecord struct {
	attemptIDs map[uint64]string // by epoch
	topEpoch   uint64
	ended      uint64 // every epoch up to this one is known to be over
	decided    bool
	done       bool
	result     []byte
	stepEffects
}

type claimRecord struct {
	step        string
	doubted     bool // somebody saw it IN_DOUBT
	reported    bool // somebody has sent word of what the provider did
	cancelAsked bool
	claimEffects
}

func newPromises(w *world) *promises { return &promises{world: w, tasks: map[string]*taskRecord{}} }

func (p *promises) task(name string) *taskRecord {
	return ensure(p.tasks, name, func() *taskRecord {
		return &taskRecord{
			steps: map[string]*stepRecord{}, claims: map[string]*claimRecord{},
			commits: map[uint64]string{}, effects: map[uint64]*v1.Effect{},
		}
	})
}

func (p *promises) step(task, name string) *stepRecord {
	return ensure(p.task(task).steps, name, func() *stepRecord {
		return &stepRecord{
			attemptIDs:  map[uint64]string{},
			stepEffects: stepEffects{countsOn: map[uint64][]string{}, finishers: map[string]uint64{}},
		}
	})
}

func (p *promises) token(task, token string) *claimRecord {
	return ensure(p.task(task).claims, token, func() *claimRecord { return &claimRecord{} })
}

func ensure[K comparable, V any](m map[K]*V, key K, create func() *V) *V {
	if m[key] == nil {
		m[key] = create()
	}
	return m[key]
}

// sending is called before an operation is first sent, and returns what judges its result.
func (p *promises) sending(op *v1.Op) func(*v1.Result) {
	judge := func(*v1.Result) {}
	switch r := op.Request.(type) {
	case *v1.Op_Begin:
		judge = p.joining(r.Begin)
	case *v1.Op_Claim:
		judge = p.claiming(r.Claim)
	case *v1.Op_GetTask:
		judge = p.getting(r.GetTask)
	case *v1.Op_ListEffects:
		judge = p.listing(r.ListEffects)
	case *v1.Op_Commit:
		p.token(op.Task(), r.Commit.Token).reported = true
	case *v1.Op_Resolve:
		c := p.token(op.Task(), r.Resolve.Token)
		c.cancelAsked = c.cancelAsked || r.Resolve.Resolution == v1.Resolution_RESOLUTION_CANCEL
	case *v1.Op_Settle:
		for _, f := range r.Settle.Findings {
			c := p.token(f.Task, f.Token)
			c.reported = c.reported || f.Outcome != v1.Outcome_OUTCOME_UNKNOWN && f.Outcome != v1.Outcome_OUTCOME_THROTTLED
		}
	}
	write, closed, learn := p.writing(op), p.meetingClosure(op), p.noteEffects(op)
	return func(result *v1.Result) {
		if op.GetBegin().GetClaim() != nil && unknownProvider(result) || closed(result) { // The model judges the first.
			return
		}
		judge(result)
		write(result)
		learn(result)
		for _, c := range claimsIn(result) {
			p.saw(c)
		}
		for _, a := range result.GetRenew().GetFenced() {
			s := p.step(a.Task, a.Step)
			s.ended = max(s.ended, a.Epoch)
		}
	}
}

func claimsIn(r *v1.Result) []*v1.Claim {
	claims := slices.Concat(r.GetBegin().GetInherited(), r.GetGetTask().GetOpen(), r.GetSettle().GetClaims(), r.GetError().GetRefusal().GetClaims(),
		[]*v1.Claim{r.GetClaim().GetClaim(), r.GetBegin().GetClaim().GetClaim(), r.GetCommit().GetClaim(), r.GetFail().GetClaim(), r.GetResolve().GetClaim()})
	for _, e := range r.GetListEffects().GetEffects() {
		claims = append(claims, e.Claim)
	}
	return slices.DeleteFunc(claims, func(c *v1.Claim) bool { return c == nil })
}

func (p *promises) saw(c *v1.Claim) {
	t, record := p.task(c.Task), p.token(c.Task, c.Token)
	record.step, record.doubted = c.Step, record.doubted || c.State == v1.ClaimState_CLAIM_STATE_IN_DOUBT
	record.compensated = record.compensated || c.State == v1.ClaimState_CLAIM_STATE_COMPENSATED
	if c.CommitSeq == 0 {
		return
	}
	if other, ok := t.commits[c.CommitSeq]; ok && other != c.Token {
		p.fail(checkDurable, "%v has the place of %s, whose commit was acknowledged", c, other)
	}
	t.commits[c.CommitSeq], t.lastSeq = c.Token, max(t.lastSeq, c.CommitSeq)
}

// writing covers every request that is made in the name of an attempt.
func (p *promises) writing(op *v1.Op) func(*v1.Result) {
	a := op.Attempt()
	if a == nil {
		return func(*v1.Result) {}
	}
	s := p.step(a.Task, a.Step)
	// A Finish may be a repeat of the very one that ended the attempt.
	over := a.Epoch < s.topEpoch || (a.Epoch <= s.ended || p.task(a.Task).known) && op.GetFinish() == nil
	return func(result *v1.Result) {
		switch {
		case over && result.GetError() == nil:
			p.fail(checkFencing, "%v was known to be over, and yet %v\nis answered %v", a, op, result)
		case result.GetFinish() != nil:
			p.finished(a, op.GetFinish().Result)
		case result.GetCommit().GetFinished():
			p.finished(a, op.GetCommit().Result)
		case result.GetRelease() != nil || reasonOf(result) == v1.Reason_REASON_FENCED:
			s.ended = max(s.ended, a.Epoch)
		case result.GetDecide() != nil && a.Epoch > s.reopenedAt:
			s.decided = true
		}
	}
}

func (p *promises) finished(a *v1.Attempt, result []byte) {
	s := p.step(a.Task, a.Step)
	if s.reopenedAt != 0 && a.Epoch <= s.reopenedAt {
		return // This word is from before the reopening.
	}
	if s.done && !bytes.Equal(s.result, result) {
		p.fail(checkDurable, "%s/%s was done with %q, and now is with %q", a.Task, a.Step, s.result, result)
	}
	s.done, s.result, s.ended = true, result, math.MaxUint64
}

func (p *promises) beginning(r *v1.BeginRequest) func(*v1.Result) {
	s := p.step(r.Task, r.Step)
	s.reopening(r.Reopen)
	before, judgeResult := *s, p.expectUndone(r.Task, s)
	return func(result *v1.Result) {
		if s.reopenedAt != before.reopenedAt {
			before.done, before.decided = false, false
		}
		began := result.GetBegin()
		epoch := began.GetAttempt().GetEpoch()
		switch other, taken := s.attemptIDs[epoch]; {
		case began.GetDone():
			judgeResult(began.Result)
			p.finished(&v1.Attempt{Task: r.Task, Step: r.Step, Epoch: s.finishers[string(began.Result)]}, began.Result)
		case p.lostAnEffect(r.Task, result):
			if !undoneUnfinished(result) {
				s.ended = max(s.ended, result.GetError().Refusal.Finish)
			}
		case isDoneOtherwise(r, result):
			p.count("joined: a finished step has made another call")
			if len(s.finishers) == 0 {
				p.fail(checkDurable, "nobody has finished %s/%s, and yet Begin is answered %v", r.Task, r.Step, result)
			}
		case before.done:
			p.fail(checkDurable, "%s/%s was done, and yet Begin is answered %v", r.Task, r.Step, result)
		case began == nil:
		case epoch <= before.topEpoch || taken && other != r.AttemptId:
			p.fail(checkDurable, "%v is issued, after epoch %d was acknowledged", began.Attempt, s.topEpoch)
		case before.decided && len(began.Decisions) == 0:
			p.fail(checkDurable, "%v does not see an acknowledged decision", began.Attempt)
		default:
			s.attemptIDs[epoch], s.topEpoch = r.AttemptId, max(s.topEpoch, epoch)
			if r.Reopen != 0 && epoch == r.Reopen+1 {
				p.count("agent: reopened a step")
			}
		}
	}
}

// lostAnEffect reports whether a Begin is refused over an effect that somebody asked to cancel.
func (p *promises) lostAnEffect(task string, result *v1.Result) bool {
	reason := reasonOf(result)
	return (reason == v1.Reason_REASON_UNDONE || reason == v1.Reason_REASON_UNRESOLVED) &&
		p.token(task, result.GetError().Refusal.Claims[0].Token).cancelAsked
}

// claiming knows that a claim in doubt stays so until somebody reports on it.
func (p *promises) claiming(r *v1.ClaimRequest) func(*v1.Result) {
	o := p.orders[string(r.Request)]
	var doubts []*claimRecord
	for _, c := range p.task(o.trip.task).claims {
		if c.doubted && (!o.trip.stepGate || c.step == o.step) {
			doubts = append(doubts, c)
		}
	}
	return func(result *v1.Result) {
		if result.GetClaim().GetGranted() && r.Dry == nil && slices.ContainsFunc(doubts, func(c *claimRecord) bool { return !c.reported }) {
			p.fail(checkNoGuess, "%v is granted while another claim is in doubt", result.GetClaim().Claim)
		}
	}
}

func (p *promises) getting(r *v1.GetTaskRequest) func(*v1.Result) {
	before := map[string]stepRecord{}
	for name, s := range p.task(r.Task).steps {
		before[name] = *s
	}
	return func(result *v1.Result) {
		for _, c := range result.GetGetTask().GetOpen() {
			switch c.State {
			case v1.ClaimState_CLAIM_STATE_CLAIMED, v1.ClaimState_CLAIM_STATE_IN_DOUBT, v1.ClaimState_CLAIM_STATE_FOUND:
				if s := before[c.Step]; s.done && s.reopenedAt == p.step(r.Task, c.Step).reopenedAt {
					p.fail(checkFencing, "the step of %v is done", c)
				}
			}
		}
	}
}

func (p *promises) listing(r *v1.ListEffectsRequest) func(*v1.Result) {
	t := p.task(r.Task)
	known := t.lastSeq
	return func(result *v1.Result) {
		page, seq := result.GetListEffects(), r.AfterSeq
		for _, e := range page.GetEffects() {
			if seq++; e.Seq != seq || t.effects[seq] != nil && !t.effects[seq].EqualVT(e) {
				p.fail(checkReads, "effect %d of %s reads %v, and once read %v", seq, r.Task, e, t.effects[seq])
			}
			t.effects[seq], t.lastSeq = e, max(t.lastSeq, seq)
		}
		if seq < known && !page.GetMore() {
			p.fail(checkReads, "%s was known to have %d effects, and then reads %v", r.Task, known, result)
		}
	}
}

// made judges an effect at the moment that a provider makes it. One that came past the
// provider's stated bound is excused, but the audit demands that it be found and cancelled.
func (p *promises) made(b *booking) {
	p.judgeCall(b)
	t := b.trip
	earlier := t.bookings
	if t.bookings = append(t.bookings, b); b.late {
		p.count("provider: effect made past the bound")
		return
	}
	total := b.price
	for _, other := range earlier {
		if !other.stands() || other.late {
			continue
		}
		if total += other.price; other.slot.overlaps(b.slot) {
			p.fail(checkOneEffect, "%s has both %s for %v at %v, and %s for %v at %v",
				t.task, other.token, other.slot, other.provider, b.token, b.slot, b.provider)
		}
	}
	if t.limit != 0 && total > t.limit {
		p.fail(checkBudget, "with %s, the effects of %s cost %d of %d", b.token, t.task, total, t.limit)
	}
	if p.task(t.task).settled {
		p.fail(checkClosing, "%s lands at %v after %s was closed and settled", b.token, b.provider, t.task)
	}
	if p.step(t.task, b.step).done {
		p.fail(checkFencing, "%s lands at %v after %s/%s was done", b.token, b.provider, t.task, b.step)
	}
}
