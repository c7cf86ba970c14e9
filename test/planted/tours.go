package main

// tourBugs are in the rules for effects that depend, change and wait.
var tourBugs = []bug{
	{"needs: a charge that outlives its base unlisted", []edit{
		{"ledger/needs.go", "c.ends&^endsOfBasis | endBaseLost", "c.ends &^ endsOfBasis"},
	}},
	{"needs: a grant on a base that is still pending", []edit{
		{"ledger/needs.go", "c.flags.has(flagPending|flagDisputed|", "c.flags.has(flagDisputed|"},
	}},
	{"needs: a step that finishes over an unfounded charge", []edit{
		{"ledger/attempt.go", " && len(t.unfoundedBy(s)) == 0", ""},
	}},
	{"replace: a grant before the old effect is cancelled", []edit{
		{"ledger/claim.go", "\t\treturn claimCancelsFirst\n", "\t\treturn claimGranted\n"},
	}},
	{"swap: the old room goes while the new is pending", []edit{
		{"ledger/report.go", "t.graph.at(c.at).how == relSwaps", "false"},
	}},
	{"amend: a base that is cancelled under its amendment", []edit{
		{"ledger/resolve.go", "return t.openSuccessor(c)", "return nil"},
	}},
	{"amend: a cancellation without the chain", []edit{
		{"ledger/chain.go", "part.Receipt = t.payload(base.receipt)", ""},
	}},
	{"pending: a commit that is taken for final", []edit{
		{"ledger/outcome.go", "if c.state != found || !r.Pending {", "if !r.Pending {"},
	}},
	{"report: one that comes before the commit is dropped", []edit{
		{"ledger/report.go", "c.state != claimed && !c.flags.has(flagPending):", "!c.flags.has(flagPending):"},
		{"ledger/unclear.go", "remembers && !c.flags", "remembers && c.state != claimed && !c.flags"},
	}},
	{"group: the members before a refusal are granted", []edit{
		{"ledger/group.go", "last := len(verdicts) - 1\n", "last := len(verdicts) - 1\nfor i := range last {\nx.actOnClaim(r.Claims[i], &verdicts[i], grantedInGroup)\n}\n"},
	}},
	{"group: a check may repeat an item that has no key", []edit{
		{"partition/leadership.go", "unkeyed := c.Grouped &&", "unkeyed := false &&"},
		{"chores/batch.go", "if c.claim.Grouped && !s.KeysPerItem {", "if false {"},
	}},
	{"standing: an amended effect is counted twice", []edit{
		{"ledger/standing.go", "c.state.holds() &&", "(c.state.holds() || c.state == amended) &&"},
	}},
}
