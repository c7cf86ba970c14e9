package main

import "intentledger/test/overlay"

// A bug is one replacement of exact text in a file of internal/server/ledger.
type bug struct {
	name string
	// shows is the audit's item that must rise above 0, or listedTrips.
	shows          string
	file, old, new string
}

const (
	wrongMoney   = "wrong_money"
	wrongEntries = "wrong_entries"
	// listedTrips is wrong money that the ledger admits to. The audit allows it, but a sound ledger leaves none in this workload.
	listedTrips = "listed_trips"
)

var bugs = []bug{
	{"needs: a lost base leaves its dependents founded", wrongMoney,
		"needs.go", "if !c.gone() {\n\t\treturn\n", "if true {\n\t\treturn\n"},
	{"swap: the old effect is never cancelled at its provider", wrongMoney,
		"succession.go", "f.status.cancelledBy = cancelling, f.attempt", "f.status.cancelledBy = compensated, f.attempt"},
	{"amend: a new amount counts as no change", wrongMoney,
		"succession.go", "case amount != base.amount || c.heldSlot()", "case c.heldSlot()"},
	{"amend: a cancellation carries no chain", wrongMoney,
		"chain.go", "\treturn chain\n", "\treturn nil\n"},
	{"report: a failure is taken for a confirmation", wrongMoney,
		"report.go", "x.endAtProvider(c, func(c *claim, to state) fact { return x.move(c, to, causeReport) })", "x.confirm(c, r)"},
	{"standing: the first effect is left out", wrongMoney,
		"standing.go", "c.commitSeq == seq+1 &&", "seq > 0 && c.commitSeq == seq+1 &&"},
	{"entries: an amendment is entered with its whole total", wrongEntries,
		"entries.go", "\t\tbefore = x.claimAt(at).sums()\n", "\t\tbefore = saleTotals{}\n"},
	{"pending: a swap does not wait for its confirmation", "lost",
		"report.go", "return c.withPending(pending).has(flagPending) &&", "return false &&"},
	{"pending: a pending effect meets a need", listedTrips,
		"needs.go", "!c.flags.has(flagPending|flagDisputed|flagAmountUnknown)", "!c.flags.has(flagDisputed|flagAmountUnknown)"},
}

// edits has none for the zero bug.
func (b bug) edits() []overlay.Edit {
	if b.file == "" {
		return nil
	}
	return []overlay.Edit{overlay.WithoutCore, {File: "internal/server/ledger/" + b.file, Old: b.old, New: b.new}}
}
