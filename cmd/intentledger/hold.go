package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const releaseHoldHelp = `Usage: intentledger release-hold --addr ADDR [--accept-data-loss] [--accept-unplaced] [--stopped NODE,...]

After a restore, node --restored or vouch, the ledger may have forgotten effects that exist,
and would grant them again. So it is held: it begins no attempt and sends no cancellation.

First compare it with the providers. Record what they made since with intentledger import,
and what they cancelled with intentledger settle. Then this command ends the hold. Whatever
you missed can be booked or charged a second time. It refuses while a statement has lines
that intentledger reconcile --apply could not put right, unless you add --accept-unplaced.

Nodes that have missed the recovery could grant the same slots. If enough are silent for that,
the command waits for them, unless you stop them and name them in --stopped. Start those again
only while the others run. If a partition is down, it releases the others and exits with 1.

Without --accept-data-loss the command lists the held partitions and changes nothing.

Example:
  intentledger release-hold --addr 127.0.0.1:7400 --accept-data-loss`

func runReleaseHold(ctx context.Context, args []string) error {
	began := time.Now()
	f := newFlags("release-hold", releaseHoldHelp)
	node := addClientFlags(f, 15*time.Second)
	accept := f.Bool("accept-data-loss", false, "release, instead of only listing the held partitions")
	unplaced := f.Bool("accept-unplaced", false, "release although a statement has lines that the ledger lacks")
	var stopped list
	f.Var(&stopped, "stopped", "`NODES` that you have stopped, and that the release need not wait for")
	if err := f.parse(args); err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		// Leaders often change just after a recovery. A try that failed may have released some, so they are listed first.
		// Every try names that list, or it could release a hold that has begun since.
		holds := holdLister{client: client, began: began, awaitsAllFor: min(awaitLeadersFor, node.timeout/3)}
		held, allOlder, err := holds.list(ctx)
		switch {
		case err != nil:
			return err
		case len(held.Partitions) == 0 && len(held.Down) == 0:
			fmt.Println("No partition is held.")
		case len(held.Partitions) == 0:
			fmt.Println("No partition that answers is held.")
		case !*accept:
			fmt.Printf("Partitions %v are held. Effects that they have forgotten can be made again once they are released.\n", held.Partitions)
			for _, u := range held.Unplaced {
				fmt.Printf("The ledger lacks %d lines of %q, the statement of %s in the namespace %s.\n", u.Lines, u.Statement, plain(u.Provider), plain(u.Namespace))
			}
			return errors.Join(errDown(held), errors.New("nothing was changed; to go ahead, add --accept-data-loss"))
		case !allOlder:
			return errors.New("a partition was held, or its leader restarted, while the release waited; reconcile, and release it again")
		default:
			request := &v1.ReleaseHoldRequest{AcceptDataLoss: true, AcceptUnplaced: *unplaced, Holds: held.Holds, Stopped: stopped, SkipDown: len(held.Down) > 0}
			err := apiclient.Retry(ctx, func() error {
				_, err := client.Admin.ReleaseHold(ctx, request)
				return err
			})
			if err != nil {
				return err
			}
			fmt.Printf("Released the hold on partitions %v.\n", held.Partitions)
		}
		return errDown(held)
	})
}

func errDown(held *v1.ReleaseHoldResponse) error {
	if len(held.Down) == 0 {
		return nil
	}
	return fmt.Errorf("partitions %v are down, and may be held; run this again once they are back", held.Down)
}

const (
	// awaitLeadersFor is how long the command waits before it passes over the partitions that do not answer.
	awaitLeadersFor = 5 * time.Second
	// mostListings bounds the tries to tell whether a hold began just before the command, or just after.
	mostListings = 20
)

type holdLister struct {
	client       *apiclient.Client
	began        time.Time
	awaitsAllFor time.Duration
}

// list also reports whether every hold is proven to be older than the command. The operator cannot have meant any other.
//
// A leader measures its hold's age at some moment between the request and the answer. So a listing that takes 300 ms
// dates the hold only to within 300 ms. If the command's start lies in that span, it lists again.
func (h holdLister) list(ctx context.Context) (held *v1.ReleaseHoldResponse, allOlder bool, err error) {
	request := &v1.ReleaseHoldRequest{}
	for range mostListings {
		var sent time.Time
		err = apiclient.Retry(ctx, func() (err error) {
			sent = time.Now()
			held, err = h.client.Admin.ReleaseHold(ctx, request)
			request.SkipDown = request.SkipDown || err != nil && time.Since(h.began) > h.awaitsAllFor
			return err
		})
		if err != nil || len(held.Partitions) == 0 {
			return held, true, err
		}
		age := time.Duration(held.GetYoungestHoldMs()) * time.Millisecond
		if age >= time.Since(h.began) {
			return held, true, nil
		}
		if age+time.Millisecond < sent.Sub(h.began) {
			break
		}
	}
	return held, false, nil
}
