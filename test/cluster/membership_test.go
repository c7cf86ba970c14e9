package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// view is a node's answer to Status, or empty if it gave none.
type view struct{ *v1.StatusResponse }

func look(t *testing.T, n *localcluster.Node) view {
	api, err := apiclient.New(n.Addr, apiclient.Credentials{})
	must(t, err)
	defer api.Close()
	status, _ := api.Admin.Status(t.Context(), &v1.StatusRequest{})
	return view{status}
}

// whole is true if nothing moves and every replica takes full part.
func (v view) whole() bool {
	return v.GetServing() && !slices.ContainsFunc(append(v.Partitions, v.Directory), func(p *v1.PartitionStatus) bool {
		return len(p.MovingTo) > 0 || len(p.Replicas) != 3 || slices.ContainsFunc(p.Replicas, func(r *v1.ReplicaStatus) bool {
			return r.WaitsFor != "" || r.Role != "leader" && r.Role != "follower"
		})
	})
}

// count gives the number of partitions that a node holds, and that it leads.
func (v view) count(n *localcluster.Node) (holds, leads int) {
	for _, p := range v.GetPartitions() {
		if v.has(p, n) {
			holds++
		}
		if p.Leader != 0 && p.Leader == v.id(n) {
			leads++
		}
	}
	return holds, leads
}

func (v view) has(p *v1.PartitionStatus, n *localcluster.Node) bool {
	return slices.ContainsFunc(p.Replicas, func(r *v1.ReplicaStatus) bool { return r.Node == v.id(n) })
}

func (v view) id(n *localcluster.Node) uint64 {
	for _, node := range v.GetNodes() {
		if node.Member.Name == n.Name {
			return node.Member.Id
		}
	}
	return 0
}

func remove(t *testing.T, n, through *localcluster.Node) {
	out, err := exec.CommandContext(t.Context(), clustertest.Binary(t, "intentledger"),
		"remove", n.Name, "--addr", through.Addr, "--timeout", "90s").CombinedOutput()
	if err != nil {
		t.Errorf("remove %s: %v\n%s", n.Name, err, out)
	}
}

func TestGrowingToTwelveNodesAndBackFailsNoCall(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	l := startLoad(t, c.Addrs())
	for i := range 9 {
		_, err := c.Grow(fmt.Sprint("r", i%3))
		must(t, err)
	}
	until(t, "every node holds its share", func() bool {
		v := look(t, c.Nodes[0])
		return v.whole() && !slices.ContainsFunc(c.Nodes, func(n *localcluster.Node) bool {
			holds, leads := v.count(n)
			return holds != 3 || leads != 1
		})
	})
	l.awaitProgress()
	// The client was given only the first three addresses, and those nodes go too.
	var removing sync.WaitGroup
	for _, n := range c.Nodes[:9] {
		removing.Go(func() { remove(t, n, c.Nodes[11]) })
	}
	removing.Wait()
	for _, n := range c.Nodes[:9] {
		must(t, n.Terminate())
	}
	if v := look(t, c.Nodes[11]); len(v.GetNodes()) != 3 {
		t.Errorf("the members are %v", v.GetNodes())
	}
	l.awaitProgress()
	l.audit()
}

func TestARollingRestartFailsNoCallAndMovesNoData(t *testing.T) {
	t.Parallel()
	// Five nodes make racks of unequal size, and six of equal.
	for _, nodes := range []int{5, 6} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) { restartInTurn(t, clustertest.Start(t, nodes)) })
	}
}

func restartInTurn(t *testing.T, c *localcluster.Cluster) {
	l := startLoad(t, c.Addrs())
	var before view
	// With unequal racks, a new cluster makes a few moves of its own accord.
	until(t, "the nodes of each rack hold equal shares", func() bool {
		before = look(t, c.Nodes[0])
		return before.whole() && !slices.ContainsFunc(c.Nodes, func(a *localcluster.Node) bool {
			return slices.ContainsFunc(c.Nodes, func(b *localcluster.Node) bool {
				more, _ := before.count(a)
				fewer, _ := before.count(b)
				return a.Rack == b.Rack && more > fewer+1
			})
		})
	})
	for _, n := range c.Nodes {
		must(t, n.Terminate())
		l.awaitProgress()
		must(t, n.Start())
		until(t, "the node takes part again", func() bool { return look(t, n).whole() })
	}
	l.audit()
	after := look(t, c.Nodes[0])
	for i, p := range before.Partitions {
		for _, n := range c.Nodes {
			if before.has(p, n) != after.has(after.Partitions[i], n) {
				t.Errorf("partition %d moved to or from %s", p.Partition, n.Name)
			}
		}
	}
}

func TestALostNodeIsReplacedAndDoesNoHarmWhenItReturns(t *testing.T) {
	t.Parallel()
	c := clustertest.StartWith(t, localcluster.Options{Nodes: 4, Racks: 4, ExtraArgs: []string{"--repair-after", "2s"}})
	l, lost, other := startLoad(t, c.Addrs()), c.Nodes[0], c.Nodes[1]
	l.awaitProgress()
	must(t, lost.Kill())
	until(t, "its replicas are rebuilt", func() bool { return look(t, other).whole() })
	remove(t, lost, other)
	must(t, lost.Start()) // on the disk that still says that it is a member
	until(t, "it knows that it was removed", func() bool {
		return strings.Contains(fmt.Sprint(look(t, lost).GetWarnings()), "has been removed")
	})
	wantUnavailable(t, lost.Addr, "ListEffects", `{"task": "trip-0-0"}`)
	l.awaitProgress()

	must(t, lost.Terminate())
	former := lost.Data + "-former"
	must(t, os.Rename(lost.Data, former))
	must(t, lost.Start())
	takesPart := func() bool {
		v := look(t, other)
		holds, _ := v.count(lost)
		return holds > 0 && v.whole()
	}
	until(t, "it has joined anew", takesPart)

	must(t, lost.Kill())
	must(t, errors.Join(os.RemoveAll(lost.Data), os.Rename(former, lost.Data), lost.Start()))
	until(t, "it is rebuilt from its former self's disk", func() bool { return takesPart() && look(t, lost).whole() })
	l.awaitProgress()
	l.audit()
}

func TestWorkAndFailoverGoOnWithoutTheDirectory(t *testing.T) {
	t.Parallel()
	c := clustertest.StartWith(t, localcluster.Options{Nodes: 7, Racks: 7, Partitions: 7})
	v := look(t, c.Nodes[0])
	keepers := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *localcluster.Node) bool { return !v.has(v.Directory, n) })[:2]
	// Work stays on the partitions that have no replica on those two.
	spared := func(name string) *v1.PartitionStatus {
		if p := v.Partitions[v1.FindRoute(routes(t, c.Nodes[6]), name)]; !v.has(p, keepers[0]) && !v.has(p, keepers[1]) {
			return p
		}
		return nil
	}
	name := "name"
	for spared(name) == nil {
		name += "x"
	}
	ledger, err := client.New(client.Options{Addrs: c.Addrs()})
	must(t, err)
	defer ledger.Close()
	// The task and the provider have one name, so its chores are handed out by the same partition.
	hotel := client.Provider{Name: name, Check: func(context.Context, *client.Claim) (client.Finding, error) {
		return client.Finding{Outcome: client.Exists, Receipt: []byte("found")}, nil
	}}
	must(t, ledger.SetProvider(t.Context(), hotel))
	book := func(step string) {
		_, err := ledger.Run(t.Context(), client.Step{Task: name, Name: step}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
			_, err := a.Perform(ctx, client.Effect{
				Intent: &client.Intent{Kind: step}, Provider: name, Request: []byte("room"),
				Call: func(context.Context, *client.Grant) ([]byte, error) { return nil, errors.New("timed out") },
			})
			return nil, err
		})
		must(t, err)
	}
	go func() { _ = ledger.Serve(t.Context(), hotel) }()
	book("before")
	leader := c.Nodes[slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return v.id(n) == spared(name).Leader })]
	for _, n := range append(keepers, leader) {
		must(t, n.Kill())
	}
	book("after")
	effects, err := ledger.Effects(t.Context(), name, 0)
	if must(t, err); len(effects) != 2 || string(effects[1].Claim.Receipt) != "found" {
		t.Errorf("the effects are %v", effects)
	}
}

func routes(t *testing.T, n *localcluster.Node) []*v1.Route {
	api, err := apiclient.New(n.Addr, apiclient.Credentials{})
	must(t, err)
	defer api.Close()
	response, err := api.Stream.GetRoutes(t.Context(), &v1.GetRoutesRequest{})
	must(t, err)
	return response.Routes
}
