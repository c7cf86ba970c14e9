package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/rigs/wayfarer/nodes"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
)

const (
	// provider is the one that every claim names. Nobody serves it unless a case does.
	provider = "hotel"
	// loadClients share a case's load, so that the limits on one stream do not protect the node.
	loadClients = 8
)

// A rig is one case's cluster, and the clients that load it.
type rig struct {
	*options
	name         string
	cluster      *localcluster.Cluster
	admin        *apiclient.Client
	key          string // The load's. Empty without tenants, as is the next.
	bystanderKey string
	clients      []*client.Client
	pprofAddrs   []string
	earlierPeak  float64 // Of node processes that a case has ended.
}

func startRig(ctx context.Context, o *options, c benchCase) (_ *rig, err error) {
	r := &rig{options: o, name: c.name}
	local := localcluster.Options{Dir: filepath.Join(o.dir, c.name), Binary: o.binary, Secure: c.tenants, BasePort: o.basePort}
	if o.pin {
		local.CPUs = func(i int) []int { return o.nodeCPUs[i] }
	}
	if local.ExtraArgs, err = memoryArgs(ctx, o.binary, c.memoryMiB); err != nil {
		return nil, err
	}
	local.ExtraArgs = append(local.ExtraArgs, o.nodeArgs...)
	if r.cluster, err = localcluster.Start(ctx, local); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	if err := r.connect(ctx, c); err != nil {
		r.stop()
		return nil, err
	}
	return r, nil
}

// memoryArgs gives none to a build from before --memory, so that it can still be compared.
func memoryArgs(ctx context.Context, binary string, mib int) ([]string, error) {
	help, err := exec.CommandContext(ctx, binary, "node", "--help").CombinedOutput()
	if err != nil || mib == 0 || !strings.Contains(string(help), "--memory") {
		return nil, err
	}
	return []string{"--memory", fmt.Sprint(mib, "MiB")}, nil
}

func (r *rig) connect(ctx context.Context, c benchCase) (err error) {
	if r.profiles != "" {
		if err := r.enableProfiles(ctx); err != nil {
			return err
		}
	}
	if r.admin, err = apiclient.New(r.cluster.Nodes[0].Addr, r.cluster.Credentials); err != nil {
		return err
	}
	if c.tenants {
		if r.key, err = r.createKey(ctx, "noisy"); err != nil {
			return err
		}
		if r.bystanderKey, err = r.createKey(ctx, "quiet"); err != nil {
			return err
		}
	}
	for range loadClients {
		ledger, err := client.New(r.clientOptions())
		if err != nil {
			return err
		}
		r.clients = append(r.clients, ledger)
	}
	return r.clients[0].SetProvider(ctx, client.Provider{Name: provider})
}

func (r *rig) createKey(ctx context.Context, namespace string) (string, error) {
	created, err := r.admin.Admin.CreateKey(ctx, &v1.CreateKeyRequest{Name: namespace, Namespace: namespace, Role: v1.Role_ROLE_OPERATOR})
	return created.GetSecret(), err
}

func (r *rig) clientOptions() client.Options {
	return client.Options{Addrs: r.cluster.Addrs(), Key: r.key, CAFile: r.cluster.Credentials.CAFile, Log: slog.New(slog.DiscardHandler)}
}

// client returns the client of the i-th caller.
func (r *rig) client(i int) *client.Client { return r.clients[i%loadClients] }

func (r *rig) stop() {
	for _, ledger := range r.clients {
		ledger.Close()
	}
	for _, n := range r.cluster.Nodes {
		_ = n.Kill() // Stop tries again.
	}
	r.cluster.Stop()
	if err := errors.Join(r.keepLogs(), os.RemoveAll(filepath.Join(r.dir, r.name))); err != nil {
		fmt.Fprintln(os.Stderr, "stalls:", err)
	}
}

// peakMiB is the most memory that any node has held, the preparation included.
func (r *rig) peakMiB() float64 {
	for _, n := range r.cluster.Nodes {
		r.earlierPeak = max(r.earlierPeak, nodes.UsageOf(n.Pid()).PeakRSS)
	}
	return r.earlierPeak
}

// checkRunning is why a case that ends a node must start it again.
func (r *rig) checkRunning() error {
	for _, n := range r.cluster.Nodes {
		if !n.Running() {
			return fmt.Errorf("%s died: %w", n.Name, n.Wait())
		}
	}
	return nil
}

func (r *rig) kill(n *localcluster.Node) error {
	r.peakMiB()
	return n.Kill()
}

// restartAll empties the nodes' caches, and applies changes to their Argv.
func (r *rig) restartAll(ctx context.Context) error {
	r.peakMiB()
	for _, n := range r.cluster.Nodes {
		if err := errors.Join(n.Terminate(), n.Start()); err != nil {
			return err
		}
	}
	return until(ctx, func() (bool, error) {
		turn, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		serving := r.cluster.WaitServing(turn) == nil
		return serving, r.checkRunning()
	})
}

// elections is the sum of the Raft groups' terms, which rises with every change of leader.
func (r *rig) elections(ctx context.Context) (sum uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	var status *v1.StatusResponse
	err = until(ctx, func() (bool, error) {
		status, _ = r.admin.Admin.Status(ctx, &v1.StatusRequest{}) // A stalled node is asked again.
		return status.GetServing(), nil
	})
	if err != nil {
		return 0, errors.New("the cluster does not serve")
	}
	for _, p := range append(status.Partitions, status.Directory) {
		var term uint64
		for _, replica := range p.GetReplicas() {
			term = max(term, replica.Term)
		}
		sum += term
	}
	return sum, nil
}

// awaitSteadyLeaders keeps the hand-overs that follow a start from being counted against a case.
func (r *rig) awaitSteadyLeaders(ctx context.Context) error {
	return until(ctx, func() (bool, error) {
		routes, err := r.admin.Stream.GetRoutes(ctx, &v1.GetRoutesRequest{})
		misplaced := slices.ContainsFunc(routes.GetRoutes(), func(route *v1.Route) bool { return route.Leader != route.Replicas[0] })
		return err == nil && !misplaced, nil
	})
}

func (r *rig) tripLeader(ctx context.Context) (leader *localcluster.Node, err error) {
	err = until(ctx, func() (bool, error) {
		routes, err := r.admin.Stream.GetRoutes(ctx, &v1.GetRoutesRequest{})
		if err != nil {
			return false, err
		}
		id := routes.Routes[v1.FindRoute(routes.Routes, trip)].Leader
		for _, member := range routes.Members {
			for _, n := range r.cluster.Nodes {
				if member.Id == id && member.Name == n.Name {
					leader = n
				}
			}
		}
		return leader != nil, nil
	})
	return leader, err
}
