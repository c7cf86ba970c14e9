package main

// firstSeedWithComplaints is where the simulator's seeds with plain effects begin.
const firstSeedWithComplaints = 51_000_000_000

var plainBugs = []bug{
	{"plain: an assumed call is not marked", []edit{
		{"ledger/assumed.go", "d.assumedBy = by }", `d.assumedBy = by[:0] }`},
	}},
	{"plain: a grant passes for a call", []edit{
		{"ledger/assumed.go", "if !c.hasLeft() {", "if false {"},
	}},
	{"plain: a mail that was left out is not listed", []edit{
		{"ledger/left_out.go", "if s.owed == 0 {", "if true {"},
	}},
	{"plain: the sale passes for its refund", []edit{
		{"ledger/after.go", "\tif earlier.Key == \"\" {\n\t\treturn holders, true", "\tif true {\n\t\treturn holders, true"},
	}},
}
