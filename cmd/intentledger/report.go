package main

import (
	"context"
	"fmt"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/backup"
)

const reportHelp = `Usage: intentledger report TOKEN --outcome OUTCOME [--receipt TEXT] [--amount N] [--purpose PURPOSE --id ID] [--json]

Passes on what a provider has said of a call, as a webhook's handler would. An agent's key will do.
A report may come early, twice or out of order. The claim is printed as it then is.

  confirmed    The effect exists, and is final.
  ended        It has failed, lapsed or been cancelled. This is final, and frees its slot.
  undo-failed  Its cancellation has failed after all. It becomes DUPLICATE, for a person.

With --purpose and --id it records a capture, release, addition or refund that was made outside the
ledger, once for that id. TOKEN is then that of any call of the sale, and ended says that it failed.

Examples:
  intentledger report 7KSH32G7V4TH57TC4R2R --outcome confirmed --amount 29850
  intentledger report 7KSH32G7V4TH57TC4R2R --outcome ended
  intentledger report 7KSH32G7V4TH57TC4R2R --outcome confirmed --purpose refund --id re_81 --amount 8000`

func runReport(ctx context.Context, args []string) error {
	f := newFlags("report", reportHelp)
	node := addNamespacedFlags(f, reviewTimeout)
	outcome := f.String("outcome", "", "`OUTCOME`: confirmed, ended or undo-failed")
	receipt := f.String("receipt", "", "with confirmed: a new receipt, as `TEXT`")
	amount := f.Int64("amount", 0, "with confirmed: the actual amount in minor units, `N`: the call's own, or for an amendment the new total")
	purpose := f.String("purpose", "", "the `PURPOSE` of a call that was made outside: capture, release, add or refund")
	id := f.String("id", "", "with --purpose: the provider's `ID` for that call, which becomes its key")
	task := f.String("task", "", "the `TASK`; needed only for a token that was imported, or that the first release granted")
	asTyped := f.Bool("as-typed", false, asTypedUsage)
	asJSON := f.Bool("json", false, "print JSON")
	token, err := f.parseName(args, "token", "outcome")
	if err != nil {
		return err
	}
	stated := v1.Report(v1.Report_value["REPORT_"+strings.ToUpper(strings.ReplaceAll(*outcome, "-", "_"))])
	request := &v1.ReportRequest{Token: token, Outcome: stated, Receipt: []byte(*receipt), Task: *task}
	if f.given("amount") {
		request.Amount = amount
	}
	switch {
	case stated == v1.Report_REPORT_UNSPECIFIED:
		return f.mistake("--outcome must be confirmed, ended or undo-failed")
	case stated != v1.Report_REPORT_CONFIRMED && (*receipt != "" || request.Amount != nil):
		return f.mistake("--receipt and --amount go only with confirmed")
	}
	if *purpose != "" || *id != "" {
		request.Terms = &v1.Terms{Purpose: backup.ParsePurpose(*purpose), Key: *id}
		if !backup.IsFollowUp(request.Terms) || *id == "" {
			return f.mistake("give both --id and --purpose, which is capture, release, add or refund")
		}
	}
	if err := backup.CheckReceipt(*receipt, *asTyped); err != nil {
		return f.mistake("--%w", err)
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		reported, err := client.Ledger.Report(ctx, request)
		if err != nil {
			return err
		}
		c := reported.Claim
		if *asJSON {
			return printJSON(c)
		}
		_, err = fmt.Printf("%s of %s is %s, with the amount %s.\n", c.Token, plain(c.Task), stateWords(c), amountWords(c))
		return err
	})
}
