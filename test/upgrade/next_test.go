package upgrade

import (
	"fmt"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/test/overlay"
)

const (
	nextLevel   = release.Level + 1
	nextVersion = "99.0.0"
	// resolutionFlag asks for the new operation, which marks a claim for review. It is a new value in an old
	// request, so an old leader could decode it, and would answer as if it had done it.
	resolutionFlag v1.Resolution = 99
)

// nextRelease is what a later release might change.
var nextRelease = []overlay.Edit{
	{File: "internal/common/release/release.go", Old: fmt.Sprint("const Level = ", release.Level), New: fmt.Sprint("const Level = ", nextLevel)},
	{File: "internal/common/release/release.go", Old: fmt.Sprintf("%q", release.Version()), New: fmt.Sprintf("%q", nextVersion)},

	// A changed ruling, which needs no level: a tip may go over its budget.
	{
		File: "internal/server/ledger/succession.go", Old: "\tchange := t.budgetChange(&v.dry, r.Budget)\n",
		New: "if r.Intent.Kind == `tip` {\nreturn claimGranted\n}\nchange := t.budgetChange(&v.dry, r.Budget)\n",
	},

	// A new kind of fact, which this release cannot decode.
	{File: "internal/server/ledger/fact.go", Old: "\tcase factClosed:\n", New: "case 31:\nc.Ref(&f.attempt, f.at)\nc.Ref(&f.claim, f.at)\ncase factClosed:\n"},
	{File: "internal/server/ledger/events.go", Old: "\tcase factClosed:\n", New: "case 31:\ne.Text = `flagged ` + t.claimAt(f.claim).tokenText()\ncase factClosed:\n"},

	// The operation that writes it, and the level that it needs.
	{
		File: "internal/server/ledger/requests/steps.go", Old: "int32(r.GetResolution()), v1.Resolution_name)",
		New: "int32(r.GetResolution()), map[int32]string{1: `adopt`, 2: `cancel`, 99: `flag`})",
	},
	{
		File: "internal/server/ledger/resolve.go", Old: "\tif seen := s.seqToResolve(named,",
		New: "if r.Resolution == 99 {\nx.record(&fact{kind: 31, attempt: s.began, claim: c.at}, s, nil)\n}\nif seen := s.seqToResolve(named,",
	},
	{
		File: "internal/server/wire/level.go", Old: "\treturn release.FirstLevel\n",
		New: fmt.Sprintf("if x.GetOp().GetResolve().GetResolution() == 99 {\nreturn %d\n}\nreturn release.FirstLevel\n", nextLevel),
	},
}
