package transport

import (
	"maps"
	"net"
	"slices"
	"time"

	"intentledger/internal/server/wire"
)

const (
	// SentEvery is how often the packets to peers are counted.
	SentEvery = 50 * time.Millisecond
	// A connection to a near peer that has had nothing to send since its last reading is left out of this many.
	idleReadings = 9
	// A near peer's gap is filled within a round trip, unless the packet is lost again. TCP then waits 200 ms or more.
	stallsAfter = 15 * time.Millisecond
)

// tcpCounts is what the system has counted on a connection. It is all zero where the system does not say.
type tcpCounts struct {
	leastRoundTrip time.Duration
	packets, lost  uint32
	waiting        bool // Some packet has not been acknowledged.
	// gapFor is how long nothing has been sent, while the peer lacks one packet and has a later one. A peer that is
	// only late, or silent, reports no gap.
	gapFor time.Duration
}

// A meter counts the packets of a connection to a peer.
type meter struct {
	conn  net.Conn
	last  tcpCounts
	skips int
}

// meter returns a function that must be called when the connection has ended.
func (t *Transport) meter(addr string, conn net.Conn) (end func()) {
	m := &meter{conn: conn, last: t.limits.count(conn)}
	t.metering.Do(func() { go t.readMeters() })
	t.mu.Lock()
	defer t.mu.Unlock()
	t.meters[addr] = append(slices.Clip(t.meters[addr]), m)
	if m.last.leastRoundTrip >= t.limits.far {
		t.far[addr] = true
	}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.meters[addr] = slices.DeleteFunc(slices.Clone(t.meters[addr]), func(other *meter) bool { return other == m })
		if len(t.meters[addr]) == 0 {
			delete(t.meters, addr)
			delete(t.far, addr)
		}
	}
}

func (t *Transport) isFar(addr string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.far[addr]
}

func (t *Transport) readMeters() {
	for ; t.closed.Err() == nil; time.Sleep(SentEvery) {
		t.mu.Lock()
		all := maps.Clone(t.meters)
		t.mu.Unlock()
		near, far := map[string]*wire.Packets{}, map[string]*wire.Packets{}
		for addr, meters := range all {
			switch count := t.readMetersOf(addr, meters); {
			case count.Sent == 0 && count.Lost == 0 && !count.Stalled:
			case t.isFar(addr):
				far[addr] = count
			default:
				near[addr] = count
			}
		}
		if len(near)+len(far) > 0 && t.config.Sent != nil {
			t.config.Sent(near, far)
		}
	}
}

func (t *Transport) readMetersOf(addr string, meters []*meter) *wire.Packets {
	sum := &wire.Packets{}
	for _, m := range meters {
		if m.skips > 0 {
			m.skips--
			continue
		}
		now := t.limits.count(m.conn)
		if now == (tcpCounts{}) {
			continue
		}
		sum.Sent, sum.Lost = sum.Sent+now.packets-m.last.packets, sum.Lost+int32(now.lost-m.last.lost)
		sum.LeastRoundTripUs = uint32(now.leastRoundTrip.Microseconds())
		if now.leastRoundTrip < t.limits.far {
			sum.Stalled = sum.Stalled || now.gapFor >= stallsAfter
			if now.packets == m.last.packets && !now.waiting {
				m.skips = idleReadings
			}
			t.mu.Lock()
			delete(t.far, addr) // If it seemed far, a machine was busy during the dial.
			t.mu.Unlock()
		}
		m.last = now
	}
	return sum
}
