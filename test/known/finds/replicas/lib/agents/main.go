// Agents is one worker process with the Go SDK's defaults. It begins 24 steps and prints "ready". After a line on its input it
// finishes those, runs 24 new ones, gives each 20 s, and prints what came of them.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"intentledger/client"
)

func main() {
	ledger, err := client.New(client.Options{Addrs: strings.Split(os.Args[1], ",")})
	if err != nil {
		log.Fatal(err)
	}
	var live []*client.Attempt
	for i := range 24 {
		a, err := ledger.Begin(context.Background(), client.Step{Task: fmt.Sprint("old-", i), Name: "hotel"})
		if err != nil {
			log.Fatal(err)
		}
		live = append(live, a)
	}
	fmt.Println("ready")
	bufio.NewScanner(os.Stdin).Scan()

	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	counts := map[string]int{}
	count := func(kind string, err error) {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case err == nil:
			counts[kind+" done"]++
		case errors.Is(err, client.ErrFenced):
			counts[kind+" fenced"]++
		default:
			counts[kind+" not done in 20 s"]++
		}
	}
	for i, a := range live {
		wg.Go(func() { count("running steps", a.Finish(ctx, nil)) })
		wg.Go(func() {
			_, err := ledger.Run(ctx, client.Step{Task: fmt.Sprint("new-", i), Name: "hotel"},
				func(context.Context, *client.Attempt) ([]byte, error) { return nil, nil })
			count("new steps", err)
		})
	}
	wg.Wait()
	_ = json.NewEncoder(os.Stdout).Encode(counts)
}
