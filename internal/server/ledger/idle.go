package ledger

import (
	"math"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/clock"
	"intentledger/internal/server/wire"
)

// A namespace's retention period closes the tasks that nobody has. To tell that a task is idle may take a read of its whole
// history, so that is done beside the loop, on a copy from the store. The command that follows names where that copy
// ended, and does nothing if the task has changed since.

const (
	// idleActor is who closes such a task.
	idleActor = "retention"

	// The SDKs count dates in days. With no unit stated, a span is taken for days only if it ends between 2000 and 2243.
	firstLikelyDay, lastLikelyDay = 10_957, 100_000
)

var msPerUnit = map[v1.SpanUnit]int64{
	v1.SpanUnit_SPAN_UNIT_DAYS: 86_400_000, v1.SpanUnit_SPAN_UNIT_HOURS: 3_600_000, v1.SpanUnit_SPAN_UNIT_MINUTES: 60_000,
	v1.SpanUnit_SPAN_UNIT_SECONDS: 1000, v1.SpanUnit_SPAN_UNIT_MILLISECONDS: 1,
}

// An IdleRuling says whether a retention period closes a task, or why not.
type IdleRuling int

// The rulings.
const (
	IdleGone IdleRuling = iota // It is unknown, or a tombstone.
	IdleDue
	IdleRecent
	IdleBusy
	IdleOwnRetention
	IdleUnknownSpan
)

// Idleness is what a retention period makes of a task.
type Idleness struct {
	Ruling   IdleRuling
	SpanKind string     // With IdleUnknownSpan.
	Command  *wire.Idle // With IdleDue, for an upkeep.
}

// ExamineIdle reads a task from the store, which must stand still meanwhile.
func ExamineIdle(store Store, key Key, retention *v1.Retention, seen *wire.SeenTime) Idleness {
	t := Open(&Env{Store: store}, key)
	if t.Empty() || t.Shrunk() {
		return Idleness{}
	}
	t.enter()
	defer t.leave()
	switch {
	case t.closure != nil && t.closure.retentionMs > 0:
		return Idleness{Ruling: IdleOwnRetention}
	case t.Live() || t.Stalled() || t.dueAtMs() != 0 || t.closure != nil && t.closure.cursor > 0:
		return Idleness{Ruling: IdleBusy}
	}
	return t.rulebook().examineIdle(retention, seen)
}

func (t rulebook) examineIdle(retention *v1.Retention, seen *wire.SeenTime) Idleness {
	period := int64(retention.PeriodMs)
	changedMs, standing, awaitsApproval := t.lastChange()
	if awaitsApproval {
		return Idleness{Ruling: IdleBusy}
	}
	// Only time that the partition has served counts, also towards a span's end.
	nowMs := changedMs + clock.PassedMs(seen, changedMs)
	if nowMs-period < changedMs {
		return Idleness{Ruling: IdleRecent}
	}
	for seq := uint64(0); seq < t.lastEffect; seq += standingPerPage {
		standing = append(standing, t.effectsAfter(seq, standingPerPage)...)
	}
	for _, at := range standing {
		c := t.findClaim(t.claimAsOf(at).token)
		if !c.state.holds() {
			continue
		}
		switch endMs, known := spanEndMs(c.heldSlot(), retention); {
		case t.showTotal(c).Held > 0:
			return Idleness{Ruling: IdleBusy}
		case !known:
			return Idleness{Ruling: IdleUnknownSpan, SpanKind: strings.Clone(c.heldSlot().kind)}
		case endMs == 0 && t.excludesOthers(c): // A tombstone could never give the slot back.
			return Idleness{Ruling: IdleBusy}
		case nowMs-period < endMs:
			return Idleness{Ruling: IdleRecent}
		}
	}
	return Idleness{Ruling: IdleDue, Command: &wire.Idle{End: t.End()}}
}

func (t rulebook) excludesOthers(c *claim) bool {
	return c.holdsSlot() && c.stakes().exclusive() && !t.positions.released
}

// lastChange reads the whole history. It also finds the duplicates that were written off, which stand without being effects.
func (t rulebook) lastChange() (unixMs int64, writtenOff []offset, awaitsApproval bool) {
	unixMs = t.bornMs
	for at := offset(0); at < t.history.End(); {
		var f fact
		switch at = t.read(at, &f); {
		case f.kind == factTurn && t.closure == nil && len(t.stepOf(f.attempt).turns.State().GetPaused()) > 0:
			return 0, nil, true
		case f.kind != factBorn:
			unixMs = max(unixMs, t.bornMs+f.ms)
		}
		if f.kind == factMoved && f.status.writtenOffDuplicate() {
			writtenOff = append(writtenOff, f.at)
		}
	}
	return unixMs, writtenOff, false
}

// spanEndMs is 0 for a slot that has nothing to do with time.
func spanEndMs(s slot, retention *v1.Retention) (unixMs int64, known bool) {
	unit := v1.SpanUnit_SPAN_UNIT_DAYS
	switch stated := firstThat(retention.Spans, func(k *v1.KindUnit) bool { return k.Kind == s.kind }); {
	case !s.spanned || stated.GetUnit() == v1.SpanUnit_SPAN_UNIT_NO_TIME:
		return 0, true
	case stated != nil:
		unit = stated.Unit
	case s.to < firstLikelyDay || s.to > lastLikelyDay:
		return 0, false
	}
	return min(max(s.to, 0), math.MaxInt64/msPerUnit[unit]) * msPerUnit[unit], true
}

// closeIdle is part of an upkeep command. The close has the shortest retention, since the period is over.
// A held partition may have lost the task's latest changes.
func (x *call) closeIdle(idle *wire.Idle) {
	if idle == nil || idle.End != x.End() || x.env.Held {
		return
	}
	x.actor = idleActor
	x.close(&v1.CloseTaskRequest{Cancel: x.closure != nil && x.closure.cancel, RetentionMs: 1, ShortenRetention: true})
	if x.shrinksAtMs() != 0 {
		x.shrink()
		x.fitTombstone()
	}
}

// BornAtMs reads the time of a history's first fact.
func BornAtMs(firstChunk []byte) int64 {
	var born fact
	born.code(&codec{Buf: firstChunk, Reading: true})
	return born.ms
}
