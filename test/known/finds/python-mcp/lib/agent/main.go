// Agent plays one case with the Go SDK, and prints what went wrong, if anything.
//
//	agent loss|balance [--control]
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"intentledger/client"
	"intentledger/client/checks"
)

var ctx, control = context.Background(), len(os.Args) > 2

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func effect(kind, subject string, price int64) client.Effect {
	call := func(_ context.Context, g *client.Grant) ([]byte, error) { return []byte(must(g.ReadToken())), nil }
	return client.Effect{Intent: &client.Intent{Kind: kind, Subject: subject}, Provider: "inn", Amount: price, Call: call}
}

func main() {
	ledger := must(client.New(client.Options{Addrs: strings.Split(os.Getenv("INTENTLEDGER_ADDR"), ",")}))
	inn := client.Provider{
		Name:   "inn",
		Check:  checks.Fencing(func(context.Context, *client.Claim) ([]byte, bool, error) { return nil, false, nil }),
		Cancel: checks.Cancel(func(context.Context, *client.Claim) (int64, error) { time.Sleep(100 * time.Millisecond); return 0, nil }),
	}
	must(0, ledger.SetProvider(ctx, inn))
	go func() { _ = ledger.Serve(ctx, inn) }()
	map[string]func(*client.Client){"loss": loss, "balance": balance}[os.Args[1]](ledger)
}

func loss(ledger *client.Client) {
	a := must(ledger.Begin(ctx, client.Step{Task: "trip", Name: "book"}))
	room, charge := effect("lodging", "", 300), effect("payment", "", 300)
	booked, call := must(a.Perform(ctx, room)), charge.Call
	charge.Needs, charge.CancelOnLoss = []*client.Need{client.NeedIntent(room.Intent)}, true
	charge.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		if !control {
			must(ledger.Report(ctx, client.Report{Token: booked.Token, Outcome: client.ReportEnded}))
		}
		return call(ctx, g)
	}
	if paid, err := a.Perform(ctx, charge); err == nil && !control {
		fmt.Println("the charge is returned with no error, and is", paid.State)
	}
}

func balance(ledger *client.Client) {
	for i := range 10 {
		step := client.Step{Task: fmt.Sprint("trip-", i), Name: "book"}
		first, deposit := must(ledger.Begin(ctx, step)), effect("payment", "deposit", 50)
		must(first.Perform(ctx, effect("lodging", "", 300)))
		must(first.Perform(ctx, deposit))
		must(0, first.Release(ctx))

		retry, room, rest := must(ledger.Begin(ctx, step)), effect("lodging", "", 900), effect("payment", "balance", 850)
		room.IfDiffers, rest.Needs = client.Replace, []*client.Need{client.NeedIntent(room.Intent)}
		restAfter := 5 * time.Millisecond
		if control {
			restAfter = time.Second
		}
		var calls sync.WaitGroup
		for delay, e := range map[time.Duration]client.Effect{0: room, 20 * time.Millisecond: deposit, restAfter: rest} {
			calls.Go(func() {
				time.Sleep(delay)
				if _, err := retry.Perform(ctx, e); errors.Is(err, client.ErrDrift) {
					fmt.Println(err)
				}
			})
		}
		calls.Wait()
	}
}
