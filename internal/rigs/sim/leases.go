package sim

import (
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

type attemptKey struct {
	task, step string
	epoch      uint64
}

func keyOf(a *v1.Attempt) attemptKey { return attemptKey{a.Task, a.Step, a.Epoch} }

type lease struct {
	length    time.Duration
	renewedAt time.Duration
}

// AttemptBegan implements ledger.Observer.
func (m *model) AttemptBegan(t *ledger.Task, step string, epoch uint64, leaseMs uint32) {
	m.leases[attemptKey{t.Key().Name, step, epoch}] = &lease{time.Duration(leaseMs) * ms, m.now}
}

// AttemptEnded implements ledger.Observer.
func (m *model) AttemptEnded(t *ledger.Task, step string, epoch uint64) {
	delete(m.leases, attemptKey{t.Key().Name, step, epoch})
}

func (m *model) expectRenewal(r *v1.RenewRequest) func(*process, *wire.Reply) {
	judge := m.expectRenewalIn(r)
	return func(p *process, reply *wire.Reply) { judge(p.w, p, reply.Result.GetRenew()) }
}

// expectRenewalIn is for an answer by any of a cluster's nodes or relays.
func (m *model) expectRenewalIn(r *v1.RenewRequest) func(cluster *world, by any, response *v1.RenewResponse) {
	arrived := m.now
	return func(cluster *world, by any, response *v1.RenewResponse) {
		for _, a := range r.Attempts {
			switch held := m.leases[keyOf(a)]; {
			case response == nil || held == nil || slices.ContainsFunc(response.Unreached, a.EqualVT):
			case slices.ContainsFunc(response.Fenced, a.EqualVT):
				m.fail(checkLease, "%v calls %v fenced, but it is live", by, a)
			case cluster.history.group(cluster.history.dir.Partition(a.Task)).rivalAt < arrived:
				// The word of a deposed leader is only a hint.
				held.renewedAt = max(held.renewedAt, arrived)
			}
		}
	}
}

// judgeExpiry demands that the leader who logged an expiry was awake, and heard no renewal,
// for a whole lease.
func (m *model) judgeExpiry(by leadership, a *v1.Attempt) {
	held := m.leases[keyOf(a)]
	if held == nil {
		return
	}
	m.count("check: expiry justified")
	loop := by.leader.loops[by.leader.node.LoopOf(by.leader.w.history.dir.Partition(a.Task))]
	if waited := loop.awake(max(held.renewedAt, by.since)); float64(waited)*m.fastestClock() < float64(held.length) {
		m.fail(checkLease, "%v expired %v after %v of its lease of %v. It was renewed at %v, and that leader elected at %v",
			by.leader, a, waited, held.length, held.renewedAt, by.since)
	}
}
