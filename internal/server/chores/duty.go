package chores

import (
	"container/list"
	"math"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

const (
	never time.Duration = math.MaxInt64

	// A chore that settled nothing is due again after firstRetry, then at doubling intervals.
	// ABSENT gets the longer limit: that provider works, and has little more to say.
	firstRetry     = 500 * time.Millisecond
	maxRetry       = time.Minute
	maxAbsentRetry = time.Hour

	// A voided claim is rechecked when its watch is watchFor/2^n old, for n = rechecks-1 to 0.
	watchFor = 24 * time.Hour
	rechecks = 17

	// The least that a Tracker keeps a watch is drawn from this range. See beginWatch.
	minWatchHold = 30 * time.Second
	maxWatchHold = time.Hour
)

// A job is what a claim's state asks of its provider.
type job uint8

const (
	jobNone job = iota
	jobCheck
	jobCancel
	jobWatch
	jobPending // a slow check of an effect whose result is still to come
)

func jobFor(c ledger.ClaimView) job {
	switch {
	case c.State == v1.ClaimState_CLAIM_STATE_IN_DOUBT:
		return jobCheck
	case c.State == v1.ClaimState_CLAIM_STATE_CANCELLING, c.State == v1.ClaimState_CLAIM_STATE_STRAY:
		return jobCancel
	case c.State == v1.ClaimState_CLAIM_STATE_VOID && c.Watched:
		return jobWatch
	case c.Pending && c.State != v1.ClaimState_CLAIM_STATE_FOUND && c.State != v1.ClaimState_CLAIM_STATE_CLAIMED:
		return jobPending
	}
	return jobNone
}

// A stage is how far a duty's chore has come.
type stage uint8

const (
	asleep  stage = iota // not due until its alarm
	ready                // due, in one of its link's lanes
	offered              // the owner has it, as far as the link knows
	amended              // the owner has it, with an old serial or lane
)

// A duty is one job for one claim. It lasts until the claim moves on.
type duty struct {
	task  ledger.Key
	token string
	job   job
	link  *link

	since      time.Duration // when the Tracker learnt of the doubt, or when the watch began
	watchEnd   time.Duration
	firstCheck time.Duration // for a pending effect: how long it waits for its first
	misses     int           // findings in a row that settled nothing

	stage   stage
	lane    lane
	serial  uint64
	marked  bool
	takenAs string
	// markedBy is the late-call bound by which a check is marked. The provider's may have grown since.
	markedBy time.Duration
	// mayBeOut says that this or an earlier leader may have offered the chore since its last finding.
	mayBeOut bool
	// mayBeCancelled says that a worker with a cancel function may have been handed the chore, by this or an earlier leader.
	mayBeCancelled bool
	// mayBeTaken is false only while any hand-out of the chore is sure to be told in its link's next ack. See unwanted.go.
	mayBeTaken bool
	// takenBack says that the chore is unwanted, and is not offered unless it turns out that a worker may have had it.
	takenBack bool
	// droppable says that it is taken back, and that no worker has had it.
	droppable bool

	searchOnly bool
	// grantedAt is the latest that the claim can have been granted, going by how long it has waited.
	grantedAt time.Duration

	alarm, note    alarm[*duty]
	inLink, inTask *list.Element
	inChecks       *list.Element // nil unless its job is jobCheck
}

// ageMs is the greatest age that the leader's wall clock, the claiming worker's and the monotonic
// clocks give a claim.
func (d *duty) ageMs(now time.Duration, unixMs int64, c *v1.Claim) uint64 {
	return max(ageByStamps(unixMs, c), uint64(max((now-d.grantedAt).Milliseconds(), 0)))
}

func ageByStamps(unixMs int64, c *v1.Claim) uint64 {
	return uint64(max(unixMs-c.ClaimedAtMs+int64(c.WorkerLagMs), 0))
}

// markAt is when the chore earns its mark: past the bound for a check, the last for a watch.
func (d *duty) markAt() time.Duration {
	switch {
	case d.job == jobWatch:
		return d.watchEnd
	case d.job == jobCheck && d.link.bound != never:
		return d.since + d.link.bound
	}
	return never
}

// beginWatch starts a watch that is already age old by the wall clock.
//
// Only the wall clock carries over to a new leader, so it must be believed, or frequent
// elections would keep a watch for ever. But it may have jumped, so each Tracker also holds
// the watch for a while on its own clock. Any fixed hold is either too short for that or longer
// than some cluster's terms. So it is drawn anew each term, and some term outlasts its draw.
func (d *duty) beginWatch(now, age time.Duration, term uint64) {
	draw := xxhash.Sum64String(d.token + strconv.FormatUint(term, 10))
	hold := minWatchHold + time.Duration(draw%uint64(maxWatchHold-minWatchHold))
	d.since = now - age
	d.watchEnd = max(d.since+watchFor, now+hold)
}

func (d *duty) nextRecheck(now time.Duration) time.Duration {
	for n := rechecks - 1; n > 0; n-- {
		if at := d.since + watchFor>>n; at > now {
			return at
		}
	}
	return d.watchEnd
}

// dueAgain is when to repeat a chore whose finding left the claim as it was.
func (d *duty) dueAgain(now time.Duration, outcome v1.Outcome) time.Duration {
	absent := outcome == v1.Outcome_OUTCOME_ABSENT || outcome == v1.Outcome_OUTCOME_BARRED
	if d.job == jobWatch && absent && !d.marked {
		d.misses = 0
		return d.nextRecheck(now)
	}
	d.misses++
	if d.job == jobPending {
		return now + doubled(d.firstCheck, d.misses, max(d.firstCheck, maxAbsentRetry))
	}
	wait := doubled(firstRetry, d.misses-1, maxRetry)
	if d.job == jobCheck && absent {
		wait = doubled(firstRetry, d.misses, maxAbsentRetry)
		if !d.marked && d.markAt() <= now+4*wait {
			return d.markAt() // a check so soon before the one that can void would be wasted
		}
	}
	if d.markAt() > now {
		return min(now+wait, d.markAt())
	}
	return now + wait
}
