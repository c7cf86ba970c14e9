package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

const (
	wrongBy = 30 * time.Hour
	// The idempotent provider forgets a key this long after its first call.
	keyLife = 4 * time.Second
	// keyMargin covers the difference between two clocks that the ledger does not record.
	keyMargin = 1500 * ms
	// ageTolerance covers a node that goes by readings which were delayed on their way.
	ageTolerance = 8 * time.Second
)

// clocks is what the faults have done to wall clocks.
type clocks struct {
	// Agents and chore workers run on two machines, whose clocks are off by this much.
	workerClocks [2]time.Duration

	setWrong     func(by time.Duration) // moves the one clock that goes wrong in this run
	wrongNode    *machine               // nil if that is a worker's
	firstWrongIn *process
	severalWrong bool // so they may outvote the right ones
}

func (f fault) movesClocks() bool { return f.name == clockJump || f.name == oneWrongClock }

func (w *world) workerMs(clock int) int64 {
	return firstUnixMs + (w.now + w.workerClocks[clock]).Milliseconds()
}

// setOneClockWrong always strikes the same clock, and may also set it right again.
func (a *actor) setOneClockWrong(m *machine) {
	nodesJump := slices.ContainsFunc(a.faults, func(f fault) bool { return f.name == clockJump })
	switch {
	case a.setWrong != nil:
	case nodesJump || a.chance(0.6):
		m := cmp.Or(a.history.leader(a.anyGroup()), m)
		a.wrongNode, a.firstWrongIn = m, m.process
		right := m.wallMs
		a.setWrong = func(by time.Duration) { m.wallMs = right + by.Milliseconds() }
	default:
		a.setWrong = func(by time.Duration) { a.workerClocks[0] = by }
	}
	a.setWrong(pick(a.dice, wrongBy, -wrongBy, 0))
}

// nodesKnowTheTime is false once the wrong node has started anew. Beside only one other, it
// then cannot tell which of them is right.
func (c *clocks) nodesKnowTheTime() bool {
	restarted := c.wrongNode != nil && (c.firstWrongIn == nil || c.wrongNode.process != c.firstWrongIn)
	return !c.severalWrong && !restarted
}

// judgeStamp demands that one wrong clock does not reach the log.
func (w *world) judgeStamp(leader *process, unixMs int64) {
	off := time.Duration(unixMs-firstUnixMs)*ms - w.now
	if w.wrongNode != nil && w.nodesKnowTheTime() && off.Abs() > time.Minute {
		w.fail(checkAge, "%v stamps an entry with a time that is off by %v", leader, off)
	}
}

// abandonCalls leaves calls in doubt for about as long as their provider remembers a key.
func (a *actor) abandonCalls() {
	p := a.providers[slices.IndexFunc(a.providers, func(p *provider) bool { return p.kind == idempotent })]
	for !a.healed {
		s := &stepRun{trip: a.newTrip(a.unique("t")), step: "abandoned"}
		g := &agent{actor: a, stepRun: s, clock: a.IntN(2)}
		if g.begin(&v1.BeginRequest{LeaseMs: 400}) != nil {
			o := a.newOrder(s.trip, s.step, slot{kind: "payment"}, p)
			if c := a.do(g.claimRequest(o)).GetClaim().GetClaim(); c != nil {
				p.unreachableUntil[c.Token] = a.now + a.between(keyLife/2, 2*keyLife)
				p.book(c.Token, o)
			}
		}
		g.gone = true
		for until := a.now + 2*keyLife; a.now < until && !a.healed; a.sleep(a.around(time.Second)) {
			a.listWaiting()
		}
		a.deliverUntilDone(s)
	}
}

// listWaiting holds the ages of the waiting claims to the true ones.
func (a *actor) listWaiting() []*wire.Waiter {
	query := &wire.WaitingQuery{Limit: 100}
	sentAt := a.now
	reply := a.try(a.anyServer(), wire.ForReview(a.namespace, &wire.Review{Kind: &wire.Review_Waiting{Waiting: query}}), patience)
	waiters := reply.GetReview().GetWaiting().GetWaiters()
	for _, w := range waiters {
		c, listed := w.Claim.Claim, time.Duration(w.Claim.AgeMs)*ms
		if c.Provider == "" && strings.HasPrefix(c.Token, "attempt-") { // It stands for a quiet attempt.
			continue
		}
		life := a.model.claims[c.Token]
		if life.state != c.State || life.movedAt > sentAt || !a.nodesKnowTheTime() {
			continue
		}
		if age := a.now - life.waitsSince; (listed - age).Abs() > ageTolerance+age/4 {
			a.fail(checkAge, "%v has waited for %v, and is listed with %v", c, age, listed)
		}
		a.count("check: a waiting claim's age")
	}
	return waiters
}

// judgeNote demands that a new leader counts a claim's time in doubt on from what was logged, and
// that no leader logs more than has passed.
func (m *model) judgeNote(by leadership, s *wire.Settlement) {
	life, waited := m.claims[s.Finding.Token], time.Duration(s.WaitedMs)*ms
	if life.state != v1.ClaimState_CLAIM_STATE_IN_DOUBT {
		return
	}
	if passed := m.now - life.doubtedAt; float64(waited) > float64(passed)*m.fastestClock()+float64(100*ms) {
		m.fail(checkBound, "%s has been in doubt for %v, and is logged with %v", s.Finding.Token, passed, waited)
	}
	if life.noted > 0 && by != life.notedBy {
		m.count("check: time in doubt carried over")
		if waited < life.noted+time.Second {
			m.fail(checkBound, "%s was logged with %v in doubt, and seconds later by a new leader with %v", s.Finding.Token, life.noted, waited)
		}
	}
	life.noted, life.notedBy = max(life.noted, waited), by
}

// resendOldSettings is a worker that restarts with a shorter bound than the provider now has.
func (a *actor) resendOldSettings(p *provider, version uint64) {
	a.sleep(a.between(0, a.length))
	old := p.settings.CloneVT()
	old.LateCallBoundMs, old.Version = new(uint32(20)), pick(a.dice, 0, version+1)
	if result := a.do(old); reasonOf(result) != v1.Reason_REASON_CONFLICT {
		a.fail(checkBound, "%v has the settings %v, and %v is answered %v", p, p.settings, old, result)
	}
	a.count("check: a shorter bound refused")
}
