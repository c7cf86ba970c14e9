package upgrade

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
)

// patience bounds every wait. It is long, so that only a cluster that is stuck reaches it.
const patience = 90 * time.Second

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func until(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// A build is the program of one release.
type build struct {
	path, version string
	level         uint32
}

// A node is a member of the cluster, whichever build it runs.
type node struct {
	*localcluster.Node
	t     *testing.T
	api   *apiclient.Client
	build build
}

func newNode(t *testing.T, n *localcluster.Node, b build) *node {
	api, err := apiclient.New(n.Addr, apiclient.Credentials{})
	must(t, err)
	t.Cleanup(api.Close)
	return &node{Node: n, t: t, api: api, build: b}
}

// call sends a request again for as long as the node is unavailable.
func call[Request, Response any](n *node, method func(context.Context, Request) (Response, error), r Request) (response Response, err error) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), patience)
	defer cancel()
	until(n.t, fmt.Sprintf("%s answers %T", n.Name, r), func() bool {
		n.wantRunning()
		response, err = method(ctx, r)
		return connect.CodeOf(err) != connect.CodeUnavailable
	})
	return response, err
}

func (n *node) status() *v1.StatusResponse {
	n.t.Helper()
	status, err := call(n, n.api.Admin.Status, &v1.StatusRequest{})
	must(n.t, err)
	return status
}

func (n *node) start(b build) {
	n.t.Helper()
	n.build, n.Argv[0] = b, b.path
	must(n.t, n.Start())
}

// restart changes the node's program as an operator would: it waits until the node takes full part again.
func (n *node) restart(b build) {
	n.t.Helper()
	n.wantRunning()
	must(n.t, n.Terminate())
	n.start(b)
	n.awaitFullPart()
}

func (n *node) wantRunning() {
	n.t.Helper()
	if !n.Running() {
		n.t.Fatalf("%s has stopped unasked: %v", n.Name, n.Wait())
	}
}

func (n *node) kill() {
	n.t.Helper()
	n.wantRunning()
	must(n.t, n.Kill())
}

// awaitFullPart waits until no replica waits for anything and the node leads some partition.
func (n *node) awaitFullPart() {
	n.t.Helper()
	until(n.t, n.Name+" leads, and no replica waits", func() bool {
		status := n.status()
		leads, waits := false, false
		for _, p := range status.Partitions {
			leads = leads || nameOf(status, p.Leader) == n.Name
			waits = waits || slices.ContainsFunc(p.Replicas, func(r *v1.ReplicaStatus) bool { return r.WaitsFor != "" })
		}
		return status.Serving && leads && !waits
	})
	n.awaitWork()
}

// awaitWork waits until every partition serves and has applied more of the load.
func (n *node) awaitWork() {
	n.t.Helper()
	const entries = 30
	goals := map[uint32]uint64{}
	until(n.t, "every partition has done more work", func() bool {
		status := n.status()
		done := status.Serving
		for _, p := range status.Partitions {
			var applied uint64
			for _, r := range p.Replicas {
				applied = max(applied, r.AppliedIndex)
			}
			if goals[p.Partition] == 0 && p.Serving {
				goals[p.Partition] = applied + entries
			}
			done = done && applied >= goals[p.Partition]
		}
		return done
	})
}

func nameOf(status *v1.StatusResponse, member uint64) string {
	for _, n := range status.Nodes {
		if n.Member.Id == member {
			return n.Member.Name
		}
	}
	return ""
}

// wantVersions checks the cluster's level, and each node's version in the API and in `intentledger status`.
func wantVersions(t *testing.T, level uint32, nodes []*node) {
	t.Helper()
	for _, asked := range nodes {
		var status *v1.StatusResponse
		until(t, "every node answers "+asked.Name, func() bool {
			status = asked.status()
			return !slices.ContainsFunc(status.Nodes, func(n *v1.NodeStatus) bool { return !n.Up })
		})
		if status.Level != level {
			t.Fatalf("%s says that the cluster's level is %d, want %d", asked.Name, status.Level, level)
		}
		for _, n := range nodes {
			shown := status.Nodes[slices.IndexFunc(status.Nodes, func(s *v1.NodeStatus) bool { return s.Member.Name == n.Name })]
			if shown.Version != n.build.version || shown.Level != n.build.level {
				t.Errorf("%s shows %s at version %q and level %d, want %+v", asked.Name, n.Name, shown.Version, shown.Level, n.build)
			}
			line := regexp.MustCompile(`(?m)^` + n.Name + ` .* ` + regexp.QuoteMeta(n.build.version) + `\b`)
			until(t, fmt.Sprintf("intentledger status at %s has a line like %s", asked.Name, line), func() bool {
				command := exec.Command(asked.build.path, "status", "--addr", asked.Addr)
				command.Env = []string{}
				out, err := command.Output()
				return err == nil && line.Match(out)
			})
		}
	}
}
