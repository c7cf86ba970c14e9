// Package tally holds what a node counts about itself. The values are plain, with no locks,
// atomics or clock, so the loop keeps them at next to no cost and stays deterministic.
// Package metrics shows copies of them to Prometheus.
package tally

import (
	"math/bits"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/room"
	"intentledger/internal/server/wire"
)

// Vitals is a copy of a node's counts, and its state at one moment.
type Vitals struct {
	Counts
	LogSyncs Histogram

	Member, DiskStalled, Overloaded bool
	QueuedWrites, SilentPeers       int
	Rebuilding                      bool // A replica here has lost its data.
	Recovering                      bool // A group counts on a replica here that is not whole.
	ShardStuck                      bool // A shard's loop does not answer, so its part of these values is old.
	TakesNoKey                      bool // It asks for keys, and cannot tell which were revoked.
	Stranded                        bool // The node holds no partition, and reaches no partition's leader.

	// By each cause: the share of the node's work that it holds up, and whether it makes the node sick.
	HeldUp        [peers.Causes]peers.Share
	Sick          [peers.Causes]bool
	SlowsForwards bool // It is sick, and not only of its disk.

	Space room.Space
	Room  room.Level

	ScrubProgress     float64 // From 0 to 1.
	ScrubFinishedAtMs int64
	DamageFound       uint64 // Since the data folder was made.
	Holes             int
	SetAside          bool

	ErasureAge, EraseWithin time.Duration
	Jobs                    []*v1.JobStatus
	JobShare                float64 // Of the time, that each may take.

	// Of the cluster's partitions: all, those with a replica here, and of these the ones that
	// are led here and the ones whose replica knows no leader.
	Partitions, Held, Led, Leaderless int
	DirectoryLed                      bool
	OnHold                            int // Of those that are led here.
	// Those that are led here for a standby have every write that is older than this.
	Behind time.Duration
	// Of the replicas here, the directory's included.
	Waiting, Moving int

	// Of the partitions that are led here.
	LiveAttempts   int
	Claims         ClaimCounts
	PendingEffects int
	AccountRows    int
	Providers      map[chores.Provider]Backlog
}

// Counts only grow.
type Counts struct {
	Operations                     Operations
	Latency                        [len(Methods)]Histogram
	Elections, LeaseExpiries, Shed uint64
	LateEffects, RuleFaults        uint64
	Accounts                       AccountCounts
	Envelopes                      [wire.Purposes]uint64
}

// ClaimCounts are numbers of claims, by state.
type ClaimCounts [v1.ClaimState_CLAIM_STATE_DUPLICATE + 1]int

// A Backlog is what waits for one provider, or for several.
type Backlog struct {
	Claims                    int
	Oldest                    time.Duration
	Chores, BatchesOut, Limit int
	Unattended                int // The chores of providers whose workers have taken no batch lately.
	FailedCalls               int // See chores.Tracker.FailedCalls.
	// Outage is how long new claims have had to wait. It is 0 if they need not.
	Outage time.Duration
}

// Plus joins two backlogs.
func (b Backlog) Plus(o Backlog) Backlog {
	return Backlog{
		Claims: b.Claims + o.Claims, Oldest: max(b.Oldest, o.Oldest),
		Chores: b.Chores + o.Chores, BatchesOut: b.BatchesOut + o.BatchesOut, Limit: b.Limit + o.Limit,
		Unattended: b.Unattended + o.Unattended, FailedCalls: b.FailedCalls + o.FailedCalls, Outage: max(b.Outage, o.Outage),
	}
}

// Buckets is the number of a Histogram's bounds, which double from 250 µs to about 16 s.
const Buckets = 17

const firstBound = 250 * time.Microsecond

// Bound is the longest time that a bucket takes.
func Bound(bucket int) time.Duration { return firstBound << bucket }

// A Histogram counts times. The last count is of those beyond every bound.
type Histogram struct {
	Counts [Buckets + 1]uint64
	// Seconds is their sum. A Duration would overflow within weeks of thousands of long polls.
	Seconds float64
}

// Observe adds a time.
func (h *Histogram) Observe(d time.Duration) {
	h.Counts[min(bits.Len64(uint64(max(d-1, 0)/firstBound)), Buckets)]++
	h.Seconds += float64(d) * 1e-9
}
