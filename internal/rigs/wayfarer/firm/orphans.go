package firm

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"intentledger/client"
	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/report"
	"intentledger/internal/rigs/wayfarer/workload"
)

// orphanage follows what crashed and paused attempts leave behind, and knows the live
// attempts if the workload has an event that crashes some.
type orphanage struct {
	wanted bool
	live   [64]struct {
		sync.Mutex
		attempts map[*attempt]struct{}
	}
	byToken    sync.Map // of unresolved claims, to *orphan
	open       atomic.Int64
	recoveries []*recovery
}

// orphan is an attempt that went silent, with the claim that it held, if any.
type orphan struct {
	holding
	resolvedAt, doneAt atomic.Int64 // 0 until then
	checks             atomic.Int64
}

// recovery is the aftermath of one orphan event.
type recovery struct {
	event   *report.Event
	at      time.Duration
	orphans []*orphan
	claims  int // how many of them held one
}

func (o *orphanage) enlist(a *attempt, live bool) {
	if !o.wanted {
		return
	}
	shard := &o.live[uint64(a.dice)%uint64(len(o.live))]
	shard.Lock()
	defer shard.Unlock()
	if shard.attempts == nil {
		shard.attempts = map[*attempt]struct{}{}
	}
	if live {
		shard.attempts[a] = struct{}{}
	} else {
		delete(shard.attempts, a)
	}
}

// Orphan crashes count live attempts at once, those holding a claim first; or whole workers that hold count claims.
func (f *Firm) Orphan(count int, how workload.Death, event *report.Event) {
	r := &recovery{event: event, at: f.Now()}
	f.orphans.recoveries = append(f.orphans.recoveries, r)
	if how.OfWorkers() && f.killsWorkers {
		f.fleet.kill(count, how, r)
		return
	}
	var live []*attempt
	for i := range f.orphans.live {
		shard := &f.orphans.live[i]
		shard.Lock()
		for a := range shard.attempts {
			live = append(live, a)
		}
		shard.Unlock()
	}
	slices.SortFunc(live, func(a, b *attempt) int { return cmp.Compare(a.dice, b.dice) })
	for _, holdersOnly := range []bool{true, false} {
		for _, a := range live {
			if len(r.orphans) == count {
				return
			}
			a.mu.Lock()
			holds := a.holding.token != ""
			a.mu.Unlock()
			if holds || !holdersOnly {
				a.silence(audit.Crashed, r)
			}
		}
	}
}

func (o *orphanage) add(s *step, h holding, r *recovery) {
	one := &orphan{holding: h}
	if r != nil {
		r.orphans = append(r.orphans, one)
	}
	if r != nil && h.token != "" {
		r.claims++
	}
	if h.token != "" {
		// An attempt that pauses twice under one claim has left it once.
		if _, known := o.byToken.Swap(h.token, one); !known {
			o.open.Add(1)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.orphans = append(s.orphans, one); s.done.Load() { // A zombie outlived its step.
		o.stepDoneLocked(s, 1)
	}
}

func (o *orphanage) resolve(token string, at time.Duration) {
	if one, ok := o.byToken.LoadAndDelete(token); ok {
		one.(*orphan).resolvedAt.Store(int64(at))
		o.open.Add(-1)
	}
}

func (o *orphanage) saw(token string, state audit.State, at time.Duration) {
	if resolved(state) {
		o.resolve(token, at)
	}
}

func (o *orphanage) checked(token string) {
	if one, ok := o.byToken.Load(token); ok {
		one.(*orphan).checks.Add(1)
	}
}

// inherited resolves the claims that a new attempt was not handed: they are void.
func (o *orphanage) inherited(s *step, claims []*client.Claim, begin audit.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, one := range s.orphans {
		if !slices.ContainsFunc(claims, func(c *client.Claim) bool { return c.Token == one.token }) {
			o.resolve(one.token, begin.At)
		}
	}
}

func (o *orphanage) stepDone(s *step, at time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o.stepDoneLocked(s, at)
}

func (o *orphanage) stepDoneLocked(s *step, at time.Duration) {
	for _, one := range s.orphans {
		o.resolve(one.token, at)
		one.doneAt.CompareAndSwap(0, int64(at))
	}
}

// fill writes the recovery into its event.
func (r *recovery) fill(providers []string) {
	after := func(at *atomic.Int64) time.Duration {
		if at.Load() == 0 {
			return report.Forever
		}
		return max(0, time.Duration(at.Load())-r.at)
	}
	var resolved []time.Duration
	var done time.Duration
	var allChecks float64
	claims, checks := map[string]float64{}, map[string]float64{}
	for _, one := range r.orphans {
		if done = max(done, after(&one.doneAt)); one.token != "" {
			resolved = append(resolved, after(&one.resolvedAt))
			claims[providers[one.provider]]++
			checks[providers[one.provider]] += float64(one.checks.Load())
		}
	}
	e := r.event
	e.Orphans, e.Claims, e.StepsDoneS = len(r.orphans), len(resolved), report.In(time.Second, done)
	if len(resolved) == 0 {
		return
	}
	slices.Sort(resolved)
	e.Resolved = report.WaitsOf(resolved)
	e.ResolvedP99S, e.ResolvedAllS = report.In(time.Second, resolved[(99*len(resolved)+99)/100-1]), report.In(time.Second, resolved[len(resolved)-1])
	for name, n := range checks {
		allChecks, checks[name] = allChecks+n, n/claims[name]
	}
	e.ChecksPerClaim, e.ChecksPerClaimByProvider = allChecks/float64(len(resolved)), checks
}
