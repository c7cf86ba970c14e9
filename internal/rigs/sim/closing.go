package sim

import (
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

const (
	longestRetention = 2 * time.Second
	// wallSkew is how far apart wall clocks are, unless one has jumped.
	wallSkew = 100 * ms
)

// closing is what clients know of a task's end.
type closing struct {
	asked   []*v1.CloseTaskRequest
	known   bool        // some client has heard that it is closed
	closure *v1.Closure // the first that was heard
	settled bool
}

func refusedAsClosed(r *v1.Result) bool { return reasonOf(r) == v1.Reason_REASON_CLOSED }

// closeLater closes a task before, during or after its work. Somebody may have other ideas.
func (a *actor) closeLater(t *trip) {
	a.sleep(a.between(0, pick(a.dice, 600*ms, 3*time.Second, 3*time.Second)))
	if a.chance(0.2) {
		a.employ("rival closer", func(a *actor) { a.close(t, a.chance(0.5), 0) })
	}
	a.close(t, a.chance(0.6), pick(a.dice, 0, ms, a.between(ms, longestRetention)))
}

func (a *actor) close(t *trip, cancel bool, retention time.Duration) {
	request := &v1.CloseTaskRequest{Task: t.task, Cancel: cancel, Note: a.unique("why"), RetentionMs: uint64(retention.Milliseconds())}
	record := a.promises.task(t.task)
	record.asked = append(record.asked, request)
	reply := a.insist(a.reviewCommand(&wire.Review{Kind: &wire.Review_Close{Close: request}}))
	got := reply.Review.GetTask().GetClosure()
	if got == nil || askedFor(got)(request) != (reply.Result.GetError() == nil) {
		a.fail(checkClosing, "%v is answered %v", request, reply)
	}
	a.promises.heardClosure(t.task, true, got)
}

func askedFor(c *v1.Closure) func(*v1.CloseTaskRequest) bool {
	return func(r *v1.CloseTaskRequest) bool { return r.Cancel == c.Cancel && r.RetentionMs == c.RetentionMs }
}

func (w *world) reviewCommand(r *wire.Review) *wire.Command {
	if err := ledger.PrepareReview(r); err != nil {
		panic(err)
	}
	return wire.ForReview(w.namespace, r)
}

// describe returns nil if the task is open.
func (a *actor) describe(t *trip) *v1.Closure {
	known := a.promises.task(t.task).known
	closure := a.insist(a.reviewCommand(&wire.Review{Kind: &wire.Review_Describe{Describe: &v1.DescribeTaskRequest{Task: t.task}}})).Review.GetTask().GetClosure()
	a.promises.heardClosure(t.task, known, closure)
	return closure
}

// review looks at tasks old and new, as a person at the console does.
func (a *actor) review() {
	for ; !a.healed; a.sleep(a.around(200 * ms)) {
		if len(a.trips) > 0 {
			t := pick(a.dice, a.trips...)
			a.describe(t)
			history := &v1.GetHistoryRequest{Task: t.task, Limit: pick[uint32](a.dice, 3, 0), NewestFirst: a.chance(0.5)}
			a.insist(a.reviewCommand(&wire.Review{Kind: &wire.Review_History{History: history}}))
		}
	}
}

// heardClosure demands that the first close stands. wanted says that the task must be closed.
func (p *promises) heardClosure(task string, wanted bool, c *v1.Closure) {
	t := p.task(task)
	switch first := t.closure; {
	case c == nil && wanted:
		p.fail(checkClosing, "%s was closed, and is open again", task)
	case c == nil:
		return
	case p.period > 0 && c.RetentionMs == closeByPeriod.RetentionMs && c.ShrunkAtMs != 0: // The model has judged that.
	case !slices.ContainsFunc(t.asked, askedFor(c)):
		p.fail(checkClosing, "%s has a closure that nobody asked for: %v", task, c)
	case first == nil:
		t.closure = c
	case first.Cancel != c.Cancel || first.RetentionMs != c.RetentionMs || first.ClosedAtMs != c.ClosedAtMs:
		p.fail(checkClosing, "%s was closed with %v, and now is with %v", task, first, c)
	}
	t.known, t.settled = true, t.settled || c.Settled
}

// meetingClosure demands that a task which is known to be closed lets nothing begin, and that no
// other task is refused so. Its judge reports whether the result is such a refusal.
func (p *promises) meetingClosure(op *v1.Op) func(*v1.Result) bool {
	t, begins := p.task(op.Task()), op.GetBegin() != nil || op.GetSetTask() != nil
	known := t.known
	return func(result *v1.Result) bool {
		// Only a tombstone refuses reads.
		explains := func(r *v1.CloseTaskRequest) bool { return begins || r.RetentionMs > 0 }
		refused := refusedAsClosed(result)
		if refused && !slices.ContainsFunc(t.asked, explains) && (p.period == 0 || !p.model.task(op.Task()).Shrunk()) || known && begins && !refused {
			p.fail(checkClosing, "%v\nis answered %v, after %d requests to close, of which one was known to have landed: %v", op, result, len(t.asked), known)
		}
		t.known = t.known || refused
		return refused
	}
}

// cancelledByClose judges a cancellation that no agent asked for.
func (p *promises) cancelledByClose(b *booking, c *v1.Claim) {
	t := p.task(c.Task)
	if !slices.ContainsFunc(t.asked, (*v1.CloseTaskRequest).GetCancel) || t.closure != nil && !t.closure.Cancel {
		p.fail(checkNoGuess, "%v is asked to cancel %v, which nobody wanted", b.provider, c)
	}
	for seq := c.CommitSeq + 1; c.CommitSeq > 0 && seq <= t.lastSeq; seq++ {
		if slices.ContainsFunc(b.trip.bookings, func(newer *booking) bool { return newer.token == t.commits[seq] && newer.stands() && !newer.firm }) {
			p.fail(checkClosing, "%v is cancelled while the newer %s stands", c, t.commits[seq])
		}
	}
}

func (w *world) unfinishedClosure(t *modelTask) string {
	c := t.Describe().Closure
	// A clock that has jumped may put the shrinking off for hours.
	due := !slices.ContainsFunc(w.machines, func(m *machine) bool {
		return c.GetShrinksAtMs() > m.unixMs()+(longestRetention+wallSkew).Milliseconds()
	})
	if c.GetEffectsLeft() > 0 || c.GetShrinksAtMs() != 0 && due {
		return sprintf("the close of %s has not ended: %v", t.Key().Name, c)
	}
	return ""
}

// auditClosure tries a closed task once more, and holds its close to the providers' books.
func (a *actor) auditClosure(t *trip) {
	if len(a.promises.task(t.task).asked) == 0 {
		return
	}
	c := a.describe(t)
	a.do(&v1.BeginRequest{Task: t.task, Step: a.unique("s"), AttemptId: a.unique("a"), Takeover: true})
	a.do(&v1.SetTaskRequest{Task: t.task})
	if c.ShrunkAtMs != 0 {
		a.count("closed: tombstone")
		jumps := slices.ContainsFunc(a.faults, fault.movesClocks)
		if c.RetentionMs == 0 || !jumps && c.ShrunkAtMs+wallSkew.Milliseconds() < c.ClosedAtMs+int64(c.RetentionMs) {
			a.fail(checkClosing, "%s has shrunk before its time: %v", t.task, c)
		}
	}
	if !c.Cancel {
		a.count("closed: keeping")
		return
	}
	a.count("closed: cancelling")
	for _, b := range t.bookings {
		switch {
		case !b.stands():
			a.count("closed: an effect cancelled")
		case b.firm:
			a.count("closed: an effect kept")
		default:
			a.fail(checkClosing, "%s was closed with cancellation, and %s still stands at %v", t.task, b.token, b.provider)
		}
	}
}
