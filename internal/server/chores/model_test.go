package chores_test

import (
	"math"
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// A scenario is one provider through the loss of a rack: a third of the partitions and the
// provider's owner fail over, and attempts with a call under way die.
type scenario struct {
	name           string
	callsPerS      float64
	orphans        int
	capacity       int // 0: no limit
	refuse         bool
	perSecond      float64 // it refuses requests beyond this rate, if set
	call, check    func(*world) time.Duration
	batch          uint32
	trips          bool          // calls come from five-step trips, which stall while orphaned
	early          time.Duration // leases were renewed up to this long before the crash
	outage, slowed time.Duration // from 4 s after the crash it fails everything, or takes twice as long
	churn          bool          // the ledger's nodes have one fault after another, throughout
	skewed         time.Duration // early in the storm, leaders twice move to a node whose wall clock is this much later
	halted         time.Duration // just before the storm, a third of the partitions stop committing for this long
}

const (
	crashAt  = 60 * time.Second
	lease    = 5 * time.Second
	failover = 650 * ms
	observed = 30 * time.Second
)

func uniform(lo, hi time.Duration) func(*world) time.Duration {
	return func(w *world) time.Duration { return w.between(lo, hi) }
}

func lognormal(mean time.Duration, sigma float64) func(*world) time.Duration {
	return func(w *world) time.Duration {
		return time.Duration(float64(mean) * math.Exp(sigma*w.rng.NormFloat64()-sigma*sigma/2))
	}
}

type outcome struct {
	resolvedP99, resolvedAll time.Duration // from the crash until committed, void or compensated
	rise                     time.Duration // of new work's p99 provider wait
	checksPerClaim           float64
	choresInOutage           int
}

type model struct {
	*world
	scenario

	busy     int
	line     []func()
	allowed  float64
	allowAt  time.Duration
	acted    map[string]bool
	calling  map[*claim]func() // what its trip does next
	orphaned map[string]bool
	// Until then, a third of the clients wait for a node that does not answer.
	misledUntil time.Duration

	resolved, waitsBefore, waitsAfter []time.Duration
	checks, choresInOutage            int
}

func (s scenario) play(tb testing.TB, seed uint64, settings *v1.SetProviderRequest) outcome {
	m := &model{
		world: newWorld(tb, seed, 24, settings), scenario: s,
		acted: map[string]bool{}, calling: map[*claim]func(){}, orphaned: map[string]bool{},
	}
	m.workers(64, m.work)
	if s.callsPerS > 0 {
		m.arrive()
	}
	if s.churn {
		m.after(5*time.Second, m.trouble)
	}
	m.run(crashAt)
	m.crash()
	if s.halted > 0 {
		m.after(lease-time.Second, func() { m.stall(1, 3, s.halted) })
	}
	for node := 1; node <= 2 && s.skewed > 0; node++ {
		m.after(lease+time.Duration(node)*m.between(400*ms, 1000*ms), func() {
			m.skew += s.skewed
			m.failOver(node)
		})
	}
	m.run(observed + 10*time.Second)
	for len(m.resolved) < len(m.orphaned) {
		if m.run(time.Second); m.now > crashAt+10*time.Minute {
			tb.Fatalf("%s: %d of %d claims were resolved", s.name, len(m.resolved), len(m.orphaned))
		}
	}
	return outcome{
		resolvedP99: quantile(m.resolved, 0.99), resolvedAll: quantile(m.resolved, 1),
		rise:           quantile(m.waitsAfter, 0.99) - quantile(m.waitsBefore, 0.99),
		checksPerClaim: float64(m.checks) / float64(len(m.orphaned)), choresInOutage: m.choresInOutage,
	}
}

func quantile(of []time.Duration, q float64) time.Duration {
	if len(of) == 0 {
		return 0
	}
	slices.Sort(of)
	return of[int(math.Ceil(q*float64(len(of))))-1]
}

func (m *model) during(d time.Duration) bool {
	since := m.now - crashAt - 4*time.Second
	return since >= 0 && since < d
}

// request has the provider serve something, unless it refuses.
func (m *model) request(service time.Duration, done func(waited time.Duration, failed bool)) (accepted bool) {
	if m.perSecond > 0 {
		m.allowed, m.allowAt = min(m.allowed+(m.now-m.allowAt).Seconds()*m.perSecond, m.perSecond/4), m.now
		if m.allowed < 1 {
			return false
		}
		m.allowed--
	}
	if m.during(m.slowed) {
		service *= 2
	}
	arrived, failed := m.now, m.during(m.outage)
	start := func() {
		m.busy++
		waited := m.now - arrived
		m.after(service, func() {
			if m.busy--; len(m.line) > 0 {
				next := m.line[0]
				m.line = m.line[1:]
				next()
			}
			done(waited, failed)
		})
	}
	switch {
	case m.capacity == 0 || m.busy < m.capacity:
		start()
	case m.refuse:
		return false
	default:
		m.line = append(m.line, start)
	}
	return true
}

func (m *model) arrive() {
	steps := 1
	if m.trips {
		steps = 5
	}
	m.trip(steps)
	m.after(time.Duration(m.rng.ExpFloat64()*float64(steps)/m.callsPerS*float64(time.Second)), m.arrive)
}

func (m *model) think() time.Duration {
	if m.trips {
		return m.between(2000*ms, 7400*ms)
	}
	return 0
}

func (m *model) trip(steps int) {
	if steps > 0 {
		m.after(m.think(), func() { m.book(true, 0, func() { m.trip(steps - 1) }) })
	}
}

// book claims, calls and commits. One call in 200 ends in an error.
func (m *model) book(newWork bool, refusedFor time.Duration, next func()) {
	partition := m.rng.IntN(len(m.trackers))
	m.write(partition, func() {
		c, began := m.grant(partition), m.now-refusedFor
		m.calling[c] = next
		accepted := m.request(m.call(m.world), func(waited time.Duration, failed bool) {
			if newWork && began >= crashAt && began < crashAt+observed {
				m.waitsAfter = append(m.waitsAfter, refusedFor+waited)
			} else if newWork && began >= crashAt-observed*2/3 && began < crashAt {
				m.waitsBefore = append(m.waitsBefore, refusedFor+waited)
			}
			m.writeAsClient(partition, func() {
				if m.calling[c] == nil {
					return
				}
				delete(m.calling, c)
				if !failed && !m.chance(0.005) {
					m.move(c, committed)
					next()
					return
				}
				m.acted[c.Token] = m.acted[c.Token] && m.chance(0.5)
				m.move(c, inDoubt)
				m.resolve(c, 0, next)
			})
		})
		m.acted[c.Token] = accepted && !m.during(m.outage)
		if !accepted {
			delete(m.calling, c)
			m.move(c, void)
			backOff := m.between(50*ms, 100*ms) + refusedFor
			m.after(backOff, func() { m.book(newWork, refusedFor+backOff, next) })
		}
	})
}

// resolve waits for a claim's facts, then adopts it, or cancels it and books again.
func (m *model) resolve(c *claim, rebook float64, next func()) {
	c.onMove = func() {
		m.write(c.partition, func() {
			switch {
			case c.onMove == nil:
			case c.State == found && m.chance(rebook):
				m.move(c, cancelling)
			case c.State == found:
				m.move(c, committed)
			case c.State == committed, c.State == void, c.State == compensated:
				if c.onMove = nil; m.orphaned[c.Token] {
					m.resolved = append(m.resolved, m.now-crashAt)
				}
				if c.State == committed {
					m.after(m.think(), next)
				} else {
					m.after(m.think(), func() { m.book(false, 0, next) })
				}
			}
		})
	}
	m.write(c.partition, func() { m.await(c) })
	c.onMove()
}

func (m *model) crash() {
	var victims []*claim
	for _, c := range m.all {
		if m.calling[c] != nil {
			victims = append(victims, c)
		}
	}
	m.rng.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	for len(victims) < m.orphans { // the rest died just after their calls
		c := m.record(m.rng.IntN(len(m.trackers)))
		c.ClaimedAtMs -= 3000
		m.move(c, claimed)
		m.acted[c.Token], m.calling[c] = true, func() {}
		victims = append(victims, c)
	}
	for _, c := range victims[:m.orphans] {
		next, expiry := m.calling[c], lease
		delete(m.calling, c)
		m.orphaned[c.Token] = true
		if c.partition%3 == 0 {
			expiry += failover
		} else if m.early > 0 {
			expiry -= m.between(0, m.early)
		}
		m.after(expiry, func() { m.move(c, inDoubt) })
		m.after(max(expiry, m.between(5000*ms, 5500*ms)), func() { m.resolve(c, 0.25, next) })
	}
	m.failOver(0)
}

// failOver replaces the leaders on one of three nodes. The first has the provider's owner.
func (m *model) failOver(node int) {
	if node == 0 && m.queue != nil {
		m.queue = nil
		m.after(failover, m.newOwner)
	}
	for p := node; p < len(m.trackers); p += 3 {
		if m.trackers[p] != nil {
			m.trackers[p] = nil
			m.after(failover, func() { m.newLeader(p) })
		}
	}
}

func (m *model) stall(first, stride int, d time.Duration) {
	for p := first; p < len(m.trackers); p += stride {
		m.stalledUntil[p] = max(m.stalledUntil[p], m.now+d)
	}
}

// trouble is one of the ledger's own faults, none of which the provider notices.
func (m *model) trouble() {
	node, lasts := m.rng.IntN(3), m.between(200*ms, 3000*ms)
	switch m.rng.IntN(4) {
	case 0: // a crash
		m.failOver(node)
	case 1: // a pause
		m.failOver(node)
		m.misledUntil = m.now + lasts
	case 2: // a slow disk
		m.stall(node, 3, lasts/2)
	case 3: // no majority
		m.stall(0, 1, lasts/2)
	}
	m.after(m.between(time.Second, 4*time.Second), m.trouble)
}

func (m *model) writeAsClient(partition int, do func()) {
	if m.now < m.misledUntil && m.chance(1.0/3) {
		m.after(m.misledUntil-m.now, func() { m.write(partition, do) })
	} else {
		m.write(partition, do)
	}
}

// work is a worker that keeps its batch alive until the provider has answered.
func (m *model) work(batch []*v1.Chore) {
	service, finished := m.check, false
	if batch[0].Kind == cancel {
		service = m.call
	}
	if m.during(m.outage) {
		m.choresInOutage++
	}
	var ids []string
	for _, chore := range batch {
		ids = append(ids, chore.Id)
		if chore.Kind == check && m.orphaned[chore.Claim.Token] {
			m.checks++
		}
	}
	var keepAlive func()
	keepAlive = func() {
		if !finished && m.queue != nil {
			m.queue.Poll(m.now, 0, &v1.PollChoresRequest{Working: ids}, func(*v1.PollChoresResponse) {})
			m.after(2*time.Second, keepAlive)
		}
	}
	m.after(2*time.Second, keepAlive)
	finish := func(failure v1.Outcome) {
		finished = true
		for _, chore := range batch {
			switch {
			case failure != 0:
				m.settle(chore, failure)
			case chore.Kind == cancel:
				m.settle(chore, cancelled)
			case m.acted[chore.Claim.Token]:
				m.settle(chore, exists)
			default:
				m.settle(chore, barred)
			}
		}
	}
	accepted := m.request(service(m.world), func(_ time.Duration, failed bool) {
		if failed {
			finish(unknown)
		} else {
			finish(0)
		}
	})
	if !accepted {
		m.after(20*ms, func() { finish(throttled) })
	}
}
