package main

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"strconv"

	"intentledger/internal/common/durable"
	"intentledger/internal/tools/reconcile"
	"intentledger/internal/tools/sheet"
)

// reportComparison fails if any difference is left.
func reportComparison(c *reconcile.Comparison, file string) error {
	var err error
	if file != "" {
		err = writeFindings(c.Findings, file)
	}
	counts, fixed, fixable := map[reconcile.Verdict]int{}, 0, 0
	for _, f := range c.Findings {
		if file == "" || err != nil { // What has been applied must not go unreported.
			fmt.Println(plain(findingWords(f)))
		}
		if counts[f.Verdict]++; f.Fixed {
			fixed++
		} else if f.Fix != reconcile.NoFix && f.Refusal == nil {
			fixable++
		}
	}
	fmt.Printf("%d match, %d differ, %d are only on the statement, %d are only in the ledger, %d are ambiguous, %d are bad.\n", c.Matched,
		counts[reconcile.Differs], counts[reconcile.ProviderOnly], counts[reconcile.LedgerOnly], counts[reconcile.Ambiguous], counts[reconcile.Bad])
	if fixed > 0 {
		fmt.Printf("Put right: %d.\n", fixed)
	}
	if fixable > 0 {
		fmt.Printf("--apply would put right: %d.\n", fixable)
	}
	if left := len(c.Findings) - fixed; err == nil && left > 0 {
		return fmt.Errorf("differences left: %d", left)
	}
	return err
}

func findingWords(f reconcile.Finding) string {
	words := string(f.Verdict)
	if f.Line != nil {
		words += fmt.Sprint(", line ", f.Line.Number)
	}
	if c := f.Call; c != nil {
		words += fmt.Sprintf(", %s of %s", c.Token, c.Task)
	}
	if f.Line == nil {
		words += fmt.Sprintf(", for %d at %s", f.Call.GetAmount(), clock(f.Call.ClaimedAtMs))
	}
	if words += ": " + f.Why; f.Fix != reconcile.NoFix {
		words += fmt.Sprintf(" [%s: %s]", f.Fix, fixOutcome(f))
	}
	return words
}

func fixOutcome(f reconcile.Finding) string {
	switch {
	case f.Fix == reconcile.NoFix:
		return ""
	case f.Refusal != nil:
		return "refused: " + whyRefused(f.Refusal)
	}
	return either(f.Fixed, "done", "not applied")
}

func writeFindings(findings []reconcile.Finding, path string) error {
	rows := [][]string{{"verdict", "line", "task", "token", "id", "statement_amount", "ledger_amount", "why", "fix", "outcome"}}
	for _, f := range findings {
		line, number := cmp.Or(f.Line, &reconcile.Line{}), ""
		if f.Line != nil {
			number = strconv.Itoa(line.Number)
		}
		var onRecord *int64
		if f.Call != nil && f.Verdict != reconcile.ProviderOnly { // Or it is only the line's sale.
			onRecord = f.Call.Amount
		}
		rows = append(rows, []string{
			string(f.Verdict), number, sheet.Text(f.Call.GetTask()), sheet.Text(cmp.Or(f.Call.GetToken(), line.Token)), sheet.Text(cmp.Or(line.ID, f.Call.GetId())),
			amountCell(line.Amount), amountCell(onRecord), sheet.Text(f.Why), string(f.Fix), fixOutcome(f),
		})
	}
	var text bytes.Buffer
	if err := csv.NewWriter(&text).WriteAll(rows); err != nil {
		return err
	}
	return durable.WriteFile(path, text.Bytes(), 0o600)
}

func amountCell(amount *int64) string {
	if amount == nil {
		return ""
	}
	return strconv.FormatInt(*amount, 10)
}
