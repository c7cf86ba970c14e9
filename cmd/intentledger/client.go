package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"intentledger/internal/common/certs"
	"intentledger/internal/tools/apiclient"
)

// clientFlags say how to reach a node.
type clientFlags struct {
	addrs, key, keyFile, ca string
	namespace               string
	timeout                 time.Duration
	choose                  apiclient.Chooser
}

// defaultAddrs are the nodes that the Python and TypeScript SDKs would use. There is at least one.
func defaultAddrs() list {
	var addrs list
	_ = addrs.Set(os.Getenv("INTENTLEDGER_ADDR")) // It never fails.
	if len(addrs) == 0 {
		return list{"127.0.0.1:7400"}
	}
	return addrs
}

func addClientFlags(f flags, timeout time.Duration) *clientFlags {
	c := &clientFlags{choose: apiclient.NewOfAny}
	f.StringVar(&c.addrs, "addr", strings.Join(defaultAddrs(), ","),
		"some nodes' `HOST:PORT,...`, of which the first that serves the ledger is called; https:// before one means TLS; $INTENTLEDGER_ADDR, if that is set")
	f.StringVar(&c.ca, "ca", "", "`FILE` of the cluster's certificate authority; means TLS (default $INTENTLEDGER_CA)")
	f.StringVar(&c.key, "key", "", "API `KEY`; other users of the machine can see a flag (default $INTENTLEDGER_KEY)")
	f.StringVar(&c.keyFile, "key-file", "", "`FILE` that holds the API key")
	f.DurationVar(&c.timeout, "timeout", timeout, "give up after this `TIME`")
	return c
}

// addNamespacedFlags is addClientFlags for a command on tasks or providers.
func addNamespacedFlags(f flags, timeout time.Duration) *clientFlags {
	return addClientFlags(f, timeout).withNamespace(f)
}

func (c *clientFlags) withNamespace(f flags) *clientFlags {
	f.StringVar(&c.namespace, "namespace", "", "the `NAMESPACE` in which an operator of * works (default: the key's)")
	return c
}

func (c *clientFlags) caFile() string { return cmp.Or(c.ca, os.Getenv("INTENTLEDGER_CA")) }

func (c *clientFlags) dial(ctx context.Context) (*apiclient.Client, error) {
	creds := apiclient.Credentials{
		Key:    strings.TrimSpace(cmp.Or(c.key, os.Getenv("INTENTLEDGER_KEY"))),
		CAFile: c.caFile(),
	}
	if c.keyFile != "" {
		if c.key != "" {
			return nil, usagef("give --key or --key-file, not both")
		}
		key, err := readKeyFile(c.keyFile)
		if err != nil {
			return nil, err
		}
		creds.Key = key
	}
	var addrs list
	_ = addrs.Set(c.addrs) // It never fails.
	if len(addrs) == 0 {
		return nil, usagef("--addr names no node")
	}
	client, err := c.choose(ctx, addrs, creds)
	if err != nil {
		return nil, usageError{err}
	}
	return client, nil
}

// readKeyFile refuses an empty file, which a failed "key create > FILE" leaves. The proxy would
// otherwise fall back on the environment's key, whose namespace may hold other tasks.
func readKeyFile(path string) (string, error) {
	key, err := certs.ReadText(path)
	if err == nil && len(key) == 0 {
		err = usagef("--key-file: %s is empty", path)
	}
	return string(key), err
}

// with runs do with a client, within the timeout.
func (c *clientFlags) with(ctx context.Context, do func(context.Context, *apiclient.Client) error) error {
	client, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	if c.namespace != "" {
		if client, err = client.In(c.namespace); err != nil {
			return usageError{err}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	switch err := do(ctx, client); {
	case err == nil:
		return nil
	case c.caFile() == "" && strings.HasSuffix(err.Error(), "400 Bad Request"): // How a TLS port answers plain HTTP.
		return fmt.Errorf("%s: %w; if the node has --certs, give --ca or INTENTLEDGER_CA", client.Addr(), err)
	default:
		return fmt.Errorf("%s: %s", client.Addr(), plain(err.Error())) // A refusal may quote users' text.
	}
}
