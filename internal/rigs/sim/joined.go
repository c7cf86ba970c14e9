package sim

import v1 "intentledger/api/intentledger/v1"

// firstJoinedSeed leaves the runs of lower seeds as they were. From it on, agents also claim with their Begin.
const firstJoinedSeed = 12_000_000_000

func (w *world) joins() bool { return w.result.Seed >= firstJoinedSeed }

// isDoneOtherwise reports whether a Begin is told that its step has finished, with another call than the one that it brings.
func isDoneOtherwise(r *v1.BeginRequest, result *v1.Result) bool {
	return r.Claim != nil && reasonOf(result) == v1.Reason_REASON_DIFFERS
}

// runOneCall is a step of one call, as the SDKs run it. Its claim starts unread wherever a check would repeat the call.
func (g *agent) runOneCall(begin *v1.BeginRequest) {
	o := g.choose(nil)
	begin.Claim = g.claimRequest(o)
	if o.provider.kind != fencing {
		begin.Claim.StartUnread = v1.StartUnread_START_UNREAD_IF_NEEDED
	}
	if g.chance(0.3) {
		begin.Decisions = []*v1.Decision{g.decision()}
	}
	began := g.begin(begin)
	switch granted := began.GetClaim(); {
	case began == nil:
		return
	case granted == nil:
		g.count("joined: a claim is left out")
		g.obtain(o, true)
	case !granted.Unread || g.send(&v1.MarkRequest{Attempt: g.attempt, Token: granted.Claim.Token, Read: true}).GetMark() != nil:
		if g.call(granted.Claim.Token, o, true); g.done {
			g.count("joined: a step ends with its commit")
		}
	default:
		g.count("joined: an agent stops before it reads its token")
	}
	finish := &v1.FinishRequest{Attempt: g.attempt, Result: []byte(g.name), Decisions: []*v1.Decision{g.decision()}}
	if g.send(finish).GetFinish() != nil {
		g.count("joined: a decision rides on a Finish")
		g.done, g.gone = true, true
	}
	g.finish()
}

// joining judges the grant in a Begin's answer as that of a Claim which was sent at the same time.
func (p *promises) joining(r *v1.BeginRequest) func(*v1.Result) {
	judgeBegin := p.beginning(r)
	if r.Claim == nil {
		return judgeBegin
	}
	judgeClaim := p.claiming(r.Claim)
	if o := p.orders[string(r.Claim.Request)]; o.provider.kind == idempotent {
		o.unreadAtBegin = true
	}
	return func(result *v1.Result) {
		judgeBegin(result)
		if began := result.GetBegin(); began.GetClaim() != nil {
			judgeClaim(&v1.Result{Response: &v1.Result_Claim{Claim: began.Claim}})
			p.judgeGrant(began.Claim, nil)
		} else if began.GetAttempt() != nil {
			p.orders[string(r.Claim.Request)].unreadAtBegin = false // It is now claimed in the usual way.
		}
	}
}
