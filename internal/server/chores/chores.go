// Package chores schedules the checks and cancellations that the ledger wants done at
// providers. It has no I/O, clock, goroutine or randomness of its own.
//
// A Tracker, at each partition's leader, decides when a claim's chore is due and offers it
// to the provider's Queue, which decides when a worker gets it. Findings go to the task's
// partition, and the Tracker passes their outcomes on. All of this is soft state, rebuilt
// from the ledger after any change of leader.
//
// Safety rests on one thing here: a chore's id carries the past-bound mark only if a Tracker
// saw the bound pass, on its own monotonic clock and those of earlier leaders, before the chore was handed out. Every other mistake
// costs a repeated or a late chore.
package chores

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// Provider names a provider within its namespace.
type Provider struct{ Namespace, Name string }

// Source is what a Tracker reads.
type Source interface {
	// Settings is nil while this node's cache of the directory lacks the provider.
	Settings(p Provider) *v1.SetProviderRequest
	// Claim is nil if the token is unknown. The caller keeps the result. See wire.Offer for onlyCalledOff.
	Claim(task ledger.Key, token string) (claim *v1.Claim, onlyCalledOff bool)
	// Watched reports whether a claim is VOID, and still to be rechecked.
	Watched(task ledger.Key, token string) bool
	// Moving reports whether a claim has changed in a way that is not committed yet. No worker may
	// see it until then.
	Moving(task ledger.Key, token string) bool
	// HasReadEnough reports that further calls of those three should wait for the next tick. Each may read a whole task.
	HasReadEnough() bool
	// Cancels says whether a provider's workers have a cancel function, if any has polled.
	Cancels(p Provider) wire.Cancels
	// Partitions counts the cluster's.
	Partitions() int
	UnixMs() int64
}

// A lane holds the due chores of one urgency, oldest first. The numbers are on the wire.
type lane uint32

const (
	laneAwaited lane = iota // checks that a parked request waits for
	laneCancel
	laneCheck   // other first checks
	laneRecheck // other repeated checks, and those of watched claims
	lanes
)

const (
	// freeBytes may be offered to a lane that is not full without asking for room first,
	// so that light use costs no extra round trip.
	freeBytes = 16 << 10
	// choreOverhead is charged on top of a claim's size, for what a Queue keeps beside it.
	choreOverhead = 512
	// maxPerStep bounds the chores, polls or alarms that one call goes through, which keeps it to
	// about a millisecond of the node's loop. The rest wait for the next tick.
	maxPerStep = 512
)

func cost(c *v1.Claim) int { return c.SizeVT() + choreOverhead }

func millis(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

// doubled is first, doubled n times, and at most limit.
func doubled(first time.Duration, n int, limit time.Duration) time.Duration {
	return min(first<<min(n, 24), limit)
}
