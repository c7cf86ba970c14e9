package chores

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// Some findings need no worker. A Tracker logs now and then how long a claim has been in doubt, so
// that the next leader need not start the bound again, nor trust a wall clock for the claim's age.
// It also ends a cancellation that no worker could carry out, or that it has taken back.
const (
	firstNoteAfter = 2 * time.Second
	// These bound what a great many doubts add to the log: in one tick, and over time. A note that
	// is late costs only some of the wait, and only if the leader changes.
	notesPerCall = 64
	noteGap      = 1500 * time.Microsecond
)

// nextNote leaves at most a third of the wait unlogged, and at most a quarter of a long bound. A change
// of leader adds what is unlogged to the wait of a parked request, so less is left if there is one.
func (d *duty) nextNote(now time.Duration, awaited bool) time.Duration {
	gap := (now - d.since) / 2
	switch beforeBound := now < d.markAt(); {
	case beforeBound && awaited:
		gap = min(gap, d.link.bound/32)
	case beforeBound:
		gap = min(gap, d.link.bound/4)
	}
	return now + max(gap, firstNoteAfter)
}

// Notes returns the findings that are due, for the leader to propose.
func (t *Tracker) Notes(now time.Duration) (commands []*wire.Command) {
	allowed := min(int((now-t.notedAt)/noteGap), notesPerCall)
	if allowed > 0 {
		t.notedAt = now
	}
	t.notes.ring(now, allowed, func(d *duty) {
		t.notes.set(&d.note, d.nextNote(now, t.isAwaited(d.task)), d)
		waitedMs := uint64((now - d.since).Milliseconds())
		commands = append(commands, d.settlement(v1.Outcome_OUTCOME_UNKNOWN, &wire.Settlement{WaitedMs: waitedMs}))
	})
	t.cancellations.ring(now, notesPerCall, func(d *duty) {
		t.cancellations.set(&d.note, now+firstNoteAfter, d)
		if d.droppable {
			commands = append(commands, d.settlement(v1.Outcome_OUTCOME_KEPT, &wire.Settlement{NeverHandedOut: true}))
			return
		}
		cancels := t.src.Cancels(d.link.provider)
		d.mayBeCancelled = d.mayBeCancelled || cancels == wire.Cancels_CANCELS_YES
		if cancels == wire.Cancels_CANCELS_NO {
			commands = append(commands, d.settlement(v1.Outcome_OUTCOME_KEPT, &wire.Settlement{NoCancel: true, MayBeCancelled: d.mayBeCancelled}))
		}
	})
	return commands
}

func (d *duty) settlement(outcome v1.Outcome, s *wire.Settlement) *wire.Command {
	s.Finding = &v1.Finding{Task: d.task.Name, Token: d.token, Outcome: outcome}
	return &wire.Command{Namespace: d.task.Namespace, Kind: &wire.Command_Settlement{Settlement: s}}
}

// HandOut asks a claim's partition whether a worker may have its cancellation. It shares no memory with its arguments.
func HandOut(namespace string, c *v1.Claim) *wire.Command {
	d := duty{task: ledger.Key{Namespace: namespace, Name: c.Task}, token: c.Token}
	return d.settlement(v1.Outcome_OUTCOME_UNKNOWN, &wire.Settlement{HandsOut: true}).CloneVT()
}
