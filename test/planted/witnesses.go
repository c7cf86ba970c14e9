package main

// firstSeedWithWitnesses is where the simulator's seeds begin in which a witness outlasts a power cut.
const firstSeedWithWitnesses = 35_000_000_000

var witnessBugs = []bug{
	{"witness: any stamp of the log vouches for it", []edit{
		{"storage/lasting.go", "named := isOurs && (told.Sum == end.Sum || told.Sum == l.sumBeforeEnd)", "named := isOurs"},
	}},
	{"witness: it is told only of starts, and vouches for any later log", []edit{
		{"storage/writer.go", "wr.lasting.advance(wr.stamp())", "error(nil)"},
		{"storage/lasting.go", "\tl.contradicted = l.contradicted ||", "named = named || told.before(end)\nl.contradicted = l.contradicted ||"},
	}},
}

var witnessScenes = suite{"internal/rigs/sim", "TestAWitness"}

// rareWitnessBugs need a story that chance seldom tells.
var rareWitnessBugs = []bug{
	{"witness: it is overwritten unread", []edit{
		{"storage/lasting.go", "err == nil && found != l.stamp", "false && found != l.stamp"},
	}},
	{"witness: the one in memory is kept beside it", []edit{
		{"storage/lasting.go", "wr.witness, wr.afterWitness, wr.lasting = &Witness{}, func() {}, l.lasting", "wr.lasting = l.lasting"},
	}},
}
