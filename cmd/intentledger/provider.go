package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

func runProvider(ctx context.Context, args []string) error {
	return dispatch(ctx, "intentledger provider", []command{
		{"set", "add a provider, or change its settings", runProviderSet},
		{"list", "list the providers and their settings", runProviderList},
	}, args)
}

const providerSetHelp = `Usage: intentledger provider set NAME [flags]

Adds a provider, or changes the settings that are given and keeps the others. It needs an
operator's key. The late-call bound is the longest that a call can take to show at the provider
after its claim fell in doubt. One that is too short lets a late call book twice. An SDK or a proxy
cannot shorten it, clear --needs-token, or set --keys-per-item, --if-unknown or --if-left-out without
naming the settings' version. This command can. A change of those is done once every partition has it.

Examples:
  intentledger provider set hotels --late-call-bound 2m --max-checks 8
  intentledger provider set hotels --late-call-bound none
  intentledger provider set mail --nothing-to-undo --if-unknown assume-done --if-left-out keep`

func runProviderSet(ctx context.Context, args []string) error {
	f := newFlags("provider set", providerSetHelp)
	node := addNamespacedFlags(f, reviewTimeout)
	var edits []func(*v1.SetProviderRequest)
	setting := func(name, usage string, parse func(string) (uint32, error), field func(*v1.SetProviderRequest) *uint32) {
		f.Func(name, usage, func(text string) error {
			n, err := parse(text)
			edits = append(edits, func(s *v1.SetProviderRequest) { *field(s) = n })
			return err
		})
	}
	setting("max-checks", "at most `N` batches of chores out at once; 0 adapts by itself", parseCount,
		func(s *v1.SetProviderRequest) *uint32 { return &s.MaxChecks })
	setting("max-checks-per-s", "start at most `N` batches a second; 0 is no limit", parseCount,
		func(s *v1.SetProviderRequest) *uint32 { return &s.MaxChecksPerS })
	setting("batch-size", "`N` chores in a batch", parseCount, func(s *v1.SetProviderRequest) *uint32 { return &s.BatchSize })
	setting("capacity", "the provider serves `N` requests at once; 0 is unknown", parseCount,
		func(s *v1.SetProviderRequest) *uint32 { return &s.Capacity })
	setting("chore-timeout", "a chore goes out again after this `TIME` of silence", parseMillis,
		func(s *v1.SetProviderRequest) *uint32 { return &s.ChoreTimeoutMs })
	setting("pending-check", "first check a pending effect after this `TIME`", parseMillis,
		func(s *v1.SetProviderRequest) *uint32 { return &s.PendingCheckMs })
	f.Func("late-call-bound", "a `TIME`, or none", func(text string) (err error) {
		var bound *uint32
		if text != "none" {
			bound = new(uint32)
			*bound, err = parseMillis(text)
		}
		if err == nil && bound != nil && *bound == 0 {
			return errors.New("a bound of 0 would free a slot on the first ABSENT: give a real one, or none")
		}
		edits = append(edits, func(s *v1.SetProviderRequest) { s.LateCallBoundMs = bound })
		return err
	})
	toggle := func(name, usage string, field func(*v1.SetProviderRequest) *bool) {
		f.BoolFunc(name, usage, func(text string) error {
			on, err := strconv.ParseBool(text)
			edits = append(edits, func(s *v1.SetProviderRequest) { *field(s) = on })
			return err
		})
	}
	toggle("needs-token", "the provider is idempotent or fencing, so a tool that has not read its token made no call",
		func(s *v1.SetProviderRequest) *bool { return &s.NeedsToken })
	toggle("keys-per-item", "a batch call takes a token for each item, so a check may repeat one alone",
		func(s *v1.SetProviderRequest) *bool { return &s.KeysPerItem })
	toggle("nothing-to-undo", "its effects, such as mails, need no undoing, so a close that cancels lists none of them",
		func(s *v1.SetProviderRequest) *bool { return &s.NothingToUndo })
	choice := func(name, usage, usual, other string, set func(s *v1.SetProviderRequest, number int32)) {
		f.Func(name, usage, func(text string) error {
			number := slices.Index([]string{usual, other}, strings.ReplaceAll(text, "_", "-"))
			if number < 0 {
				return fmt.Errorf("want %s or %s", usual, other)
			}
			edits = append(edits, func(s *v1.SetProviderRequest) { set(s, int32(number)) })
			return nil
		})
	}
	choice("if-unknown", "with no check, `ask` a person about a call in doubt, or assume-done if it has no money", "ask", "assume-done",
		func(s *v1.SetProviderRequest, number int32) { s.IfUnknown = v1.IfUnknown(number) })
	choice("if-left-out", "`refuse` a retry that leaves out an earlier attempt's effect, or keep that; keep needs --nothing-to-undo", "refuse", "keep",
		func(s *v1.SetProviderRequest, number int32) { s.IfLeftOut = v1.IfLeftOut(number) })
	asJSON := f.Bool("json", false, "print JSON")
	name, err := f.parseName(args, "provider")
	if err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		before, settings, err := editProvider(ctx, client, name, edits)
		if err != nil {
			return err
		}
		if before != nil && shortensBound(before, settings) {
			fmt.Fprintf(os.Stderr, "Shortened the late-call bound from %s to %s. A call that shows later than that can book twice.\n", boundWords(before), boundWords(settings))
		}
		if settings, err = findProvider(ctx, client, name); err != nil { // For the defaults.
			return err
		} else if *asJSON {
			return printJSON(settings)
		}
		return printProviders(settings)
	})
}

// editProvider starts again whenever the settings change between its read and its write. before is nil for a new provider.
func editProvider(ctx context.Context, client *apiclient.Client, name string, edits []func(*v1.SetProviderRequest)) (before, after *v1.SetProviderRequest, err error) {
	for {
		if before, err = findProvider(ctx, client, name); err != nil {
			return nil, nil, err
		}
		after = cmp.Or(before.CloneVT(), &v1.SetProviderRequest{Name: name})
		after.IfVersion = new(after.Version)
		for _, edit := range edits {
			edit(after)
		}
		if _, err = client.Ledger.SetProvider(ctx, after); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			return before, after, err
		}
	}
}

func shortensBound(before, after *v1.SetProviderRequest) bool {
	return after.LateCallBoundMs != nil && (before.LateCallBoundMs == nil || *after.LateCallBoundMs < *before.LateCallBoundMs)
}

func boundWords(p *v1.SetProviderRequest) string {
	return either(p.LateCallBoundMs == nil, "none", periodOf(uint64(p.GetLateCallBoundMs())).String())
}

func parseCount(text string) (uint32, error) {
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("want a whole number from 0 to %d", uint32(math.MaxUint32))
	}
	return uint32(n), nil
}

func parseMillis(text string) (uint32, error) {
	var p period
	err := p.Set(text)
	if p.ms() > math.MaxUint32 {
		return 0, fmt.Errorf("the limit is 49d")
	}
	return uint32(p.ms()), err
}

// findProvider returns nil if there is none of that name.
func findProvider(ctx context.Context, client *apiclient.Client, name string) (*v1.SetProviderRequest, error) {
	listed, err := client.Review.ListProviders(ctx, &v1.ListProvidersRequest{})
	for _, p := range listed.GetProviders() {
		if p.Name == name {
			return p, nil
		}
	}
	return nil, err
}

const providerListHelp = `Usage: intentledger provider list [--json]

Lists the providers of your key's namespace. intentledger status shows their backlogs.

Example:
  intentledger provider list --json | jq -r '.providers[].name'`

func runProviderList(ctx context.Context, args []string) error {
	f := newFlags("provider list", providerListHelp)
	node := addNamespacedFlags(f, reviewTimeout)
	asJSON := f.Bool("json", false, "print JSON")
	if err := f.parse(args); err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		listed, err := client.Review.ListProviders(ctx, &v1.ListProvidersRequest{})
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(listed)
		}
		return printProviders(listed.Providers...)
	})
}

func printProviders(providers ...*v1.SetProviderRequest) error {
	limit := func(n uint32) string { return either(n == 0, "-", fmt.Sprint(n)) }
	w := newTable()
	fmt.Fprintln(w, "PROVIDER\tLATE-CALL BOUND\tMAX CHECKS\tA SECOND\tBATCH\tCAPACITY\tCHORE TIMEOUT\tSTORM CONTROL\tNEEDS TOKEN\tKEYS PER ITEM\tPENDING CHECK\tNOTHING TO UNDO\tIF UNKNOWN\tIF LEFT OUT\tVERSION")
	for _, p := range providers {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%s\t%v\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\n", plain(p.Name), boundWords(p),
			limit(p.MaxChecks), limit(p.MaxChecksPerS), p.BatchSize, limit(p.Capacity), periodOf(uint64(p.ChoreTimeoutMs)),
			either(p.StormControlOff, "off", "on"), either(p.NeedsToken, "yes", "no"), either(p.KeysPerItem, "yes", "no"),
			either(p.PendingCheckMs == 0, "default", periodOf(uint64(p.PendingCheckMs)).String()), either(p.NothingToUndo, "yes", "no"),
			either(p.IfUnknown == 0, "ask", "assume-done, by "+plain(p.OrderedBy)), either(p.IfLeftOut == 0, "refuse", "keep"), p.Version)
	}
	return w.Flush()
}
