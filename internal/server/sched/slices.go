package sched

// mostSlices take about 3 ms.
const mostSlices = 6

// Slices is how many slices of work the loop's next pass should do: one more for each 256 writes that wait. Each pass
// costs packets, wake-ups and often a sync, and writes behind a backlog would wait for those slices anyway.
// It is 1 while a namespace with no backlog has writes, since each of those waits for about five passes.
func (s *Scheduler) Slices() int {
	if s.now < s.tightUntil {
		return 1
	}
	return min(1+4*s.backlog/s.tuning.Backlog, mostSlices)
}
