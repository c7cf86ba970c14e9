package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"strings"
	"time"

	"intentledger/internal/common/certs"
	"intentledger/internal/common/netaddr"
	"intentledger/internal/tools/gateway"
)

const gatewayHelp = `Usage: intentledger gateway --config FILE [--listen HOST:PORT] [--addr ADDR,...]

Stands in front of REST APIs and MCP servers, and keeps an agent's retry from acting twice.
The agent only changes its base URL, to http://HOST:PORT/NAME. The gateway keeps no state,
so run as many as you like. docs/gateway.md describes FILE.

Examples:
  intentledger gateway --config apis.json --check
  intentledger gateway --config apis.json
  intentledger gateway --config apis.json --listen :7500 --tls-cert tls.crt --tls-key tls.key --agent-keys agents.txt`

// shortestAgentKey is about 100 bits of random letters and digits.
const shortestAgentKey = 20

func runGateway(ctx context.Context, args []string) error {
	f := newFlags("gateway", gatewayHelp)
	file := f.String("config", "", "the JSON `FILE` that names the APIs and their routes")
	check := f.Bool("check", false, "check FILE, and exit; needs no cluster")
	listen := f.String("listen", "127.0.0.1:7500", "serve agents at `HOST:PORT`; off loopback this takes --tls-cert, --tls-key and --agent-keys")
	tlsCert := f.String("tls-cert", "", "PEM `FILE` of the certificate that agents are shown")
	tlsKey := f.String("tls-key", "", "PEM `FILE` of that certificate's private key")
	agentKeys := f.String("agent-keys", "", "`FILE` of the keys that admit agents, one on each line")
	cluster := addLedgerFlags(f)
	if err := f.parse(args, "config"); err != nil {
		return err
	}
	if (*tlsCert == "") != (*tlsKey == "") {
		return usagef("give both --tls-cert and --tls-key, or neither")
	}
	if !netaddr.Loopback(*listen) && (*tlsCert == "" || *agentKeys == "") {
		return usagef("--listen %s is not loopback, and whoever reaches the gateway acts with its credentials: give --tls-cert, --tls-key and --agent-keys", *listen)
	}
	keys, err := readAgentKeys(*agentKeys)
	if err != nil {
		return err
	}
	config, err := gateway.Load(*file)
	if err != nil {
		return err
	}
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	starting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	g, err := gateway.New(starting, config, keys, log)
	if err != nil {
		return fmt.Errorf("%s: %w", *file, err)
	}
	defer g.Close()
	if *check {
		fmt.Print("The file is valid.\n", config.Describe(""))
		return nil
	}
	ledger, _, err := cluster.connect(log, false)
	if err != nil {
		return err
	}
	defer ledger.Close()
	listener, base, err := listenForAgents(*listen, *tlsCert, *tlsKey)
	if err != nil {
		return err
	}
	fmt.Print("The gateway listens at ", base, "\n", config.Describe(base))
	// The live heap is a few megabytes, so it would be collected all the time. A higher GOGC would multiply large bodies too.
	ballast := make([]byte, 32<<20) // Its pages are never touched.
	defer runtime.KeepAlive(ballast)
	return g.Serve(ctx, listener, ledger)
}

func readAgentKeys(path string) ([]string, error) {
	if path == "" {
		return nil, nil
	}
	text, err := certs.ReadText(path)
	if err != nil {
		return nil, err
	}
	keys := strings.Fields(string(text))
	if len(keys) == 0 {
		return nil, usagef("--agent-keys: %s is empty", path)
	}
	for i, key := range keys {
		if len(key) < shortestAgentKey {
			return nil, usagef("--agent-keys: key %d has fewer than %d characters; make one with: openssl rand -hex 20", i+1, shortestAgentKey)
		}
	}
	return keys, nil
}

func listenForAgents(addr, certFile, keyFile string) (_ net.Listener, base string, _ error) {
	var config *tls.Config
	if certFile != "" {
		pair, err := tls.LoadX509KeyPair(certFile, keyFile)
		if err != nil {
			return nil, "", fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
		config = &tls.Config{Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS12}
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, "", err
	}
	if config == nil {
		return listener, "http://" + listener.Addr().String(), nil
	}
	return tls.NewListener(listener, config), "https://" + listener.Addr().String(), nil
}
