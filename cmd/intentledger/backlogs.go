package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

// printBacklogs is claims --count.
func printBacklogs(ctx context.Context, client *apiclient.Client, pending, asJSON bool) error {
	counted, err := client.Review.CountWaiting(ctx, &v1.CountWaitingRequest{Pending: pending})
	if err != nil {
		return err
	}
	if asJSON {
		err = printJSON(counted)
	} else {
		w := newTable()
		fmt.Fprintln(w, "CLAIMS\tSTATE\tNAMESPACE\tPROVIDER\tLONGEST")
		for _, b := range counted.Backlogs {
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%v\n", b.Claims, word(b.State, "CLAIM_STATE_"), b.Namespace, plain(b.Provider), wholeSeconds(b.LongestMs))
		}
		err = w.Flush()
	}
	if err != nil {
		return err
	}
	return incomplete(counted.Unreached)
}

func wholeSeconds(ms uint64) time.Duration { return time.Duration(ms/1000) * time.Second }

// incomplete is nil if every partition has answered.
func incomplete(unreached []uint32) error {
	if len(unreached) == 0 {
		return nil
	}
	return fmt.Errorf("the list is incomplete: the partitions %v did not answer; see intentledger status", unreached)
}

// namespacesWithClaims returns those of some namespaces in which claims wait, or all of them if that is not known.
func namespacesWithClaims(ctx context.Context, client *apiclient.Client, namespaces []string, pending bool) []string {
	counted, err := client.Review.CountWaiting(ctx, &v1.CountWaitingRequest{Pending: pending})
	if err != nil || len(counted.Unreached) > 0 {
		return namespaces
	}
	return slices.DeleteFunc(namespaces, func(namespace string) bool {
		return !slices.ContainsFunc(counted.Backlogs, func(b *v1.Backlog) bool { return b.Namespace == namespace })
	})
}

// parseState takes a claim's state in any case, with a space or a hyphen for its underscore. Empty is any state.
func parseState(text string) (v1.ClaimState, bool) {
	name := strings.NewReplacer("-", "_", " ", "_").Replace(strings.ToUpper(text))
	state := v1.ClaimState_value["CLAIM_STATE_"+name]
	return v1.ClaimState(state), state != 0 || text == ""
}
