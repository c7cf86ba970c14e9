// Package serve makes a program that runs providers' checks and cancellations when no worker is up:
//
//	func main() { serve.Main(hotels, cards) }
//
// Without one, a call that a dead worker left in doubt waits until the next worker starts.
package serve

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"intentledger/client"
)

// Main serves the providers until the process is told to stop, and exits with 1 if it cannot serve one.
// It takes the flags --addr and --set. The key and the authority come from the environment, as for any client.
func Main(providers ...client.Provider) {
	addrs := flag.String("addr", cmp.Or(os.Getenv("INTENTLEDGER_ADDR"), "127.0.0.1:7400"), "some nodes' `HOST:PORT,...`")
	set := flag.Bool("set", false, "first give the cluster the providers' settings, which needs an operator's key")
	flag.Parse()
	if err := run(strings.Split(*addrs, ","), *set, providers); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(addrs []string, set bool, providers []client.Provider) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ledger, err := client.New(client.Options{Addrs: addrs})
	if err != nil {
		return err
	}
	defer ledger.Close()
	workers, working := errgroup.WithContext(ctx)
	for _, p := range providers {
		workers.Go(func() (err error) {
			if set {
				err = ledger.SetProvider(working, p)
			}
			if err == nil {
				err = ledger.Serve(working, p)
			}
			if err != nil && ctx.Err() == nil {
				return fmt.Errorf("provider %s: %w", p.Name, err)
			}
			return nil
		})
	}
	return workers.Wait()
}
