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
			counts = tcpCounts{
				leastRoundTrip: time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond,
				packets:        info.Data_segs_out,
				lost:           info.Total_retrans - info.Dsack_dups, // A peer that is short of CPU causes repeats too, and reports them.
				waiting:        info.Unacked > 0,
			}
			if info.Sacked > 0 {
				counts.gapFor = time.Duration(info.Last_data_sent) * time.Millisecond
			}
		}
	})
	return counts
}
