// Command feedlag follows a feed until it is stopped, and prints how old its events were when they came.
// Run it on the nodes' machine, beside any load: go run ./bench/feedlag HOST:PORT...
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"intentledger/client"
)

func main() {
	ledger, err := client.New(client.Options{Addrs: os.Args[1:]})
	if err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var ages []int64
	page, err := ledger.Feed(ctx, client.FeedFromNow)
	for ; err == nil; page, err = ledger.Feed(ctx, page.Cursor) {
		now := time.Now().UnixMilli()
		for _, e := range page.Events {
			ages = append(ages, now-e.AtMs)
		}
	}
	if len(ages) == 0 {
		fmt.Println("no event came:", err)
		return
	}
	slices.Sort(ages)
	n := len(ages)
	fmt.Printf("%d events were behind by %d ms at the median, %d at p99 and %d at most\n", n, ages[n/2], ages[n*99/100], ages[n-1])
}
