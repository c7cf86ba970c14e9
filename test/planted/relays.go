package main

// firstSeedWithRelays is where the simulator's seeds begin in which workers go through relays.
const firstSeedWithRelays = 37_000_000_000

const renewalFile = "../common/renewal/renewal.go"

var relayBugs = []bug{
	{"workers' relay: a failed part counts as renewed", []edit{
		{renewalFile, "case e == nil:", "default:"},
	}},
	{"workers' relay: what a node did not reach counts as renewed", []edit{
		{renewalFile, "s.whole.Unreached = append(s.whole.Unreached, res.GetRenew().GetUnreached()...)", ""},
	}},
	{"workers' relay: a silent leader's attempts count as fenced", []edit{
		{renewalFile, "whole.Unreached = append(whole.Unreached, part.Request.Attempts...)", "whole.Fenced = append(whole.Fenced, part.Request.Attempts...)"},
	}},
}
