package sim

import (
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// In a billion seeds from this one, an operator gives the namespace a retention period in the middle of the work.
const firstSeedWithRetention = 19_000_000_000

func hasRetention(seed uint64) bool { return seed/1e9 == firstSeedWithRetention/1e9 }

// closeByPeriod is how such a period closes a task.
var closeByPeriod = &v1.CloseTaskRequest{RetentionMs: 1}

func (a *actor) setRetention(period time.Duration, version uint64) {
	retention := &v1.Retention{PeriodMs: uint64(period.Milliseconds()), Spans: []*v1.KindUnit{{Kind: "lodging", Unit: v1.SpanUnit_SPAN_UNIT_NO_TIME}}}
	reply := a.insist(&wire.Command{Kind: &wire.Command_SetRetention{SetRetention: &v1.StoredRetention{Namespace: a.namespace, Retention: retention, Version: version}}})
	if reply.Result.GetError() != nil {
		a.fail(checkClosing, "a retention period is answered %v", reply.Result)
	}
}

func (a *actor) startRetention() {
	a.sleep(a.between(0, a.length/2))
	a.demand(a.length+healWithin, a.levelToRise)
	a.period = a.between(200*ms, longestRetention)
	a.setRetention(a.period, 0)
}

// judgeIdleClose takes a task that the period has just shrunk.
func (m *model) judgeIdleClose(t *modelTask) {
	m.count("closed: by the namespace's period")
	idleFor := m.judgedAt - t.changedAt
	if idleFor+2*wallSkew < m.period && !slices.ContainsFunc(m.faults, fault.movesClocks) {
		m.fail(checkClosing, "%s is closed after %v, with a period of %v", t.Key().Name, idleFor, m.period)
	}
	if why := t.keptBy(); why != "" {
		m.fail(checkClosing, "%s is closed in spite of %s: %v %v", t.Key().Name, why, t.lastState, t.lastEffects)
	}
}

// keptBy names something that must keep a task from being closed as idle, if it has any.
func (t *modelTask) keptBy() string {
	standing := map[string]bool{}
	for _, e := range t.lastEffects.GetEffects() {
		if c := e.Claim; c.Intent.GetKind() != "lodging" && c.Intent.GetSpan() != nil && c.State == v1.ClaimState_CLAIM_STATE_COMMITTED {
			standing[c.Token] = true
		} else {
			delete(standing, c.Token)
		}
	}
	switch {
	case len(t.lastState.GetOpen()) > 0:
		return "an open claim"
	case t.lastAttempts > 0:
		return "a live attempt"
	case len(standing) > 0:
		return "a span of no known unit"
	}
	return ""
}

// auditRetention demands that every trip which nothing keeps has shrunk.
func (a *actor) auditRetention() {
	if a.period == 0 || slices.ContainsFunc(a.faults, fault.movesClocks) {
		return
	}
	a.demand(healWithin+a.now, func() string {
		for _, trip := range a.trips {
			t := a.model.task(trip.task)
			if t.Empty() || t.Shrunk() || t.Live() {
				continue
			}
			if t.noteLast(); t.keptBy() == "" {
				return sprintf("%s is idle, and has not shrunk: %v", trip.task, t.Describe())
			}
		}
		return ""
	})
}
