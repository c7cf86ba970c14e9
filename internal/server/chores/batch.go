package chores

import (
	"cmp"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
)

const (
	// A batch of several chores stays within batchBytes. One chore alone may be a little
	// larger, and still fits the 4 MiB that gRPC clients accept.
	batchBytes = 2 << 20
)

// turns says which lane each batch is drawn from first. An empty lane's turn goes to the most
// urgent one, so cancellations are sure of a quarter of the batches and rechecks of an eighth.
var turns = [...]lane{laneAwaited, laneAwaited, laneAwaited, laneCancel, laneAwaited, laneAwaited, laneRecheck, laneCancel}

// A batch is one request to the provider: up to batch_size checks, or one cancellation.
type batch struct {
	stamp   stamp
	started time.Duration
	open    int  // chores neither settled nor timed out
	full    bool // of checks, so that its latency compares with other full batches'
	served  bool // the provider gave a real answer
	// stranded: no finding for one of its chores can be recorded, so its worker's word no longer extends any.
	stranded bool
}

func (q *Queue) nextBatch(now time.Duration, s *v1.SetProviderRequest, to *poll) []*v1.Chore {
	q.serial++
	b := &batch{stamp: stamp{q.term, q.serial}, started: now}
	q.batches[b.stamp] = b

	c := q.first(turns[q.turn], laneAwaited, laneCancel, laneCheck, laneRecheck)
	// Only a choice uses up a turn, so that a quiet spell does not decide who goes first.
	if q.lanes[c.offer.Lane].Len() < q.queued() {
		q.turn = (q.turn + 1) % len(turns)
	} else {
		q.turn = 0
	}
	if lane(c.offer.Lane) == laneCancel {
		return []*v1.Chore{q.handOut(now, c, b, s, to)}
	}
	var chores []*v1.Chore
	size, own := int(max(s.BatchSize, 1)), lane(c.offer.Lane)
	for bytes := 0; c != nil && len(chores) < size; c = q.first(own, laneAwaited, laneCheck, laneRecheck) {
		bytes += c.cost
		if bytes > batchBytes && len(chores) > 0 {
			break
		}
		chores = append(chores, q.handOut(now, c, b, s, to))
	}
	b.full = len(chores) == size
	return chores
}

func (q *Queue) first(order ...lane) *chore {
	for _, l := range order {
		if e := q.lanes[l].Front(); e != nil {
			return e.Value.(*chore)
		}
	}
	return nil
}

func (q *Queue) handOut(now time.Duration, c *chore, b *batch, s *v1.SetProviderRequest, to *poll) *v1.Chore {
	id := choreID{c.token, markNone, stamp{c.from.term, c.offer.Serial}, b.stamp}
	// The Tracker's copy of the settings may be older than this one, so both must agree.
	if passed := c.offer.PassedBoundMs; passed != nil && s.LateCallBoundMs != nil && *passed >= *s.LateCallBoundMs {
		id.mark = markPastBound
	} else if c.offer.LastRecheck {
		id.mark = markLastRecheck
	}
	if c.claim.Grouped && !s.KeysPerItem { // The setting may have been cleared since the offer.
		c.claim, c.onlyCalledOff = c.claim.CloneVT(), false
		c.claim.SearchOnly = true
	}
	out := &v1.Chore{Kind: v1.ChoreKind_CHORE_KIND_CHECK, Claim: c.claim, AgeMs: q.ageMs(now, c)}
	switch {
	case lane(c.offer.Lane) == laneCancel:
		out.Kind, id.mark = v1.ChoreKind_CHORE_KIND_CANCEL, ledger.CancelMark(c.claim.Part.GetFailedCancels())
	case c.onlyCalledOff: // Any check is safe, since the close cancels what a repeat makes. So every worker's miss counts.
	case c.claim.SearchOnly && !to.heedsSearchOnly:
		// Such a worker takes the key of so old a claim for forgotten, and does not repeat the call.
		// A search by time would now miss an effect that exists, so its miss must void nothing.
		out.Claim = c.claim.CloneVT()
		out.Claim.ClaimedAtMs = 0
		if id.mark == markPastBound {
			id.mark = markNone
		}
	}
	out.Id = id.String()
	c.out, c.passedBy = out, nil
	c.from.taken = append(c.from.taken, out.Id)
	q.join(c, b, now+q.timeout())
	return out
}

// ageMs reads the wall clock again, since the loop's clock skips pauses.
func (q *Queue) ageMs(now time.Duration, c *chore) uint64 {
	return max(c.ageMs+uint64((now-c.agedAt).Milliseconds()), ageByStamps(q.unixMs(), c.claim))
}

func (q *Queue) join(c *chore, b *batch, until time.Duration) {
	q.leaveLane(c)
	c.batch = b
	b.open++
	q.timeouts.set(&c.timeout, until, c)
}

func (q *Queue) timeout() time.Duration {
	return millis(cmp.Or(q.settings().GetChoreTimeoutMs(), limits.DefaultChoreTimeoutMs))
}

// outAs returns the chore that is out under an id, if one is.
func (q *Queue) outAs(id choreID) *chore {
	if c := q.chores[id.token]; c != nil && c.batch != nil && c.batch.stamp == id.batch {
		return c
	}
	return nil
}

func (q *Queue) extend(now time.Duration, id choreID) {
	q.named(now, id)
	c := q.outAs(id)
	if c == nil {
		return
	}
	// The worker may go on naming the batch while it tries to settle, and so use up the provider's limit.
	c.batch.stranded = c.batch.stranded || c.strandedAt != 0 && now >= c.strandedAt
	if !c.batch.stranded {
		q.timeouts.set(&c.timeout, now+q.timeout(), c)
	}
}

func (q *Queue) settle(now time.Duration, id choreID, outcome v1.Outcome) {
	if served(outcome) {
		q.pacer.served(now) // even if the chore has timed out
	}
	if c := q.outAs(id); c != nil {
		q.release(now, c, outcome)
	}
}

// release takes a chore back from its worker. It has no outcome if it timed out.
func (q *Queue) release(now time.Duration, c *chore, outcome v1.Outcome) {
	b := c.batch
	c.batch, c.out = nil, nil
	q.timeouts.clear(&c.timeout)
	q.place(c)
	if c.waitsIn != nil {
		c.waitsIn.MoveToFront(c.inLane) // it has had its wait
	}

	if outcome == v1.Outcome_OUTCOME_THROTTLED && q.limiter.throttled(now, b.started, len(q.batches)) {
		q.pacer.throttled(now)
	}
	b.served = b.served || served(outcome)
	b.full = b.full && served(outcome)
	b.open--
	if b.open > 0 {
		return
	}
	delete(q.batches, b.stamp)
	if b.served {
		q.limiter.served(now-b.started, b.full)
	} else if outcome != v1.Outcome_OUTCOME_THROTTLED {
		q.pacer.failed()
	}
}

func served(outcome v1.Outcome) bool {
	return outcome != v1.Outcome_OUTCOME_UNSPECIFIED && outcome != v1.Outcome_OUTCOME_UNKNOWN &&
		outcome != v1.Outcome_OUTCOME_THROTTLED
}
