package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const taskStandingHelp = `Usage: intentledger task standing TASK [--json]

Lists the effects that are in force, as they are now, with their totals by kind in minor units.
Use this to add up money: a task's log of effects counts an amended or cancelled one as well.

It prints as it reads, 500 effects at a time, and exits with 1 if the task changed in between.
With --json there is one object for each such page.

Example:
  intentledger task standing trip-9`

func runTaskStanding(ctx context.Context, args []string) error {
	f := newFlags("task standing", taskStandingHelp)
	node := addClientFlags(f, 10*time.Minute)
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
	totals, changed := map[string]int64{}, false
	var last *v1.GetStandingResponse
	for last == nil || last.NextSeq != 0 {
		page, err := client.Ledger.GetStanding(ctx, &v1.GetStandingRequest{Task: task, AfterSeq: last.GetNextSeq()})
		if err != nil {
			return err
		}
		err = printStanding(page, asJSON)
		if err != nil {
			return err
		}
		for kind, total := range page.Totals {
			totals[kind] += total
		}
		changed = changed || last != nil && last.Version != page.Version
		last = page
	}
	if changed {
		return errors.New("the task changed while it was read, so this list shows no one moment; ask again")
	}
	if !asJSON {
		fmt.Println(totalWords(totals, last.Uncommitted))
	}
	return nil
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

// summarizeStanding takes a task's first page, or nil for a tombstone.
func summarizeStanding(w io.Writer, first *v1.GetStandingResponse) {
	switch {
	case first == nil:
	case first.NextSeq != 0:
		fmt.Fprintln(w, "\nFor what stands, and its totals, see intentledger task standing.")
	default:
		fmt.Fprintln(w, "\n"+totalWords(first.Totals, first.Uncommitted))
	}
}

func totalWords(totals map[string]int64, uncommitted uint64) string {
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(totals)) {
		parts = append(parts, fmt.Sprint(plain(kind), " ", totals[kind]))
	}
	text := either(parts == nil, "Nothing stands.", "What stands, in total: "+strings.Join(parts, ", ")+".")
	if uncommitted > 0 {
		text += fmt.Sprintf(" Claims that are not committed, and may have acted too: %d.", uncommitted)
	}
	return text
}
