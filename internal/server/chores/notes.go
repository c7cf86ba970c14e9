package chores

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// Some findings need no worker. A Tracker logs now and then how long a claim has been in doubt, so
// that the next leader need not start the bound again, nor trust a wall clock for the claim's age.
// It also ends a cancellation that no worker could carry out.
const (
	firstNoteAfter = 2 * time.Second
	// notesPerCall bounds what a great many doubts add to the log in one tick.
	notesPerCall = 64
)

// nextNote leaves at most a third of the wait unlogged, and at most a quarter of a long bound. A change
// of leader adds what is unlogged to the wait of a parked request, so less is left if there is one.
func (d *duty) nextNote(now time.Duration, awaited bool) time.Duration {
	if d.job == jobCancel {
		return now + firstNoteAfter
	}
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
	for range notesPerCall {
		d, due := t.notes.next(now)
		if !due {
			break
		}
		t.notes.set(&d.note, d.nextNote(now, t.isAwaited(d.task)), d)
		s := &wire.Settlement{Finding: &v1.Finding{Task: d.task.Name, Token: d.token}}
		switch {
		case d.job == jobCheck:
			s.Finding.Outcome, s.WaitedMs = v1.Outcome_OUTCOME_UNKNOWN, uint64((now - d.since).Milliseconds())
		case t.src.CannotCancel(d.link.provider):
			s.Finding.Outcome, s.NoCancel = v1.Outcome_OUTCOME_KEPT, true
		default:
			continue
		}
		commands = append(commands, &wire.Command{Namespace: d.task.Namespace, Kind: &wire.Command_Settlement{Settlement: s}})
	}
	return commands
}
