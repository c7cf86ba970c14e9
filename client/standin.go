package client

import (
	"context"
	"crypto/rand"
	"math"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

const tokenLength = 20

// A standIn answers an attempt's operations in observe-only mode: at once, in this process, and with a
// grant for every claim. It knows only of the calls of its own attempt.
type standIn struct {
	shadow    *shadow
	endShadow sync.Once

	mu        sync.Mutex
	claims    []*Claim // Replaced, never changed in place.
	decisions map[string]*v1.Decision
}

// beginObserved starts an attempt that has no lease to lose.
func (c *Client) beginObserved(ctx context.Context, s Step) *Attempt {
	s.Requires = nil
	begun := &v1.BeginResponse{Attempt: &v1.Attempt{Task: s.Task, Step: s.Name, Epoch: 1}}
	a := newAttempt(ctx, c, s, begun)
	a.lease.confirm(math.MaxInt64)
	a.standIn = &standIn{shadow: newShadow(c.observer, s), decisions: map[string]*v1.Decision{}}
	context.AfterFunc(a.ctx, func() { a.standIn.end(false) })
	return a
}

func (s *standIn) end(finished bool) { s.endShadow.Do(func() { s.shadow.ended(finished) }) }

// answer returns only those parts of a result that an attempt reads.
func (s *standIn) answer(op *v1.Op) (*v1.Result, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch r := op.Request.(type) {
	case *v1.Op_Claim:
		return &v1.Result{Response: &v1.Result_Claim{Claim: s.grant(r.Claim)}}, nil
	case *v1.Op_ClaimAll:
		all := new(v1.ClaimAllResponse)
		for _, member := range r.ClaimAll.Claims {
			all.Claims = append(all.Claims, s.grant(member))
		}
		return &v1.Result{Response: &v1.Result_ClaimAll{ClaimAll: all}}, nil
	case *v1.Op_Commit:
		return &v1.Result{Response: &v1.Result_Commit{Commit: s.commit(r.Commit)}}, nil
	case *v1.Op_Fail:
		if r.Fail.Declined {
			s.shadow.declined(r.Fail.Token)
		}
		return &v1.Result{Response: &v1.Result_Fail{Fail: &v1.FailResponse{Claim: &Claim{State: void}}}}, nil
	case *v1.Op_Resolve:
		claim, err := s.resolve(r.Resolve)
		return &v1.Result{Response: &v1.Result_Resolve{Resolve: &v1.ResolveResponse{Claim: claim}}}, err
	case *v1.Op_Decide:
		key := r.Decide.Decision.Key
		if s.decisions[key] == nil {
			s.decisions[key] = r.Decide.Decision
		}
		return &v1.Result{Response: &v1.Result_Decide{Decide: &v1.DecideResponse{Decision: s.decisions[key]}}}, nil
	case *v1.Op_Finish:
		s.end(true)
	case *v1.Op_Release:
		s.end(false)
	}
	return new(v1.Result), nil
}

func (s *standIn) grant(r *v1.ClaimRequest) *v1.ClaimResponse {
	c := &Claim{
		Token: rand.Text()[:tokenLength], Task: r.Attempt.Task, Step: r.Attempt.Step, Epoch: r.Attempt.Epoch, State: claimed,
		Intent: r.Intent, Provider: r.Provider, Request: r.Request, Budget: r.Budget, Amount: r.Amount,
	}
	if r.Follows.GetHow() == amending {
		c.Amended = []*v1.Amended{nil}
		if base := s.made(NeedToken(r.Follows.Token)); len(base) > 0 {
			c.Amended = append(slices.Clone(base[0].Amended), &v1.Amended{Token: base[0].Token, Receipt: base[0].Receipt, Amount: base[0].Amount})
		}
	}
	answer := &v1.ClaimResponse{Granted: true, Claim: c}
	for _, need := range r.Needs {
		bases := s.made(need)
		if len(bases) == 0 {
			bases = []*Claim{nil} // Left out, it would make a total too low with no sign of that.
		}
		answer.Needs = append(answer.Needs, bases...)
	}
	s.claims = append(s.claims, c)
	return answer
}

// made returns this attempt's effects that a need names.
func (s *standIn) made(need *Need) (effects []*Claim) {
	for _, c := range s.claims {
		named := c.Token == need.Token || need.Intent != nil && overlap(need.Intent, c.Intent)
		if named && c.State == committed {
			effects = append(effects, c)
		}
	}
	return effects
}

func (s *standIn) commit(r *v1.CommitRequest) *v1.CommitResponse {
	i := slices.IndexFunc(s.claims, func(c *Claim) bool { return c.Token == r.Token })
	done := s.claims[i].CloneVT()
	done.State, done.Receipt, done.Pending, done.Amended = committed, r.Receipt, r.Pending, s.claims[i].Amended
	if r.Amount != nil {
		done.Amount = *r.Amount
	}
	s.claims[i] = done
	s.claims = slices.DeleteFunc(s.claims, func(c *Claim) bool {
		return slices.ContainsFunc(done.Amended, func(earlier *v1.Amended) bool { return earlier.GetToken() == c.Token })
	})
	if r.Finish {
		s.end(true)
	}
	return &v1.CommitResponse{Claim: done, Finished: r.Finish}
}

func (s *standIn) resolve(r *v1.ResolveRequest) (*Claim, error) {
	if r.Resolution == v1.Resolution_RESOLUTION_CANCEL {
		return nil, invalidf("observe-only mode cancels nothing: ask the provider yourself")
	}
	if effects := s.made(NeedToken(r.Token)); len(effects) > 0 {
		return effects[0], nil
	}
	return nil, errorf(connect.CodeNotFound, "observe-only mode knows only of this attempt's calls, and none has the token %q", r.Token)
}
