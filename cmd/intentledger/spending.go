package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
	"intentledger/internal/tools/apiclient"
)

const spendingHelp = `Usage: intentledger spending --from TIME [--to TIME] [--provider NAME] [--entries | --prevented] [--partial] [--csv]

Adds up the entries of a period, by provider, kind and currency, in minor units. With --entries it lists
them, in no useful order. The period includes --from, and not --to. A date is in UTC.
A payment may be for a booking, so do not add two kinds up.
It also counts the duplicates that were prevented, and with --prevented it lists them with their tasks.

It is quick, and counts erased tasks too, if the namespace's feed has kept the whole period.
Otherwise it reads every task that is on record, and fails if tasks of the period have been erased.
It warns of calls that have no entry yet. A CSV of totals has that in its last columns, after the period.
Pending is the part of what is paid that its provider has yet to confirm.

Examples:
  intentledger spending --from 1h
  intentledger spending --from 2030-05-01 --to 2030-06-01 --provider bank --entries --csv > may.csv`

func runSpending(ctx context.Context, args []string) error {
	f, r := newFlags("spending", spendingHelp), &v1.ListSpendingRequest{}
	node := addNamespacedFlags(f, surveyTimeout)
	f.Func("from", "the start: a `TIME` ago, such as 1h or 30d, or one such as 2030-05-01 or 2030-05-01T09:00:00Z", pastTime(&r.FromMs))
	f.Func("to", "the end: a `TIME`, as for --from (default: none)", pastTime(&r.ToMs))
	f.StringVar(&r.Provider, "provider", "", "count only the provider with this `NAME`")
	f.BoolVar(&r.WithEntries, "entries", false, "list each entry")
	f.BoolVar(&r.WithPrevented, "prevented", false, "list each duplicate that was prevented")
	f.BoolVar(&r.AllowPartial, "partial", false, "leave out erased tasks, and do not fail")
	asCSV := f.Bool("csv", false, "print CSV")
	if err := f.parse(args); err != nil {
		return err
	}
	if !f.given("from") || f.given("to") && r.ToMs <= r.FromMs {
		return f.mistake("--from is needed, and must be before --to")
	}
	if r.WithEntries && r.WithPrevented {
		return f.mistake("--entries and --prevented are two lists, so give one of them")
	}
	pages := func(take func(*v1.ListSpendingResponse)) error {
		var lacking leftOut
		err := survey(ctx, node, func(ctx context.Context, client *apiclient.Client, cursor string) (*v1.ListSpendingResponse, error) {
			r.Cursor = cursor
			return client.Review.ListSpending(ctx, r)
		}, func(page *v1.ListSpendingResponse) { lacking.add(page); take(page) })
		if err != nil && strings.Contains(err.Error(), "PARTIAL:") {
			return fmt.Errorf("%w; give --partial for the tasks that are left", err)
		}
		lacking.warn()
		return err
	}
	if r.WithEntries {
		return printSpent(pages, *asCSV)
	}
	if r.WithPrevented {
		return printPrevented(pages, *asCSV)
	}
	return printSpending(pages, r, *asCSV)
}

// leftOut counts what may have moved money that the entries lack.
type leftOut struct{ erasedTasks, unsettledCalls uint64 }

func (l *leftOut) add(page *v1.ListSpendingResponse) {
	l.erasedTasks, l.unsettledCalls = l.erasedTasks+page.ErasedTasks, l.unsettledCalls+page.UnsettledCalls
}

func (l *leftOut) warn() {
	if l.erasedTasks > 0 {
		fmt.Fprintf(os.Stderr, "Warning: no feed has kept the whole period, so this lacks the entries of erased tasks (at most %d).\n", l.erasedTasks)
	}
	if l.unsettledCalls > 0 {
		fmt.Fprintf(os.Stderr, "Warning: this may lack the money of unsettled calls that have no entry yet (%d). See intentledger claims.\n", l.unsettledCalls)
	}
}

func pastTime(unixMs *int64) func(string) error {
	return func(text string) error {
		for _, layout := range []string{time.RFC3339, time.DateOnly} {
			if at, err := time.Parse(layout, text); err == nil {
				*unixMs = at.UnixMilli()
				return nil
			}
		}
		var ago period
		if ago.Set(text) != nil {
			return errors.New("want a time such as 1h, 30d, 2030-05-01 or 2030-05-01T09:00:00Z")
		}
		*unixMs = max(time.Now().Add(-time.Duration(ago)).UnixMilli(), 0)
		return nil
	}
}

func printSpending(pages func(take func(*v1.ListSpendingResponse)) error, period *v1.ListSpendingRequest, asCSV bool) error {
	var totals []*v1.Spending
	var lacking leftOut
	readAt := time.Now()
	err := pages(func(page *v1.ListSpendingResponse) {
		lacking.add(page)
		for _, more := range page.Totals {
			totals = wire.AddSpending(totals, more)
		}
	})
	if err != nil {
		return err
	}
	columns := []string{"provider", "currency", "paid", "held", "refunded", "entries", "duplicates_prevented", "kind"}
	var coverage []any
	if asCSV {
		columns = append(columns, "from", "to", "read_at", "erased_tasks_left_out", "unsettled_calls")
		coverage = []any{time.UnixMilli(period.FromMs), either(period.ToMs == 0, "", clock(period.ToMs)), readAt, lacking.erasedTasks, lacking.unsettledCalls}
	}
	out := newListing(asCSV, append(columns, "pending")...)
	for _, t := range totals {
		out.row(slices.Concat([]any{t.Provider, t.Currency, t.Paid, t.Held, t.Refunded, t.Entries, t.DuplicatesPrevented, t.Kind}, coverage, []any{t.Pending})...)
	}
	return out.flush()
}

func printSpent(pages func(take func(*v1.ListSpendingResponse)) error, asCSV bool) error {
	out := newListing(asCSV, "time", "task", "token", "provider", "kind", "purpose", "currency", "paid", "held", "refunded", "by")
	err := pages(func(page *v1.ListSpendingResponse) {
		for _, e := range page.Entries {
			purpose := strings.ToLower(either(e.Purpose == 0, "opening", word(e.Purpose, "PURPOSE_")))
			out.row(time.UnixMilli(cmp.Or(e.MadeAtMs, e.AtMs)), e.Task, cmp.Or(e.Part, e.Token), e.Provider, e.IntentKind, purpose, e.Currency, e.Paid, e.Held, e.Refunded, e.Actor)
		}
	})
	return errors.Join(out.flush(), err)
}

func printPrevented(pages func(take func(*v1.ListSpendingResponse)) error, asCSV bool) error {
	out := newListing(asCSV, "time", "task", "token", "provider", "kind", "how")
	err := pages(func(page *v1.ListSpendingResponse) {
		for _, e := range page.Entries {
			out.row(time.UnixMilli(e.AtMs), e.Task, e.Token, e.Provider, e.IntentKind, strings.ToLower(word(e.Prevention, "PREVENTION_")))
		}
	})
	return errors.Join(out.flush(), err)
}
