package main

var crowdedHold = suite{"internal/rigs/sim", "TestAHoldLetsNoAttemptAct"}

// crowdedHoldBugs need more live attempts than one entry fences.
var crowdedHoldBugs = []bug{
	{"an attempt that acts before its hold has come to it", []edit{
		{"ledger/hold.go", "return t.env.Held && t.live.Len() > 0 &&", "return false && t.live.Len() > 0 &&"},
	}},
}
