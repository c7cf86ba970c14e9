package sim

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// The promises' checks that the ledger causes no wrong effect, and gives no result that has lost its ground.

// stepEffects is what clients know of the effects behind a step's result.
type stepEffects struct {
	countsOn   map[uint64][]string // tokens, by epoch
	finishers  map[string]uint64   // the epoch that sent each result
	askedAway  []string            // tokens that it has asked to cancel
	replacing  []*v1.Claim         // effects that it asked to cancel, and heard COMPENSATED
	reopenedAt uint64              // the last finish that somebody has asked to override
}

// claimEffects is what clients know of a claim's token and of its end.
type claimEffects struct {
	unread, readAsked bool // The first was acknowledged. The second was only sent.
	compensated       bool
	successor         string // the step that was granted a claim in its place
}

// noteEffects is called before an operation is first sent, and returns what learns from its result.
func (p *promises) noteEffects(op *v1.Op) func(*v1.Result) {
	a := op.Attempt()
	if a == nil {
		return func(*v1.Result) {}
	}
	s, mark, resolve := p.step(a.Task, a.Step), op.GetMark(), op.GetResolve()
	cancels := resolve.GetResolution() == v1.Resolution_RESOLUTION_CANCEL
	switch {
	case mark.GetRead():
		p.token(a.Task, mark.Token).readAsked = true
	case cancels:
		s.askedAway = append(s.askedAway, resolve.Token)
	case op.GetFinish() != nil:
		s.finishers[string(op.GetFinish().Result)] = a.Epoch
	case op.GetCommit().GetFinish():
		s.finishers[string(op.GetCommit().Result)] = a.Epoch
	}
	replacing := s.replacing
	return func(result *v1.Result) {
		claim, resolved := result.GetClaim(), result.GetResolve().GetClaim()
		switch {
		case result.GetMark() != nil && !mark.Read:
			p.token(a.Task, mark.Token).unread = true
		case op.GetClaim().GetDry() != nil:
		case claim.GetGranted():
			p.judgeGrant(claim, replacing)
		case claim.GetDiffers() && op.GetClaim().Strict: // That may account for nothing.
		case claim != nil:
			s.countOn(a, claim.Claim)
		case result.GetCommit() != nil:
			s.countOn(a, result.GetCommit().Claim)
		case cancels && resolved.GetCommitSeq() != 0:
			s.replacing = append(s.replacing, resolved)
		case resolved != nil && !resolve.Provisional:
			s.countOn(a, resolved)
		}
	}
}

func (s *stepEffects) countOn(a *v1.Attempt, c *v1.Claim) {
	if c.State == v1.ClaimState_CLAIM_STATE_COMMITTED {
		s.countsOn[a.Epoch] = append(s.countsOn[a.Epoch], c.Token)
	}
}

// judgeGrant demands that of the steps which cancelled an effect, only one books its kind again.
func (p *promises) judgeGrant(grant *v1.ClaimResponse, replacing []*v1.Claim) {
	c := grant.Claim
	if want := p.orderOf(c).provider.settings.NeedsToken; grant.NeedsToken != want {
		p.fail(checkWrongEffect, "the provider of %v needs its token: %v", grant, want)
	}
	for _, original := range replacing {
		if original.Intent.Kind != c.Intent.Kind {
			continue
		}
		record := p.token(c.Task, original.Token)
		if record.successor != "" && record.successor != c.Step {
			p.fail(checkWrongEffect, "%v is granted, though step %s has already replaced %s", c, record.successor, original.Token)
		}
		record.successor = c.Step
		p.count("check: an effect's one successor")
	}
}

// expectUndone is called before a Begin is sent. Its judge demands that a result is not one which
// counts on an effect that was known to be cancelled by then.
func (p *promises) expectUndone(task string, s *stepRecord) func(result []byte) {
	lost := map[uint64]string{}
	for epoch, tokens := range s.countsOn {
		for _, token := range tokens {
			if p.token(task, token).compensated {
				lost[epoch] = token
			}
		}
	}
	return func(result []byte) {
		if token := lost[s.finishers[string(result)]]; token != "" && !slices.Contains(s.askedAway, token) {
			p.fail(checkWrongEffect, "a step of %s is done with %q, though it counts on %s, which was cancelled", task, result, token)
		}
	}
}

// reopening forgets that a step was done, as the ledger may do from now on.
func (s *stepRecord) reopening(finish uint64) {
	if finish > s.reopenedAt {
		s.reopenedAt, s.ended, s.done, s.decided = finish, min(s.ended, finish), false, false // An unfinished step's attempt may still be live.
	}
}

// judgeCall demands that no call is made for a tool that never asked for its token.
func (p *promises) judgeCall(b *booking) {
	if c := p.token(b.trip.task, b.token); (c.unread || b.unreadAtBegin) && !c.readAsked {
		p.fail(checkWrongEffect, "%s acts at %v, though its tool never read the token", b.token, b.provider)
	}
}
