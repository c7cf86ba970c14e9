// The Go SDK's side of ../latency.py: `go STEPS BYTES` prints each step's time in ms.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"intentledger/client"
)

func main() {
	steps, _ := strconv.Atoi(os.Args[1])
	size, _ := strconv.Atoi(os.Args[2])
	ledger, err := client.New(client.Options{Addrs: strings.Split(os.Getenv("INTENTLEDGER_ADDR"), ",")})
	if err != nil {
		log.Fatal(err)
	}
	payload := bytes.Repeat([]byte("x"), size)
	effect := client.Effect{
		Intent: &client.Intent{Kind: "lodging"}, Provider: "bench", Request: payload,
		Call: func(context.Context, *client.Grant) ([]byte, error) { return payload, nil },
	}
	for range steps {
		began := time.Now()
		_, err := ledger.Run(context.Background(), client.Step{Task: rand.Text(), Name: "hotel"},
			func(ctx context.Context, a *client.Attempt) ([]byte, error) {
				_, err := a.Perform(ctx, effect)
				return nil, err
			})
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(time.Since(began).Seconds() * 1000)
	}
}
