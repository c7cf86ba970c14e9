// Gobench is the Go side of ../bench.ts. It runs one-effect steps one after another, and
// prints their median time in milliseconds.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	"intentledger/client"
)

func main() {
	addrs := flag.String("addr", "", "the addresses of nodes, separated by commas")
	size := flag.Int("bytes", 0, "the size of the request, and of the receipt")
	steps := flag.Int("steps", 0, "how many steps to time, after as many to warm up")
	flag.Parse()
	ledger, err := client.New(client.Options{Addrs: strings.Split(*addrs, ",")})
	if err != nil {
		log.Fatal(err)
	}
	payload := []byte(strings.Repeat("x", *size))
	effect := client.Effect{
		Intent: &client.Intent{Kind: "lodging"}, Provider: "bench", Request: payload,
		Call: func(context.Context, *client.Grant) ([]byte, error) { return payload, nil },
	}
	times := make([]time.Duration, 2**steps)
	for i := range times {
		began := time.Now()
		_, err := ledger.Run(context.Background(), client.Step{Task: rand.Text(), Name: "hotel"},
			func(ctx context.Context, a *client.Attempt) ([]byte, error) {
				_, err := a.Perform(ctx, effect)
				return nil, err
			})
		if err != nil {
			log.Fatal(err)
		}
		times[i] = time.Since(began)
	}
	fmt.Println(slices.Sorted(slices.Values(times[*steps:]))[*steps/2].Seconds() * 1000)
}
