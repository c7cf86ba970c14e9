package localcluster

import (
	"fmt"
	"path/filepath"
	"slices"
)

// Grow starts one more node, on free ports, which joins through the others. A resumed
// cluster does not start it again. It is not for a cluster with Options.PeerAddr.
func (c *Cluster) Grow(rack string) (*Node, error) {
	port, held, err := ReservePorts(0, 2)
	if err != nil {
		return nil, err
	}
	c.ports = append(c.ports, held...)
	first := c.Nodes[0]
	n := &Node{Name: fmt.Sprint("n", len(c.Nodes)), Rack: rack, Addr: addrOf(port), Argv: slices.Clone(first.Argv)}
	n.Data = filepath.Join(filepath.Dir(first.Data), n.Name)
	n.LogFile = n.Data + ".log"
	for flag, value := range map[string]string{"--data": n.Data, "--listen": n.Addr, "--name": n.Name, "--rack": n.Rack} {
		n.Argv[slices.Index(n.Argv, flag)+1] = value
	}
	if err := n.Start(); err != nil {
		return nil, err
	}
	c.Nodes = append(c.Nodes, n)
	return n, nil
}
