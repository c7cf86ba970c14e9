// Package leases finds the attempts that have fallen silent. A Table belongs to one leadership of
// one partition, and is never logged: a new leader gives every live attempt a full lease.
//
// Every running lease is in one slot of a wheel. A renewal or an end only changes the lease, and is
// noticed when its slot comes up.
package leases

import (
	"time"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/tasks"
)

const (
	tick = 10 * time.Millisecond
	// A lease is looked at at least once in this many ticks, so an ended one is soon let go.
	wheelSlots = 512
	// gracePerPause is how much longer a lease runs for each moment that the node was paused.
	gracePerPause = 4

	// LongestOverrun bounds what Owner.MayOverrun can add to a lease.
	LongestOverrun = 30 * time.Second
	// CheckOverrunEvery is how often it is asked again.
	CheckOverrunEvery = 200 * time.Millisecond
)

// Clock is the loop's.
type Clock interface {
	// Now stands nearly still while the process is paused.
	Now() time.Duration
	// Uptime skips no pause.
	Uptime() time.Duration
}

// Owner hears what Check finds.
type Owner interface {
	// StillRunning is called about once in each term of a lease that is being renewed.
	StillRunning(a Attempt)
	// MayOverrun is asked about a lease that ran out a time ago. If it is true, the lease goes on for now.
	MayOverrun(a Attempt, by time.Duration) bool
	// Expired must lead to End, or to the end of the leadership.
	Expired(a Attempt)
}

// Attempt can hold its task by address, because a task with an attempt stays in memory.
type Attempt struct {
	Task  *tasks.Entry
	Step  string
	Epoch uint64
}

type lease struct {
	Attempt  // zero once it has ended
	length   time.Duration
	startedS uint32 // in seconds of the Clock's Now
	keyID    uint32 // that began the attempt, once BegunBy has been asked
	// At its last renewal: when it was to end, and for how long the node had been paused in all.
	until, pausedBefore time.Duration
	expired             bool // and its expiry is on its way through the log
}

// Table holds the leases of the live attempts.
type Table struct {
	clock Clock
	owner Owner

	leases    pages
	names     stepNames
	live      int
	more      map[Attempt]leaseID // those that are not the one in their task's entry
	wheel     [wheelSlots][]leaseID
	turnedTo  time.Duration // in ticks
	unchecked []leaseID     // the rest of that slot
	resumedAt time.Duration // when the node's last pause ended, or 0

	restartedAt time.Duration // see RestartAll
}

// New returns an empty table.
func New(clock Clock, owner Owner) *Table {
	return &Table{clock: clock, owner: owner, more: map[Attempt]leaseID{}, turnedTo: clock.Now() / tick}
}

// Live counts the leases that have started and not ended.
func (t *Table) Live() int { return t.live }

// inEntry ignores a lease that an earlier leadership has left there.
func (t *Table) inEntry(e *tasks.Entry) *lease {
	held := t.leases.at(e.Lease)
	if held == nil || held.Task != e {
		return nil
	}
	return held
}

func (t *Table) find(a Attempt) leaseID {
	if held := t.inEntry(a.Task); held != nil && held.Attempt == a {
		return a.Task.Lease
	}
	return t.more[a]
}

// BegunBy returns the id of the key that began a live attempt, or 0. It wakes the task only the first time.
func (t *Table) BegunBy(a Attempt) uint32 {
	if a.Task == nil {
		return 0
	}
	held := t.leases.at(t.find(a))
	if held == nil {
		return 0
	}
	if held.keyID == 0 {
		held.keyID = a.Task.Task.BegunBy(a.Step)
	}
	return held.keyID
}

// Age is how long this table has had an attempt's lease, to the second.
func (t *Table) Age(a Attempt) time.Duration {
	return t.clock.Now() - time.Duration(t.leases.at(t.find(a)).startedS)*time.Second
}

// Warm touches what Renew will; see tasks.Warm.
func (t *Table) Warm(e *tasks.Entry) byte { return ledger.Touch(t.inEntry(e)) }

// Start gives an attempt its lease.
func (t *Table) Start(a Attempt, length time.Duration) {
	a.Step = t.names.keep(a.Step)
	granted := lease{Attempt: a, length: length, startedS: uint32(t.clock.Now() / time.Second)}
	t.extend(&granted)
	isFirst := t.inEntry(a.Task) == nil
	id := t.leases.add(granted)
	t.live++
	if isFirst {
		a.Task.Lease = id
	} else {
		t.more[a] = id
	}
	t.watch(id, granted.until)
}

// End takes the lease of an attempt that has one.
func (t *Table) End(a Attempt) {
	id := t.find(a)
	t.live--
	if id == a.Task.Lease {
		a.Task.Lease = 0
	} else {
		delete(t.more, a)
	}
	held := t.leases.at(id)
	held.Attempt = Attempt{}
	if held.expired { // Any other is freed when its slot comes up.
		t.leases.free(id)
	}
}

// Renewal is the outcome of Renew.
type Renewal uint8

// The outcomes.
const (
	Renewed  Renewal = iota
	Expiring         // It has run out, but the attempt has not ended yet.
	Unknown          // The attempt has no lease here.
)

// Renew starts a lease's term again. The attempt's Task may be nil.
func (t *Table) Renew(a Attempt) Renewal {
	if a.Task == nil {
		return Unknown
	}
	held := t.leases.at(t.find(a))
	switch {
	case held == nil:
		return Unknown
	case held.expired:
		return Expiring
	}
	t.extend(held)
	return Renewed
}

// Prolong adds to the present term of a lease, if the attempt has one. The next renewal takes that back.
func (t *Table) Prolong(a Attempt, by time.Duration) {
	if held := t.leases.at(t.find(a)); held != nil {
		held.until += by
	}
}

func (t *Table) extend(held *lease) {
	held.until, held.pausedBefore = t.clock.Now()+held.length, t.pausedInAll()
}

// Resumed says that the node was paused, and heard no renewals.
func (t *Table) Resumed() { t.resumedAt = t.clock.Now() }

// RestartAll gives every lease a full term from now.
func (t *Table) RestartAll() { t.restartedAt = t.clock.Now() }

// pausedInAll is the time that the node's clock has skipped.
func (t *Table) pausedInAll() time.Duration { return t.clock.Uptime() - t.clock.Now() }

// endOf is when a lease runs out, given the node's pauses. Its clock skips those, but the holder may
// have given up on this node meanwhile, and needs time to come back: after a long pause, a full term.
// The grace is at most one term for each renewal, or frequent pauses would keep a dead attempt for ever.
func (t *Table) endOf(held *lease) time.Duration {
	grace := min(gracePerPause*(t.pausedInAll()-held.pausedBefore), held.length)
	return max(held.until, t.restartedAt+held.length, min(held.until+grace, t.resumedAt+held.length))
}

func (t *Table) watch(id leaseID, until time.Duration) {
	at := min((until+tick-1)/tick, t.turnedTo+wheelSlots-1)
	slot := &t.wheel[max(at, t.turnedTo+1)%wheelSlots]
	*slot = append(*slot, id)
}

// Check looks at one lease whose slot has come up by now. It is done once there is none.
func (t *Table) Check(now time.Duration) (done bool) {
	for len(t.unchecked) == 0 {
		if t.turnedTo >= now/tick {
			t.unchecked = nil
			return true
		}
		t.turnedTo++
		slot := &t.wheel[t.turnedTo%wheelSlots]
		t.unchecked, *slot = *slot, nil
	}
	id := t.unchecked[0]
	t.unchecked = t.unchecked[1:]
	held := t.leases.at(id)
	if held.Task == nil {
		t.leases.free(id)
		return false
	}
	end := t.endOf(held)
	switch {
	case end > now:
		t.owner.StillRunning(held.Attempt)
		t.watch(id, min(end, now+held.length)) // A renewal may bring a prolonged end forward.
	case now-end < LongestOverrun && t.owner.MayOverrun(held.Attempt, now-end):
		t.watch(id, now+CheckOverrunEvery)
	default:
		held.expired = true
		t.owner.Expired(held.Attempt)
	}
	return false
}
