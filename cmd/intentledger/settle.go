package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/apiclient"
	"intentledger/internal/ledger"
)

const settleHelp = `Usage: intentledger settle TASK TOKEN --outcome OUTCOME --note TEXT [--json]

States by hand what became of a claim, and needs an operator's key. The history keeps the key's
name and the note. It exits with 1 if the outcome does not change the claim.

  exists     The provider acted. For a claim that is IN_DOUBT, or VOID by mistake.
  barred     It did not act, and never will. For a claim that is IN_DOUBT. This frees the slot,
             so first make sure that the process which claimed can no longer make its call.
  cancelled  The effect is undone. For a claim that is CANCELLING, STRAY or DUPLICATE.
  kept       The effect cannot be undone. For a claim that is CANCELLING or STRAY.

Examples:
  intentledger settle trip-9 7KSH32G7V4TH57TC4R2R --outcome exists --receipt H-1234 --note 'the front desk confirms it'
  intentledger settle trip-9 7KSH32G7V4TH57TC4R2R --outcome cancelled --amount 2500 --note 'refunded, less a fee'`

// handOutcomes lists for each outcome the states that agree with it. A closed task moves a
// FOUND claim on at once.
var handOutcomes = map[string][]string{
	"EXISTS":    {"FOUND", "COMMITTED", "CANCELLING", "STRAY"},
	"BARRED":    {"VOID"},
	"CANCELLED": {"COMPENSATED"},
	"KEPT":      {"FOUND", "COMMITTED", "DUPLICATE"},
}

func runSettle(ctx context.Context, args []string) error {
	f := newFlags("settle", settleHelp)
	node := addClientFlags(f, reviewTimeout)
	finding := &v1.Finding{Manual: true}
	outcome := f.String("outcome", "", "`OUTCOME`: exists, barred, cancelled or kept")
	f.StringVar(&finding.Note, "note", "", "`TEXT` for the history: how you know")
	receipt := f.String("receipt", "", "the provider's receipt, as `TEXT`")
	amount := f.Int64("amount", 0, "in minor units, `N`: the actual amount if it exists, or the fee if it is cancelled")
	asJSON := f.Bool("json", false, "print JSON")
	operands, err := f.parseOperands(args, "outcome", "note")
	if err != nil {
		return err
	}
	if len(operands) != 2 {
		return f.mistake("name a task and a token")
	}
	stated := strings.ToUpper(*outcome)
	if handOutcomes[stated] == nil {
		return f.mistake("--outcome must be exists, barred, cancelled or kept")
	}
	finding.Task, finding.Token, finding.Receipt = operands[0], operands[1], []byte(*receipt)
	finding.Outcome = v1.Outcome(v1.Outcome_value["OUTCOME_"+stated])
	if f.given("amount") {
		if stated != "EXISTS" && stated != "CANCELLED" {
			return f.mistake("--amount goes only with exists or cancelled")
		}
		finding.Amount = amount
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		before, err := client.Ledger.GetTask(ctx, &v1.GetTaskRequest{Task: finding.Task})
		if err != nil {
			return err
		}
		settled, err := client.Ledger.Settle(ctx, &v1.SettleRequest{Findings: []*v1.Finding{finding}})
		if err != nil {
			return err
		}
		c := settled.Claims[0]
		if !slices.Contains(handOutcomes[stated], stateWord(c)) || !mayHaveMoved(before.Open, c, finding.Outcome) {
			return fmt.Errorf("%s is %s, which %s does not change; the note was not recorded", c.Token, stateWord(c), stated)
		}
		if *asJSON {
			return printJSON(c)
		}
		_, err = fmt.Printf("%s is %s.%s\n", c.Token, stateWord(c),
			either(c.State == v1.ClaimState_CLAIM_STATE_FOUND, " A retry of its step, or closing its task, keeps or cancels it.", ""))
		return err
	})
}

// mayHaveMoved compares a claim with the task's open claims before the finding. One that was not
// open can only have been VOID, and then become STRAY or stopped being watched.
func mayHaveMoved(open []*v1.Claim, c *v1.Claim, outcome v1.Outcome) bool {
	if i := slices.IndexFunc(open, func(o *v1.Claim) bool { return o.Token == c.Token }); i >= 0 {
		return open[i].State != c.State
	}
	return len(open) == ledger.MaxListedClaims || c.State == v1.ClaimState_CLAIM_STATE_STRAY || outcome == v1.Outcome_OUTCOME_BARRED
}
