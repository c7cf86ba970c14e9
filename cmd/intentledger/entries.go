package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const taskEntriesHelp = `Usage: intentledger task entries TASK [--after ID] [--json]

Lists every move of money in a task, oldest first, in minor units. An entry never changes: a
correction or a failed refund is one more. Their sums for each provider and currency follow,
and should match that provider's own books. With --json each line is one entry.

Examples:
  intentledger task entries trip-9
  intentledger task entries trip-9 --json | jq -s 'map(select(.provider == "bank") | .paid | tonumber) | add'`

func runTaskEntries(ctx context.Context, args []string) error {
	f := newFlags("task entries", taskEntriesHelp)
	node := addNamespacedFlags(f, 10*time.Minute)
	after := f.Uint64("after", 0, "start after the entry with this `ID`")
	asJSON := f.Bool("json", false, "print JSON, one entry on each line")
	name, err := f.parseName(args, "task")
	if err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		if _, err := describeKnownTask(ctx, client, name); err != nil {
			return err
		}
		entries, err := client.Entries(ctx, name, *after)
		if err != nil {
			return err
		}
		if !*asJSON {
			return printEntries(entries)
		}
		for _, e := range entries {
			if err := printData(protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(e)); err != nil {
				return err
			}
		}
		return nil
	})
}

func printEntries(entries []*v1.Entry) error {
	if len(entries) == 0 {
		_, err := fmt.Println("No money has moved.")
		return err
	}
	w, sums := newTable(), map[string]*v1.Entry{}
	fmt.Fprintln(w, "ID\tTIME\tTOKEN\tKIND\tPROVIDER\tPURPOSE\tKEY\tPAID\tHELD\tCURRENCY\tSOURCE")
	for _, e := range entries {
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%s\t%s\t%+d\t%+d\t%s\t%s\n", e.Id, clock(e.AtMs), e.Token, plain(e.Kind), plain(e.Provider),
			purposeWord(e.Purpose), plain(e.Key), e.Paid, e.Held, plain(e.Currency), strings.ToLower(word(e.Source, "SOURCE_")))
		account := plain(e.Provider) + unitWords(e.Currency, e.Budget)
		if sums[account] == nil {
			sums[account] = new(v1.Entry)
		}
		sums[account].Paid += e.Paid
		sums[account].Held += e.Held
	}
	fmt.Fprintln(w)
	for _, account := range slices.Sorted(maps.Keys(sums)) {
		fmt.Fprintf(w, "At %s: %d paid, %d held.\n", account, sums[account].Paid, sums[account].Held)
	}
	return w.Flush()
}

// unitWords keeps amounts apart that may be in different currencies.
func unitWords(currency, budget string) string {
	switch {
	case currency != "":
		return " in " + plain(currency)
	case budget != "":
		return " in budget " + plain(budget)
	}
	return ""
}

func purposeWord(p v1.Purpose) string { return strings.ToLower(word(p, "PURPOSE_")) }
