package ledger

import (
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/clock"
	"intentledger/internal/server/wire"
)

// A closure is what a closed task knows of its end. No attempt acts in a closed task, so the
// close itself resolves what attempts would have.
type closure struct {
	cancel      bool
	retentionMs uint64
	actor, note string
	closedMs    int64
	changedMs   int64 // Of the latest fact. Retention counts from here.
	// The cancellation walks the effects backwards. Each commit after this seq is compensated or kept.
	cursor          uint64
	cancelled, kept uint64
}

func (cl *closure) code(c *codec) {
	c.Bool(&cl.cancel)
	c.Uint(&cl.retentionMs)
	c.Text(&cl.actor)
	c.Text(&cl.note)
	c.Int(&cl.closedMs)
	c.Int(&cl.changedMs)
	c.Uint(&cl.cursor)
	c.Uint(&cl.cancelled)
	c.Uint(&cl.kept)
}

// foldClosure is the part of fold for a task that is closed, or closes with f. c is the
// claim that f is about to move.
func (t folder) foldClosure(f *fact, c *claim) {
	if f.kind == factClosed && t.closure != nil { // From level 2, a later close may shorten the retention.
		t.closure.retentionMs = f.number
		return
	}
	if f.kind == factClosed {
		t.closure = &closure{
			cancel: f.cancel, retentionMs: f.number, closedMs: f.ms,
			actor: strings.Clone(f.actor), note: strings.Clone(f.note),
		}
		if f.cancel {
			t.closure.cursor = t.lastEffect
		}
	}
	cl := t.closure
	cl.changedMs = f.ms
	switch f.kind {
	case factPassed:
		cl.cursor, cl.kept = f.number, cl.kept+f.kept
	case factMoved:
		// One whose cancellation has failed after all may be compensated twice, and counts once.
		first := c.state != compensated && !c.flags.has(flagEndListed)
		cl.cancelled += uint64(count(f.status.state == compensated && first))
		cl.kept += uint64(count(cl.keeps(&f.status)))
		cl.kept -= uint64(count(cl.keeps(&c.status)))
	}
}

// keeps reports whether a claim counts as kept: it stands, and is past the cursor.
func (cl *closure) keeps(s *status) bool {
	return cl.cancel && s.state == committed && s.commitSeq > cl.cursor
}

// Closed reports whether the task is closed. A tombstone is.
func (t *Task) Closed() bool { return !t.rests() && t.closure != nil }

// upkeep goes on with work that was too much for one command, and shrinks the task if that is due.
func (x *call) upkeep(seen *wire.SeenTime, units []*v1.KindUnit) *v1.Result {
	if x.tomb == nil {
		x.fenceSome()
		x.unwind()
		x.passDeadline(seen)
		if due := x.shrinksAtMs(); due != 0 && x.unixMs >= due && !x.env.Held && !x.holdsEndlessSlot(units) && x.retentionHasPassed(seen) {
			x.shrink()
			x.fitTombstone()
		}
	}
	return x.done()
}

func (t *taskState) retentionHasPassed(seen *wire.SeenTime) bool {
	return seen == nil || clock.PassedMs(seen, t.bornMs+t.closure.changedMs) >= int64(t.closure.retentionMs)
}

func (x *call) done() *v1.Result {
	if !x.answer {
		return nil
	}
	return &v1.Result{}
}

func (x *call) close(r *v1.CloseTaskRequest) *v1.Result {
	closed := &fact{kind: factClosed, cancel: r.Cancel, number: r.RetentionMs, actor: x.actor, note: r.Note}
	switch cl := x.closure; {
	case cl == nil:
		x.record(closed, nil, nil)
		x.fenceSome()
		x.unwind()
	case cl.cancel != r.Cancel:
		return x.refuse(v1.Reason_REASON_CONFLICT, nil, "%s was closed before, %s", x.key.Name, closingWords(cl.cancel))
	case r.ShortenRetention && r.RetentionMs != 0 && (cl.retentionMs == 0 || r.RetentionMs < cl.retentionMs):
		if x.tomb == nil {
			x.record(closed, nil, nil)
		}
	case cl.retentionMs != r.RetentionMs:
		return x.refuse(v1.Reason_REASON_CONFLICT, nil, "%s was closed before, with a retention_ms of %d", x.key.Name, cl.retentionMs)
	}
	switch {
	case !r.ReleaseAccounts:
	case x.tomb == nil:
		if !x.releaseAccounts() {
			return x.goOnLater()
		}
	case len(x.positions.inOrder()) > 0:
		return x.refuse(v1.Reason_REASON_CLOSED, nil, "%s is a tombstone, which never changes, so its accounts cannot be released", x.key.Name)
	}
	return x.done()
}

func closingWords(cancel bool) string {
	if cancel {
		return "cancelling its effects"
	}
	return "keeping its effects"
}

func (x *call) refuseClosed() *v1.Result {
	if cl := x.closure; cl.actor == spellingActor && cl.note != "" {
		return x.refuse(v1.Reason_REASON_CLOSED, nil, "%+q is another task's name in Unicode's form NFC: %s", x.key.Name, cl.note)
	}
	return x.refuse(v1.Reason_REASON_CLOSED, nil, "%s is closed, and takes no more attempts or settings", x.key.Name)
}

// These bound what one command does for a close. Upkeep commands do the rest.
const (
	fencedPerCommand  = 256 // Attempts, and their open claims.
	adoptedPerCommand = 32
	unwindEffects     = 128 // Each may cost a few reads.
)

// fencing reports that the task is closed, and some of its attempts have yet to be ended.
func (t *taskState) fencing() bool { return t.closure != nil && t.live.Len() > 0 }

func (x *call) fenceSome() {
	for work := 0; work < fencedPerCommand && x.fencing(); {
		s := x.live.Next(0, oldestFirst)
		work += 1 + s.pending
		x.end(s, causeClosed, nil) // If it has too many calls for that, so has this loop.
	}
}

// fenceAhead ends the attempts that a command concerns out of turn, so that it meets the task as if the
// close had ended them all. Otherwise an attempt could be granted a claim after the close was acknowledged,
// and a finding would be lost on a claim that is not in doubt yet.
func (x *call) fenceAhead(cmd *wire.Command) (ended bool) {
	token := cmd.GetSettlement().GetFinding().GetToken()
	if r, ok := cmd.Request().(interface{ GetToken() string }); ok {
		token = r.GetToken()
	}
	if c := x.findClaimByText(token); c != nil && c.state == claimed && !x.end(c.step, causeClosed, nil) {
		return false
	}
	s := x.steps.Get(cmd.GetOp().Attempt().GetStep())
	return s == nil || !s.live() || x.end(s, causeClosed, nil)
}

// Stalled reports that the task's close, or the dependents of a lost or added base, wait for nothing but an
// upkeep command.
func (t *taskState) Stalled() bool {
	switch {
	case t.rests(), t.graph == nil && t.closure == nil && t.due == nil && t.active.loose == nil:
		return false
	case t.graph != nil && len(t.graph.losses) > 0, t.fencing(), t.looseEndsNeedUpkeep():
		return true
	case t.closure == nil:
		return false
	case !t.closure.cancel:
		return t.countActive(anyFound) > 0
	}
	newestFound, waits := t.cancellationWaits()
	return !waits && (newestFound != nil || t.closure.cursor > 0)
}

// isUnwinding reports whether the close may yet cancel an effect, as it does a charge once its bookings have gone.
func (t *taskState) isUnwinding() bool {
	if !t.closure.cancel || t.tomb != nil {
		return false
	}
	newestFound, waits := t.cancellationWaits()
	return waits || newestFound != nil || t.closure.cursor > 0 || t.fencing() || t.graph != nil && len(t.graph.losses) > 0
}

// Describe says where the task stands. It takes the units of spans that the namespace has stated.
func (t *Task) Describe(units ...*v1.KindUnit) *v1.DescribeTaskResponse {
	t.enter()
	defer t.leave()
	r := &v1.DescribeTaskResponse{
		Known: !t.Empty(), CreatedAtMs: t.bornMs, LiveAttempts: uint64(t.Attempts()), Claims: t.lastFence - t.skippedFences, Effects: t.lastEffect,
	}
	cl := t.closure
	if cl == nil {
		return r
	}
	r.Closure = &v1.Closure{
		Cancel: cl.cancel, ClosedAtMs: t.bornMs + cl.closedMs, Actor: cl.actor, Note: cl.note, RetentionMs: cl.retentionMs,
		EffectsLeft: cl.cursor, Cancelled: cl.cancelled, Kept: cl.kept,
	}
	r.Closure.Waiting, r.Closure.Watched = uint64(t.countActive(anyActive&^anyWatched)), uint64(t.countActive(anyWatched))
	r.Closure.ForPerson = uint64(t.countActive(anyForPerson))
	r.Closure.Cancelling = t.isUnwinding()
	r.Closure.Settled = cl.cursor == 0 && r.Closure.Waiting == 0 && !t.fencing()
	if t.tomb != nil {
		r.Closure.ShrunkAtMs = t.tomb.shrunkAtMs
	} else if due := t.shrinksAtMs(); due != 0 && !t.holdsEndlessSlot(units) {
		r.Closure.ShrinksAtMs = due
	}
	return r
}
