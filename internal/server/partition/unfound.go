package partition

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
)

// unfoundAfter is how long a claim must have been in doubt before a miss leaves it to a person. A close
// puts calls in doubt that are still running, and the next check finds most of those.
const unfoundAfter = 5 * time.Second

// A miss is a check that has left its claim in doubt. The zero miss is none.
type miss struct {
	provider string
	// tokenUnread says that no miss voids the claim, even if its provider has a late-call bound.
	tokenUnread bool
}

// misses counts each task's claims whose last check was a miss, so that no read has to walk them.
type misses map[ledger.Key]map[miss]int

func (all misses) set(c *stuckClaim, to miss) {
	all.add(c.task, c.miss, -1)
	all.add(c.task, to, +1)
	c.miss = to
}

func (all misses) add(task ledger.Key, m miss, n int) {
	if m == (miss{}) {
		return
	}
	if all[task] == nil {
		all[task] = map[miss]int{}
	}
	if all[task][m] += n; all[task][m] == 0 {
		delete(all[task], m)
	}
	if len(all[task]) == 0 {
		delete(all, task)
	}
}

// missOf judges a claim's last finding. A check that may not repeat its call, and has no search, answers UNKNOWN.
func (l *leadership) missOf(c *stuckClaim) miss {
	absent, unknown := c.last == v1.Outcome_OUTCOME_ABSENT, c.last == v1.Outcome_OUTCOME_UNKNOWN
	if !absent && !unknown || c.state != v1.ClaimState_CLAIM_STATE_IN_DOUBT || l.stuck.ageMs(c) < uint64(unfoundAfter.Milliseconds()) {
		return miss{}
	}
	claim := l.tasks.Get(c.task).Task.ActiveClaim(c.token)
	if claim == nil || claim.Pending || unknown && !claim.SearchOnly && !l.tasks.Env.Restored(claim.Task, claim.Fence) {
		return miss{}
	}
	return miss{c.provider, claim.TokenUnread}
}

// describe adds to a task's own account the doubts that checks do not free. Only the leader knows what checks have found.
func (l *leadership) describe(t *ledger.Task) *v1.DescribeTaskResponse {
	about := t.Describe(l.spanUnits(t.Key())...)
	if closure := about.Closure; closure != nil {
		for m, n := range l.stuck.misses[t.Key()] {
			settings := l.Settings(chores.Provider{Namespace: t.Key().Namespace, Name: m.provider})
			if m.tokenUnread || settings == nil || settings.LateCallBoundMs == nil {
				closure.Unfound += uint64(n)
			}
		}
		closure.ForPerson += closure.Unfound
	}
	return about
}
