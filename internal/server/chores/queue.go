package chores

import (
	"container/list"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A Queue hands one provider's chores to workers, for one term of their owner.
type Queue struct {
	term     uint64
	born     time.Duration
	settings func() *v1.SetProviderRequest
	unixMs   func() int64

	sessions map[uint32]*session // by partition
	silences agenda[*session]
	charged  [lanes]int // bytes offered or reserved

	chores map[string]*chore // by token
	lanes  [lanes]list.List  // of *chore
	turn   int

	batches  map[stamp]*batch
	serial   uint64
	timeouts agenda[*chore] // of all chores that are out

	yieldsUntil time.Duration

	awaitingWorkers bool
	tookOverAt      time.Duration
	heldBack        list.List // of *chore, which an earlier owner may have handed out

	polls    list.List // of *poll, oldest first
	waits    agenda[*poll]
	polledAt time.Duration
	// expectsCancellerUntil follows the last poll of a worker that takes any cancellation.
	expectsCancellerUntil time.Duration

	recall   recall
	lonePoll *poll // no other has been parked beside it

	limiter limiter
	pacer   pacer
}

// A chore is what the Queue knows about a token. It is in a lane if it is offered and in no
// batch, and is forgotten if it is neither. So a token has one worker at a time, even when its
// offer is replaced or withdrawn meanwhile.
type chore struct {
	token  string
	from   *session // nil if it is not offered
	offer  *wire.Offer
	claim  *v1.Claim
	ageMs  uint64 // of the claim, when the Queue's clock showed agedAt
	agedAt time.Duration
	paidBy lane // the lane that it was first offered in
	cost   int
	// mayBeOut is as the first offer had it. An amendment says so of any chore.
	mayBeOut bool

	waitsIn *list.List // its lane, or heldBack
	inLane  *list.Element

	batch    *batch
	out      *v1.Chore // As it was handed out in that batch,
	passedBy []string  // and the workers that have since passed it on.
	timeout  alarm[*chore]
	// strandedAt is set while no partition's leader is known to have the chore. From then on, that is no mere failover.
	strandedAt time.Duration

	onlyCalledOff bool // As in the offer that brought its claim.
}

// NewQueue returns an empty Queue. settings is read at every use. It returns nil while this node has
// not heard of the provider, and the node passes on no polls or announcements until it has.
func NewQueue(term uint64, now time.Duration, settings func() *v1.SetProviderRequest, unixMs func() int64) *Queue {
	q := &Queue{
		term:     term,
		born:     now,
		settings: settings,
		unixMs:   unixMs,
		sessions: map[uint32]*session{},
		chores:   map[string]*chore{},
		batches:  map[stamp]*batch{},
		polledAt: now,
	}
	q.limiter.tick(now, 0, settings().GetCapacity())
	return q
}

// Tick lets time pass.
func (q *Queue) Tick(now time.Duration) {
	q.silences.ring(now, maxPerStep, func(s *session) { q.strand(now, s) })
	q.timeouts.ring(now, maxPerStep, func(c *chore) { q.release(now, c, v1.Outcome_OUTCOME_UNSPECIFIED) })
	q.waits.ring(now, maxPerStep, func(p *poll) { q.answer(p, nil) })
	q.endHoldBack(now)
	q.limiter.tick(now, len(q.batches), q.settings().GetCapacity())
	q.dispatch(now)
}

// HasWorkers reports whether a poll is parked, or a batch is out. If not, a Tick in every second is enough.
func (q *Queue) HasWorkers() bool { return q.polls.Len()+len(q.batches) > 0 }

// Idle reports whether no partition and no worker has had to do with the Queue of late.
func (q *Queue) Idle(now time.Duration) bool {
	return len(q.sessions)+len(q.batches)+q.polls.Len() == 0 && now-q.polledAt > pollMemory
}

// SetLedgerHasRoom says whether the ledger's writes wait for so little that it could take more findings.
func (q *Queue) SetLedgerHasRoom(hasRoom bool) { q.pacer.ledgerHasRoom = hasRoom }

// Status counts the chores that wait here for a worker, and the batches that are out and that
// may be. The limit is 0 if there is none.
func (q *Queue) Status() (queued, batchesOut, limit int) {
	s := q.settings()
	limit = int(s.GetMaxChecks())
	if adaptive := q.limiter.limit(); !s.GetStormControlOff() && (limit == 0 || adaptive < limit) {
		limit = adaptive
	}
	return q.queued() + q.heldBack.Len(), len(q.batches), limit
}

// A worker has a batch out for only a millisecond if its provider fails at once, so it counts for this long after it took one.
const attendsFor = time.Minute

// Attended reports whether a worker has a batch, or has lately taken one.
func (q *Queue) Attended(now time.Duration) bool {
	return len(q.batches) > 0 || q.serial > 0 && now < q.pacer.startedAt+attendsFor
}

// HasChores reports whether any wait here for a worker.
func (q *Queue) HasChores() bool { return q.queued()+q.heldBack.Len() > 0 }

func (q *Queue) queued() (n int) {
	for i := range q.lanes {
		n += q.lanes[i].Len()
	}
	return n
}

// dispatch hands out batches while there are chores, polls and room at the provider.
func (q *Queue) dispatch(now time.Duration) {
	for handedOut := 0; handedOut < maxPerStep && q.polls.Len() > 0 && q.queued() > 0 && now >= q.yieldsUntil; {
		s := q.settings()
		_, out, limit := q.Status()
		if limit > 0 && out >= limit {
			if out >= q.limiter.limit() {
				q.limiter.pressed(now)
			}
			return
		}
		if !q.pacer.mayStart(now, out, s) {
			return
		}
		p := q.freshPoll(now)
		if p == nil {
			q.recallPolls(now)
			return
		}
		q.pacer.started(now, out, s)
		batch := q.nextBatch(now, s, p)
		q.pacer.handedOut(now, len(batch), len(q.sessions))
		handedOut += len(batch)
		q.recall = recall{}
		q.answer(p, batch)
	}
}

// choreOf finds or adds a token's chore, which must then be placed.
func (q *Queue) choreOf(token string) *chore {
	if q.chores[token] == nil {
		q.chores[token] = &chore{token: token}
	}
	return q.chores[token]
}

// place restores a chore's invariant after its offer or batch has changed.
func (q *Queue) place(c *chore) {
	switch {
	case c.batch != nil:
	case c.from == nil:
		delete(q.chores, c.token)
	case c.inLane == nil:
		c.waitsIn = &q.lanes[c.offer.Lane]
		if q.awaitingWorkers && c.mayBeOut {
			c.waitsIn = &q.heldBack
		}
		c.inLane = c.waitsIn.PushBack(c)
	}
}

func (q *Queue) leaveLane(c *chore) {
	if c.inLane != nil {
		c.waitsIn.Remove(c.inLane)
		c.waitsIn, c.inLane = nil, nil
	}
}
