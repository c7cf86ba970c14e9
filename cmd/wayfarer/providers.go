package main

import (
	"context"
	"flag"
	"fmt"
	"net"
	"net/http"
	"time"

	"intentledger/internal/rigs/wayfarer/dice"
	"intentledger/internal/rigs/wayfarer/provider"
	"intentledger/internal/rigs/wayfarer/workload"
)

const providersHelp = `Usage: wayfarer providers [WORKLOAD.json] [--listen 127.0.0.1:0]

Serves a workload's simulated providers over HTTP, for tests with real worker processes.
With no workload there are four instant, faultless ones, named after their kinds: fencing,
idempotent, lookup and opaque. The first line of output is the base URL, printed once it
listens. It asks for no key, keeps everything in memory and runs until it is interrupted.

` + provider.ServiceHelp

const oneOfEachKind = `{"providers": [
	{"name": "fencing", "kind": "fencing", "batch": 100}, {"name": "idempotent", "kind": "idempotent"},
	{"name": "lookup", "kind": "lookup", "batch": 100}, {"name": "opaque", "kind": "opaque"}]}`

func providersCommand(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("providers", flag.ContinueOnError)
	listen := flags.String("listen", "127.0.0.1:0", "the `address` to listen on; port 0 picks a free one")
	files, err := parse(flags, providersHelp, args)
	if err != nil {
		return err
	}
	var w *workload.Workload
	switch len(files) {
	case 0:
		w, err = workload.Parse([]byte(oneOfEachKind))
	case 1:
		w, err = workload.Load(files[0])
	default:
		err = usagef("want at most one workload file, got %q", files)
	}
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		return err
	}
	fmt.Printf("http://%s\n", listener.Addr())
	server := &http.Server{Handler: provider.Service(w.Providers, dice.Dice(w.Seed)), ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
