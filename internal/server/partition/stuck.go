package partition

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

// stuck is the leader's index of waiting claims: those that are unresolved or have a loose
// end, and calls that hang. Effects that are only pending have lists of their own. A page
// of them costs the same however many tasks are stored, and however many claims wait.
// Counting or filtering by state or task walks a list.
type stuck struct {
	claims map[claimKey]*stuckClaim
	// Each claim is in two lists: its provider's, and its namespace's, which has no provider name.
	lists    map[listName]*btree.BTreeG[*stuckClaim]
	misses   misses
	polledAt map[chores.Provider]time.Duration // when a poll last ended
	began    time.Duration
	host     Host
	// Ages go by a clock that cannot jump: the wall clock as it was at first, plus the time since.
	uptimeToUnixMs int64
	counts         tally.ClaimCounts
	pending        int
}

// A claimKey names a claim. A token alone does not, since an import may bring any.
type claimKey struct {
	task  ledger.Key
	token string
}

// A stuckClaim shares no memory with its task, which may be shelved.
type stuckClaim struct {
	task            ledger.Key
	taskHash        uint64 // Orders the claims that share a token.
	token, provider string
	sinceMs         int64
	learntAt        time.Duration // The late-call bound runs from here.
	last            v1.Outcome
	noCheck         bool // As in its last finding.
	miss            miss
	state           v1.ClaimState
	onlyPending     bool
	quiet           *v1.Attempt // If it is no claim. See quiet.go.
}

type listName struct {
	chores.Provider
	pending bool
}

func newStuck(host Host) stuck {
	return stuck{
		claims:   map[claimKey]*stuckClaim{},
		lists:    map[listName]*btree.BTreeG[*stuckClaim]{},
		misses:   misses{},
		polledAt: map[chores.Provider]time.Duration{},
		began:    host.Now(),
		host:     host, uptimeToUnixMs: earliestUnixMs(host) - host.SteadyUptime().Milliseconds(),
	}
}

func (s *stuck) nowMs() int64 { return s.uptimeToUnixMs + s.host.SteadyUptime().Milliseconds() }

// sinceMs is when a claim entered its state. Its stamp may be from a clock that was wrong.
func (s *stuck) sinceMs(view ledger.ClaimView) int64 {
	age := max(earliestUnixMs(s.host)-view.MovedAtMs, int64(view.WaitedMs))
	since := s.nowMs() - age
	if (time.Duration(since-view.MovedAtMs) * time.Millisecond).Abs() < time.Second {
		return view.MovedAtMs // so that a cursor means the same to the next leader
	}
	return since
}

func (s *stuck) ageMs(c *stuckClaim) uint64 { return uint64(max(s.nowMs()-c.sinceMs, 0)) }

func stuckBefore(a, b *stuckClaim) bool {
	return cmp.Or(cmp.Compare(a.sinceMs, b.sinceMs), cmp.Compare(a.token, b.token), cmp.Compare(a.taskHash, b.taskHash)) < 0
}

func (c *stuckClaim) listNames() [2]listName {
	namespace := chores.Provider{Namespace: c.task.Namespace}
	return [2]listName{{namespace, c.onlyPending}, {c.fullProvider(), c.onlyPending}}
}

func (c *stuckClaim) fullProvider() chores.Provider {
	return chores.Provider{Namespace: c.task.Namespace, Name: c.provider}
}

// count keeps the numbers for metrics.
func (s *stuck) count(c *stuckClaim, change int) {
	switch {
	case c.onlyPending:
		s.pending += change
	case c.state == v1.ClaimState_CLAIM_STATE_COMPENSATED, c.state == v1.ClaimState_CLAIM_STATE_VOID:
		s.counts[v1.ClaimState_CLAIM_STATE_COMMITTED] += change // One gauge has all the loose ends of settled claims.
	default:
		s.counts[c.state] += change
	}
}

func (s *stuck) moved(now time.Duration, t *ledger.Task, view ledger.ClaimView) {
	if view.State == v1.ClaimState_CLAIM_STATE_CLAIMED {
		if view.ClaimedAtMs <= s.host.UnixMs()-hangsAfter.Milliseconds() { // A new leader must not wait for its lease to come up.
			s.addHanging(now, t, view)
		}
		return
	}
	committed := view.State == v1.ClaimState_CLAIM_STATE_COMMITTED
	key := claimKey{t.Key(), view.Token}
	if old := s.claims[key]; old != nil {
		if old.state == view.State && view.Listed && !committed && !old.onlyPending {
			return
		}
		s.remove(key)
	}
	switch {
	case view.Listed:
		s.add(now, t, view, false)
	case view.Pending:
		s.add(now, t, view, true)
	}
}

// remove does nothing if the claim is not listed.
func (s *stuck) remove(key claimKey) {
	old := s.claims[key]
	if old == nil {
		return
	}
	delete(s.claims, key)
	s.count(old, -1)
	s.misses.set(old, miss{})
	for _, name := range old.listNames() {
		s.lists[name].Delete(old)
	}
}

// hangsAfter is how long a call may run before it is listed.
const hangsAfter = time.Minute

// noteHangingCalls lists the long calls of an attempt that is still being renewed.
func (l *leadership) noteHangingCalls(t *ledger.Task, step string) {
	for _, call := range t.CallsGrantedBy(step, l.host.UnixMs()-hangsAfter.Milliseconds()) {
		l.stuck.addHanging(l.host.Now(), t, call)
	}
}

func (s *stuck) addHanging(now time.Duration, t *ledger.Task, call ledger.ClaimView) {
	if s.claims[claimKey{t.Key(), call.Token}] == nil {
		s.add(now, t, call, false)
	}
}

func (s *stuck) add(now time.Duration, t *ledger.Task, view ledger.ClaimView, onlyPending bool) {
	c := &stuckClaim{
		task: t.Key().Clone(), token: strings.Clone(view.Token), provider: strings.Clone(view.Provider),
		sinceMs: s.sinceMs(view), state: view.State, onlyPending: onlyPending,
	}
	c.taskHash, c.learntAt = taskstore.RoutingHash(t.Key().Name), now-time.Duration(view.WaitedMs)*time.Millisecond
	s.count(c, +1)
	s.claims[claimKey{c.task, c.token}] = c
	for _, name := range c.listNames() {
		if s.lists[name] == nil {
			s.lists[name] = btree.NewBTreeGOptions(stuckBefore, btree.Options{NoLocks: true})
		}
		s.lists[name].Set(c)
	}
}

func (l *leadership) noteFinding(t *ledger.Task, f *v1.Finding) {
	if c := l.stuck.claims[claimKey{t.Key(), f.Token}]; c != nil && !f.Manual && f.ChoreId != "" {
		c.last, c.noCheck = f.Outcome, f.NoCheck
		l.stuck.misses.set(c, l.missOf(c))
	}
}

func (l *leadership) listStuck(namespace string, query *wire.WaitingQuery) *wire.WaitingPage {
	now := l.host.Now()
	page := &wire.WaitingPage{Polled: l.polled(now, namespace), NewlyLed: now-l.stuck.began < pollGap}
	list := l.stuck.lists[listName{chores.Provider{Namespace: namespace, Name: query.Provider}, query.Pending}]
	if list == nil {
		return page
	}
	page.Total, page.Younger = countIn(list, query.State), l.stuck.countYounger(list, query)
	after := &stuckClaim{sinceMs: query.After.GetSinceMs(), token: query.After.GetToken(), taskHash: cmp.Or(query.After.GetTaskHash(), math.MaxUint64)}
	readBefore := l.tasks.ReadBack()
	list.Ascend(after, func(c *stuckClaim) bool {
		if l.stuck.ageMs(c) < query.MinAgeMs {
			return false
		}
		if query.State != anyState && c.state != query.State || query.OfTask != "" && c.task.Name != query.OfTask {
			return true
		}
		page.More = len(page.Waiters) == int(query.Limit) || l.tasks.ReadBack()-readBefore > mostReadBack
		if !page.More && stuckBefore(after, c) {
			page.Waiters = append(page.Waiters, l.showStuck(now, c))
		}
		return !page.More
	})
	return page
}

func (l *leadership) showStuck(now time.Duration, c *stuckClaim) *wire.Waiter {
	task := &l.tasks.Get(c.task).Task
	w := &wire.Waiter{
		Claim:  &v1.WaitingClaim{Claim: c.show(task), SinceMs: c.sinceMs, LastOutcome: c.last, AgeMs: l.stuck.ageMs(c)},
		Closed: task.Closed(),
		Held:   l.tasks.Env.Held,
	}
	w.NoCheck = c.noCheck
	w.NoCancel = l.Cancels(c.fullProvider()) == wire.Cancels_CANCELS_NO
	w.Restored = l.tasks.Env.Restored(w.Claim.Claim.Task, w.Claim.Claim.Fence)
	if s := l.Settings(c.fullProvider()); s != nil && s.LateCallBoundMs != nil {
		w.BoundMs = s.LateCallBoundMs
		w.BoundLeftMs = uint32(max(int64(*w.BoundMs)-(now-c.learntAt).Milliseconds(), 0))
	}
	return w
}

// pollGap is the longest that a worker is expected to stay away between two polls, or to take
// to find a new leader.
const pollGap = 3 * time.Second

func (s *stuck) pollEnded(now time.Duration, namespace, provider string) {
	s.polledAt[chores.Provider{Namespace: strings.Clone(namespace), Name: strings.Clone(provider)}] = now
}

// polled lists the namespace's providers whose queue is here and has a worker.
func (l *leadership) polled(now time.Duration, namespace string) (names []string) {
	if len(l.providers) == 0 {
		return nil
	}
	for _, p := range l.providers {
		at, ever := l.stuck.polledAt[p]
		if _, out, _ := l.queues[p].Status(); p.Namespace == namespace && (out > 0 || ever && now-at < pollGap) {
			names = append(names, p.Name)
		}
	}
	for _, w := range l.timeouts {
		if c := w.request.Command; c.Namespace == namespace && c.GetOp().GetPollChores() != nil {
			names = append(names, c.GetOp().GetPollChores().Provider)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
