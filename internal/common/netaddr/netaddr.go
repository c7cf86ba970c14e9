// Package netaddr holds the rules for nodes' addresses.
package netaddr

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// Host returns the host of HOST:PORT, or of a bare host as in an HTTP Host header.
func Host(addr string) string {
	if host, _, err := net.SplitHostPort(addr); err == nil {
		return host
	}
	return strings.Trim(addr, "[]")
}

// Loopback reports whether addr can only mean this machine. It resolves no names: whoever
// controls a name can point it elsewhere a moment later.
func Loopback(addr string) bool {
	host := Host(addr)
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}

// Wildcard reports whether addr means every interface, so that nobody can dial it.
func Wildcard(addr string) bool {
	host := Host(addr)
	ip, err := netip.ParseAddr(host)
	return host == "" || err == nil && ip.IsUnspecified()
}

// Split checks that addr is HOST:PORT.
func Split(addr string) (host string, port int, err error) {
	host, text, splitErr := net.SplitHostPort(addr)
	n, parseErr := strconv.ParseUint(text, 10, 16)
	if splitErr != nil || parseErr != nil || n == 0 {
		return "", 0, fmt.Errorf("%q is not HOST:PORT with a port from 1 to 65535", addr)
	}
	return host, int(n), nil
}

// Peer returns the address at which the node that serves clients at addr serves other
// nodes: the next port.
func Peer(addr string) (string, error) {
	host, port, err := Split(addr)
	if err != nil {
		return "", err
	}
	if port == 65535 {
		return "", fmt.Errorf("%q leaves no next port for other nodes", addr)
	}
	return net.JoinHostPort(host, strconv.Itoa(port+1)), nil
}
