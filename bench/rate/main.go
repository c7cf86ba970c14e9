// Rate measures one Go process's steps a second, each with one call at a fencing provider, against the cluster at
// $INTENTLEDGER_ADDR. sdk/python/bench/rate.py and sdk/typescript/scripts/rate.ts are its twins.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"intentledger/client"
)

var (
	by      = flag.String("by", "call", "call for a step of one call, or run")
	callers = flag.Int("callers", 64, "steps at once")
	size    = flag.Int("bytes", 256, "of each request and receipt")
	seconds = flag.Int("seconds", 3, "how long to run")
	asJSON  = flag.Bool("json", false, "use the JSON API, and not the stream")
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	flag.Parse()
	name, options := "go", client.Options{Addrs: strings.Split(os.Getenv("INTENTLEDGER_ADDR"), ",")}
	if *asJSON {
		name, options.Transport = "json", client.UnaryJSON
	}
	ledger, err := client.New(options)
	check(err)
	check(ledger.SetProvider(context.Background(), client.Provider{Name: "bench-fencing", Fencing: true}))
	wish := make([]byte, *size)
	_, _ = rand.Read(wish)

	start, waits := time.Now(), make([][]time.Duration, *callers)
	var running sync.WaitGroup
	for i := range waits {
		running.Go(func() {
			for time.Since(start) < time.Duration(*seconds)*time.Second {
				began := time.Now()
				book(ledger, wish)
				waits[i] = append(waits[i], time.Since(began))
			}
		})
	}
	running.Wait()
	all, took := slices.Concat(waits...), time.Since(start)
	slices.Sort(all)
	fmt.Printf("%s: %.0f steps/s, median %.2f ms\n", name, float64(len(all))/took.Seconds(), all[len(all)/2].Seconds()*1000)
}

func book(ledger *client.Client, wish []byte) {
	step := client.Step{Task: rand.Text(), Name: "hotel"}
	room := client.Effect{Intent: &client.Intent{Kind: "lodging"}, Provider: "bench-fencing", Request: wish}
	room.Call = func(_ context.Context, g *client.Grant) ([]byte, error) {
		token, err := g.ReadToken()
		return append([]byte(token), wish...), err
	}
	var receipt []byte
	var err error
	if *by == "call" {
		receipt, err = ledger.Perform(context.Background(), step, room)
	} else {
		receipt, err = ledger.Run(context.Background(), step, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
			done, err := a.Perform(ctx, room)
			return done.GetReceipt(), err
		})
	}
	if check(err); !bytes.HasSuffix(receipt, wish) {
		log.Fatal("the step's result is not its receipt")
	}
}
