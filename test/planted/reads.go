package main

var lateConfirmation = suite{"internal/rigs/sim", "TestALateConfirmation"}

// firstSeedWithLateAnswers is where the simulator's seeds begin in which a read meets a round that is both stale and still out.
const firstSeedWithLateAnswers = 25_000_000_000

// rareReadBugs must fail both those seeds and the staged scene.
var rareReadBugs = []bug{
	{"a read that joins a round of confirmation under way", []edit{
		{"replica/reads.go", "if len(r.newReads) == 0 || roundIsOut {", "if roundIsOut {\nlast := &r.readRounds[len(r.readRounds)-1]\n" +
			"last.requests, r.newReads = append(last.requests, r.newReads...), nil\n}\nif len(r.newReads) == 0 {"},
	}},
}

// entryReadBugs must fail the staged scene.
var entryReadBugs = []bug{
	{"a read that an earlier entry confirms", []edit{
		{"replica/reads.go", "roundIsOut := r.roundIsOut()", "if n := len(r.proposals); n > 0 {\n" +
			"r.proposals[n-1].confirms, r.newReads = append(r.proposals[n-1].confirms, r.newReads...), nil\n}\nroundIsOut := r.roundIsOut()"},
	}},
}
