package partition

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/clock"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/prefetch"
)

// An event is a change that starts or ends a lease or a chore. The leader acts on it only once it
// is committed: a cancellation that went out earlier might never reach the log.
type event struct {
	kind    eventKind
	leaseMs uint32
	task    *ledger.Task // It stays in memory, since it has unsaved changes.
	epoch   uint64
	claim   ledger.ClaimView // Of an attempt, only its Step.
}

type eventKind uint8

const (
	attemptBegan eventKind = iota
	attemptEnded
	claimMoved
)

// AttemptBegan implements ledger.Observer.
func (l *leadership) AttemptBegan(t *ledger.Task, step string, epoch uint64, leaseMs uint32) {
	l.observe(event{kind: attemptBegan, task: t, epoch: epoch, leaseMs: leaseMs, claim: ledger.ClaimView{Step: step}})
}

// AttemptEnded implements ledger.Observer.
func (l *leadership) AttemptEnded(t *ledger.Task, step string, epoch uint64) {
	l.observe(event{kind: attemptEnded, task: t, epoch: epoch, claim: ledger.ClaimView{Step: step}})
}

// ClaimMoved implements ledger.Observer.
func (l *leadership) ClaimMoved(t *ledger.Task, c ledger.ClaimView) {
	// The list of waiting claims is read with the tasks, so it runs ahead with them.
	now := l.host.Now()
	l.stuck.moved(now, t, c)
	if c.State == v1.ClaimState_CLAIM_STATE_CLAIMED {
		l.tracker.Granted(now, chores.Provider{Namespace: t.Key().Namespace, Name: c.Provider})
	}
	l.observe(event{kind: claimMoved, task: t, claim: c})
}

func (l *leadership) observe(e event) {
	if l.judging != nil {
		l.judging.events = append(l.judging.events, e)
		return
	}
	l.act(&e) // A replay tells only of what is committed.
}

// prefetch starts to load the texts that act will read, which lie in the task's history.
func (e *event) prefetch() {
	prefetch.Text(e.claim.Token)
	prefetch.Text(e.claim.Provider)
	prefetch.Text(e.claim.Step)
}

func (l *leadership) act(e *event) {
	switch e.kind {
	case attemptBegan:
		l.startLease(e.task, e.claim.Step, e.epoch, e.leaseMs)
	case attemptEnded:
		l.endLease(e.task, e.claim.Step, e.epoch)
	case claimMoved:
		if e.claim.CameLate {
			l.host.EffectCameLate()
			l.host.Logger().Warn("an effect turned up after its claim was voided; lengthen its provider's late-call bound, or mend its check",
				"namespace", e.task.Key().Namespace, "provider", e.claim.Provider, "token", e.claim.Token)
		}
		l.scheduleChore(e.task.Key(), e.claim)
	}
}

func (l *leadership) scheduleChore(task ledger.Key, c ledger.ClaimView) {
	cancels := c.State == v1.ClaimState_CLAIM_STATE_CANCELLING || c.State == v1.ClaimState_CLAIM_STATE_STRAY
	now := l.host.Now()
	unixMs := l.host.UnixMs()
	if cancels && l.committedHold.State == v1.HoldState_HOLD_STATE_HELD {
		l.tracker.Withhold(now, unixMs, task, c)
		return
	}
	if c.Watched { // A watch that looked too old would skip its early rechecks.
		unixMs = min(earliestUnixMs(l.host), c.MovedAtMs+clock.PassedMs(l.host.SeenTime(), c.MovedAtMs))
	}
	l.tracker.Moved(now, l.voids.unixMs(now, c.MovedAtMs, unixMs), task, c)
}
