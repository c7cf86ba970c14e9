// Calls times each of the Go SDK's calls with one caller, over the stream and as JSON, against the cluster at
// $INTENTLEDGER_ADDR. It prints the medians in ms. calls.py and sdk/typescript/scripts/calls.ts are its twins.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"intentledger/client"
)

const rounds = 60

var names = []string{"begin", "decide", "perform", "finish", "task", "effects", "standing"}

func main() {
	for _, size := range []int{256, 100_000} {
		measure("go", client.Stream, size)
		measure("json", client.UnaryJSON, size)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func measure(label string, transport client.Transport, size int) {
	ctx, payload := context.Background(), bytes.Repeat([]byte("x"), size)
	ledger := must(client.New(client.Options{Addrs: strings.Split(os.Getenv("INTENTLEDGER_ADDR"), ","), Transport: transport}))
	defer ledger.Close()
	must(0, ledger.SetProvider(ctx, client.Provider{Name: "bench"}))
	room := client.Effect{
		Intent: &client.Intent{Kind: "lodging"}, Provider: "bench", Request: payload,
		Call: func(context.Context, *client.Grant) ([]byte, error) { return payload, nil },
	}
	times := make([][]time.Duration, len(names))
	for range rounds {
		task := rand.Text()
		var a *client.Attempt
		for i, call := range []func(){
			func() { a = must(ledger.Begin(ctx, client.Step{Task: task, Name: "hotel"})) },
			func() { must(a.Decide(ctx, "choice", payload)) },
			func() { must(a.Perform(ctx, room)) },
			func() { must(0, a.Finish(ctx, payload)) },
			func() { must(ledger.GetTask(ctx, task)) },
			func() { must(ledger.Effects(ctx, task, 0)) },
			func() { must(ledger.Standing(ctx, task)) },
		} {
			began := time.Now()
			call()
			times[i] = append(times[i], time.Since(began))
		}
	}
	fmt.Printf("%6s %6d B:", label, size)
	for i, name := range names {
		slices.Sort(times[i])
		fmt.Printf(" %s %.2f", name, times[i][rounds/2].Seconds()*1000)
	}
	fmt.Println()
}
