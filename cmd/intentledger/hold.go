package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const releaseHoldHelp = `Usage: intentledger release-hold --addr ADDR [--accept-data-loss]

After a restore, node --restored or vouch, the ledger may have forgotten effects that exist,
and would grant them again. So it is held: it begins no attempt and sends no cancellation.

First compare it with the providers. Record what they made since with intentledger import,
and what they cancelled with intentledger settle. Then this command ends the hold. Whatever
you missed can be booked or charged a second time.

Without --accept-data-loss the command lists the held partitions and changes nothing.

Example:
  intentledger release-hold --addr 127.0.0.1:7400 --accept-data-loss`

func runReleaseHold(ctx context.Context, args []string) error {
	f := newFlags("release-hold", releaseHoldHelp)
	node := addClientFlags(f, 15*time.Second)
	accept := f.Bool("accept-data-loss", false, "release, instead of only listing the held partitions")
	if err := f.parse(args); err != nil {
		return err
	}
	asked := time.Now()
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		// Leaders often change just after a recovery. A try that failed may have released some, so they are listed first.
		// Every try names that list, or it could release a hold that has begun since.
		held, newest, err := listHolds(ctx, client)
		if err == nil && *accept && len(held.Partitions) > 0 {
			if newest.After(asked) {
				return errors.New("a partition was held, or its leader restarted, while the release waited; reconcile, and release it again")
			}
			err = apiclient.Retry(ctx, func() error {
				_, err := client.Admin.ReleaseHold(ctx, &v1.ReleaseHoldRequest{AcceptDataLoss: true, Holds: held.Holds})
				return err
			})
		}
		switch {
		case err != nil:
			return err
		case len(held.Partitions) == 0:
			fmt.Println("No partition is held.")
		case *accept:
			fmt.Printf("Released the hold on partitions %v.\n", held.Partitions)
		default:
			fmt.Printf("Partitions %v are held. Effects that they have forgotten can be made again once they are released.\n", held.Partitions)
			return errors.New("nothing was changed; to go ahead, add --accept-data-loss")
		}
		return nil
	})
}

// A hold's age was measured at some moment of the listing. It is taken for the first, if the listing is this quick.
const quickListing = 250 * time.Millisecond

// listHolds also says when the newest hold began, by this machine's clock. That is the zero time if no leader tells.
func listHolds(ctx context.Context, client *apiclient.Client) (held *v1.ReleaseHoldResponse, newest time.Time, err error) {
	var took time.Duration
	for range 2 { // The first may have waited for leaders.
		err = apiclient.Retry(ctx, func() (err error) {
			sent := time.Now()
			held, err = client.Admin.ReleaseHold(ctx, &v1.ReleaseHoldRequest{})
			took = time.Since(sent)
			return err
		})
		if err != nil || held.YoungestHoldMs == nil {
			return held, time.Time{}, err
		}
	}
	return held, time.Now().Add(-min(took, quickListing) - time.Duration(*held.YoungestHoldMs+1)*time.Millisecond), nil
}
