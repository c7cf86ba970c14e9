package sched

// Overloaded is the Scheduler's. Background work then takes as little time as it may.
func (q *Queue) Overloaded() bool { return q.scheduler.Overloaded() }
