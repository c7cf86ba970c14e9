// Package upkeep does the slow, paced work on a node's files: it reads them all to find damage,
// erases deleted payloads from them, and deletes what was kept of damaged ones.
package upkeep

import (
	"log/slog"
	"time"

	"intentledger/internal/server/lanes"
)

// Config describes the work.
type Config struct {
	Disk *lanes.User
	Log  *slog.Logger
	// ScrubEvery is how often all files are read. A tombstoned task's payloads are in no file after EraseWithin.
	ScrubEvery, EraseWithin time.Duration
	// Whole reports whether the node holds all the replicas that it should, in groups that work.
	Whole func() bool
	// MayUseFormat3 reports that no node of the cluster can go back to 0.6.0.
	MayUseFormat3 func() bool
}

// Upkeep runs on the loop that its Disk belongs to.
type Upkeep struct {
	Config
	now    time.Duration
	unixMs int64

	scrub   scrub
	erasure erasure
	kept    kept

	hasFormat3 bool
}

// Tick starts whatever is due.
func (u *Upkeep) Tick(now time.Duration, unixMs int64) {
	u.now, u.unixMs = now, unixMs
	if !u.hasFormat3 && u.MayUseFormat3() {
		u.hasFormat3 = true
		u.Disk.Work(u.Disk.State.UseHistoryFiles, func() {})
	}
	u.tickKept()
	u.tickScrub()
	u.tickErasure()
}

// ErasureAge is how long the oldest deleted payload has waited to be erased.
func (u *Upkeep) ErasureAge() time.Duration { return u.erasure.age }
