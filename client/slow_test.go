package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/client/checks"
	"intentledger/internal/tools/localcluster/clustertest"
)

// heldConn gives its reader nothing while the gate is locked.
type heldConn struct {
	net.Conn
	gate *sync.RWMutex
}

func (c heldConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.gate.RLock()
	defer c.gate.RUnlock()
	return n, err
}

func TestAClaimIsWithdrawnHoweverLateItsAnswersCome(t *testing.T) {
	t.Parallel()
	addrs := clustertest.Start(t, 1).Addrs()
	tr := newTrip(t, client.Options{Addrs: addrs})
	var gate sync.RWMutex
	held := connectTo(t, client.Options{Addrs: addrs, Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dialTCP(ctx, network, addr)
		return heldConn{conn, &gate}, err
	}})
	s := tr.step("hotel")
	s.Lease = time.Hour
	a, err := held.Begin(tr.ctx, s)
	must(t, err)
	tr.perform(a, tr.opaque.stay(1, 2))

	gate.Lock()
	release := sync.OnceFunc(gate.Unlock)
	defer release()
	ctx, giveUp := context.WithCancel(tr.ctx)
	result := make(chan error)
	go func() {
		_, err := a.Perform(ctx, tr.opaque.stay(3, 6))
		result <- err
	}()
	eventually(t, "the claim is granted", func() bool { return len(tr.open()) == 1 })
	giveUp()
	wantErr(t, <-result, context.Canceled)
	release()
	eventually(t, "the claim is declined", func() bool { return len(tr.open()) == 0 })
	equal(t, "calls", tr.opaque.called(), 1)
}

// The ledger has heard that the token is read, but the answer is lost and the attempt is fenced. The tool
// cannot be given the token, since for all that it knows the claim is void. So the check makes the call, once.
func TestAReadWhoseAnswerIsLostIsMadeGoodByTheCheck(t *testing.T) {
	t.Parallel()
	addrs := clustertest.Start(t, 1).Addrs()
	tr := newTrip(t, client.Options{Addrs: addrs})
	var charged atomic.Bool
	bank := client.Provider{Name: "bank", Check: checks.Idempotent{
		KeyLifetime: time.Hour,
		Repeat:      func(context.Context, *client.Claim) ([]byte, error) { charged.Store(true); return nil, nil },
	}.Check}
	must(t, tr.client.SetProvider(tr.ctx, bank))
	serve(t, tr.client, bank)
	charge := client.Effect{Intent: &client.Intent{Kind: "payment"}, Provider: bank.Name, Request: []byte("card"), Purpose: client.Charge, Currency: "usd"}
	charge.Call = func(_ context.Context, g *client.Grant) ([]byte, error) {
		granted := tr.open()[0]
		attempt := &v1.Attempt{Task: granted.Task, Step: granted.Step, Epoch: granted.Epoch}
		firstCopy := &v1.MarkRequest{Attempt: attempt, Token: granted.Token, Read: true}
		_, err := tr.client.Do(tr.ctx, &v1.Op{Request: &v1.Op_Mark{Mark: firstCopy}})
		must(t, err)
		retry := tr.begin(tr.step("pay"))
		_, err = g.ReadToken()
		wantErr(t, err, client.ErrSealed, client.ErrFenced)
		standing, failed := retry.Inherited(tr.ctx)
		must(t, failed)
		equal(t, "effects on record", len(standing), 1)
		equal(t, "charged", charged.Load(), true)
		return nil, err
	}
	_, err := tr.begin(tr.step("pay")).Perform(tr.ctx, charge)
	wantErr(t, err, client.ErrFenced)
}
