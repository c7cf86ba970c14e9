package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/mcpproxy"
)

const mcpHelp = `Usage: intentledger mcp --config FILE [--addr ADDR,...]

An MCP server on standard input and output that stands in front of another one, and keeps
its side-effecting tools from being called twice for one purpose. Give this command to the
agent in place of that server's. docs/mcp.md describes FILE.

Examples:
  intentledger mcp --config hotels.json --check
  intentledger mcp --config hotels.json --addr 10.0.0.1:7400,10.0.0.2:7400
  intentledger mcp --config hotels.json --chores-only`

func runMCP(ctx context.Context, args []string) error {
	f := newFlags("mcp", mcpHelp)
	file := f.String("config", "", "the JSON `FILE` that names the upstream server and maps its tools")
	check := f.Bool("check", false, "check FILE against the upstream's tools, and exit; needs no cluster")
	choresOnly := f.Bool("chores-only", false, "serve no agent, only the providers' checks and cancellations")
	observeOnly := f.Bool("observe-only", false, "protect nothing: send and record each new booking as it is, and refuse cancellations and amendments")
	cluster := addLedgerFlags(f)
	timeout := f.Duration("timeout", time.Minute, "give the upstream this `TIME` to start")
	if err := f.parse(args, "config"); err != nil {
		return err
	}
	config, err := mcpproxy.Load(*file)
	if err != nil {
		return err
	}
	if *observeOnly && *choresOnly {
		return usagef("--observe-only runs no chores, so it cannot go with --chores-only")
	}
	if *observeOnly {
		config.ObserveOnly()
	}
	// A host that dies closes the pipes, and the calls in progress must still be recorded. The upstream would inherit an Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	starting, cancel := context.WithTimeout(ctx, *timeout)
	defer cancel()
	var agent *mcpproxy.Stdio
	if !*check && !*choresOnly {
		agent = mcpproxy.NewStdio()
	}
	proxy, err := mcpproxy.Connect(starting, config, agent, log)
	if err != nil {
		return fmt.Errorf("%s: %w", *file, err)
	}
	defer proxy.Close()
	if *check {
		fmt.Printf("The file fits the upstream. Protected tools: %d. Read-only tools: %d.\n", len(config.Tools), len(config.ReadOnly))
		return nil
	}
	ledger, name, err := cluster.connect(log, *observeOnly)
	if err != nil {
		return err
	}
	defer ledger.Close()
	// The live heap is a few megabytes, so by default every large call would start a collection.
	debug.SetGCPercent(600)
	return proxy.Run(ctx, ledger, name)
}

// ledgerFlags are those of a command that works through the Go SDK.
type ledgerFlags struct {
	addrs       list
	ca, keyFile string
}

func addLedgerFlags(f flags) *ledgerFlags {
	l := new(ledgerFlags)
	f.Var(&l.addrs, "addr", "some nodes' `HOST:PORT,...`; https:// before one means TLS (default $INTENTLEDGER_ADDR, or 127.0.0.1:7400)")
	f.StringVar(&l.ca, "ca", "", "`FILE` of the cluster's certificate authority; means TLS (default $INTENTLEDGER_CA)")
	f.StringVar(&l.keyFile, "key-file", "", "`FILE` that holds the API key (default: the key is $INTENTLEDGER_KEY)")
	return l
}

// connect also returns a name that tells this ledger's tasks from those of others.
func (l *ledgerFlags) connect(log *slog.Logger, observeOnly bool) (_ *client.Client, name string, err error) {
	var key string
	if l.keyFile != "" {
		if key, err = readKeyFile(l.keyFile); err != nil {
			return nil, "", err
		}
	}
	if len(l.addrs) == 0 {
		l.addrs = defaultAddrs()
	}
	ledger, err := client.New(client.Options{Addrs: l.addrs, Key: key, CAFile: l.ca, Log: log, ObserveOnly: observeOnly})
	if err != nil {
		return nil, "", usageError{err}
	}
	return ledger, fmt.Sprint(slices.Sorted(slices.Values(l.addrs)), cmp.Or(key, os.Getenv("INTENTLEDGER_KEY"))), nil
}
