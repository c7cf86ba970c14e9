package ledgerv1

import (
	"cmp"
	"reflect"
)

// The methods here go by the fields that a request has, so a new operation needs no case in them.

// Message returns the request that the operation wraps, such as a *BeginRequest, or nil.
func (x *Op) Message() any {
	// Nearly all operations are these three, which are spared the reflection.
	switch r := x.GetRequest().(type) {
	case nil:
		return nil
	case *Op_Begin:
		return r.Begin
	case *Op_Claim:
		return r.Claim
	case *Op_Commit:
		return r.Commit
	}
	return reflect.ValueOf(x.Request).Elem().Field(0).Interface()
}

// Task names the one task that the operation concerns. It is empty for Renew, Settle, most
// reports, and the operations on providers.
func (x *Op) Task() string { return TaskOf(x.Message()) }

// TaskOf returns the task that a request names, itself or by its attempt.
func TaskOf(request any) string {
	switch r := request.(type) {
	case interface{ GetTask() string }:
		return r.GetTask()
	case byAttempt:
		return r.GetAttempt().GetTask()
	}
	return ""
}

type byAttempt interface{ GetAttempt() *Attempt }

// Attempt returns the attempt on whose behalf the operation writes, if there is one.
func (x *Op) Attempt() *Attempt {
	if r, ok := x.Message().(byAttempt); ok {
		return r.GetAttempt()
	}
	return nil
}

// WaitMs is how long the operation is willing to be parked.
func (x *Op) WaitMs() uint32 {
	if r, ok := x.Message().(interface{ GetWaitMs() uint32 }); ok {
		return r.GetWaitMs()
	}
	return 0
}

// IsBacklog reports whether a Begin or a SetTask says so of itself.
func (x *Op) IsBacklog() bool { return x.GetBegin().GetBacklog() || x.GetSetTask().GetBacklog() }

// ClaimedAt names the provider of a Claim, a ClaimAll or a Begin's claim. It is empty for any other operation.
func (x *Op) ClaimedAt() string {
	if group := x.GetClaimAll(); group != nil {
		return group.first().GetProvider()
	}
	return cmp.Or(x.GetClaim(), x.GetBegin().GetClaim()).GetProvider()
}

// GetAttempt returns that of the group's claims, which must all have the same.
func (x *ClaimAllRequest) GetAttempt() *Attempt { return x.first().GetAttempt() }

func (x *ClaimAllRequest) first() *ClaimRequest {
	if len(x.GetClaims()) == 0 {
		return nil
	}
	return x.Claims[0]
}
