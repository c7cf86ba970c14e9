package main

// stepBugs are races between the loop and what goes on beside it, or over several of its passes.
var stepBugs = []bug{
	{"steps: a load that outlives its loader", []edit{
		{"partition/loader.go", "tried int) {\n\tif l.closed {", "tried int) {\n\tif false {"},
	}},
	{"steps: a call that waits for a load is lost with its leader", []edit{
		{"partition/loader.go", "range queue.waiting {\n\t\t\tl.end(wanted)", "range queue.waiting {\n\t\t\t_ = wanted"},
	}},
	{"steps: a checkpoint that is written half saved", []edit{
		{"replica/checkpoint.go", " || r.jobs.underway(JobSave)", ""},
	}},
	{"steps: a leader that serves before its replay has ended", []edit{
		{"replica/requests.go", " && !r.jobs.underway(JobLead)", ""},
		{"replica/reads.go", " && !r.jobs.underway(JobLead)", ""},
	}},
}
