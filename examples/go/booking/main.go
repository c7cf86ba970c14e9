// Booking shows the Go SDK keeping a retried agent from booking a second hotel. The first
// attempt books one hotel and crashes; the retry wants another, and is handed the first.
//
//	go run ./cmd/intentledger dev --dir /tmp/ledger &
//	go run ./examples/go/booking
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"intentledger/client"
)

func main() {
	addrs := flag.String("addr", "127.0.0.1:7400", "the addresses of nodes, separated by commas")
	flag.Parse()
	if err := run(os.Stdout, strings.Split(*addrs, ",")); err != nil {
		log.Fatal(err)
	}
}

func run(out io.Writer, addrs []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	ledger, err := client.New(client.Options{Addrs: addrs})
	if err != nil {
		return err
	}
	defer ledger.Close()

	// Some process must serve each provider's checks and cancellations.
	harbour, station := newHotel("example-harbour"), newHotel("example-station")
	for _, h := range []*hotel{harbour, station} {
		p := client.Provider{Name: h.name, NeedsToken: true, Check: h.check, Cancel: h.cancel}
		if err := ledger.SetProvider(ctx, p); err != nil {
			return err
		}
		go ledger.Serve(ctx, p) //nolint:errcheck // It ends with ctx.
	}

	trip := "trip-" + rand.Text()[:8] // Normally the business's own name for it.
	if _, err := bookStay(ctx, ledger, trip, harbour, true); !errors.Is(err, client.ErrCrashed) {
		return err
	}
	fmt.Fprintln(out, "attempt 1 booked example-harbour, and crashed before it could say so")
	receipt, err := bookStay(ctx, ledger, trip, station, false)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "attempt 2 wanted example-station, and got: %s\n", receipt)
	fmt.Fprintf(out, "rooms booked: %d\n", harbour.rooms()+station.rooms())
	return nil
}

// bookStay is the agent's step. Apart from the staged crash, it is all the code that a
// protected booking needs.
func bookStay(ctx context.Context, ledger *client.Client, trip string, h *hotel, crash bool) ([]byte, error) {
	checkIn := time.Date(2030, time.May, 3, 0, 0, 0, 0, time.UTC)
	step := client.Step{Task: trip, Name: "hotel", Lease: 2 * time.Second}
	return ledger.Run(ctx, step, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		stay, err := a.Perform(ctx, client.Effect{
			Intent:    &client.Intent{Kind: "lodging", Span: client.Nights(checkIn, checkIn.AddDate(0, 0, 3))},
			Provider:  h.name,
			Request:   []byte("a double room"),
			IfDiffers: client.KeepOrSwap,
			Call: func(_ context.Context, g *client.Grant) ([]byte, error) {
				if crash {
					defer a.Crash()
				}
				token, err := g.ReadToken()
				if err != nil {
					return nil, err
				}
				return h.book(token)
			},
		})
		return stay.GetReceipt(), err
	})
}
