package partition

import (
	"maps"
	"slices"

	"github.com/tidwall/btree"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// Waiting claims are counted when someone asks, so that their moves need not keep the counts.

const anyState = v1.ClaimState_CLAIM_STATE_UNSPECIFIED

// backlogs come in no particular order.
func (s *stuck) backlogs(namespace string, query *wire.BacklogQuery) *v1.CountWaitingResponse {
	counted := &v1.CountWaitingResponse{}
	for name, list := range s.lists {
		wanted := name.pending == query.Pending && (query.EveryNamespace || name.Namespace == namespace)
		if wanted && name.Name != "" {
			counted.Backlogs = append(counted.Backlogs, s.backlogsOf(name, list)...)
		}
	}
	return counted
}

func (s *stuck) backlogsOf(name listName, list *btree.BTreeG[*stuckClaim]) []*v1.Backlog {
	byState := map[v1.ClaimState]*v1.Backlog{}
	list.Scan(func(c *stuckClaim) bool {
		backlog := byState[c.state]
		if backlog == nil { // A list begins with those that have waited longest.
			backlog = &v1.Backlog{Namespace: name.Namespace, Provider: name.Name, State: c.state, LongestMs: s.ageMs(c)}
			byState[c.state] = backlog
		}
		backlog.Claims++
		return true
	})
	return slices.Collect(maps.Values(byState))
}

func countIn(list *btree.BTreeG[*stuckClaim], state v1.ClaimState) (claims uint64) {
	if state == anyState {
		return uint64(list.Len())
	}
	list.Scan(func(c *stuckClaim) bool {
		if c.state == state {
			claims++
		}
		return true
	})
	return claims
}

// countYounger counts the claims in the query's state that its least age leaves out.
func (s *stuck) countYounger(list *btree.BTreeG[*stuckClaim], query *wire.WaitingQuery) (claims uint64) {
	list.Reverse(func(c *stuckClaim) bool {
		younger := s.ageMs(c) < query.MinAgeMs
		if younger && (query.State == anyState || c.state == query.State) {
			claims++
		}
		return younger
	})
	return claims
}
