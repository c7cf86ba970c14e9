//go:build !linux

package transport

import "net"

func countTCP(net.Conn) tcpCounts { return tcpCounts{} }
