package main

// stepBugs are races between the loop and what goes on beside it, or over several of its passes.
var stepBugs = []bug{
	{"steps: a load that outlives its loader", []edit{
		{"tasks/loader.go", "tried int) {\n\tif l.closed {", "tried int) {\n\tif false {"},
	}},
	{"steps: a call that waits for a load is lost with its leader", []edit{
		{"tasks/loader.go", "range queue.waiting {\n\t\t\tl.end(wanted)", "range queue.waiting {\n\t\t\t_ = wanted"},
	}},
	{"steps: a checkpoint that is written half saved", []edit{
		{"replica/checkpoint.go", " || r.jobs.underway(JobSave)", ""},
	}},
	{"tasks: a mark that passes changes which were left out", []edit{
		{"replica/partial.go", "whole := p.earlier[0]", "whole := this"},
	}},
	{"tasks: a mark that is one checkpoint too far on", []edit{
		{"tasks/save.go", "max(left, age)", "max(left, age-1, 1)"},
	}},
	{"tasks: a store that does not say that it is ahead of its mark", []edit{
		{"replica/partial.go", "r.ahead = r.applied", "_ = r.applied"},
	}},
	{"tasks: a live task that followers are told is idle", []edit{
		{"tasks/packed.go", "s.live = change.Listing == facts.Live", "s.live = false"},
	}},
	{"tasks: a new leader that uses a task before it has its leases", []edit{
		{"tasks/takeover.go", "if s.live && c.takeover.meet != nil {", "if s.live && c.takeover.meet != nil && s.id == c.takeover.smallWalk {"},
	}},
	{"tasks: a filter of names that answers before its scan has ended", []edit{
		{"tasks/names.go", "\tn.scanning = true\n", "\tn.unscanned = nil\nif true {\nreturn\n}\n"},
	}},
	{"steps: a leader that serves before its replay has ended", []edit{
		{"replica/requests.go", " && !r.jobs.underway(JobLead)", ""},
		{"replica/reads.go", " && !r.jobs.underway(JobLead)", ""},
	}},
}
