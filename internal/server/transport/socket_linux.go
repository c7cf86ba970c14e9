package transport

import "golang.org/x/sys/unix"

func setStuckTimeout(fd int) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stuckTimeout.Milliseconds()))
}

// delayAcks spares a bare acknowledgement of every envelope, which Linux sends on a connection that
// carries nothing back. The kernel forgets the option at each lull. A failure costs only packets.
func delayAcks(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) }
