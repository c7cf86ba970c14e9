//go:build !linux

package cable

import "net"

func dialerFor(string) *net.Dialer { return new(net.Dialer) }
