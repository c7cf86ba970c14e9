package wire

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
)

func TestAFieldThatAnOldLeaderWouldDropNeedsItsLevel(t *testing.T) {
	imports := func(r *v1.ImportRequest) *Command { return ForReview("", &Review{Kind: &Review_Import{Import: r}}) }
	for _, c := range []*Command{
		imports(&v1.ImportRequest{Pending: true}),
		imports(&v1.ImportRequest{Needs: []*v1.Need{{}}}),
		imports(&v1.ImportRequest{Follows: &v1.Follows{}}),
		imports(&v1.ImportRequest{Observed: true}),
		imports(&v1.ImportRequest{CancelOnLoss: true}),
		imports(&v1.ImportRequest{AmountUnknown: true}),
		imports(&v1.ImportRequest{RequestUnknown: true}),
		ForOp("", OpOf(&v1.MarkRequest{Amount: new(int64(0))})),
		ForOp("", OpOf(&v1.GetStandingRequest{Overlapping: &v1.Intent{}})),
	} {
		if c.Level() != RulesLevel {
			t.Errorf("%v needs level %d", c, c.Level())
		}
	}
	if c := imports(&v1.ImportRequest{Amount: 1}); c.Level() != release.FirstLevel {
		t.Errorf("an import that the last release's command could make needs level %d", c.Level())
	}
}
