// Package ledgerv1 holds the messages of the client API, and the rule that maps a
// request to its partition.
package ledgerv1

import (
	"sort"

	"github.com/cespare/xxhash/v2"
)

// FindRoute returns the position in routes of the partition that holds a task, or that
// hands out a provider's chores. routes must be complete, as GetRoutes returns them.
func FindRoute(routes []*Route, name string) int {
	return FindRouteOfHash(routes, xxhash.Sum64String(name))
}

// FindRouteOfHash is FindRoute for the XXH64 of a name.
func FindRouteOfHash(routes []*Route, hash uint64) int {
	return sort.Search(len(routes), func(i int) bool { return routes[i].FirstHash > hash }) - 1
}

// Task names the one task that the operation concerns. It is empty for Renew, Settle, most
// reports, and the operations on providers.
func (x *Op) Task() string {
	switch r := x.GetRequest().(type) {
	case *Op_Begin:
		return r.Begin.GetTask()
	case *Op_SetTask:
		return r.SetTask.GetTask()
	case *Op_GetTask:
		return r.GetTask.GetTask()
	case *Op_ListEffects:
		return r.ListEffects.GetTask()
	case *Op_GetStanding:
		return r.GetStanding.GetTask()
	case *Op_Report:
		return r.Report.GetTask()
	}
	return x.Attempt().GetTask()
}

// Attempt returns the attempt on whose behalf the operation writes, if there is one.
func (x *Op) Attempt() *Attempt {
	switch r := x.GetRequest().(type) {
	case *Op_Decide:
		return r.Decide.GetAttempt()
	case *Op_Finish:
		return r.Finish.GetAttempt()
	case *Op_Release:
		return r.Release.GetAttempt()
	case *Op_Claim:
		return r.Claim.GetAttempt()
	case *Op_ClaimAll:
		return r.ClaimAll.first().GetAttempt()
	case *Op_Mark:
		return r.Mark.GetAttempt()
	case *Op_Commit:
		return r.Commit.GetAttempt()
	case *Op_Fail:
		return r.Fail.GetAttempt()
	case *Op_Resolve:
		return r.Resolve.GetAttempt()
	}
	return nil
}

// WaitMs is how long the operation is willing to be parked.
func (x *Op) WaitMs() uint32 {
	switch r := x.GetRequest().(type) {
	case *Op_Begin:
		return r.Begin.GetWaitMs()
	case *Op_Claim:
		return r.Claim.GetWaitMs()
	case *Op_ClaimAll:
		return r.ClaimAll.GetWaitMs()
	case *Op_Resolve:
		return r.Resolve.GetWaitMs()
	case *Op_PollChores:
		return r.PollChores.GetWaitMs()
	}
	return 0
}

// ClaimedAt names the provider of a Claim or a ClaimAll. It is empty for any other operation.
func (x *Op) ClaimedAt() string {
	if group := x.GetClaimAll(); group != nil {
		return group.first().GetProvider()
	}
	return x.GetClaim().GetProvider()
}

func (x *ClaimAllRequest) first() *ClaimRequest {
	if len(x.GetClaims()) == 0 {
		return nil
	}
	return x.Claims[0]
}
