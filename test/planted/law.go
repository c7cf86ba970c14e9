package main

// lawBugs break the seven rules of docs/protocol.md, or a task's settings. The simulator does not judge those.
var lawBugs = []bug{
	{"rule 1: an earlier step cancels a later step's effect", []edit{
		{"ledger/order.go", "case own || maker.order() <= s.order():", "case own || maker != nil:"},
	}},
	{"rule 2: a claim goes through on an old view", []edit{
		{"ledger/view.go", "func (o *objection) ifAny() *objection {\n", "func (o *objection) ifAny() *objection {\no.claims = nil\n"},
	}},
	{"rule 3: a call for another amount passes for a repeat", []edit{
		{"ledger/repeat.go", "return payload && amount", "return payload && (amount || r != nil)"},
	}},
	{"rule 4: a step is done with a failed call not made good", []edit{
		{"ledger/requires.go", "\tlack.addFailures(calls)\n", ""},
	}},
	{"rule 5: a provider's answer loses its amount", []edit{
		{"ledger/mark.go", "x.learn(&f, c, nil, r.Amount)", "x.learn(&f, c, nil, nil)"},
	}},
	{"rule 6: a pending effect meets a need", []edit{
		{"ledger/needs.go", "flagPending|flagDisputed|flagAmountUnknown)\n}", "flagDisputed|flagAmountUnknown)\n}"},
	}},
	{"rule 7: an added room leaves its charge unlisted", []edit{
		{"ledger/loose.go", "next.flags |= flagUntold", "next.flags &^= flagUntold"},
	}},
	{"a change of settings that is acknowledged and dropped", []edit{
		{"ledger/budget.go", "case r.SettingsVersion == x.settingsVersion:\n",
			"case r.SettingsVersion == x.settingsVersion && x.settingsVersion > 1:\ncase r.SettingsVersion == x.settingsVersion:\n"},
	}},
}

var model, accountTests = suite{"test/model", "TestTheLedgerAnswersAsTheModelPredicts"}, suite{"internal/server/accounts", "Test"}
