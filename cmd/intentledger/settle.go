package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"

	v1 "intentledger/api/intentledger/v1"
	sdk "intentledger/client"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/backup"
)

const settleHelp = `Usage: intentledger settle TASK TOKEN --outcome OUTCOME --note TEXT [--state STATE] [--json]

States by hand what became of a claim, and needs an operator's key. The history keeps the key's
name and the note. It exits with 1 if the outcome does not change the claim.

  exists     The provider acted. For a claim that is IN_DOUBT, or VOID by mistake. Otherwise it does
             the first of these that fits: gives an unknown --amount, makes a pending or assumed
             effect final, or keeps an effect in use whose cancellation was refused.
  barred     It did not act, and never will. For a claim that is IN_DOUBT. This frees the slot,
             so first make sure that the process which claimed can no longer make its call.
  ended      It acted, and the effect has since failed, lapsed or been cancelled there, for good.
             This frees the slot, and leaves whatever needs the effect unfounded.
  cancelled  The effect is undone. For a claim that is FOUND, CANCELLING, STRAY or DUPLICATE, or
             that is listed with a loose end.
  kept       The effect stays. It commits a FOUND claim, and says of a CANCELLING or STRAY one that it
             cannot be undone. It accepts a loose end as it is. After a refused cancellation that
             writes the effect off: needs ignore it.

--state names the state in which you saw the claim, and nothing is settled if it has moved on. It is
needed to write an effect off, and to accept the loose end of one that has gone.

With exists, --correct replaces the receipt or amount of a FOUND or COMMITTED claim. It takes the
receipt that is on record now, exactly, so that you cannot undo someone else's correction unawares.
If the amount alone has been corrected before, it also takes that amount, as --correct-amount.
Results that steps have already stored do not change.

Examples:
  intentledger settle trip-9 7KSH32G7V4TH57TC4R2R --outcome exists --receipt H-1234 --note 'the front desk confirms it'
  intentledger settle trip-9 7KSH32G7V4TH57TC4R2R --outcome cancelled --amount 2500 --note 'refunded, less a fee'
  intentledger settle trip-9 7KSH32G7V4TH57TC4R2R --outcome exists --correct H-1234 --receipt H-1243 --note 'a typo'`

const asTypedUsage = "store a receipt such as 482913 as it is typed, which the Python and TypeScript SDKs read as a number"

var handOutcomes = []string{"EXISTS", "BARRED", "ENDED", "CANCELLED", "KEPT"}

func runSettle(ctx context.Context, args []string) error {
	f := newFlags("settle", settleHelp)
	node := addNamespacedFlags(f, reviewTimeout)
	finding := &v1.Finding{Manual: true}
	outcome := f.String("outcome", "", "`OUTCOME`: exists, barred, ended, cancelled or kept")
	f.StringVar(&finding.Note, "note", "", "`TEXT` for the history: how you know")
	receipt := f.String("receipt", "", "the provider's receipt, as `TEXT`")
	amount := f.Int64("amount", 0, "in minor units, `N`: the actual amount if it exists (the call's own, or for an amendment the new total), or the fee if it is cancelled")
	wrongReceipt := f.String("correct", "", "the receipt on record, as `TEXT`, which --receipt and --amount replace")
	wrongAmount := f.Int64("correct-amount", 0, "with --correct: the amount on record, `N`, which --amount replaces")
	seen := f.String("state", "", "the `STATE` in which you saw the claim, such as found or duplicate")
	asTyped := f.Bool("as-typed", false, asTypedUsage)
	asJSON := f.Bool("json", false, "print JSON")
	operands, err := f.parseOperands(args, "outcome", "note")
	if err != nil {
		return err
	}
	if len(operands) != 2 {
		return f.mistake("name a task and a token")
	}
	stated := strings.ToUpper(*outcome)
	if !slices.Contains(handOutcomes, stated) {
		return f.mistake("--outcome must be exists, barred, ended, cancelled or kept")
	}
	seenState := v1.ClaimState(v1.ClaimState_value["CLAIM_STATE_"+strings.ToUpper(strings.ReplaceAll(*seen, "-", "_"))])
	if f.given("state") && seenState == v1.ClaimState_CLAIM_STATE_UNSPECIFIED {
		return f.mistake("--state must be the state of a claim, such as in-doubt, found, cancelling or duplicate")
	}
	if err := backup.CheckReceipt(*receipt, *asTyped); err != nil {
		return f.mistake("--%w", err)
	}
	finding.Task, finding.Token, finding.Receipt = operands[0], operands[1], []byte(*receipt)
	finding.Outcome = v1.Outcome(v1.Outcome_value["OUTCOME_"+stated])
	if f.given("amount") {
		if stated != "EXISTS" && stated != "CANCELLED" {
			return f.mistake("--amount goes only with exists or cancelled")
		}
		finding.Amount = amount
	}
	if !f.given("correct-amount") {
		wrongAmount = nil
	} else if !f.given("correct") || finding.Amount == nil {
		return f.mistake("--correct-amount goes with --correct and --amount")
	}
	if f.given("correct") {
		if stated != "EXISTS" || *receipt == "" && finding.Amount == nil {
			return f.mistake("--correct goes with --outcome exists, and needs --receipt or --amount")
		}
		finding.Corrects = append([]byte{}, *wrongReceipt...) // Nil would be no correction.
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		before, err := lastEventID(ctx, client, finding.Task)
		if err != nil {
			return err
		}
		now, err := readClaim(ctx, client, finding.Task, finding.Token)
		if err != nil {
			return err
		}
		if err := nameVersion(finding, now, seenState); err != nil {
			return err
		}
		if err := guardAmount(ctx, client, finding, now, wrongAmount); err != nil {
			return err
		}
		settled, err := client.Ledger.Settle(ctx, &v1.SettleRequest{Findings: []*v1.Finding{finding}})
		if err != nil {
			return withReceiptOnRecord(err)
		}
		c := settled.Claims[0]
		recorded, err := isRecorded(ctx, client, finding, before)
		if err != nil {
			return fmt.Errorf("%s is %s, but it could not be confirmed that this finding was recorded: %w", c.Token, stateWords(c), err)
		}
		if !recorded {
			return fmt.Errorf("%s is %s, which %s does not change, or you have said just this before; the note was not recorded, nor any receipt or amount%s",
				c.Token, stateWords(c), stated, either(stated == "EXISTS" && finding.Corrects == nil, ". To replace a wrong one, use --correct", ""))
		}
		if *asJSON {
			return printJSON(c)
		}
		_, err = fmt.Printf("%s is %s%s.%s\n", c.Token, stateWords(c),
			either(stated == "EXISTS" && finding.Amount != nil, ", with the amount "+amountWords(c), ""),
			either(c.State == v1.ClaimState_CLAIM_STATE_FOUND, " Retry its step, or settle it as kept or cancelled.", ""))
		return err
	})
}

// withReceiptOnRecord tells someone whose correction was refused what there is to correct.
func withReceiptOnRecord(err error) error {
	refused, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return err
	}
	for _, detail := range refused.Details() {
		message, _ := connectproto.UnmarshalErrorDetail(detail)
		if refusal, ok := message.(*v1.Refusal); ok && len(refusal.Claims) > 0 && len(refusal.Claims[0].Receipt) > 0 {
			return fmt.Errorf("%w; the receipt on record is: %s", err, refusal.Claims[0].Receipt)
		}
	}
	return err
}

// lastEventID returns 0 for a task with no history.
func lastEventID(ctx context.Context, client *apiclient.Client, task string) (uint64, error) {
	page, err := client.Review.GetHistory(ctx, &v1.GetHistoryRequest{Task: task, NewestFirst: true, Limit: 1})
	if len(page.GetEvents()) == 0 {
		return 0, err
	}
	return page.Events[0].Id, nil
}

// isRecorded looks for a finding in the history after an event. The ledger ignores one that comes
// too late, and someone else's may have left the claim in the very state that this one asks for.
func isRecorded(ctx context.Context, client *apiclient.Client, f *v1.Finding, after uint64) (bool, error) {
	for e, err := range eventsAfter(ctx, client, f.Task, after) {
		if err != nil || records(e, f) {
			return err == nil, err
		}
	}
	return false, nil
}

func records(e *v1.Event, f *v1.Finding) bool {
	amount := e.Fee
	if f.Outcome == v1.Outcome_OUTCOME_EXISTS {
		amount = sdk.OwnAmount(e.GetClaim())
	}
	sameAmount := f.Amount == nil || *f.Amount == amount
	sameWords := e.Manual && e.Note == f.Note && bytes.Equal(e.Payload, f.Receipt)
	return e.GetClaim().GetToken() == f.Token && e.Outcome == f.Outcome && sameWords && sameAmount
}
