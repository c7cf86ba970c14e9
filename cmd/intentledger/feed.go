package main

import (
	"context"
	"fmt"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const feedHelp = `Usage: intentledger feed --keep TIME

Turns on a namespace's feed of entries, effects and loose ends, or with --keep 0 turns it off.
A reader that is away for longer than TIME has all that is on record replayed.

An event takes about 100 bytes on each replica. It outlasts its task's erasure by up to TIME,
and holds no request, receipt or subject.

Example:
  intentledger feed --keep 3d`

func runFeed(ctx context.Context, args []string) error {
	f := newFlags("feed", feedHelp)
	node := addNamespacedFlags(f, keyTimeout)
	var keep period
	f.Var(&keep, "keep", "how long each event is kept: a `TIME` of up to 90d")
	if err := f.parse(args); err != nil {
		return err
	}
	if !f.given("keep") {
		return f.mistake("--keep is needed")
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		err := apiclient.Retry(ctx, func() error {
			_, err := client.Review.SetFeed(ctx, &v1.SetFeedRequest{KeepMs: keep.ms()})
			return err
		})
		if err == nil {
			fmt.Println(either(keep == 0, "The feed is off.", fmt.Sprintf("The feed keeps each event for %v. Read it with intentledger watch.", keep)))
		}
		return err
	})
}
