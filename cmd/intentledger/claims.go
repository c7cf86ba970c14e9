package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/frontend"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/tools/apiclient"
)

const claimsHelp = `Usage: intentledger claims [--provider NAME] [--state STATE] [--pending] [--min-age TIME] [--limit N] [--json]
       intentledger claims --count [--pending] [--json]

Lists the claims that wait, longest first, each with the reason and what would free it. If a
partition cannot answer, the rest is listed, the partition is named, and the exit code is 1.

Calls that have run for over a minute are among them, and so are loose ends: a step that died and
was not retried, a booking that has gone, a charge that no longer fits its bookings, a refused or
unproven cancellation, an unknown amount, and a report that contradicts the record.
Effects that only wait for their provider's last word are not: --pending lists those.

It shows your key's namespace. An operator of * chooses one with --namespace. Without that it
is shown default, the others in which claims wait are named, and an empty list then has the exit code 1.

--count gives instead the number in each state at each provider, largest first. For an operator
of * it covers every namespace.

Examples:
  intentledger claims --count
  intentledger claims --min-age 5m --state in_doubt
  intentledger claims --provider hotels --limit 1000 --json | jq -r '.claims[].claim.token'`

func runClaims(ctx context.Context, args []string) error {
	f := newFlags("claims", claimsHelp)
	node := addNamespacedFlags(f, time.Minute)
	request := &v1.ListWaitingRequest{}
	f.StringVar(&request.Provider, "provider", "", "only the claims at the provider `NAME`")
	f.BoolVar(&request.Pending, "pending", false, "list the pending effects instead")
	state := f.String("state", "", "only the claims in this `STATE`, such as in_doubt or found")
	count := f.Bool("count", false, "count the claims by namespace, provider and state")
	var minAge period
	f.Var(&minAge, "min-age", "only claims that have been in their state for this `TIME`")
	limit := f.Uint("limit", 50, "list at most `N` claims")
	f.StringVar(&request.Cursor, "after", "", "go on from the `CURSOR` that an earlier list ended with")
	asJSON := f.Bool("json", false, "print JSON")
	if err := f.parse(args); err != nil {
		return err
	}
	if *limit == 0 {
		return f.mistake("--limit must be at least 1")
	}
	var isState bool
	if request.State, isState = parseState(*state); !isState {
		return f.mistake("--state must be a claim's state, such as in_doubt, found, cancelling or committed")
	}
	if *count && slices.ContainsFunc([]string{"provider", "state", "min-age", "limit", "after", "namespace"}, f.given) {
		return f.mistake("--count takes no filter but --pending")
	}
	request.MinAgeMs = minAge.ms()
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		if *count {
			return printBacklogs(ctx, client, request.Pending, *asJSON)
		}
		list, err := listWaiting(ctx, client, request, *limit)
		if err != nil {
			return err
		}
		if list.Total == 0 && request.Provider != "" {
			if err := needProvider(ctx, client, request.Provider); err != nil {
				return err
			}
		}
		unseen := ""
		if node.namespace == "" {
			unseen = unseenNamespaces(ctx, client, request.Pending)
		}
		if *asJSON {
			err = printJSON(list)
		} else {
			_, err = fmt.Print(waitingWords(list, unseen != ""))
		}
		switch {
		case err != nil:
			return err
		case len(list.Unreached) > 0:
			return incomplete(list.Unreached)
		case unseen != "" && len(list.Claims) == 0:
			return fmt.Errorf(unseenWarning, unseen)
		case unseen != "":
			fmt.Fprintf(os.Stderr, "Note: "+unseenWarning+".\n", plain(unseen))
		}
		return nil
	})
}

const unseenWarning = "claims may wait in %s, which this list leaves out; see --count, and choose one with --namespace"

func needProvider(ctx context.Context, client *apiclient.Client, name string) error {
	settings, err := findProvider(ctx, client, name)
	if err != nil {
		return fmt.Errorf("no claim was found, but neither was it confirmed that there is a provider named %q: %w", name, err)
	}
	if settings == nil {
		return fmt.Errorf("there is no provider named %q; see intentledger provider list", name)
	}
	return nil
}

// unseenNamespaces names those besides the default in which claims may wait, for an operator of the whole cluster.
// It is empty for any other key, and on a cluster without keys.
func unseenNamespaces(ctx context.Context, client *apiclient.Client, pending bool) string {
	listed, err := client.Admin.ListKeys(ctx, &v1.ListKeysRequest{})
	notAnOperator := connect.CodeOf(err) == connect.CodePermissionDenied
	keyless := connect.CodeOf(err) == connect.CodeFailedPrecondition
	if notAnOperator || keyless {
		return ""
	}
	if err != nil && !worksInDefault(ctx, client) {
		return ""
	}
	if err != nil {
		return "other namespaces (they could not be listed)"
	}
	namespaces := map[string]bool{}
	for _, key := range listed.Keys {
		namespaces[key.Namespace] = true
	}
	if !namespaces[frontend.ClusterNamespace] { // Only such an operator is shown such keys.
		return ""
	}
	delete(namespaces, frontend.ClusterNamespace)
	delete(namespaces, frontend.DefaultNamespace)
	return strings.Join(namespacesWithClaims(ctx, client, slices.Sorted(maps.Keys(namespaces)), pending), ", ")
}

// worksInDefault needs no directory. It is false of a key that is bound to another namespace.
func worksInDefault(ctx context.Context, client *apiclient.Client) bool {
	inDefault, err := client.In(frontend.DefaultNamespace)
	if err == nil {
		_, err = inDefault.Review.ListWaiting(ctx, &v1.ListWaitingRequest{Limit: 1})
	}
	return connect.CodeOf(err) != connect.CodePermissionDenied
}

// listWaiting joins pages.
func listWaiting(ctx context.Context, client *apiclient.Client, request *v1.ListWaitingRequest, limit uint) (*v1.ListWaitingResponse, error) {
	list := &v1.ListWaitingResponse{}
	for more := true; more; more = list.NextCursor != "" && uint(len(list.Claims)) < limit {
		request.Limit = uint32(min(limit-uint(len(list.Claims)), limits.MaxWaitingLimit))
		page, err := client.Review.ListWaiting(ctx, request)
		if err != nil {
			return nil, err
		}
		list.Claims, list.Unreached = append(list.Claims, page.Claims...), append(list.Unreached, page.Unreached...)
		list.Total, list.NextCursor, request.Cursor = page.Total, page.NextCursor, page.NextCursor
	}
	slices.Sort(list.Unreached)
	list.Unreached = slices.Compact(list.Unreached)
	return list, nil
}

func waitingWords(list *v1.ListWaitingResponse, onlyDefault bool) string {
	var b strings.Builder
	for _, w := range list.Claims {
		c := w.Claim
		fmt.Fprintf(&b, "%s  %s for %v\n  task     %s, attempt %s/%d\n  effect   %s\n  why      %s\n  to free  %s\n",
			c.Token, stateWords(c), wholeSeconds(w.AgeMs), plain(c.Task), plain(c.Step), c.Epoch,
			either(c.Provider == "", "none under way", intentWords(c.Intent)+" at "+plain(c.Provider)), plain(w.Why), plain(w.Remedy))
		if c.TraceId != "" {
			fmt.Fprintf(&b, "  trace    %s\n", plain(c.TraceId))
		}
		b.WriteString("\n")
	}
	fmt.Fprintf(&b, "Listed %d of %d waiting claims%s%s.", len(list.Claims), list.Total,
		either(onlyDefault, " of the namespace "+frontend.DefaultNamespace, ""), either(len(list.Unreached) > 0, " in the partitions that answered", ""))
	if list.NextCursor != "" {
		fmt.Fprintf(&b, " For more, add --after %s", list.NextCursor)
	}
	if len(list.Claims) > 0 {
		b.WriteString("\nTo settle one by hand: intentledger settle TASK TOKEN --outcome OUTCOME --note TEXT")
	}
	if slices.ContainsFunc(list.Claims, func(w *v1.WaitingClaim) bool { return w.Wait == v1.Wait_WAIT_CALL_HANGS }) {
		b.WriteString("\nTo end an attempt whose call hangs: intentledger fence TASK ATTEMPT --note TEXT")
	}
	return b.String() + "\n"
}
