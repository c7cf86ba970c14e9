//go:build !linux

package transport

import (
	"net"
	"time"
)

func countTCP(net.Conn) tcpCounts { return tcpCounts{} }

func resendSooner(net.Conn, time.Duration) {}
