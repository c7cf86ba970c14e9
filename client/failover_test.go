package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// TestFailover has agents book, and others only hold leases, while nodes fail. No agent may
// see any error, and the hotel's records must match the ledger's. It is not parallel, since
// it needs the shortest supported lease to hold.
func TestFailover(t *testing.T) {
	cluster := clustertest.Start(t, 3)
	for _, f := range []struct {
		name       string
		transport  client.Transport
		node       int
		fail, mend func(*localcluster.Node) error
	}{
		{"killed", client.Stream, 0, (*localcluster.Node).Kill, (*localcluster.Node).Start},
		{"silent", client.Stream, 1, (*localcluster.Node).Pause, (*localcluster.Node).Resume},
		{"silent, unary", client.UnaryProto, 2, (*localcluster.Node).Pause, (*localcluster.Node).Resume},
	} {
		t.Run(f.name, func(t *testing.T) {
			tr := newTrip(t, client.Options{Addrs: cluster.Addrs()[f.node:][:1], Transport: f.transport})
			var holders []*client.Attempt
			for i := range 60 {
				holders = append(holders, tr.begin(client.Step{Task: fmt.Sprint(tr.task, i), Name: "think", Lease: shortLease}))
			}
			load := startBooking(tr, 8)
			load.awaitProgress()
			must(t, f.fail(cluster.Nodes[f.node]))
			load.awaitProgress()
			time.Sleep(2 * shortLease)
			must(t, f.mend(cluster.Nodes[f.node]))
			must(t, cluster.WaitServing(tr.ctx))
			load.awaitProgress()
			load.stopAndAudit()
			for _, a := range holders {
				must(t, a.Finish(tr.ctx, nil))
			}
		})
	}
}

func TestAnOutageOnlyDelays(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3)
	tr := newTrip(t, client.Options{Addrs: cluster.Addrs()})
	a := tr.begin(tr.step("hotel"))
	must(t, cluster.Nodes[0].Kill())
	must(t, cluster.Nodes[1].Kill())
	_, err := a.Perform(within(t, 500*time.Millisecond), tr.a.stay(3, 6))
	wantErr(t, err, context.DeadlineExceeded)
	equal(t, "calls without a majority", tr.a.called(), 0)

	must(t, cluster.Nodes[2].Kill())
	_, err = tr.client.GetTask(within(t, 500*time.Millisecond), tr.task)
	wantErr(t, err, client.ErrUnavailable)
	for _, n := range cluster.Nodes {
		must(t, n.Start())
	}
	tr.perform(a, tr.a.stay(3, 6))
	must(t, a.Finish(tr.ctx, nil))
	equal(t, "rooms", tr.a.rooms(), 1)
}

// booking is agents that run one-effect steps, each in a new task, until they are stopped.
type booking struct {
	*trip
	done   []atomic.Int64 // Steps, by agent.
	stop   atomic.Bool
	agents sync.WaitGroup
}

func startBooking(tr *trip, agents int) *booking {
	b := &booking{trip: tr, done: make([]atomic.Int64, agents)}
	tr.Cleanup(func() { b.stop.Store(true); b.agents.Wait() })
	for i := range agents {
		b.agents.Go(func() {
			for !b.stop.Load() {
				step := client.Step{Task: b.taskOf(i, b.done[i].Load()), Name: "hotel", Lease: shortLease}
				if _, err := tr.client.Run(tr.ctx, step, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
					_, err := a.Perform(ctx, tr.a.stay(3, 6))
					return nil, err
				}); err != nil {
					tr.Errorf("%s: %v", step.Task, err)
				}
				b.done[i].Add(1)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	return b
}

func (b *booking) taskOf(agent int, n int64) string { return fmt.Sprint(b.task, "/", agent, "/", n) }

// awaitProgress returns once every agent has done enough steps to have met every node.
func (b *booking) awaitProgress() {
	var from []int64
	for i := range b.done {
		from = append(from, b.done[i].Load())
	}
	for i := range b.done {
		eventually(b, "an agent gets on", func() bool { return b.done[i].Load() >= from[i]+10 })
	}
}

func (b *booking) stopAndAudit() {
	b.stop.Store(true)
	b.agents.Wait()
	steps := 0
	for i := range b.done {
		for n := range b.done[i].Load() {
			effects, err := b.client.Effects(b.ctx, b.taskOf(i, n), 0)
			must(b, err)
			if len(effects) != 1 || !b.a.standing[effects[0].Claim.Token] {
				b.Fatalf("%s has effects %v, want one that stands at the hotel", b.taskOf(i, n), effects)
			}
			steps++
		}
	}
	equal(b, "calls", b.a.called(), steps)
}
