package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/apiclient"
	"intentledger/internal/ledger"
)

const claimsHelp = `Usage: intentledger claims [--provider NAME] [--min-age TIME] [--limit N] [--json]

Lists the claims that wait, longest first, each with the reason and what would free it. If a
partition cannot answer, the rest is listed, the partition is named, and the exit code is 1.

Examples:
  intentledger claims --min-age 5m
  intentledger claims --provider hotels --limit 1000 --json | jq -r '.claims[].claim.token'`

func runClaims(ctx context.Context, args []string) error {
	f := newFlags("claims", claimsHelp)
	node := addClientFlags(f, time.Minute)
	request := &v1.ListWaitingRequest{}
	f.StringVar(&request.Provider, "provider", "", "only the claims at the provider `NAME`")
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
	request.MinAgeMs = minAge.ms()
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		list, err := listWaiting(ctx, client, request, *limit)
		if err != nil {
			return err
		}
		if list.Total == 0 && request.Provider != "" {
			if settings, err := findProvider(ctx, client, request.Provider); err == nil && settings == nil {
				return fmt.Errorf("there is no provider named %q; see intentledger provider list", request.Provider)
			}
		}
		if *asJSON {
			err = printJSON(list)
		} else {
			_, err = fmt.Print(waitingWords(list))
		}
		if err == nil && len(list.Unreached) > 0 {
			return fmt.Errorf("the list is incomplete: the partitions %v did not answer; see intentledger status", list.Unreached)
		}
		return err
	})
}

// listWaiting joins pages.
func listWaiting(ctx context.Context, client *apiclient.Client, request *v1.ListWaitingRequest, limit uint) (*v1.ListWaitingResponse, error) {
	list := &v1.ListWaitingResponse{}
	for more := true; more; more = list.NextCursor != "" && uint(len(list.Claims)) < limit {
		request.Limit = uint32(min(limit-uint(len(list.Claims)), ledger.MaxWaitingLimit))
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

func waitingWords(list *v1.ListWaitingResponse) string {
	var b strings.Builder
	for _, w := range list.Claims {
		c := w.Claim
		fmt.Fprintf(&b, "%s  %s for %v\n  task     %s, attempt %s/%d\n  effect   %s at %s\n  why      %s\n  to free  %s\n\n",
			c.Token, stateWord(c), time.Duration(w.AgeMs/1000)*time.Second, plain(c.Task), plain(c.Step), c.Epoch,
			intentWords(c.Intent), plain(c.Provider), plain(w.Why), plain(w.Remedy))
	}
	fmt.Fprintf(&b, "Listed %d of %d waiting claims%s.", len(list.Claims), list.Total, either(len(list.Unreached) > 0, " in the partitions that answered", ""))
	if list.NextCursor != "" {
		fmt.Fprintf(&b, " For more, add --after %s", list.NextCursor)
	}
	if len(list.Claims) > 0 {
		b.WriteString("\nTo settle one by hand: intentledger settle TASK TOKEN --outcome OUTCOME --note TEXT")
	}
	return b.String() + "\n"
}
