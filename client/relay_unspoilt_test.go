package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/client"
)

// A relay keeps nothing that one node, one worker or an old cluster can spoil for the others.

// post makes a unary call as a program with no SDK does. The status is 0 if it has no answer in time.
func (r *testRelay) post(t *testing.T, procedure, body string, within time.Duration) (status int, answer string) {
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+r.addr+procedure, strings.NewReader(body))
	req.Header.Set("Content-Type", "application/json")
	res, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer res.Body.Close()
	data, _ := io.ReadAll(res.Body)
	return res.StatusCode, string(data)
}

func TestARelaysUnaryCallsLeaveANodeThatFails(t *testing.T) {
	for _, fault := range []string{"cut off", "silent"} {
		t.Run(fault, func(t *testing.T) {
			var last, cutOff atomic.Int32
			cutOff.Store(-1)
			nodes := fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
				if last.Store(int32(node)); cutOff.Load() == int32(node) {
					return failure(connect.CodeUnavailable, nil)
				}
				return whoAmI(node, ctx, op)
			}, "a", "b", "c")
			r := startRelay(t, nodes)
			answers := func() bool {
				status, _ := r.post(t, ledgerv1connect.LedgerGetTaskProcedure, "{}", time.Second)
				return status == http.StatusOK
			}
			eventually(t, "the relay calls the first route's leader", func() bool { return answers() && int(last.Load()) == v1.FindRoute(nodes[0].routes.Load().Routes, "") })
			if fault == "silent" {
				nodes[last.Load()].silent.Store(true)
			} else {
				cutOff.Store(last.Load())
			}
			eventually(t, "another node answers", answers)
		})
	}
}

func TestAUnaryCallThroughARelayMayWaitLongAtItsNode(t *testing.T) {
	nodes := fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		time.Sleep(time.Second)
		return whoAmI(node, ctx, op)
	}, "a")
	nodes[0].noHeartbeat.Store(true)
	r := new(testRelay)
	r.start(t, client.Options{Addrs: addrsOf(nodes), Silence: 800 * time.Millisecond})
	eventually(t, "it is answered", func() bool {
		status, _ := r.post(t, ledgerv1connect.LedgerGetTaskProcedure, "{}", time.Minute)
		return status == http.StatusOK
	})
}

// becomeAnother has a node answer as one of a new cluster.
func (n *fakeNode) becomeAnother(edit func(*v1.GetRoutesResponse)) {
	routes := n.routes.Load().CloneVT()
	edit(routes)
	n.routes.Store(routes)
	n.sick.Store(true) // Its streams end, as at a restart.
}

func serves(t *testing.T, c *client.Client) bool {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := c.GetTask(ctx, "trip")
	return err == nil
}

func TestARelayServesNewWorkersOfARestoredCluster(t *testing.T) {
	nodes := fakeCluster(t, whoAmI, "a")
	r := startRelay(t, nodes)
	old := r.worker(t)
	servedAt(t, old, "trip")
	nodes[0].becomeAnother(func(routes *v1.GetRoutesResponse) { routes.Cluster, routes.RestoredFrom = "restored", routes.Cluster })
	eventually(t, "the old worker is turned away, as it would be by a node", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := old.GetTask(ctx, "trip")
		return errors.Is(err, client.ErrDenied)
	})
	nodes[0].sick.Store(false)
	eventually(t, "a new worker is served", func() bool { return serves(t, r.worker(t)) })
}

func TestAWorkersWrongGenerationStopsNoOther(t *testing.T) {
	nodes := fakeCluster(t, whoAmI, "a")
	nodes[0].countsRecoveries.Store(true)
	r := startRelay(t, nodes)
	servedAt(t, r.worker(t), "trip")
	asked := fmt.Sprintf(`{"knownCluster": %q, "generation": 5}`, nodes[0].routes.Load().Cluster)
	if status, answer := r.post(t, ledgerv1connect.StreamGetRoutesProcedure, asked, time.Minute); status != http.StatusServiceUnavailable {
		t.Errorf("it is answered %s", answer)
	}
	if servedAt(t, r.worker(t), "trip"); nodes[0].generation.Load() != 0 {
		t.Error("the relay goes by that generation")
	}
}

func TestARelayFollowsASwitchForEveryKey(t *testing.T) {
	first, standby := fakeCluster(t, whoAmI, "a"), fakeCluster(t, whoAmI, "a")
	standby[0].routes.Load().Predecessors = []string{first[0].routes.Load().Cluster}
	r := startRelay(t, first)
	c := r.worker(t)
	servedAt(t, c, "trip")
	first[0].becomeAnother(func(routes *v1.GetRoutesResponse) { routes.MovedTo = &v1.Successor{Addrs: addrsOf(standby)} })
	eventually(t, "the worker has followed", func() bool { return serves(t, c) })
	first[0].silent.Store(true)

	other, err := client.New(client.Options{Addrs: []string{r.addr}, Key: "another"})
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	eventually(t, "a worker with another key is served", func() bool { return serves(t, other) })
}

// That its own cluster is silent is no sign that the one at its old address has the ledger.
func TestARelayThatFollowedASwitchGoesToNoStrangerAtItsOldAddress(t *testing.T) {
	first, standby := fakeCluster(t, whoAmI, "a"), fakeCluster(t, whoAmI, "a")
	standby[0].routes.Load().Predecessors = []string{first[0].routes.Load().Cluster}
	r := startRelay(t, first)
	c := r.worker(t)
	servedAt(t, c, "trip")
	first[0].becomeAnother(func(routes *v1.GetRoutesResponse) { routes.MovedTo = &v1.Successor{Addrs: addrsOf(standby)} })
	eventually(t, "the worker has followed", func() bool { return serves(t, c) })

	standby[0].silent.Store(true)
	first[0].becomeAnother(func(routes *v1.GetRoutesResponse) { routes.Cluster, routes.MovedTo = "stranger", nil })
	first[0].sick.Store(false)
	for range 5 {
		if serves(t, r.worker(t)) {
			t.Fatal("the stranger has served a worker")
		}
	}
}

func TestARelayLeavesItsClusterOnlyForARestoreOfIt(t *testing.T) {
	nodes := fakeCluster(t, whoAmI, "a")
	r := startRelay(t, nodes)
	old := r.worker(t)
	servedAt(t, old, "trip")
	nodes[0].becomeAnother(func(routes *v1.GetRoutesResponse) { routes.Cluster = "stranger" })
	eventually(t, "the old worker is turned away", func() bool {
		_, err := old.GetTask(within(t, time.Second), "trip")
		return errors.Is(err, client.ErrDenied)
	})
	nodes[0].sick.Store(false)
	if serves(t, r.worker(t)) {
		t.Error("the stranger has served a worker")
	}
}

func TestARelayThatFollowedASwitchFindsARestoreAtItsOwnAddress(t *testing.T) {
	first, standby := fakeCluster(t, whoAmI, "a"), fakeCluster(t, whoAmI, "a")
	standby[0].routes.Load().Predecessors = []string{first[0].routes.Load().Cluster}
	r := startRelay(t, first)
	c := r.worker(t)
	servedAt(t, c, "trip")
	first[0].becomeAnother(func(routes *v1.GetRoutesResponse) { routes.MovedTo = &v1.Successor{Addrs: addrsOf(standby)} })
	eventually(t, "the worker has followed", func() bool { return serves(t, c) })

	standby[0].silent.Store(true)
	first[0].becomeAnother(func(routes *v1.GetRoutesResponse) {
		routes.Cluster, routes.RestoredFrom, routes.MovedTo = "restored", standby[0].routes.Load().Cluster, nil
	})
	first[0].sick.Store(false)
	eventually(t, "a new worker is served", func() bool { return serves(t, r.worker(t)) })
}
