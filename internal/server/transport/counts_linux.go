package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func countTCP(conn net.Conn) (counts tcpCounts) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return counts
	}
	_ = raw.Control(func(fd uintptr) { // It fails once the connection is closed.
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			// A peer that is short of CPU causes repeats too, and then reports them as duplicates.
			counts = tcpCounts{time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond, info.Data_segs_out, info.Total_retrans - info.Dsack_dups}
		}
	})
	return counts
}

// resendSooner lowers a connection's least wait before it sends a lost packet again, which is otherwise 200 ms.
func resendSooner(conn net.Conn, after time.Duration) {
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
		// Before Linux 6.15 this fails, and lost packets only cost more time.
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(after.Microseconds()))
		})
	}
}
