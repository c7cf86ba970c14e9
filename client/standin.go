package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"math"
	"sync"

	"connectrpc.com/connect/v2"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
)

const tokenLength = 20

var errObservedChange = invalidf("observe-only mode cancels, replaces, swaps, amends, captures and refunds nothing: make the change at the provider yourself, or switch the mode off")

// A standIn answers an attempt's operations in observe-only mode, in this process. It grants every claim
// that changes no effect, and hands each call that was made to the observer.
type standIn struct {
	observer *observer

	mu        sync.Mutex
	calls     map[string]*v1.ImportRequest // By token, until they end.
	decisions map[string]*v1.Decision
}

// beginObserved starts an attempt that has no lease to lose.
func (c *Client) beginObserved(ctx context.Context, s Step) *Attempt {
	asked := &v1.PausedTurn{Id: s.Approval, Memo: []byte(s.Approval)}
	a := newAttempt(ctx, c, s, &v1.BeginResponse{Attempt: &v1.Attempt{Task: s.Task, Step: s.Name, Epoch: 1}, Paused: []*v1.PausedTurn{asked}})
	a.lease.confirm(math.MaxInt64)
	a.standIn = &standIn{observer: c.observer, calls: map[string]*v1.ImportRequest{}, decisions: map[string]*v1.Decision{}}
	return a
}

// answer returns only those parts of a result that an attempt reads.
func (s *standIn) answer(ctx context.Context, op *v1.Op) (*v1.Result, error) {
	switch r := op.Request.(type) {
	case *v1.Op_Claim:
		granted, err := s.grant(ctx, r.Claim)
		return &v1.Result{Response: &v1.Result_Claim{Claim: granted}}, err
	case *v1.Op_ClaimAll:
		all := new(v1.ClaimAllResponse)
		for _, member := range r.ClaimAll.Claims {
			granted, err := s.grant(ctx, member)
			if err != nil {
				return nil, err
			}
			all.Claims = append(all.Claims, granted)
		}
		return &v1.Result{Response: &v1.Result_ClaimAll{ClaimAll: all}}, nil
	case *v1.Op_OpenTurn:
		return &v1.Result{Response: &v1.Result_OpenTurn{OpenTurn: passTurn(r.OpenTurn)}}, nil
	case *v1.Op_Mark:
		s.mark(r.Mark)
	case *v1.Op_Commit:
		return &v1.Result{Response: &v1.Result_Commit{Commit: &v1.CommitResponse{Claim: s.commit(r.Commit), Finished: r.Commit.Finish}}}, nil
	case *v1.Op_Fail:
		if call := s.end(r.Fail.Token); call != nil && !r.Fail.Declined {
			// It may have acted, so it is in doubt.
			call.SentAmount, call.Amount, call.AmountUnknown, call.TokenRead = new(call.Amount), 0, true, !r.Fail.TokenUnread
			s.observer.record(call)
		}
		return &v1.Result{Response: &v1.Result_Fail{Fail: &v1.FailResponse{Claim: &Claim{State: void}}}}, nil
	case *v1.Op_Resolve:
		if r.Resolve.Resolution == v1.Resolution_RESOLUTION_CANCEL {
			return nil, errObservedChange
		}
		return nil, errorf(connect.CodeNotFound, "a step inherits nothing in observe-only mode, so it cannot keep %q", r.Resolve.Token)
	case *v1.Op_PauseTurn: // Nothing stores the question, so its memo is its approval.
		return &v1.Result{Response: &v1.Result_PauseTurn{PauseTurn: &v1.PauseTurnResponse{Turn: cmp.Or(string(r.PauseTurn.Memo), "{}")}}}, nil
	case *v1.Op_Decide:
		return &v1.Result{Response: &v1.Result_Decide{Decide: &v1.DecideResponse{Decision: s.decide(r.Decide.Decision)}}}, nil
	}
	return new(v1.Result), nil
}

// passTurn holds no call back for another.
func passTurn(r *v1.OpenTurnRequest) *v1.OpenTurnResponse {
	turn := &v1.OpenTurnResponse{Passes: true}
	for range r.Calls {
		turn.Verdicts = append(turn.Verdicts, new(v1.TurnVerdict))
	}
	return turn
}

func (s *standIn) grant(ctx context.Context, r *v1.ClaimRequest) (*v1.ClaimResponse, error) {
	if r.Follows != nil || isFollowUp(r.Terms.GetPurpose()) {
		return nil, errObservedChange
	}
	var shown *v1.ClaimResponse
	var err error
	mayCancel := r.IfDiffers != policies[Refuse] && r.IfDiffers != policies[Keep]
	if mayCancel || len(r.Needs) > 0 {
		shown, err = s.observer.preview(ctx, r)
	}
	answer := &v1.ClaimResponse{Granted: true, Claim: cmp.Or(shown.GetClaim(), &Claim{Amount: r.Amount}), Needs: shown.GetNeeds(), Refunded: shown.GetRefunded()}
	switch needsUnknown := len(r.Needs) > 0 && len(answer.Needs) == 0; {
	case r.Dry != nil && needsUnknown:
		return nil, cmp.Or(err, refusef(v1.Reason_REASON_UNMET, nil, "UNMET: an effect that the price depends on is not on record"))
	case r.Dry != nil:
		return answer, nil
	case mayCancel && shown.GetDiffers(): // The old effect would stand beside the new.
		return nil, errObservedChange
	case mayCancel && err != nil && (r.IfDiffers != policies[KeepOrSwap] || !errors.Is(err, ErrUnavailable)):
		return nil, err
	case needsUnknown:
		answer.Needs = []*Claim{nil} // Left out, it would make a total too low with no sign of that.
	}
	answer.Claim.Token = newToken(r.Attempt.Task)
	call := &v1.ImportRequest{
		Task: r.Attempt.Task, Step: r.Attempt.Step, Token: answer.Claim.Token, Observed: true, Note: "made in observe-only mode",
		Intent: r.Intent, Provider: r.Provider, Request: r.Request, Budget: r.Budget, Amount: answer.Claim.Amount, Needs: r.Needs, CancelOnLoss: r.CancelOnLoss,
		ClaimedAmount: new(r.Amount), AmountIsZero: r.AmountIsZero, IfDiffers: r.IfDiffers, Terms: r.Terms, Accounts: r.Accounts, Exclusive: r.Exclusive,
		Tool: r.Tool, ToolVariant: r.ToolVariant, OtherVariants: r.OtherVariants, Decimals: r.Decimals,
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls[call.Token] = call.CloneVT() // The caller may reuse what it passed.
	return answer, nil
}

// mark keeps an amount for a call whose answer is then lost.
func (s *standIn) mark(r *v1.MarkRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if call := s.calls[r.Token]; call != nil && r.Amount != nil {
		call.Amount = *r.Amount
	}
}

func (s *standIn) commit(r *v1.CommitRequest) *Claim {
	call := s.end(r.Token)
	call.Receipt, call.Pending = r.Receipt, r.Pending
	if r.Amount != nil {
		call.Amount = *r.Amount
	}
	recorded := call.CloneVT()
	if len(recorded.Receipt) > maxPayload { // The ledger would refuse the whole record.
		recorded.Receipt = nil
	}
	s.observer.record(recorded)
	return &Claim{
		Token: call.Token, Task: call.Task, Step: call.Step, State: committed, Intent: call.Intent, Provider: call.Provider,
		Request: call.Request, Receipt: call.Receipt, Budget: call.Budget, Amount: call.Amount, Pending: r.Pending,
	}
}

// end returns nil if the call has ended before.
func (s *standIn) end(token string) *v1.ImportRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer delete(s.calls, token)
	return s.calls[token]
}

func (s *standIn) decide(d *v1.Decision) *v1.Decision {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.decisions[d.Key] = cmp.Or(s.decisions[d.Key], d)
	return s.decisions[d.Key]
}

// newToken ends as the ledger's do, in the top of its task's hash, so that a webhook finds the call by the token.
func newToken(task string) string {
	const randomLength = 14
	route := base32.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, xxhash.Sum64String(task)))
	return rand.Text()[:randomLength] + route[:tokenLength-randomLength]
}
