package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

func TestFailedDialsWakeNoCaller(t *testing.T) {
	t.Parallel()
	refuse := func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("refused") }
	c, err := client.New(client.Options{Addrs: []string{"127.0.0.1:1"}, Dial: refuse})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	first, woken := client.Dials(c)
	eventually(t, "several dials have failed", func() bool { dials, _ := client.Dials(c); return dials > first+3 })
	select {
	case <-woken:
		t.Error("the callers that wait for a node were woken")
	default:
	}
}

// The turnstile is the whole process's, so this is not parallel.
func TestABusyProcessFinishesItsAttemptsBeforeItBeginsMore(t *testing.T) {
	const lease = 2 * time.Second
	var begins atomic.Int64
	nodes := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
		if op.GetBegin() != nil {
			begins.Add(1)
		}
		if attempts := op.GetRenew().GetAttempts(); attempts != nil {
			return renewed(&v1.RenewResponse{Unreached: attempts})
		}
		return granting(op)
	}, "r0")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes)})
	working, err := c.Begin(t.Context(), client.Step{Task: "old", Name: "s", Lease: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	free, begun := client.JamTurnstile(), make(chan error)
	go func() {
		_, err := c.Begin(t.Context(), client.Step{Task: "new", Name: "s", Lease: lease})
		begun <- err
	}()
	time.Sleep(lease * 3 / 4)
	if err := working.Finish(t.Context(), nil); err != nil || begins.Load() != 1 {
		t.Errorf("Finish: %v, after %d begins", err, begins.Load())
	}
	free()
	// A grant that counted as late would wait 5 s for a renewal.
	if freed, err := time.Now(), <-begun; err != nil || time.Since(freed) > 4*time.Second {
		t.Errorf("Begin: %v, %v after it could be sent", err, time.Since(freed))
	}
}

// The turnstile is the whole process's, so this is not parallel.
func TestABeginWhoseAnswerWasLostDoesNotWaitBehindItsProcessesBacklog(t *testing.T) {
	var copies atomic.Int64
	landed, lose := make(chan struct{}), make(chan struct{})
	nodes := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
		if op.GetBegin() != nil && copies.Add(1) == 1 {
			close(landed)
			<-lose
			return failure(connect.CodeUnavailable, nil)
		}
		return granting(op)
	}, "r0")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes)})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	defer client.FillBacklog()()
	go func() {
		<-landed
		free := client.JamTurnstile()
		close(lose)
		time.AfterFunc(500*time.Millisecond, free) // By then a fresh job has stepped aside.
	}()
	if _, err := c.Do(ctx, &v1.Op{Request: &v1.Op_Begin{Begin: &v1.BeginRequest{Task: "t", Step: "s"}}}); err != nil {
		t.Error(err)
	}
}
