package partition

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/wire"
)

const (
	leaseTick = 10 * time.Millisecond
	// A lease is looked at at least once in this many ticks, so an ended one is soon let go.
	wheelSlots = 512
)

// leases keeps the leader's attempts alive. Every running lease is in one slot of a wheel. A
// renewal or an end only changes the lease, and is noticed when its slot comes up.
type leases struct {
	liveAttempts int
	moreLeases   map[leaseKey]*lease // those that are not the one in their task's entry
	wheel        [wheelSlots][]*lease
	turnedTo     time.Duration // in ticks
	unchecked    []*lease      // the rest of that slot
	resumedAt    time.Duration // when the node's last pause ended, or 0
}

// leaseKey can hold the task by address, because a live task stays in memory.
type leaseKey struct {
	entry *entry // nil once the attempt has ended
	step  string
	epoch uint64
}

type lease struct {
	leaseKey
	leadership uint64
	length     time.Duration
	// At its last renewal: when it was to end, and for how long the node had been paused in all.
	until, pausedBefore time.Duration
	expired             bool // and its expiry is on its way through the log
}

// ownLease ignores one that an earlier leadership has left in the entry.
func (l *leadership) ownLease(e *entry) *lease {
	if e.lease == nil || e.lease.leadership != l.id {
		return nil
	}
	return e.lease
}

func (l *leadership) findLease(key leaseKey) *lease {
	if held := l.ownLease(key.entry); held != nil && held.leaseKey == key {
		return held
	}
	return l.moreLeases[key]
}

func (l *leadership) startLease(t *ledger.Task, step string, epoch uint64, leaseMs uint32) {
	e, length := t.Keeper.(*entry), time.Duration(leaseMs)*time.Millisecond
	granted := &lease{leaseKey: leaseKey{e, step, epoch}, leadership: l.id, length: length}
	granted.until, granted.pausedBefore = l.host.Now()+length, l.pausedInAll()
	l.liveAttempts++
	if l.ownLease(e) == nil {
		e.lease = granted
	} else {
		l.moreLeases[granted.leaseKey] = granted
	}
	l.watchLease(granted, granted.until)
}

func (l *leadership) watchLease(held *lease, until time.Duration) {
	tick := min((until+leaseTick-1)/leaseTick, l.turnedTo+wheelSlots-1)
	slot := &l.wheel[max(tick, l.turnedTo+1)%wheelSlots]
	*slot = append(*slot, held)
}

func (l *leadership) endLease(t *ledger.Task, step string, epoch uint64) {
	key := leaseKey{t.Keeper.(*entry), step, epoch}
	held := l.findLease(key)
	l.liveAttempts--
	if held == key.entry.lease {
		key.entry.lease = nil
	} else {
		delete(l.moreLeases, key)
	}
	held.leaseKey = leaseKey{}
}

func (l *leadership) renew(namespace string, request *v1.RenewRequest) *v1.RenewResponse {
	now, paused := l.host.Now(), l.pausedInAll()
	response := &v1.RenewResponse{}
	key := func(a *v1.Attempt) ledger.Key { return ledger.Key{Namespace: namespace, Name: a.Task} }
	for i, a := range request.Attempts {
		if i%warmAtOnce == 0 {
			warm(&l.tasks.index, request.Attempts[i:], key, func(e *entry) byte { return ledger.Touch(e.lease) })
		}
		var held *lease
		if e := l.tasks.find(key(a)); e != nil {
			held = l.findLease(leaseKey{e, a.Step, a.Epoch})
		}
		switch {
		case held == nil:
			response.Fenced = append(response.Fenced, a)
		case held.expired:
			response.Unreached = append(response.Unreached, a)
		default:
			held.until, held.pausedBefore = now+held.length, paused
		}
	}
	return response
}

// pausedInAll is the time that the node's clock has skipped.
func (l *leadership) pausedInAll() time.Duration { return l.host.Uptime() - l.host.Now() }

// gracePerPause is how much longer a lease runs for each moment that the node was paused.
const gracePerPause = 4

// end is when a lease runs out, given the node's pauses. Its clock skips those, but the holder may
// have given up on this node meanwhile, and needs time to come back: after a long pause, a full term.
// The grace is at most one term for each renewal, or frequent pauses would keep a dead attempt for ever.
func (held *lease) end(pausedInAll, resumedAt time.Duration) time.Duration {
	grace := min(gracePerPause*(pausedInAll-held.pausedBefore), held.length)
	return max(held.until, min(held.until+grace, resumedAt+held.length))
}

func (l *leadership) expireLeases(now time.Duration) {
	l.replica.Start(replica.JobLeases, func() bool { return l.checkNextLease(now) })
}

// checkNextLease turns the wheel up to now, one lease at a time.
func (l *leadership) checkNextLease(now time.Duration) (done bool) {
	for len(l.unchecked) == 0 {
		if l.turnedTo >= now/leaseTick {
			l.unchecked = nil
			return true
		}
		l.turnedTo++
		slot := &l.wheel[l.turnedTo%wheelSlots]
		l.unchecked, *slot = *slot, nil
	}
	held := l.unchecked[0]
	l.unchecked = l.unchecked[1:]
	if held.entry == nil {
		return false
	}
	end := held.end(l.pausedInAll(), l.resumedAt)
	switch {
	case end > now:
		l.noteHangingCalls(&held.entry.task, held.step)
		l.watchLease(held, end)
	case l.mayOverrun(held, now-end):
		l.watchLease(held, now+checkOverrunEvery)
	default:
		l.expire(held)
	}
	return false
}

const (
	longestOverrun    = 30 * time.Second
	checkOverrunEvery = 200 * time.Millisecond
)

// mayOverrun spares a lease that has run out under overload, unless a request waits on its task. The
// surge may have held up its grant or its renewals, and to fence it would add retries and checks.
func (l *leadership) mayOverrun(held *lease, by time.Duration) bool {
	return by < longestOverrun && l.host.Overloaded() && !l.waiters.has(held.entry.task.Key())
}

func (l *leadership) expire(held *lease) {
	held.expired = true
	l.host.LeaseExpired()
	key := held.entry.task.Key()
	expiry := &wire.Expiry{Attempt: &v1.Attempt{Task: key.Name, Step: held.step, Epoch: held.epoch}}
	l.propose(&replica.Request{
		Command: &wire.Command{Namespace: key.Namespace, Kind: &wire.Command_Expiry{Expiry: expiry}},
	})
}
