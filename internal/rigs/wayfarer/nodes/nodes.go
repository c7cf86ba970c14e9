// Package nodes runs a workload's own cluster, and does to it what the workload's events say.
package nodes

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"intentledger/client"
	"intentledger/internal/tools/localcluster"
)

// Options describe the cluster.
type Options struct {
	Dir, Binary                        string
	Nodes, Racks, BasePort, Partitions int
	CPUs                               [][]int // by node; nil to leave them unpinned
	TLS                                bool
	Proxied                            bool     // needed for CutOff
	Args                               []string // for every node; {i} stands for its index
}

// Cluster is safe for concurrent use.
type Cluster struct {
	local   *localcluster.Cluster
	nodes   []*node
	network *network
	died    func(error)
	loans   loans
}

type node struct {
	*localcluster.Node
	cpus    []int // nil unless it has cores of its own
	mu      sync.Mutex
	process *process // nil while it is meant to be down
	cpu     float64  // seconds used by its earlier processes
}

// process is one life of a node.
type process struct {
	ended  atomic.Bool
	pauses int
	cpu    float64 // as last read
}

// Start returns once every partition serves. died is told of each node that ends unasked.
func Start(ctx context.Context, o Options, died func(error)) (_ *Cluster, err error) {
	c := &Cluster{died: died, loans: loans{lent: map[*process][]int{}}}
	local := localcluster.Options{
		Dir: o.Dir, Binary: o.Binary, Nodes: o.Nodes, Racks: o.Racks, BasePort: o.BasePort, Partitions: o.Partitions, Secure: o.TLS,
	}
	if o.CPUs != nil {
		local.CPUs = func(i int) []int { return o.CPUs[i] }
	}
	if o.Proxied {
		if c.network, err = newNetwork(o.Nodes); err != nil {
			return nil, err
		}
		local.PeerAddr = c.network.front
	}
	// A local cluster starts its nodes alike, so arguments that differ take a restart.
	differ := slices.ContainsFunc(o.Args, func(arg string) bool { return strings.Contains(arg, "{i}") })
	if !differ {
		local.ExtraArgs = o.Args
	}
	defer func() {
		if err != nil {
			c.Stop()
		}
	}()
	if c.local, err = localcluster.Start(ctx, local); err != nil {
		return nil, err
	}
	for i, n := range c.local.Nodes {
		c.nodes = append(c.nodes, &node{Node: n})
		if o.CPUs != nil && !shared(o.CPUs) {
			c.nodes[i].cpus = o.CPUs[i]
		}
		c.watch(c.nodes[i])
	}
	if differ {
		err = c.addArgs(ctx, o.Args)
	}
	return c, err
}

func (c *Cluster) addArgs(ctx context.Context, args []string) error {
	for i, n := range c.nodes {
		for _, arg := range args {
			n.Argv = append(n.Argv, strings.ReplaceAll(arg, "{i}", strconv.Itoa(i)))
		}
	}
	if err := c.Restart(c.all()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	return c.WaitWhole(ctx)
}

// watch takes note of a process that has just started. It needs n.mu, or sole use of n.
func (c *Cluster) watch(n *node) {
	p := new(process)
	n.process = p
	go func() {
		err := n.Wait()
		p.ended.Store(true)
		c.loans.giveBack(p)
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.process == p {
			c.mourn(n, err)
		}
	}()
}

func (c *Cluster) mourn(n *node, exit error) {
	n.down()
	c.died(fmt.Errorf("node %s died unasked (%v); its log ends with:\n%s", n.Name, exit, n.LogTail())) //nolint:errorlint // exit may be nil.
}

func (n *node) down() { n.cpu, n.process = n.cpu+n.process.cpu, nil }

func (c *Cluster) all() []int {
	all := make([]int, len(c.nodes))
	for i := range all {
		all[i] = i
	}
	return all
}

// ClientOptions returns what an SDK needs to reach the cluster.
func (c *Cluster) ClientOptions() client.Options {
	return client.Options{Addrs: c.local.Addrs(), Key: c.local.Credentials.Key, CAFile: c.local.Credentials.CAFile}
}

// Usage returns the CPU that all nodes have used, and the highest memory of any.
func (c *Cluster) Usage() (total Usage) {
	for _, n := range c.nodes {
		n.mu.Lock()
		if p := n.process; p != nil {
			u := UsageOf(n.Pid())
			p.cpu = max(p.cpu, u.CPU)
			total = Usage{total.CPU + p.cpu, max(total.RSS, u.RSS), max(total.PeakRSS, u.PeakRSS)}
		}
		total.CPU += n.cpu
		n.mu.Unlock()
	}
	return total
}

// Stop kills the nodes.
func (c *Cluster) Stop() {
	if c.local != nil {
		_ = c.Kill(c.all()) // What is left gets a second try below.
		c.local.Stop()
	}
	if c.network != nil {
		c.network.close()
	}
}

// Pick returns the nodes that an event names in a cluster of the given size.
func Pick(nodes, racks []int, nodeCount, rackCount int) ([]int, error) {
	if i := slices.IndexFunc(nodes, func(n int) bool { return n >= nodeCount }); i >= 0 {
		return nil, fmt.Errorf("there is no node %d in a cluster of %d", nodes[i], nodeCount)
	}
	if i := slices.IndexFunc(racks, func(r int) bool { return r >= min(rackCount, nodeCount) }); i >= 0 {
		return nil, fmt.Errorf("there is no rack %d in a cluster of %d racks", racks[i], min(rackCount, nodeCount))
	}
	var picked []int
	for i := range nodeCount {
		if slices.Contains(nodes, i) || slices.Contains(racks, i%rackCount) {
			picked = append(picked, i)
		}
	}
	return picked, nil
}
