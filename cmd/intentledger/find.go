package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const indexHelp = `Usage: intentledger index on|off

Keeps an index of a namespace's subjects, keys and receipts, so that intentledger find and the
console need not read every task. The tasks from before are taken in as background work.

It takes 12 bytes on each replica for each word, and about 30 in a receipt's sentences. Off deletes it.

Example:
  intentledger index on`

func runIndex(ctx context.Context, args []string) error {
	f := newFlags("index", indexHelp)
	node := addNamespacedFlags(f, keyTimeout)
	setting, err := f.parseName(args, "setting")
	if err != nil {
		return err
	}
	if setting != "on" && setting != "off" {
		return f.mistake("give on or off")
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		err := apiclient.Retry(ctx, func() error {
			_, err := client.Review.SetIndex(ctx, &v1.SetIndexRequest{On: setting == "on"})
			return err
		})
		if err == nil {
			fmt.Printf("The index is %s.\n", setting)
		}
		return err
	})
}

const findHelp = `Usage: intentledger find TEXT [--csv | --json]

Lists the claims that have all the words of TEXT in their subject, or TEXT in their key or their
receipt, newest first. A receipt's spaces and hyphens do not matter.
Each amount is that of one call, such as a refund of 80.
It may miss the claims of the last 10 s. It exits with 1 if it finds none.
It reads every task, unless an operator has run intentledger index on.

Examples:
  intentledger find HX-44719
  intentledger find "ann o'neil" --csv > claims.csv`

// surveyTimeout is for a command that may have every task read.
const surveyTimeout = time.Hour

func runFind(ctx context.Context, args []string) error {
	f := newFlags("find", findHelp)
	node := addNamespacedFlags(f, surveyTimeout)
	asCSV, asJSON := f.Bool("csv", false, "print CSV"), f.Bool("json", false, "print JSON")
	text, err := f.parseName(args, "text")
	if err != nil {
		return err
	}
	var claims []*v1.Claim
	err = survey(ctx, node, func(ctx context.Context, client *apiclient.Client, cursor string) (*v1.SearchClaimsResponse, error) {
		return client.Review.SearchClaims(ctx, &v1.SearchClaimsRequest{Text: text, Cursor: cursor})
	}, func(page *v1.SearchClaimsResponse) { claims = append(claims, page.Claims...) })
	if len(claims) == 0 {
		return cmp.Or(err, fmt.Errorf("no claim has %q in its subject or key, or in a receipt that this key may read; a part of a word is not enough", text))
	}
	slices.SortFunc(claims, newestFirst)
	claims = slices.CompactFunc(claims, func(a, b *v1.Claim) bool { return newestFirst(a, b) == 0 })
	if *asJSON {
		return errors.Join(printJSON(&v1.SearchClaimsResponse{Claims: claims}), err)
	}
	out := newListing(*asCSV, "claimed", "task", "token", "provider", "kind", "subject", "state", "purpose", "amount", "currency", "key")
	for _, c := range claims {
		out.row(time.UnixMilli(c.ClaimedAtMs), c.Task, c.Token, c.Provider, c.Intent.GetKind(), c.Intent.GetSubject(), stateWords(c),
			callPurpose(c), callAmount(c), c.Part.GetCurrency(), c.Part.GetKey())
	}
	return errors.Join(out.flush(), err)
}

// callPurpose says what callAmount is.
func callPurpose(c *v1.Claim) string {
	if c.Part.GetStated() {
		return purposeWord(c.Part.Purpose)
	}
	return either(c.Follows.GetHow() == v1.Succession_SUCCESSION_AMEND, "new total", "")
}

// callAmount is that of the claim's own call, and not what its sale had come to afterwards.
func callAmount(c *v1.Claim) any {
	switch {
	case c.AmountUnknown:
		return "unknown"
	case c.Part != nil:
		return c.Part.Amount
	}
	return c.Amount
}

// unreachedFor is far longer than an election, and pageTimeout than a node that runs takes to answer.
const unreachedFor, pageTimeout = 15 * time.Second, 10 * time.Second

// survey gives take every page of a search or a sum.
func survey[Page interface {
	GetNextCursor() string
	GetUnreached() []uint32
}](ctx context.Context, node *clientFlags, ask func(context.Context, *apiclient.Client, string) (Page, error), take func(Page)) (err error) {
	ctx, cancel := context.WithTimeout(ctx, node.timeout)
	defer cancel()
	cursor, wholeAt := "", time.Now()
	// readAt returns true if another node should be tried.
	readAt := func(client *apiclient.Client) (again bool, err error) {
		for {
			asking, cancel := context.WithTimeout(ctx, pageTimeout)
			page, err := ask(asking, client, cursor)
			cancel()
			if err != nil {
				return mayPass(err) && !saysMoved(err), err
			}
			take(page)
			if cursor = page.GetNextCursor(); cursor == "" {
				return false, nil
			}
			if len(page.GetUnreached()) > 0 {
				return true, incomplete(page.GetUnreached())
			}
			wholeAt = time.Now()
		}
	}
	for { // Each turn picks a node that is ready.
		again := false
		err = node.with(ctx, func(_ context.Context, client *apiclient.Client) (err error) {
			again, err = readAt(client)
			return err
		})
		if !again || time.Since(wholeAt) > unreachedFor {
			return err
		}
		if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
			return err
		}
	}
}

// mayPass reports a failure that a later try, or another node, may not have.
func mayPass(err error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	passing := []connect.Code{connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeResourceExhausted, connect.CodeUnknown}
	return slices.Contains(passing, connect.CodeOf(err)) && !untrusted
}

func saysMoved(err error) bool {
	refusal, is := errors.AsType[*connect.Error](err)
	return is && refusal.Code() == connect.CodeUnavailable && strings.HasPrefix(refusal.Message(), "MOVED:")
}

func newestFirst(a, b *v1.Claim) int {
	return cmp.Or(cmp.Compare(b.ClaimedAtMs, a.ClaimedAtMs), cmp.Compare(a.Task, b.Task), cmp.Compare(a.Token, b.Token))
}
