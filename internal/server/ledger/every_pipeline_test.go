package ledger_test

import (
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

// A pipeline sends the Commit of a plain call as late as a pipelined step's could land: after the next plain claim.
type pipeline struct {
	plain  map[string]bool // The tokens of the grants whose Commits need not be waited for.
	held   *v1.CommitRequest
	passed int // The claims that have been judged before a Commit.
	diesAt int // The attempt dies once so many have been, and that Commit is lost. 0 is never.
}

const diesOvertaken ending = "dies once a claim has passed a Commit"

// ask is the world's, unless the worker has a pipeline.
func (a *worker) ask(request any) *v1.Result {
	p := a.pipeline
	if p == nil {
		return a.world.ask(request)
	}
	if commit, ok := request.(*v1.CommitRequest); ok && p.plain[commit.Token] {
		p.held = commit
		return nil
	}
	claim, _ := request.(*v1.ClaimRequest)
	if p.held != nil && claim != nil && isPlainClaim(claim) {
		result := a.world.ask(claim.CloneVT())
		if p.passed++; p.passed == p.diesAt {
			a.ended = diesOvertaken
			return result
		}
		a.sendHeldCommit()
		if !result.GetError().GetRefusal().GetMayPass() {
			return p.note(claim, result)
		}
		claim.Seq = a.nextSeq() // It is asked again.
	}
	a.sendHeldCommit()
	return p.note(claim, a.world.ask(request))
}

func (a *worker) sendHeldCommit() {
	if commit := a.pipeline.held; commit != nil {
		a.pipeline.held = nil
		if !in(a.world.ask(commit).GetCommit().GetClaim(), "COMMITTED") {
			a.lie = "a pipelined Commit is refused"
		}
	}
}

// isPlainClaim and note have the SDKs' conditions.
func isPlainClaim(r *v1.ClaimRequest) bool {
	opensSale := (&move{purpose: r.Terms.GetPurpose()}).opensSale()
	return r.Dry == nil && r.Follows == nil && len(r.Needs) == 0 && r.IfDiffers != v1.IfDiffers_IF_DIFFERS_REPLACE && opensSale
}

func (p *pipeline) note(r *v1.ClaimRequest, result *v1.Result) *v1.Result {
	if got := result.GetClaim(); got.GetGranted() && r.Dry == nil && len(r.Needs) == 0 && got.Claim.Follows == nil {
		p.plain[got.Claim.Token] = true
	}
	return result
}

// A first attempt is pipelined, and fails in any way or not at all. It and its retries must be told the same, and leave the
// same books, as a run that waits for every Commit and never fails.
func TestExhaustivePipelinedProgramEndsAsOneThatWaits(t *testing.T) {
	eachStory(t, *everyCalls, func(s story, calm *worker, found *tally) {
		judge := func(f failure, diesAt int) (passed int) {
			w, p := s.begin(), &pipeline{plain: map[string]bool{}, diesAt: diesAt}
			first := (&worker{world: w, failure: f, pipeline: p}).run("s", s.program)
			if len(p.plain) == 0 {
				return 0 // It has waited for every Commit, like the runs of the other checks.
			}
			last := first
			if !first.finished() {
				w.answerChecks()
				_, last = s.retry(w)
			}
			o := judgeTruth(last)
			switch {
			case o.class != right:
			case !slices.Equal(w.standing(), calm.standing()) || !slices.Equal(w.sortedCalls(), calm.sortedCalls()):
				o = w.wrong("the providers' books differ")
			case !slices.Equal(first.told, calm.told[:len(first.told)]):
				o = w.wrong("the pipelined attempt is told otherwise")
			}
			found.add(o, w)
			return p.passed
		}
		for passed := range judge(failure{}, 0) {
			judge(failure{}, passed+1)
		}
		for _, f := range calm.ways {
			judge(f, 0)
		}
	})
}
