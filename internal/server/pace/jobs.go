package pace

import (
	"maps"
	"time"
)

// A Job is a kind of background work.
type Job int

// The jobs.
const (
	Retention Job = iota // Makes tombstones of the tasks that are due, at a leader.
	Erasure
	Scrub
	Backup  // Reads a leader's store for one.
	Sending // Reads snapshots for other nodes.
	Rebuild // Receives snapshots.
	Names   // Reads the stored tasks' names into a filter.
	jobCount
)

var jobNames = [jobCount]string{"retention", "erasure", "scrub", "backup", "sending", "rebuild", "names"}

const (
	// A job may run this far ahead of its bookings, since the Pacer hears the time only in each tick.
	slack = 10 * time.Millisecond
	// A part of a job that says nothing for this long has ended, perhaps with its replica.
	silentFor = 5 * time.Second
	// A job's rate is the mean of about this long.
	rateOver = 10 * time.Second
)

type job struct {
	bookedUntil time.Duration
	parts       map[uint32]part
	done        int64
	// Both fade, and so their quotient is the recent rate.
	recentDone, recentSeconds float64
}

type part struct {
	left, most int64
	at         time.Duration
}

// Book is RestAfter for a job that many partitions do at once. They book their pieces one after
// another, so together they take no more time than one for each shard would.
func (p *Pacer) Book(j Job, took time.Duration) (rest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	rest, pause := p.restAndPause(took)
	if rest == 0 {
		return pause
	}
	booked, shards := &p.jobs[j].bookedUntil, time.Duration(max(p.shards, 1))
	took = min(took, longestRest)
	*booked = max(*booked, p.now-took) + (took+rest)/shards
	return max(*booked-p.now-slack, pause)
}

// Waiting stands for the backlog of a part that has not begun. It counts as much as the largest that has.
const Waiting = -1

// Report says that a part of a job, such as a partition's, has done some more, and how much it has left.
// It must be repeated every few seconds while any is left.
func (p *Pacer) Report(j Job, id uint32, done, left int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	job := &p.jobs[j]
	if job.parts == nil {
		job.parts = map[uint32]part{}
	}
	job.done, job.recentDone = job.done+done, job.recentDone+float64(done)
	job.parts[id] = part{left, max(job.parts[id].most, left), p.now}
}

// endWindow lets a job's rate count only the time in which it had work.
func (j *job) endWindow(now time.Duration) {
	maps.DeleteFunc(j.parts, func(_ uint32, p part) bool { return now-p.at > silentFor })
	if j.left() > 0 {
		const kept = 1 - float64(window)/float64(rateOver)
		j.recentDone, j.recentSeconds = j.recentDone*kept, (j.recentSeconds+window.Seconds())*kept
	}
}

func (j *job) left() (sum int64) {
	var waiting, most int64
	for _, p := range j.parts {
		if sum, most = sum+max(p.left, 0), max(most, p.most); p.left == Waiting {
			waiting++
		}
	}
	return sum + waiting*most
}

// A Backlog is what a job has left on this node.
type Backlog struct {
	Job, Unit  string
	Left, Done int64
	EndsIn     time.Duration // At its recent rate. It is 0 if nothing is left, or the job is not getting on.
}

// Backlogs lists those of all jobs that an operator may wait for.
func (p *Pacer) Backlogs() (all []Backlog) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, j := range []Job{Retention, Erasure, Scrub, Backup, Rebuild} {
		job := &p.jobs[j]
		b := Backlog{Job: jobNames[j], Unit: "bytes", Left: job.left(), Done: job.done}
		if j == Retention {
			b.Unit = "tasks"
		}
		const never = 365 * 24 * time.Hour
		if seconds := float64(b.Left) * job.recentSeconds / job.recentDone; seconds < never.Seconds() {
			b.EndsIn = time.Duration(seconds * float64(time.Second))
		}
		all = append(all, b)
	}
	return all
}
