package replica

import "time"

// sliceTime is how long one kind of work of one replica may hold the loop before others get it.
const sliceTime = time.Millisecond

// A timeSlice bounds a run of steps. Ask it after each step, so that there is always progress.
type timeSlice struct {
	host Host
	end  time.Duration
}

func (r *Replica) beginSlice() timeSlice { return timeSlice{r.host, r.host.Spent() + sliceTime} }

func (s timeSlice) over() bool { return s.host.Spent() >= s.end }

// A Job is a kind of long work, which is done in short steps over several passes of the loop.
type Job int

// The jobs from JobLead on belong to a leadership, and are dropped with it.
const (
	// JobForget finishes the machine's Forget. Nothing is folded until it is done.
	JobForget Job = iota
	jobRefold
	// JobSave finishes the machine's Save. The checkpoint is not written until it is done.
	JobSave
	// JobLead finishes the machine's Lead. Requests queue until it is done.
	JobLead
	JobFetch
	JobWaiters
	JobLeases
	jobKinds
)

// jobs holds the step of each job that is under way.
type jobs [jobKinds]func() (done bool)

// Start has step called until it reports that it is done. It replaces a job of the same kind.
func (r *Replica) Start(job Job, step func() (done bool)) { r.jobs[job] = step }

func (j *jobs) underway(job Job) bool { return j[job] != nil }

func (j *jobs) any() bool {
	for _, step := range j {
		if step != nil {
			return true
		}
	}
	return false
}

// runJobs gives each job a slice. A step may end its own job, or any other, by closing the replica.
func (r *Replica) runJobs() {
	for job := range jobKinds {
		waitsForForget := job == jobRefold && r.jobs.underway(JobForget)
		if r.jobs.underway(job) && !waitsForForget {
			r.runJob(job)
		}
	}
	r.writeCheckpointIfReady()
}

func (r *Replica) runJob(job Job) {
	slice := r.beginSlice()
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
