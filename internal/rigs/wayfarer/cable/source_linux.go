package cable

import (
	"math/rand/v2"
	"net"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// dialerFor spreads the connections to a node on loopback over many source addresses. One address has only
// 28,000 ports for each node, and a closed connection keeps its port for a minute.
func dialerFor(addr string) *net.Dialer {
	if !strings.HasPrefix(addr, "127.") {
		return new(net.Dialer)
	}
	source := &net.TCPAddr{IP: net.IPv4(127, 0, 1, 1+rand.N[byte](250))}
	return &net.Dialer{LocalAddr: source, Control: func(_, _ string, c syscall.RawConn) error {
		// Without the option, finding a port is only slower.
		return c.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
	}}
}
