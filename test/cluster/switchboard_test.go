package cluster

import (
	"bufio"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
)

// A switchboard holds the nodes' peer addresses, and decides for each caller where an address leads.
type switchboard struct {
	t     *testing.T
	addrs []string // by node

	mu     sync.Mutex
	ports  map[int]string    // where each node's address leads as a rule
	routes map[[2]int]string // exceptions, by caller and callee; "" is a cut
	open   []net.Conn
}

func newSwitchboard(t *testing.T) *switchboard {
	b := &switchboard{t: t, ports: map[int]string{}}
	t.Cleanup(func() { b.route(nil) })
	return b
}

// peerAddr is for localcluster.Options.
func (b *switchboard) peerAddr(node int, port string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(b.t, err)
	b.t.Cleanup(func() { listener.Close() })
	b.mu.Lock()
	defer b.mu.Unlock()
	b.addrs, b.ports[node] = append(b.addrs, listener.Addr().String()), port
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go b.connect(conn, node)
		}
	}()
	return listener.Addr().String()
}

// move makes a node's address lead to another port.
func (b *switchboard) move(node int, port string) {
	b.mu.Lock()
	b.ports[node] = port
	b.mu.Unlock()
	b.route(nil)
}

// route replaces the exceptions, and makes every node dial again.
func (b *switchboard) route(routes map[[2]int]string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, conn := range b.open {
		conn.Close()
	}
	b.routes, b.open = routes, nil
}

// connect knows the caller by its first line, which ends in its own peer address.
func (b *switchboard) connect(caller net.Conn, callee int) {
	defer caller.Close()
	in := bufio.NewReader(caller)
	greeting, err := in.ReadString('\n')
	if err != nil {
		return
	}
	out, err := net.Dial("tcp", b.register(caller, greeting, callee))
	if err != nil {
		return
	}
	defer out.Close()
	_, _ = io.Copy(out, io.MultiReader(strings.NewReader(greeting), in))
}

func (b *switchboard) register(caller net.Conn, greeting string, callee int) (port string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.open = append(b.open, caller)
	for node, addr := range b.addrs {
		port, isException := b.routes[[2]int{node, callee}]
		if isException && strings.HasSuffix(greeting, " "+addr+"\n") {
			return port
		}
	}
	return b.ports[callee]
}
