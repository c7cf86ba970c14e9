package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/tools/apiclient"
)

const taskStandingHelp = `Usage: intentledger task standing TASK [--json]

Lists the effects that are in force, as they are now, with their totals by kind in minor units.
Use this to add up money: a task's log of effects counts an amended or cancelled one as well.
Amounts of different budgets or currencies are shown apart. So are pending ones, and what is only
held. The effects that were cancelled or have ended follow, with the fees that providers kept.

It prints as it reads, 500 effects at a time, and exits with 1 if the task changed in between.
Duplicates that were written off and never committed come last, and an amendment among them adds
only what it changed. With --json there is one object for each page, and one for those, if any.

Example:
  intentledger task standing trip-9`

func runTaskStanding(ctx context.Context, args []string) error {
	f := newFlags("task standing", taskStandingHelp)
	node := addNamespacedFlags(f, 10*time.Minute)
	asJSON := f.Bool("json", false, "print JSON")
	name, err := f.parseName(args, "task")
	if err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		_, err := describeKnownTask(ctx, client, name)
		if err != nil {
			return err
		}
		return listStanding(ctx, client, name, *asJSON)
	})
}

func listStanding(ctx context.Context, client *apiclient.Client, task string, asJSON bool) error {
	var totals standingTotals
	changed := false
	var last *v1.GetStandingResponse
	for last == nil || last.NextSeq != 0 {
		page, err := readPage(ctx, client.Ledger.GetStanding, &v1.GetStandingRequest{Task: task, AfterSeq: last.GetNextSeq()})
		if err != nil {
			return err
		}
		err = printStanding(page, asJSON)
		if err != nil {
			return err
		}
		totals.add(page.Effects)
		changed = changed || last != nil && last.Version != page.Version
		last = page
	}
	if changed {
		return errors.New("the task changed while it was read, so this list shows no one moment; ask again")
	}
	books, err := readBooks(ctx, client, task)
	if err != nil {
		return err
	}
	writtenOff := books.writtenOff()
	writtenOff.Version, writtenOff.Uncommitted = last.Version, last.Uncommitted
	if len(writtenOff.Effects) > 0 {
		err = printStanding(writtenOff, asJSON)
	}
	if err != nil || asJSON {
		return err
	}
	totals.addWrittenOff(writtenOff)
	fmt.Println(totals.words(last.Uncommitted))
	return books.printCancelled()
}

func printStanding(page *v1.GetStandingResponse, asJSON bool) error {
	if asJSON {
		return printJSON(page)
	}
	w := newTable()
	if len(page.Effects) > 0 {
		fmt.Fprintln(w, "TOKEN\t"+claimColumns+"\tNEEDS")
	}
	for _, e := range page.Effects {
		fmt.Fprintf(w, "%s\t%s\t%s\n", e.Claim.Token, claimCells(e.Claim), strings.Join(e.Needs, " "))
	}
	return w.Flush()
}

// mostClaimsAddedUp bounds the history that task show reads for its totals.
const mostClaimsAddedUp = 1000

// summarizeStanding takes a task's first page, and the number of its claims.
func summarizeStanding(ctx context.Context, client *apiclient.Client, task string, first *v1.GetStandingResponse, claims uint64) (string, error) {
	if first.NextSeq != 0 || claims > mostClaimsAddedUp {
		return "For what stands, and its totals, see intentledger task standing.", nil
	}
	books, err := readBooks(ctx, client, task)
	if err != nil {
		return "", err
	}
	var totals standingTotals
	totals.add(first.Effects)
	totals.addWrittenOff(books.writtenOff())
	return totals.words(first.Uncommitted), nil
}

// standingTotals keeps the effects whose result is still to come apart from the final ones.
type standingTotals struct{ final, pending []*v1.Total }

func (t *standingTotals) add(effects []*v1.StandingEffect) {
	for _, e := range effects {
		if e.Claim.Pending {
			t.pending = ledger.AddTotal(t.pending, totalOf(e.Claim))
		} else {
			t.final = ledger.AddTotal(t.final, totalOf(e.Claim))
		}
	}
}

func totalOf(c *v1.Claim) *v1.Total {
	total := &v1.Total{Kind: c.Intent.GetKind(), Budget: c.Budget, Currency: c.Part.GetCurrency()}
	if c.AmountUnknown {
		total.Unknown = 1
	} else {
		total.Amount, total.Held = c.Amount-c.Part.GetHeld(), c.Part.GetHeld()
	}
	return total
}

// addWrittenOff takes a page of books.writtenOff.
func (t *standingTotals) addWrittenOff(page *v1.GetStandingResponse) {
	for _, total := range page.TotalsByBudget {
		t.final = ledger.AddTotal(t.final, total)
	}
}

func (t *standingTotals) words(uncommitted uint64) string {
	text := "What stands, in total: " + totalWords(t.final) + "."
	if t.final == nil {
		text = either(t.pending == nil, "Nothing stands.", "Nothing is final.")
	}
	if t.pending != nil {
		text += " Pending, and not spent yet: " + totalWords(t.pending) + "."
	}
	if uncommitted > 0 {
		text += fmt.Sprintf(" Claims that are not committed, and may have acted too: %d.", uncommitted)
	}
	return text
}

func totalWords(totals []*v1.Total) string {
	var parts []string
	for i, total := range totals {
		part := plain(total.Kind) + " " + moneyWords(total.Amount, total.Held, total.Currency)
		if i > 0 && totals[i-1].Kind == total.Kind || i+1 < len(totals) && totals[i+1].Kind == total.Kind {
			part += either(total.Budget == "", " in no budget", " in budget "+plain(total.Budget))
		}
		if total.Unknown > 0 {
			part += fmt.Sprintf(" (and %d of unknown amount)", total.Unknown)
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ", ")
}
