package partition

import (
	"math"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/pace"
	"intentledger/internal/server/retention"
	"intentledger/internal/server/wire"
)

// A sweep walks the store's list of tasks that are due for upkeep. It also takes up the work that an
// earlier leader left. It has one page under way at a time, and rests after each, so a million tasks
// that fall due together cost no more memory than one page does.
type sweep struct {
	at      time.Duration // When the next page may be read.
	beganAt time.Duration // Of the page that is under way.
	cursor  []byte
	out     int    // The page's read, and then its commands that have no answer yet.
	putOff  putOff // The page's read has it while that is under way.
	// Those by which tasks were put off. A unit that is stated later may let one go.
	retentions []*v1.StoredRetention

	// The backlog is counted by a second cursor, which runs ahead.
	counter []byte
	left    int

	listsAny bool // Some task is listed, due or not.

	idle idleSweep
}

const (
	// The pause between sweeps lets the store catch up with the last, so few commands are repeats.
	sweepEvery = 2 * time.Second
	sweepPage  = 32
	countPage  = 4096
)

func (l *leadership) sweepClosed(now time.Duration) {
	if now < l.sweep.at || l.sweep.out > 0 {
		return
	}
	if current := l.host.Retentions(); !slices.EqualFunc(l.sweep.retentions, current, (*v1.StoredRetention).EqualVT) {
		l.sweep.putOff, l.sweep.retentions = putOff{}, current
	}
	var due, listed []ledger.Key
	store, unixMs, cursor := l.tasks.Env.Store, earliestUnixMs(l.host), l.sweep.cursor
	if l.tasks.Env.Held {
		unixMs = 0 // Only work that waits for no time goes on.
	}
	counter, met, counted, counts := l.sweep.counter, 0, 0, cursor == nil || l.sweep.counter != nil
	if !counts && l.sweep.left < sweepPage { // More have fallen due meanwhile.
		counter, counts, l.sweep.left = cursor, true, 0
	}
	l.sweep.out, l.sweep.beganAt = 1, now
	l.replica.Fetch(func() {
		listed, _ = taskstore.DueForUpkeep(store, math.MaxInt64-1, cursor, 1)
		cursor = taskstore.ScanUpkeep(store, unixMs, cursor, func(listedMs int64, task ledger.Key) bool {
			if len(due) == sweepPage || met == countPage {
				return false
			}
			if met++; !l.sweep.putOff.passesOver(listing{listedMs, task}, now) {
				due = append(due, task)
			}
			return true
		})
		if counts && cursor != nil {
			var ahead []ledger.Key
			ahead, counter = taskstore.DueForUpkeep(store, unixMs, counter, countPage)
			counted = len(ahead)
		}
	}, func() {
		if l.lead != l {
			return
		}
		if l.sweep.counter, l.sweep.left = counter, max(l.sweep.left+counted-met, 0); cursor == nil {
			l.sweep.counter, l.sweep.left = nil, 0
		}
		due = slices.DeleteFunc(due, l.waitsForMemory) // The next sweep finds them again.
		l.replica.Pacer().Report(pace.Retention, l.replica.Group(), int64(len(due)), int64(l.sweep.left))
		l.sweep.cursor, l.sweep.out, l.sweep.listsAny = cursor, len(due), len(listed) > 0
		if len(due) == 0 {
			l.endPage(0)
		}
		for _, task := range due {
			l.proposeUpkeep(task, nil, upkeepOwner{l, task})
		}
	})
}

// endPage sets the time of the next one.
func (l *leadership) endPage(rest time.Duration) {
	if l.sweep.cursor == nil {
		rest = max(rest, l.sweep.putOff.endSweep())
	}
	l.sweep.at = l.host.Now() + rest
}

// proposeUpkeep also closes the task, if idle is not nil. The owner may be nil too.
func (l *leadership) proposeUpkeep(task ledger.Key, idle *wire.Idle, owner call.Owner) {
	upkeep := &wire.Review{Kind: &wire.Review_Upkeep{Upkeep: task.Name}, Seen: l.timeServed(), Idle: idle, SpanUnits: l.spanUnits(task)}
	q := call.For(wire.ForReview(task.Namespace, upkeep))
	q.Owner = owner
	l.proposeAs(call.Background, q)
}

func (l *leadership) spanUnits(task ledger.Key) []*v1.KindUnit {
	return retention.Periods(l.host.Retentions()).Of(task.Namespace).GetSpans()
}

// upkeepOwner implements call.Owner.
type upkeepOwner struct {
	*leadership
	task ledger.Key
}

func (l upkeepOwner) Answered(*wire.Reply) {
	if e := l.tasks.Find(l.task); e != nil && l.served != nil { // Until there is a record, a peer's word may add time at any moment.
		if listedMs, leftMs := e.Task.PutOff(l.timeServed(), l.spanUnits(l.task)...); leftMs > 0 {
			l.sweep.putOff.add(listing{listedMs, l.task}, l.host.Now()+time.Duration(leftMs)*time.Millisecond)
		}
	}
	l.Bounced()
}

// Bounced leaves the task to the next sweep.
func (l upkeepOwner) Bounced() {
	if l.sweep.out--; l.sweep.out == 0 {
		l.endPage(l.replica.Pacer().Book(pace.Retention, l.host.Now()-l.sweep.beganAt))
	}
}
