package nodes

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
)

// network is a proxy in front of each node's peer port. A cut resets nothing: like a dead
// switch under TCP it holds back bytes and closes alike, and delivers them when it heals.
type network struct {
	listeners []net.Listener
	open      context.Context
	stop      context.CancelFunc

	mu      sync.Mutex
	changed *sync.Cond
	cuts    []*[]int // each parts these nodes from the rest
}

func newNetwork(nodes int) (*network, error) {
	n := new(network)
	n.changed = sync.NewCond(&n.mu)
	n.open, n.stop = context.WithCancel(context.Background())
	for range nodes {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			n.close()
			return nil, err
		}
		n.listeners = append(n.listeners, l)
	}
	return n, nil
}

func (n *network) close() {
	n.stop()
	for _, l := range n.listeners {
		l.Close()
	}
	n.change(func() { n.cuts = nil })
}

// front starts a node's proxy, and returns its address.
func (n *network) front(node int, real string) string {
	go func() {
		for {
			conn, err := n.listeners[node].Accept()
			if err != nil {
				return
			}
			go n.relay(conn, node, real)
		}
	}()
	return n.listeners[node].Addr().String()
}

// relay learns the sender from a connection's first line, which ends with its peer address.
func (n *network) relay(in net.Conn, to int, real string) {
	defer in.Close()
	defer context.AfterFunc(n.open, func() { in.Close() })()
	reader := bufio.NewReader(in)
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return
	}
	_, sender, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
	from := slices.IndexFunc(n.listeners, func(l net.Listener) bool { return l.Addr().String() == sender })
	n.await(from, to)
	out, err := net.Dial("tcp", real)
	if err != nil {
		return
	}
	go n.pump(in, out, from, to)
	n.pump(out, io.MultiReader(bytes.NewReader(line), reader), from, to)
}

func (n *network) pump(dst net.Conn, src io.Reader, a, b int) {
	defer dst.Close()
	for buffer := make([]byte, 256<<10); ; {
		size, readErr := src.Read(buffer)
		n.await(a, b)
		if _, err := dst.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
}

// await returns once no cut parts two nodes.
func (n *network) await(a, b int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for slices.ContainsFunc(n.cuts, func(side *[]int) bool { return slices.Contains(*side, a) != slices.Contains(*side, b) }) {
		n.changed.Wait()
	}
}

func (n *network) cut(side []int) (heal func()) {
	n.change(func() { n.cuts = append(n.cuts, &side) })
	return func() {
		n.change(func() { n.cuts = slices.DeleteFunc(n.cuts, func(other *[]int) bool { return other == &side }) })
	}
}

func (n *network) change(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
	n.changed.Broadcast()
}
