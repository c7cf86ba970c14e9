// Package localcluster runs real node processes on loopback.
//
//	DIR/layout.json   the nodes' number, racks and ports, for resuming
//	DIR/n0, n1...     their data
//	DIR/n0.log...     their output
//	DIR/certs         with Options.Secure
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/certs"
	"intentledger/internal/server/storage"
	"intentledger/internal/tools/apiclient"
)

const (
	startTimeout = time.Minute
	// askTimeout is how long WaitServing stays with a node before it looks again at which run.
	askTimeout = 3 * time.Second
)

// Options describe a cluster. When Dir already holds one, Nodes, Racks and BasePort must be
// zero or what they were.
type Options struct {
	Dir    string
	Binary string // The path of intentledger.

	Nodes      int // Default 3.
	Racks      int // Default 3. Node i is in rack i mod Racks.
	BasePort   int // Node i listens on BasePort + 2i and the next port. Default: free ports.
	Partitions int // Default: the node's.
	Replicas   int // Default 3, or 1 with fewer than 3 nodes.

	// Empty leaves the nodes without a cluster, as intentledger restore needs them.
	Empty bool
	// Secure makes the nodes demand TLS and keys. See Cluster.Credentials.
	Secure bool
	// CPUs, if set, gives the CPUs to pin a node to. It needs Linux.
	CPUs func(node int) []int
	// PeerAddr, if set, gives the address at which the others reach a node that listens for
	// them at real: that of a proxy. It is called once for each node.
	PeerAddr  func(node int, real string) string
	ExtraArgs []string // For every node.
	// Memory, if set, gives the bytes that each of so many nodes may take.
	Memory func(nodes int) int64
	// BeforeNodes, if set, runs once the ports are known to be free, before any node starts.
	BeforeNodes func() error
}

// A Cluster owns the processes that it started, and no others.
type Cluster struct {
	Nodes       []*Node
	Credentials apiclient.Credentials // With Options.Secure, the first operator key.

	ports []io.Closer
}

// Start starts a cluster, or resumes the one in o.Dir, and returns once every partition
// serves. ctx bounds only the start.
func Start(ctx context.Context, o Options) (_ *Cluster, err error) {
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return nil, err
	}
	l, err := loadLayout(o)
	if err != nil {
		return nil, err
	}
	c := &Cluster{}
	defer func() {
		if err != nil {
			c.Stop()
		}
	}()
	if l.BasePort, c.ports, err = ReservePorts(l.BasePort, 2*l.Nodes); err != nil {
		return nil, err
	}
	if err := l.save(o.Dir); err != nil {
		return nil, err
	}
	if o.Secure {
		if o.ExtraArgs, err = c.secure(filepath.Join(o.Dir, "certs"), o.ExtraArgs); err != nil {
			return nil, err
		}
	}
	if o.BeforeNodes != nil {
		if err := o.BeforeNodes(); err != nil {
			return nil, err
		}
	}
	c.Nodes = l.nodes(o)

	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for _, n := range c.Nodes {
		if err := n.Start(); err != nil {
			return nil, err
		}
		go n.reportExit(ctx, fail)
	}
	if err := c.form(ctx, o, l); err != nil {
		return nil, errors.Join(context.Cause(ctx), err)
	}
	return c, nil
}

// form creates the cluster, only ever once, and waits until every member sees it serve, or every seed of a new one.
func (c *Cluster) form(ctx context.Context, o Options, l layout) error {
	if o.Empty {
		return nil
	}
	if !l.Created {
		if o.Replicas == 0 && l.Nodes < 3 {
			o.Replicas = 1
		}
		err := c.ask(c.Nodes[0], func(client *apiclient.Client) error {
			if err := c.awaitJoiners(ctx, client); err != nil {
				return err
			}
			_, err := client.Init(ctx, &v1.InitRequest{Partitions: uint32(o.Partitions), Replicas: uint32(o.Replicas)})
			return err
		})
		if err != nil && connect.CodeOf(err) != connect.CodeAlreadyExists {
			return fmt.Errorf("create the cluster: %w", err)
		}
	}
	awaited := c.Nodes
	if !l.Created {
		awaited = awaited[:min(l.Nodes, mostSeeds)]
	}
	for _, n := range awaited {
		switch err := c.waitAt(ctx, n); {
		case errors.Is(err, apiclient.ErrRemoved):
			n.Removed = true
		case err != nil:
			return err
		}
	}
	l.Created = true
	return l.save(o.Dir)
}

// awaitJoiners waits for the nodes that are not seeds, which Init would not.
func (c *Cluster) awaitJoiners(ctx context.Context, client *apiclient.Client) error {
	for ; len(c.Nodes) > mostSeeds && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if status, _ := client.Admin.Status(ctx, &v1.StatusRequest{}); len(status.GetNodes()) == len(c.Nodes) {
			break
		}
	}
	return context.Cause(ctx)
}

func (c *Cluster) secure(dir string, args []string) ([]string, error) {
	authority, err := certs.OpenAuthority(dir)
	if err != nil {
		return nil, err
	}
	nodeDir, err := authority.IssueNode(loopback)
	if err != nil {
		return nil, err
	}
	key, err := os.ReadFile(filepath.Join(dir, certs.FirstKeyFile))
	c.Credentials = apiclient.Credentials{Key: strings.TrimSpace(string(key)), CAFile: filepath.Join(dir, certs.CAFile)}
	return slices.Concat(args, []string{"--certs", nodeDir}), err
}

// Addrs returns every node's address for clients.
func (c *Cluster) Addrs() []string {
	addrs := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		addrs[i] = n.Addr
	}
	return addrs
}

// WaitServing returns once every running member that is not paused says that every partition
// can serve.
func (c *Cluster) WaitServing(ctx context.Context) error {
	for {
		err := errors.New("no node is running")
		for _, n := range c.Nodes {
			if !n.awake() {
				continue
			}
			turn, cancel := context.WithTimeout(ctx, askTimeout)
			err = c.waitAt(turn, n)
			cancel()
			if errors.Is(err, apiclient.ErrRemoved) {
				err = nil
			}
			if err != nil {
				break
			}
		}
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (c *Cluster) waitAt(ctx context.Context, n *Node) error {
	return c.ask(n, func(client *apiclient.Client) error { return client.WaitServing(ctx) })
}

func (c *Cluster) ask(n *Node, do func(*apiclient.Client) error) error {
	client, err := apiclient.New(n.Addr, c.Credentials)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := do(client); err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	return nil
}

// Stop terminates the nodes and waits for them to end.
func (c *Cluster) Stop() {
	var stopping sync.WaitGroup
	for _, n := range c.Nodes {
		stopping.Go(func() {
			_ = n.Terminate() // However it ends, it has ended.
			// Nodes that start together vouch for one another, and witnesses would pile up.
			_ = storage.ForgetWitness(n.peerAddr)
		})
	}
	stopping.Wait()
	closeAll(c.ports)
}
