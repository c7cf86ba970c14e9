package cluster

import (
	"bufio"
	"io"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// pausedRemove starts a remove, and stops its process once it has seen that the node still holds replicas.
func pausedRemove(t *testing.T, c *localcluster.Cluster, n, through *localcluster.Node) (resume func() (string, error)) {
	must(t, n.Terminate()) // With it and another down, its groups cannot move.
	var other *localcluster.Node
	v := look(t, through)
	for _, p := range v.Partitions {
		for _, m := range c.Nodes {
			if m != n && m != through && v.has(p, n) && v.has(p, m) && (!v.has(v.Directory, n) || !v.has(v.Directory, m)) {
				other = m
			}
		}
	}
	if other == nil {
		t.Fatalf("no node shares a partition with %s, and not the directory: %v", n.Name, v)
	}
	must(t, other.Terminate())
	cmd := exec.CommandContext(t.Context(), clustertest.Binary(t, "intentledger"), "remove", n.Name, "--addr", through.Addr, "--timeout", "60s")
	pipe, err := cmd.StdoutPipe()
	must(t, err)
	cmd.Stderr = cmd.Stdout
	must(t, cmd.Start())
	out := bufio.NewReader(pipe)
	if line, _ := out.ReadString('\n'); !strings.Contains(line, " holds ") || strings.Contains(line, " holds 0 ") {
		t.Fatalf("remove says %q", line)
	}
	must(t, cmd.Process.Signal(syscall.SIGSTOP))
	must(t, other.Start())
	must(t, n.Start())
	return func() (string, error) {
		must(t, cmd.Process.Signal(syscall.SIGCONT))
		rest, _ := io.ReadAll(out)
		return string(rest), cmd.Wait()
	}
}

// outsider returns a node that holds no replica of the directory, and another node.
func outsider(t *testing.T, c *localcluster.Cluster) (n, another *localcluster.Node) {
	v := look(t, c.Nodes[0])
	for _, m := range c.Nodes {
		if n == nil && !v.has(v.Directory, m) {
			n = m
		} else {
			another = m
		}
	}
	return n, another
}

func TestARemoveEndsWhenAnotherHasRemovedItsNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 5)
	n, through := outsider(t, c)
	resume := pausedRemove(t, c, n, through)
	must(t, c.WaitServing(t.Context()))
	remove(t, n, through)
	if out, err := resume(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

func TestARemoveEndsWhenTheNodeThatItAsksIsRemoved(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 5)
	n, through := outsider(t, c)
	resume := pausedRemove(t, c, n, through)
	must(t, c.WaitServing(t.Context()))
	remove(t, through, n)
	until(t, "the node knows that it is removed", func() bool { return look(t, through).GetCluster() == "" })
	if out, err := resume(); err == nil || !strings.Contains(out, "has been removed") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestStatusAtARemovedNodeDoesNotAdviseInit(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 4)
	n := c.Nodes[0]
	remove(t, n, c.Nodes[1])
	until(t, "the node knows that it is removed", func() bool { return look(t, n).GetCluster() == "" })
	out, err := exec.CommandContext(t.Context(), clustertest.Binary(t, "intentledger"), "status", "--addr", n.Addr).CombinedOutput()
	if says := string(out); err == nil || !strings.Contains(says, "ask another") || strings.Contains(says, "init") || strings.Contains(says, "No cluster yet") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestALocalClusterResumesAfterARemoval(t *testing.T) {
	t.Parallel()
	o := localcluster.Options{Dir: t.TempDir(), Binary: clustertest.Binary(t, "intentledger"), Nodes: 4}
	c, err := localcluster.Start(t.Context(), o)
	must(t, err)
	remove(t, c.Nodes[0], c.Nodes[1])
	c.Stop()
	c, err = localcluster.Start(t.Context(), o)
	must(t, err)
	c.Stop()
}

func TestClaimsNamesNoOtherNamespaceWhileTheDirectoryIsDown(t *testing.T) {
	t.Parallel()
	o := localcluster.Options{Dir: t.TempDir(), Binary: clustertest.Binary(t, "intentledger"), Nodes: 6, Partitions: 6, Secure: true}
	c, err := localcluster.Start(t.Context(), o)
	must(t, err)
	defer c.Stop()
	api, err := apiclient.New(c.Nodes[0].Addr, c.Credentials)
	must(t, err)
	defer api.Close()
	key, err := api.Admin.CreateKey(t.Context(), &v1.CreateKeyRequest{Name: "desk", Namespace: "travel", Role: v1.Role_ROLE_OPERATOR})
	must(t, err)
	status, err := api.Admin.Status(t.Context(), &v1.StatusRequest{})
	must(t, err)
	var keepers []*localcluster.Node
	var through *localcluster.Node
	for _, n := range c.Nodes {
		if (view{status}).has(status.Directory, n) {
			keepers = append(keepers, n)
		} else {
			through = n
		}
	}
	claims := func(key string) string {
		out, _ := exec.CommandContext(t.Context(), o.Binary, "claims", "--addr", through.Addr, "--ca", c.Credentials.CAFile, "--key", key).CombinedOutput()
		return string(out)
	}
	until(t, "the node knows the key", func() bool { return strings.Contains(claims(key.Secret), "Listed 0") })
	for _, n := range keepers {
		must(t, n.Terminate())
	}
	if out := claims(key.Secret); !strings.Contains(out, "Listed 0") || strings.Contains(out, "default") {
		t.Errorf("an operator of travel is told: %s", out)
	}
	if out := claims(c.Credentials.Key); !strings.Contains(out, "of the namespace default") {
		t.Errorf("an operator of * is told: %s", out)
	}
}
