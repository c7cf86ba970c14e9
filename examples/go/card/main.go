// Card is the Go program of docs/sdk.md. It holds a card, books a room, captures its price and refunds a part.
//
//	go run ./cmd/intentledger dev --dir /tmp/ledger &
//	go run ./examples/go/card
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"sync"
	"time"

	"intentledger/client"
	"intentledger/client/checks"
)

func main() {
	addr := flag.String("addr", "127.0.0.1:7400", "a node's address")
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second) // Until then, the client waits for a cluster.
	totals, err := run(ctx, []string{*addr})
	cancel()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(totals)
}

func run(ctx context.Context, addrs []string) (totals map[string]int64, err error) {
	ledger, err := client.New(client.Options{Addrs: addrs})
	if err != nil {
		return nil, err
	}
	defer ledger.Close()

	trip := "trip-" + rand.Text() // Normally the business's own name for it.
	if err := arrange(ctx, ledger, trip); err != nil {
		return nil, err
	}
	standing, err := ledger.Standing(ctx, trip)
	if err != nil {
		return nil, err
	}
	return standing.Totals, nil
}

var sold sync.Map // Stands in for the provider's API.

var shop = client.Provider{
	Name: "shop",
	Check: checks.Lookup(func(_ context.Context, c *client.Claim) ([]byte, bool, error) {
		_, found := sold.Load(c.Token)
		return []byte("ok"), found, nil
	}),
	LateCallBound: time.Minute,
}

func send(_ context.Context, g *client.Grant) (receipt []byte, err error) {
	token, err := g.ReadToken()
	if err != nil {
		return nil, err
	}
	sold.Store(token, g.Amount)
	return []byte("ok"), nil
}

func arrange(ctx context.Context, ledger *client.Client, trip string) error {
	if err := ledger.SetProvider(ctx, shop); err != nil {
		return err
	}
	go func() { _ = ledger.Serve(ctx, shop) }()

	room, payment := &client.Intent{Kind: "lodging"}, &client.Intent{Kind: "payment"}
	_, err := ledger.Run(ctx, client.Step{Task: trip, Name: "book"}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		for _, e := range []client.Effect{
			{Intent: payment, Purpose: client.Hold, Amount: 500, Request: []byte("Visa 4242")},
			{Intent: room, Purpose: client.Book, Amount: 300, Request: []byte("Harbour"), IfDiffers: client.KeepOrSwap},
			{Intent: payment, Purpose: client.Capture, Needs: []*client.Need{client.NeedIntent(room)}, Price: client.TotalOfNeeds, ReleasesRest: true},
		} {
			e.Provider, e.Currency, e.Call = "shop", "usd", send
			if _, err := a.Perform(ctx, e); err != nil {
				return nil, err
			}
		}
		return []byte("booked"), nil
	})
	if err != nil {
		return err
	}
	refund := client.Effect{Intent: payment, Provider: "shop", Call: send, Purpose: client.Refund, Key: "return-1", Amount: 80}
	_, first := ledger.Perform(ctx, client.Step{Task: trip, Name: "chat-1"}, refund)
	_, second := ledger.Perform(ctx, client.Step{Task: trip, Name: "chat-2"}, refund)
	return errors.Join(first, second)
}
