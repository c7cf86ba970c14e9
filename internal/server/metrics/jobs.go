package metrics

import "github.com/prometheus/client_golang/prometheus"

// collectJobs names a job by the label "work", because Prometheus sets "job" itself.
func (s *scrape) collectJobs(out chan<- prometheus.Metric) {
	backlog := describe("job_backlog", "What a background job has left on this node.", "work", "unit")
	done := describe("job_done_total", "What it has done.", "work", "unit")
	endsIn := describe("job_ends_in_seconds", "When it should end at its recent rate, or 0 if that is not known.", "work")
	for _, job := range s.Jobs {
		out <- gauge(backlog, float64(job.Left), job.Name, job.Unit)
		out <- prometheus.MustNewConstMetric(done, prometheus.CounterValue, float64(job.Done), job.Name, job.Unit)
		out <- gauge(endsIn, float64(job.EndsInMs)/1e3, job.Name)
	}
	out <- gauge(describe("job_time_ratio", "The part of the time that new work leaves each background job."), s.JobShare)
}
