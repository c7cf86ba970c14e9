// Gobench is the Go side of ../bench.ts. Its argument is the nodes' addresses. For each
// payload size that it reads, it runs a one-effect step and prints the milliseconds taken.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"intentledger/client"
)

func main() {
	ledger, err := client.New(client.Options{Addrs: strings.Split(os.Args[1], ",")})
	if err != nil {
		log.Fatal(err)
	}
	for {
		var size int
		if _, err := fmt.Scanln(&size); err != nil {
			return
		}
		payload := bytes.Repeat([]byte("x"), size)
		var effect time.Duration
		began := time.Now()
		_, err := ledger.Run(context.Background(), client.Step{Task: rand.Text(), Name: "hotel"},
			func(ctx context.Context, a *client.Attempt) ([]byte, error) {
				called := time.Now()
				_, err := a.Perform(ctx, client.Effect{
					Intent: &client.Intent{Kind: "lodging"}, Provider: "bench", Request: payload,
					Call: func(context.Context, *client.Grant) ([]byte, error) { return payload, nil },
				})
				effect = time.Since(called)
				return nil, err
			})
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf(`{"effect": %f, "step": %f}`+"\n", effect.Seconds()*1000, time.Since(began).Seconds()*1000)
	}
}
