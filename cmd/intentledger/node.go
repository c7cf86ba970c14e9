package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof" // Registers with the default mux, which only --pprof serves.
	"os"
	"time"

	"intentledger/internal/server/frontend"
	"intentledger/internal/server/host"
)

const stopTimeout = 10 * time.Second

const nodeHelp = `Usage: intentledger node --data DIR --listen HOST:PORT [--advertise HOST:PORT]
                         [--name N] [--rack R] [--join ADDR,...] [--certs DIR]

Runs one node. Clients use PORT, and other nodes PORT+1. The same line serves a first start,
a restart and an emptied disk. Nodes form a cluster only on intentledger init. A new node
whose --join names a member of a cluster joins it, and is given a share of the replicas.

Off loopback a node needs --certs, and then demands TLS and API keys; see intentledger certs.
If the data folders were put back from copies, start each node once with --restored.
On SIGTERM it hands over the partitions that it leads, and stops.

Examples:
  intentledger node --data n0 --listen 127.0.0.1:7400 --join 127.0.0.1:7402,127.0.0.1:7404
  intentledger node --data /var/lib/intentledger --listen 10.0.0.1:7400 --rack a \
      --join 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400 --certs certs/nodes/10.0.0.1`

func runNode(ctx context.Context, args []string) error {
	o, err := parseNode(args)
	if err != nil {
		return err
	}
	level := &slog.HandlerOptions{Level: o.logLevel}
	log := slog.New(slog.NewTextHandler(os.Stderr, level))
	if o.logFormat == "json" {
		log = slog.New(slog.NewJSONHandler(os.Stderr, level))
	}
	o.host.Log = log
	defer prepareHeap()()

	// A taken port is found before the disk is touched.
	listener, err := net.Listen("tcp", o.listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	failed := make(chan error, 2)
	if o.pprof != "" {
		profiles, err := net.Listen("tcp", o.pprof)
		if err != nil {
			return fmt.Errorf("--pprof: %w", err)
		}
		go func() { failed <- http.Serve(profiles, frontend.LocalOnly(http.DefaultServeMux)) }()
	}
	h, err := host.Start(o.host)
	if err != nil {
		return err
	}
	api := frontend.New(frontend.Config{Host: h, Certs: o.certs, Log: log})
	go func() { failed <- api.Serve(listener) }()
	log.Info("listening", "name", o.host.Name, "clients", o.listen, "peers", o.host.PeerListen, "tls_and_keys", o.certs != nil)

	select {
	case err := <-h.Failed():
		return fmt.Errorf("the node has stopped: %w", err)
	case err = <-failed:
	case <-ctx.Done():
	}
	log.Info("stopping")
	// Clients move to other nodes first, which forward to this one until it has handed over.
	api.Close()
	ctx, cancel := context.WithTimeoutCause(context.WithoutCancel(ctx), stopTimeout,
		errors.New("the node took over "+stopTimeout.String()+" to stop, so it exits without closing its data folder; nothing acknowledged is lost"))
	defer cancel()
	return errors.Join(err, h.Stop(ctx))
}
