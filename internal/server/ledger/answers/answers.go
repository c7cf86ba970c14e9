// Package answers reuses the messages that answer an effect's commands, which would otherwise be most of a
// leader's garbage. The ledger takes them from here, and whoever has encoded one gives it back with Recycle.
// All of it is safe on any goroutine.
package answers

import (
	"sync"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// Each of these holds results of one kind, with a response that is zero.
var (
	Begins   = poolOf(func() *v1.Result { return &v1.Result{Response: &v1.Result_Begin{Begin: &v1.BeginResponse{}}} })
	Decides  = poolOf(func() *v1.Result { return &v1.Result{Response: &v1.Result_Decide{Decide: &v1.DecideResponse{}}} })
	Claims   = poolOf(func() *v1.Result { return &v1.Result{Response: &v1.Result_Claim{Claim: &v1.ClaimResponse{}}} })
	Commits  = poolOf(func() *v1.Result { return &v1.Result{Response: &v1.Result_Commit{Commit: &v1.CommitResponse{}}} })
	Finishes = poolOf(func() *v1.Result { return &v1.Result{Response: &v1.Result_Finish{Finish: &v1.FinishResponse{}}} })
	Resolves = poolOf(func() *v1.Result { return &v1.Result{Response: &v1.Result_Resolve{Resolve: &v1.ResolveResponse{}}} })
)

// These hold the parts of responses. They are zero, but a claim has an intent.
var (
	Attempts    = poolOf(func() *v1.Attempt { return &v1.Attempt{} })
	Decisions   = poolOf(func() *v1.Decision { return &v1.Decision{} })
	Spans       = poolOf(func() *v1.Span { return &v1.Span{} })
	ShownClaims = poolOf(NewClaim)
)

// A Pool holds messages of one type.
type Pool[T any] struct{ spare sync.Pool }

func poolOf[T any](fresh func() *T) *Pool[T] {
	return &Pool[T]{sync.Pool{New: func() any { return fresh() }}}
}

// Get returns a spare message, or else a new one.
func (p *Pool[T]) Get() *T { return p.spare.Get().(*T) }

// keep zeroes messages, which may be nil, and takes them.
func (p *Pool[T]) keep(messages ...*T) {
	for _, message := range messages {
		if message != nil {
			var zero T
			*message = zero
			p.spare.Put(message)
		}
	}
}

// NewClaim returns a claim with an intent, in one allocation.
func NewClaim() *v1.Claim {
	both := &struct {
		claim  v1.Claim
		intent v1.Intent
	}{}
	both.claim.Intent = &both.intent
	return &both.claim
}

// Recycle takes a result that has been encoded. Nobody may use it again, or any message in it, though its
// strings and payloads stay as they are. It may come from anywhere, and need never be recycled.
func Recycle(result *v1.Result) {
	var home *Pool[v1.Result]
	switch {
	case result.GetBegin() != nil:
		Attempts.keep(result.GetBegin().Attempt)
		Decisions.keep(result.GetBegin().Decisions...)
		recycleClaims(result.GetBegin().Inherited...)
		recycleClaims(result.GetBegin().Claim.GetClaim())
		*result.GetBegin(), home = v1.BeginResponse{}, Begins
	case result.GetDecide() != nil:
		Decisions.keep(result.GetDecide().Decision)
		*result.GetDecide(), home = v1.DecideResponse{}, Decides
	case result.GetClaim() != nil:
		recycleClaims(result.GetClaim().Claim)
		recycleClaims(result.GetClaim().Needs...)
		*result.GetClaim(), home = v1.ClaimResponse{}, Claims
	case result.GetCommit() != nil:
		recycleClaims(result.GetCommit().Claim)
		*result.GetCommit(), home = v1.CommitResponse{}, Commits
	case result.GetFinish() != nil:
		*result.GetFinish(), home = v1.FinishResponse{}, Finishes
	case result.GetResolve() != nil:
		recycleClaims(result.GetResolve().Claim)
		*result.GetResolve(), home = v1.ResolveResponse{}, Resolves
	default:
		for _, effect := range result.GetListEffects().GetEffects() {
			recycleClaims(effect.GetClaim())
		}
		return
	}
	if poisons {
		*result = v1.Result{Response: poison}
		return
	}
	*result = v1.Result{Response: result.Response}
	home.spare.Put(result)
}

func recycleClaims(claims ...*v1.Claim) {
	for _, c := range claims {
		if intent := c.GetIntent(); intent != nil {
			Spans.keep(intent.Span)
			*intent, *c = v1.Intent{}, v1.Claim{Intent: intent}
			ShownClaims.spare.Put(c)
		}
	}
}

// NewRefusal returns a result with an error and its refusal, in one allocation. It is not reused.
func NewRefusal(reason v1.Reason, message string) *v1.Result {
	all := &struct {
		result  v1.Result
		kind    v1.Result_Error
		failure v1.Error
		refusal v1.Refusal
	}{}
	all.result.Response, all.kind.Error, all.failure.Refusal = &all.kind, &all.failure, &all.refusal
	all.failure.Code, all.failure.Message, all.refusal.Reason = uint32(connect.CodeFailedPrecondition), message, reason
	return &all.result
}

// poison is what the race build leaves in a recycled result, so that a test which reads one fails.
var poison = &v1.Result_Error{Error: &v1.Error{Code: uint32(connect.CodeInternal), Message: "this result was read after it had been recycled"}}
