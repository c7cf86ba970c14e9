// Package upkeep does the slow, paced work on a node's files: it reads them all to find damage,
// erases deleted payloads from them, and deletes what was kept of damaged ones.
package upkeep

import (
	"log/slog"
	"time"

	v1 "intentledger/api/intentledger/v1"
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
	reportAt   time.Duration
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
	u.Disk.State.Pacer.Tick(now, unixMs)
	if now >= u.reportAt {
		u.reportAt = now + time.Second
		u.reportScrub()
		u.reportErasure()
	}
}

// ErasureAge is how long the oldest deleted payload has waited to be erased.
func (u *Upkeep) ErasureAge() time.Duration { return u.erasure.age }

// Jobs says what each kind of background work has left on this node.
func (u *Upkeep) Jobs() (jobs []*v1.JobStatus) {
	for _, b := range u.Disk.State.Pacer.Backlogs() {
		job := &v1.JobStatus{Name: b.Job, Unit: b.Unit, Left: uint64(b.Left), Done: uint64(b.Done), EndsInMs: uint64(b.EndsIn.Milliseconds())}
		if e := &u.erasure; b.Job == "erasure" && e.phase == erasureWaiting {
			job.BeginsInMs, job.EndsInMs = uint64(max(e.wait-e.age, time.Millisecond).Milliseconds()), 0
		}
		jobs = append(jobs, job)
	}
	return jobs
}
