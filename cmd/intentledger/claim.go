package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

func runClaim(ctx context.Context, args []string) error {
	return dispatch(ctx, "intentledger claim", []command{
		{"show", "show the claim that has a token, and name its task", runClaimShow},
	}, args)
}

const claimShowHelp = `Usage: intentledger claim show TOKEN [--json]

Shows the claim whose token a provider has quoted, in whatever state it is, and names its task.
The token's case and any spaces or hyphens do not matter. It exits with 1 if no claim is found.
An operator of * searches every namespace, unless it gives --namespace.

Example:
  intentledger claim show 7KSH32G7V4TH57TC4R2R`

// shownPayloadBytes is how much of a request or a receipt is printed without --json.
const shownPayloadBytes = 1000

func runClaimShow(ctx context.Context, args []string) error {
	f := newFlags("claim show", claimShowHelp)
	node := addNamespacedFlags(f, reviewTimeout)
	asJSON := f.Bool("json", false, "print JSON")
	token, err := f.parseName(args, "token")
	if err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		found, err := client.Review.FindClaim(ctx, &v1.FindClaimRequest{Token: token})
		switch {
		case err != nil:
			return err
		case found.Claim == nil:
			return fmt.Errorf("no claim with the token %q was found; "+
				"one that was imported, or granted by the first release, is found only through its task", token)
		case *asJSON:
			return printJSON(found)
		}
		w := newTable()
		describeClaim(w, found.Claim, found.Namespace)
		return w.Flush()
	})
}

func describeClaim(w io.Writer, c *v1.Claim, namespace string) {
	row := func(label, text string) {
		if text != "" {
			fmt.Fprintf(w, "  %s\t%s\n", label, text)
		}
	}
	payload := func(bytes []byte) string { return either(len(bytes) == 0, "", excerpt(bytes, shownPayloadBytes)) }
	fmt.Fprintf(w, "%s  %s\n", c.Token, stateWords(c))
	row("namespace", namespace)
	row("task", fmt.Sprintf("%s, attempt %s/%d", plain(c.Task), plain(c.Step), c.Epoch))
	row("effect", intentWords(c.Intent)+" at "+plain(c.Provider)+either(c.Exclusive, ", exclusive across tasks", ""))
	row("claimed", clock(c.ClaimedAtMs))
	row("amount", amountWords(c))
	row("budget", plain(c.Budget))
	row("accounts", plain(strings.Join(c.Accounts, ", ")))
	row("request", payload(c.Request))
	row("receipt", payload(c.Receipt))
	row("follows", c.Follows.GetToken())
	row("trace", plain(c.TraceId))
	row("why", plain(c.Why))
	row("to free", plain(c.Remedy))
}
