// Package ledgertest tests that an agent's names keep a retry from booking twice. It starts a real
// ledger of one node, halts the agent in the middle of a call, and runs it again with another
// choice. docs/testing.md is the guide.
package ledgertest

import (
	"cmp"
	"os"
	"os/exec"
	"sync"
	"testing"

	"intentledger/client"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// Ledger is an empty ledger for one test.
type Ledger struct {
	Addr string
	// Client is touched by no fault. It is for setting up, and for looking at the outcome.
	Client *client.Client

	t        testing.TB
	operator *apiclient.Client
}

// Start runs $INTENTLEDGER_BIN, or else intentledger from the PATH, until the test ends.
func Start(t testing.TB) *Ledger {
	t.Helper()
	binary, err := exec.LookPath(cmp.Or(os.Getenv("INTENTLEDGER_BIN"), "intentledger"))
	if err != nil {
		t.Fatalf("put intentledger on the PATH, or its path in INTENTLEDGER_BIN: %v", err)
	}
	if os.Getenv("INTENTLEDGER_CA") != "" {
		t.Fatal("unset INTENTLEDGER_CA: it turns TLS on, which the test's node does not speak")
	}
	cluster := clustertest.StartWith(t, localcluster.Options{Binary: binary, Nodes: 1})
	l := &Ledger{Addr: cluster.Addrs()[0], t: t}
	l.Client = l.connect(client.Options{})
	if l.operator, err = apiclient.New(l.Addr, apiclient.Credentials{}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.operator.Close)
	return l
}

// Serve sets a provider, and runs its checks and cancellations until the test ends.
func (l *Ledger) Serve(p client.Provider) {
	l.t.Helper()
	ctx := l.t.Context()
	if err := l.Client.SetProvider(ctx, p); err != nil {
		l.t.Fatalf("set provider %q: %v", p.Name, err)
	}
	var serving sync.WaitGroup
	l.t.Cleanup(serving.Wait)
	serving.Go(func() {
		if err := l.Client.Serve(ctx, p); err != nil {
			l.t.Errorf("serve provider %q: %v", p.Name, err)
		}
	})
}

func (l *Ledger) connect(o client.Options) *client.Client {
	l.t.Helper()
	o.Addrs = []string{l.Addr}
	c, err := client.New(o)
	if err != nil {
		l.t.Fatal(err)
	}
	l.t.Cleanup(c.Close)
	return c
}
