// Command find books once in each of many tasks, and times searches among them. It needs a cluster without keys.
//
//	intentledger index on
//	go run ./bench/find -tasks 1000000 HOST:PORT...
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/apiclient"
)

var (
	tasks   = flag.Int64("tasks", 100_000, "how many tasks")
	workers = flag.Int("workers", 100, "bookings under way on each of 16 clients")
	fillFor = flag.Duration("fill", time.Hour, "stop booking after this long; 0 if the tasks are there")
)

func task(i int64) string      { return fmt.Sprint("trip-", i) }
func reference(i int64) string { return fmt.Sprint("HX-", 10_000_000+i) }
func traveller(i int64) string { return fmt.Sprintf("First%d Family%d", i%997, i%200_003) }

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	flag.Parse()
	ctx := context.Background()
	if *fillFor > 0 {
		*tasks = fill(ctx)
		time.Sleep(12 * time.Second) // Searches read the stores.
	}
	api, err := apiclient.NewOfAny(ctx, flag.Args(), apiclient.Credentials{})
	check(err)
	for _, text := range []func(int64) string{reference, traveller} {
		var took []time.Duration
		for range 11 {
			i, began := rand.Int64N(*tasks), time.Now()
			check(find(ctx, api, text(i), task(i)))
			took = append(took, time.Since(began).Round(time.Millisecond))
		}
		slices.Sort(took)
		fmt.Printf("among %d tasks, the likes of %q are found in %v (%v to %v)\n", *tasks, text(1), took[5], took[0], took[10])
	}
}

func fill(ctx context.Context) (filled int64) {
	var next atomic.Int64
	var all sync.WaitGroup
	began := time.Now()
	for range 16 {
		ledger, err := client.New(client.Options{Addrs: flag.Args()})
		check(err)
		check(ledger.SetProvider(ctx, client.Provider{Name: "hotels"}))
		for range *workers {
			all.Go(func() {
				for time.Since(began) < *fillFor {
					i := next.Add(1) - 1
					if i >= *tasks {
						return
					}
					check(book(ctx, ledger, i))
				}
			})
		}
	}
	all.Wait()
	return min(next.Load(), *tasks)
}

func book(ctx context.Context, ledger *client.Client, i int64) error {
	_, err := ledger.Perform(ctx, client.Step{Task: task(i), Name: "hotel", Lease: time.Minute}, client.Effect{
		Intent: &client.Intent{Kind: "lodging", Subject: traveller(i)}, Provider: "hotels", Request: []byte("room"), Amount: 100,
		Call: func(_ context.Context, g *client.Grant) ([]byte, error) {
			_, err := g.ReadToken()
			return fmt.Appendf(nil, `{"confirmation": %q}`, reference(i)), err
		},
	})
	return err
}

func find(ctx context.Context, api *apiclient.Client, text, task string) error {
	missing := fmt.Errorf("%q does not find %s", text, task)
	for r := (&v1.SearchClaimsRequest{Text: text}); ; {
		page, err := api.Review.SearchClaims(ctx, r)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(page.Claims, func(c *v1.Claim) bool { return c.Task == task }) {
			missing = nil
		}
		if r.Cursor = page.NextCursor; r.Cursor == "" {
			return missing
		}
	}
}
