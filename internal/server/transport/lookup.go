package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
)

const (
	// lookupTimeout lets the system's resolver give up on two silent name servers, and ask a third.
	lookupTimeout = 20 * time.Second
	// lookupPatience is how long a dial waits for a lookup, if an earlier one has found the name.
	lookupPatience = 100 * time.Millisecond
)

// A hostName remembers where a peer's name has led, so that a slow name server delays only the first dial.
// It belongs to the peer's goroutine.
type hostName struct {
	known   []netip.Addr
	pending chan lookup // Of the lookup that is out, or nil.
}

type lookup struct {
	found []netip.Addr
	err   error
}

func lookUpHost(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
}

// resolve returns the addresses of host, as new as they can be had in time.
func (n *hostName) resolve(t *Transport, host string) ([]netip.Addr, error) {
	if addr, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{addr}, nil
	}
	if n.pending == nil {
		n.pending = make(chan lookup, 1)
		go t.lookUp(host, n.pending)
	}
	var impatient <-chan time.Time
	if len(n.known) > 0 {
		impatient = time.After(lookupPatience)
	}
	select {
	case <-impatient:
		return n.known, nil
	case l := <-n.pending:
		n.pending = nil
		if failure, ok := errors.AsType[*net.DNSError](l.err); l.err == nil || ok && failure.IsNotFound {
			n.known = l.found
		}
		if len(n.known) == 0 {
			return nil, cmp.Or(l.err, fmt.Errorf("%s has no address", host))
		}
		return n.known, nil
	}
}

func (t *Transport) lookUp(host string, result chan<- lookup) {
	ctx, cancel := context.WithTimeout(t.closed, lookupTimeout)
	defer cancel()
	began := time.Now()
	found, err := t.limits.lookUp(ctx, host)
	switch took := time.Since(began); {
	case t.closed.Err() != nil:
	case err != nil:
		t.warn("cannot look up a peer's name in DNS", host, err)
	case took > dialTimeout:
		t.warn("DNS is slow to look up a peer's name", host, fmt.Errorf("it took %v", took.Round(time.Millisecond)))
	}
	result <- lookup{found, err}
}
