package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"intentledger/client"
	"intentledger/internal/common/netaddr"
	"intentledger/internal/server/frontend"
	"intentledger/internal/tools/relay"
)

const relayHelp = `Usage: intentledger relay --addr HOST:PORT,... [--ca FILE] [--listen HOST:PORT]

Carries all the workers of this machine on one connection to each node, until it is stopped.
Their requests then share packets, and go straight to their leaders. Run one on each machine
that has many workers, once the cluster has more than a few nodes.

Give the workers the relay's address alone, their own keys, and no CA. The relay has no key and
keeps nothing. Have it restarted at once if it ends, since their leases run out without it.

Example:
  intentledger relay --addr 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400 --ca ca.crt`

func runRelay(ctx context.Context, args []string) error {
	f := newFlags("relay", relayHelp)
	var cluster client.Options
	f.Var((*list)(&cluster.Addrs), "addr", "some nodes' `HOST:PORT,...`; https:// before one means TLS")
	f.StringVar(&cluster.CAFile, "ca", "", "`FILE` of the cluster's certificate authority; means TLS (default $INTENTLEDGER_CA)")
	f.DurationVar(&cluster.Silence, "silence", 300*time.Millisecond, "leave a node that owes an answer and says nothing for this `TIME`")
	listen := f.String("listen", "127.0.0.1:7400", "the loopback `HOST:PORT` for the workers")
	if err := f.parse(args, "addr"); err != nil {
		return err
	}
	if !netaddr.Loopback(*listen) {
		return f.mistake("--listen: %s is not on loopback, and workers send their keys to a relay without TLS", *listen)
	}
	_ = os.Unsetenv("INTENTLEDGER_KEY") // It would stand in for a worker that has none.
	handler, err := relay.New(cluster)
	if err != nil {
		return usageError{err}
	}
	defer handler.Close()
	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: frontend.LocalOnly(handler), ReadHeaderTimeout: 5 * time.Second}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	fmt.Println("relaying at", listener.Addr())
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
