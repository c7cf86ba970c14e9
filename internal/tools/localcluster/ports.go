package localcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"time"
)

const (
	loopback = "127.0.0.1"

	// Free ports come from below the range that the kernel gives to outgoing connections,
	// one of which could otherwise take a node's port while the node is down.
	firstFreePort = 10_000
	freePorts     = 10_000
	portTries     = 100
)

func addrOf(port int) string {
	return net.JoinHostPort(loopback, strconv.Itoa(port))
}

// ReservePorts reserves count ports from base, or from anywhere if base is 0.
func ReservePorts(base, count int) (_ int, held []io.Closer, err error) {
	if base != 0 {
		// A cluster may have stopped just now. A child that this process is starting then holds its sockets for a moment.
		for deadline := time.Now().Add(time.Second); ; time.Sleep(10 * time.Millisecond) {
			if held, err = holdPorts(base, count); err == nil || time.Now().After(deadline) {
				return base, held, err
			}
		}
	}
	for range portTries {
		base = firstFreePort + rand.IntN(freePorts-count)
		if held, err = holdPorts(base, count); err == nil {
			break
		}
	}
	return base, held, err
}

// holdPorts checks that nothing listens on the ports, so that another cluster is never
// taken for this one. It keeps the UDP ports of the same numbers, which tells other local
// clusters to stay away even while a node is down.
func holdPorts(base, count int) ([]io.Closer, error) {
	var held []io.Closer
	for port := base; port < base+count; port++ {
		mark, err := net.ListenPacket("udp", addrOf(port))
		if err == nil {
			held = append(held, mark)
			var probe net.Listener
			if probe, err = net.Listen("tcp", addrOf(port)); err == nil {
				err = probe.Close()
			}
		}
		if err != nil {
			closeAll(held)
			return nil, fmt.Errorf("port %d is not free (is a node still running?): %w", port, err)
		}
	}
	return held, nil
}

func closeAll(held []io.Closer) {
	for _, c := range held {
		c.Close()
	}
}
