package replica

import "time"

// sliceTime is how long one kind of work of one replica may hold the loop before others get it.
const sliceTime = time.Millisecond

// A timeSlice bounds a run of steps. Ask it after each step, so that there is always progress.
type timeSlice struct {
	host  Host
	began time.Duration
}

func (r *Replica) beginSlice() timeSlice { return timeSlice{r.host, r.host.Spent()} }

func (s timeSlice) over() bool { return s.overAt(s.host.Spent()) }

func (s timeSlice) overAt(spent time.Duration) bool { return spent >= s.began+sliceTime }

// A Job is a kind of long work, which is done in short steps over several passes of the loop.
type Job int

// The jobs from JobLead on belong to a leadership, and are dropped with it.
const (
	// JobLoad finishes the machine's Load or Forget. Nothing is applied or folded until it is done.
	JobLoad Job = iota
	jobRefold
	JobFetch
	// JobSave finishes the machine's Save. The checkpoint is not written until it is done.
	JobSave
	// JobLead finishes the machine's Lead. Requests queue until it is done.
	JobLead
	// JobReplay is the part of a takeover that requests do not wait for.
	JobReplay
	JobWaiters
	JobLeases
	jobKinds
)

// jobs holds the step of each job that is under way.
type jobs [jobKinds]func() (done bool)

// Start has step called until it reports that it is done. It replaces a job of the same kind.
func (r *Replica) Start(job Job, step func() (done bool)) {
	r.jobs[job] = step
	r.host.Wake(r)
}

func (j *jobs) underway(job Job) bool { return j[job] != nil }

func (j *jobs) any() bool {
	for _, step := range j {
		if step != nil {
			return true
		}
	}
	return false
}

// Loading reports whether the machine has yet to read its live tasks. It would be slow to serve as leader.
func (r *Replica) Loading() bool { return r.jobs.underway(JobLoad) }

// TakingOver reports whether requests still wait for the machine's Lead.
func (r *Replica) TakingOver() bool { return r.jobs.underway(JobLead) }

// finishLoading takes as long as it must.
func (r *Replica) finishLoading() {
	for r.Loading() && r.running() {
		r.runJob(JobLoad)
	}
}

// runJobs gives each job a slice. A step may end its own job, or any other, by closing the replica.
func (r *Replica) runJobs() {
	for job := range jobKinds {
		waitsForLoad := job == jobRefold && r.Loading()
		if r.jobs.underway(job) && !waitsForLoad {
			r.runJob(job)
		}
	}
	r.writeCheckpointIfReady()
}

func (r *Replica) runJob(job Job) {
	slice := r.beginSlice()
	if job == JobReplay {
		slice.began -= sliceTime * 3 / 4 // All the partitions of a lost node replay at once, and nobody waits for that.
	}
	for r.running() && r.jobs.underway(job) {
		done := r.jobs[job]()
		if done {
			r.jobs[job] = nil
		}
		if done || slice.over() {
			return
		}
	}
}
