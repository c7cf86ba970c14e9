package main

var lateConfirmation = suite{"internal/rigs/sim", "TestALateConfirmation"}

// rareReadBugs need a staged scene. A leader that wakes takes in old confirmations before any new read, so in
// random seeds a read almost never meets a round that is both stale and still out.
var rareReadBugs = []bug{
	{"a read that joins a round of confirmation under way", []edit{
		{"replica/reads.go", "if len(r.newReads) == 0 || roundIsOut {", "if roundIsOut {\nlast := &r.readRounds[len(r.readRounds)-1]\n" +
			"last.requests, r.newReads = append(last.requests, r.newReads...), nil\n}\nif len(r.newReads) == 0 {"},
	}},
}
