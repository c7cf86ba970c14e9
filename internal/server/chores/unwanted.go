package chores

import (
	"strings"
	"time"

	"intentledger/internal/server/ledger"
)

// A close can make a cancellation unwanted. The ledger may drop it only if no worker has had it, since a worker may have made it
// and died. A Tracker knows that if the cancellation began in its own term, and one session of one Queue acknowledged everything from
// the offer to its withdrawal, and never named it as taken. In any doubt the cancellation goes on. See journal/unwanted-chores.md.

// takeBack withdraws an unwanted cancellation, unless a worker may have had it.
func (t *Tracker) takeBack(now time.Duration, d *duty) {
	if d.mayBeTaken || d.takenBack {
		return
	}
	l, wasOffered := d.link, d.stage >= offered
	d.takenBack = true
	l.take(d)
	t.alarms.clear(&d.alarm)
	if wasOffered {
		l.toTakeBack = append(l.toTakeBack, d)
		t.hurry(l)
	} else {
		t.askToDrop(now, d)
	}
}

// takenTooSoon takes note of a chore that was handed out before its withdrawal reached the Queue.
func (l *link) takenTooSoon(token, id string) {
	for _, duties := range [][]*duty{l.toTakeBack, l.takingBack} {
		for _, d := range duties {
			if d.token == token {
				d.takenAs, d.mayBeTaken = strings.Clone(id), true
			}
		}
	}
}

// endTakingBack follows the answer to an announcement, and decides about the cancellations that it withdrew.
func (t *Tracker) endTakingBack(now time.Duration, l *link) {
	for _, d := range l.takingBack {
		switch {
		case t.duties[claimKey{d.task, d.token}] != d: // Its claim has moved on.
		case d.mayBeTaken:
			t.goOn(now, d)
		default:
			t.askToDrop(now, d)
		}
	}
	l.takingBack = nil
}

// askToDrop has the next Notes tell the ledger.
func (t *Tracker) askToDrop(now time.Duration, d *duty) {
	d.droppable = true
	t.cancellations.set(&d.note, now, d)
}

// DropJudged follows the commit of such a note. If the ledger has left the claim CANCELLING, the cancellation goes on.
func (t *Tracker) DropJudged(now time.Duration, task ledger.Key, token string) {
	if d := t.duties[claimKey{task, token}]; d != nil && d.droppable {
		t.goOn(now, d)
	}
}

func (t *Tracker) goOn(now time.Duration, d *duty) {
	d.mayBeTaken, d.takenBack, d.droppable = true, false, false
	t.wake(now, d)
}
