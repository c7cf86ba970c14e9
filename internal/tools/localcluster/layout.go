package localcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"intentledger/internal/common/certs"
	"intentledger/internal/common/durable"
)

const (
	layoutFile = "layout.json"
	maxNodes   = 300
	// In a larger cluster, nodes join only so many, since all of them would otherwise connect to each other.
	mostSeeds = 16
)

// A layout is what must stay the same when a cluster is resumed: the cluster has recorded
// each member's rack and address.
type layout struct {
	Nodes    int  `json:"nodes"`
	Racks    int  `json:"racks"`
	BasePort int  `json:"base_port"`
	Created  bool `json:"created"` // The cluster has served.
}

// Exists reports whether Start would resume a cluster in dir.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, layoutFile))
	return err == nil
}

func loadLayout(o Options) (layout, error) {
	l := layout{Nodes: cmp.Or(o.Nodes, 3), Racks: cmp.Or(o.Racks, 3), BasePort: o.BasePort}
	path := filepath.Join(o.Dir, layoutFile)
	data, err := certs.ReadText(path)
	if err == nil {
		err = json.Unmarshal(data, &l)
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return l, fmt.Errorf("read %s: %w", path, err)
	case cmp.Or(o.Nodes, l.Nodes) != l.Nodes || cmp.Or(o.Racks, l.Racks) != l.Racks || cmp.Or(o.BasePort, l.BasePort) != l.BasePort:
		return l, fmt.Errorf("%s holds a cluster of %d nodes in %d racks from port %d: resume it as it is, or use another folder",
			o.Dir, l.Nodes, l.Racks, l.BasePort)
	case l.Nodes < 1 || l.Nodes > maxNodes:
		return l, fmt.Errorf("a local cluster has 1 to %d nodes, not %d", maxNodes, l.Nodes)
	case l.Racks < 1:
		return l, fmt.Errorf("a cluster has at least 1 rack, not %d", l.Racks)
	case l.BasePort < 0 || l.BasePort+2*l.Nodes > 1<<16:
		return l, fmt.Errorf("base port %d leaves no room for %d ports", l.BasePort, 2*l.Nodes)
	}
	return l, nil
}

func (l layout) save(dir string) error {
	return WriteJSON(filepath.Join(dir, layoutFile), l)
}

// WriteJSON replaces a file at once, so that whoever watches for it never reads half.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := durable.MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteFile(path, append(data, '\n'), 0o644)
}

func (l layout) nodes(o Options) []*Node {
	addrs, peers := make([]string, l.Nodes), make([]string, l.Nodes)
	for i := range addrs {
		addrs[i] = addrOf(l.BasePort + 2*i)
		if peers[i] = addrOf(l.BasePort + 2*i + 1); o.PeerAddr != nil {
			peers[i] = o.PeerAddr(i, peers[i])
		}
	}
	nodes := make([]*Node, l.Nodes)
	for i := range nodes {
		n := &Node{Name: fmt.Sprint("n", i), Rack: fmt.Sprint("r", i%l.Racks), Addr: addrs[i], peerAddr: peers[i]}
		n.Data = filepath.Join(o.Dir, n.Name)
		n.LogFile = n.Data + ".log"
		n.Argv = []string{o.Binary, "node", "--data", n.Data, "--listen", n.Addr, "--name", n.Name, "--rack", n.Rack}
		if o.PeerAddr != nil {
			n.Argv = append(n.Argv, "--advertise-peer", peers[i], "--join-peer", strings.Join(peers, ","))
		} else {
			n.Argv = append(n.Argv, "--join", strings.Join(addrs[:min(l.Nodes, mostSeeds)], ","))
		}
		if o.Memory != nil {
			n.Argv = append(n.Argv, "--memory", fmt.Sprintf("%dMiB", o.Memory(l.Nodes)>>20))
		}
		n.Argv = append(n.Argv, o.ExtraArgs...)
		if o.CPUs != nil {
			n.cpus = o.CPUs(i)
		}
		nodes[i] = n
	}
	return nodes
}
