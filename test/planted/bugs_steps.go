package main

// stepBugs are races between the loop and what goes on beside it, or over several of its passes.
var stepBugs = []bug{
	{"steps: a call that waits for a load is lost with its leader", []edit{
		{"partition/loader.go", "range queue.waiting {\n\t\t\tl.end(wanted)", "range queue.waiting {\n\t\t\t_ = wanted"},
	}},
}
