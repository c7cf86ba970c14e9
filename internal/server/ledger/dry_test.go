package ledger_test

import (
	"fmt"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

// answerTo is what a claim's caller acts on.
func answerTo(r *v1.Result) string {
	answer := r.GetClaim()
	var needs []string
	for _, c := range answer.GetNeeds() {
		needs = append(needs, c.Token)
	}
	if answer.GetGranted() {
		return fmt.Sprint("granted, with the needs ", needs)
	}
	return fmt.Sprintf("%s %q, differs: %t", verdict(r), answer.GetClaim().GetToken(), answer.GetDiffers())
}

func TestADryClaimGetsTheAnswerThatItsClaimThenGets(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := range uint64(60) {
		g, r := newTraffic(t, seed), newReplica(t, []*ledger.Tuning{nil, eager, sleepy}[seed/3%3])
		asked := map[string]bool{} // A dry run does not look at the id, so it does not predict a repeat.
		for n := range 1000 {
			cmd, predicted := g.next(), ""
			claim := cmd.GetOp().GetClaim()
			if claim != nil && claim.Dry == nil && !asked[claimKey(claim)] {
				asked[claimKey(claim)] = true
				dry := claim.CloneVT()
				dry.Dry = &v1.DryRun{}
				predicted = answerTo(r.Apply(command(t, dry), r.nowMs, true).Result)
			}
			result := r.Apply(cmd, r.nowMs, true).Result
			g.hear(result)
			if predicted == "" {
				continue
			}
			if got := answerTo(result); got != predicted {
				t.Fatalf("seed %d, command %d: %v\ndry:  %s\nreal: %s", seed, n, claim, predicted, got)
			}
			seen[verdict(result)]++
		}
	}
	for _, what := range []string{"granted", "exists", "FENCED", "UNRESOLVED", "CONFLICT", "DRIFT", "OVER_BUDGET"} {
		if seen[what] == 0 {
			t.Errorf("no claim was answered %s: %v", what, seen)
		}
	}
}
