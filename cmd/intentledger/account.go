package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/advice"
	"intentledger/internal/tools/apiclient"
)

func runAccount(ctx context.Context, args []string) error {
	return dispatch(ctx, "intentledger account", []command{
		{"set", "open a limit, or change it", runAccountSet},
		{"show", "show a limit, and who has changed it", runAccountShow},
		{"list", "list the limits, or what is over a limit or overlaps", runAccountList},
		{"slots", "show which tasks hold a subject's exclusive slots", runAccountSlots},
		{"require", "make an account or an exclusive slot compulsory, or list such rules", runAccountRequire},
	}, args)
}

const accountSetHelp = `Usage: intentledger account set NAME --limit N [--currency CURRENCY] [--every day|week|month [--zone ZONE]]

Opens a limit that many tasks share, or changes it. It needs an operator's key. A new account needs
a currency. Later only its limit can change. A lower limit cancels nothing.

Examples:
  intentledger account set card/ann --limit 150000 --currency usd --every month --zone America/New_York
  intentledger account set card/ann --limit 200000
  intentledger account set credit/customer-7 --limit 10000 --currency eur`

func runAccountSet(ctx context.Context, args []string) error {
	f := newFlags("account set", accountSetHelp)
	node, request := addNamespacedFlags(f, reviewTimeout), &v1.SetAccountRequest{}
	f.Int64Var(&request.Limit, "limit", 0, "the most that may be used, as `N` minor units")
	f.StringVar(&request.Currency, "currency", "", "its `CURRENCY`, such as usd")
	f.Func("every", "the limit starts again in every such `PERIOD`: day, week or month (default: never)", func(text string) error {
		if request.Period = v1.Period(v1.Period_value["PERIOD_"+strings.ToUpper(text)]); request.Period == 0 {
			return fmt.Errorf("it must be day, week or month")
		}
		return nil
	})
	f.StringVar(&request.TimeZone, "zone", "", "the time `ZONE` of its periods (default UTC)")
	asJSON := f.Bool("json", false, "print JSON")
	var err error
	if request.Name, err = f.parseName(args, "account"); err != nil {
		return err
	} else if !f.given("limit") {
		return f.mistake("--limit is needed")
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		found, err := client.Review.GetAccount(ctx, &v1.GetAccountRequest{Name: request.Name})
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
		current := found.GetAccount()
		request.Currency, request.TimeZone = cmp.Or(request.Currency, current.GetCurrency()), cmp.Or(request.TimeZone, current.GetTimeZone())
		request.Period, request.Version = cmp.Or(request.Period, current.GetPeriod()), current.GetVersion()
		set, err := client.Review.SetAccount(ctx, request)
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(set.Account)
		}
		return printAccounts(set.Account)
	})
}

const accountShowHelp = `Usage: intentledger account show NAME [--on DATE] [--json]

Shows what is used of a limit, in minor units, and the latest changes of the limit.

Examples:
  intentledger account show card/ann
  intentledger account show card/ann --on 2027-03-15`

func runAccountShow(ctx context.Context, args []string) error {
	f := newFlags("account show", accountShowHelp)
	node := addNamespacedFlags(f, reviewTimeout)
	on := f.String("on", "", "show the period of this `DATE`, in the account's time zone (default: today)")
	asJSON := f.Bool("json", false, "print JSON")
	name, err := f.parseName(args, "account")
	if err != nil {
		return err
	}
	date, err := time.Parse(time.DateOnly, *on)
	if err != nil && *on != "" {
		return f.mistake("--on must be a date such as 2027-03-15")
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		found, err := client.Review.GetAccount(ctx, &v1.GetAccountRequest{Name: name})
		if err == nil && *on != "" {
			noon := time.Date(date.Year(), date.Month(), date.Day(), 12, 0, 0, 0, zoneOf(found.Account))
			found, err = client.Review.GetAccount(ctx, &v1.GetAccountRequest{Name: name, AtMs: noon.UnixMilli()})
		}
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(found)
		}
		err = printAccounts(found.Account)
		fmt.Println()
		for _, change := range found.Changes {
			fmt.Printf("At %s, %s set the limit to %d.\n", clock(change.AtMs), plain(change.Actor), change.Limit)
		}
		return err
	})
}

func zoneOf(a *v1.Account) *time.Location {
	zone, _ := time.LoadLocation(a.TimeZone) // A later release may know more zones.
	return cmp.Or(zone, time.UTC)
}

func printAccounts(accounts ...*v1.Account) error {
	w := newTable()
	fmt.Fprintln(w, "ACCOUNT\tLIMIT\tUSED\tLEFT\tCURRENCY\tPERIOD\tNOTE")
	for _, a := range accounts {
		period, note := "all time", either(a.Used > a.Limit, "over its limit", "")
		if a.Period != v1.Period_PERIOD_UNSPECIFIED {
			start := time.UnixMilli(a.PeriodStartMs).In(zoneOf(a)).Format(time.DateOnly)
			period = fmt.Sprintf("the %s from %s, %s", strings.ToLower(word(a.Period, "PERIOD_")), start, plain(a.TimeZone))
		}
		if a.Recounting {
			note = "being counted again, which needs every partition"
		}
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%s\t%s\t%s\n", plain(a.Name), a.Limit, a.Used, max(a.Limit-a.Used, 0), plain(a.Currency), period, note)
	}
	return w.Flush()
}

const accountListHelp = `Usage: intentledger account list [--prefix TEXT] [--troubled] [--json]

Lists the limits, with what is used in their present periods. --troubled lists only those that are
over their limit, or have lately gone over it in an earlier period, which it then shows. It also lists
the exclusive slots that two tasks hold, and exits with 1 if there are any.
No grant does either, but a fee, an actual amount, a late effect or an import can.

Examples:
  intentledger account list --prefix card/
  intentledger account list --troubled`

func runAccountList(ctx context.Context, args []string) error {
	f := newFlags("account list", accountListHelp)
	node, request := addNamespacedFlags(f, 10*time.Minute), &v1.ListAccountsRequest{Limit: 1000}
	f.StringVar(&request.Prefix, "prefix", "", "only accounts whose names begin with this `TEXT`")
	f.BoolVar(&request.Troubled, "troubled", false, "only what a person should see")
	asJSON := f.Bool("json", false, "print JSON")
	if err := f.parse(args); err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		all, err := allAccounts(ctx, client, request)
		found := len(all.GetAccounts()) + len(all.GetOverlaps())
		switch {
		case err != nil:
		case *asJSON:
			err = printJSON(all)
		case found == 0:
			fmt.Println(either(request.Troubled, "No account is over its limit, and no slots overlap.", "There are no such accounts."))
		default:
			for _, o := range all.Overlaps {
				fmt.Printf("One exclusive slot is held by %s, and by %s.\n", holderWords(o.Holders[0]), holderWords(o.Holders[1]))
			}
			if len(all.Accounts) > 0 {
				err = printAccounts(all.Accounts...)
			}
		}
		if err == nil && request.Troubled && found > 0 {
			return fmt.Errorf("limits and slots for a person to look at: %d", found)
		}
		return err
	})
}

func allAccounts(ctx context.Context, client *apiclient.Client, request *v1.ListAccountsRequest) (*v1.ListAccountsResponse, error) {
	all := &v1.ListAccountsResponse{}
	for {
		page, err := client.Review.ListAccounts(ctx, request)
		if err != nil {
			return nil, err
		} else if len(page.Unreached) > 0 {
			return nil, fmt.Errorf("the list would not be whole: partitions %v did not answer", page.Unreached)
		} else if page.Recounting {
			return nil, errors.New("the list would not be whole: accounts are counted again once a hold is released; ask again then")
		}
		all.Accounts, all.Overlaps = append(all.Accounts, page.Accounts...), append(all.Overlaps, page.Overlaps...)
		if request.After = page.NextAfter; request.After == "" {
			return all, nil
		}
	}
}

func holderWords(h *v1.SlotHolder) string {
	if h.From == nil {
		return plain(h.Task)
	}
	from, to := advice.SpanEnds(h.GetFrom(), h.GetTo())
	return fmt.Sprintf("%s from %s to %s", plain(h.Task), from, to)
}

const accountSlotsHelp = `Usage: intentledger account slots --kind KIND --subject SUBJECT [--json]

Lists the tasks that hold exclusive slots of a kind and a subject, up to the first 1,000.

Example:
  intentledger account slots --kind lodging --subject ann`

func runAccountSlots(ctx context.Context, args []string) error {
	f := newFlags("account slots", accountSlotsHelp)
	node, request := addNamespacedFlags(f, reviewTimeout), &v1.GetSlotsRequest{}
	f.StringVar(&request.Kind, "kind", "", "the intent's `KIND`")
	f.StringVar(&request.Subject, "subject", "", "the intent's `SUBJECT`")
	asJSON := f.Bool("json", false, "print JSON")
	if err := f.parse(args, "kind", "subject"); err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		slots, err := client.Review.GetSlots(ctx, request)
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(slots)
		}
		for _, h := range slots.Holders {
			fmt.Println(holderWords(h))
		}
		if len(slots.Holders) == 0 {
			fmt.Println("No task holds such a slot.")
		}
		return nil
	})
}
