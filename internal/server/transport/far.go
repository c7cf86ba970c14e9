package transport

import (
	"maps"
	"net"
	"slices"
	"time"

	"intentledger/internal/server/wire"
)

// With cubic, one TCP connection that loses a packet in 1,000 carries about 0.7 MB/s over a round trip of 80 ms. So
// the data for a far peer is spread over lanes, each a connection. A Raft group keeps to one lane, and so does a
// forwarded call, so each keeps its order, and a lost packet holds up no other. journal/far-links.md has the measurements.
const (
	// Both are primes, since the groups that two nodes share, and the ids of calls, come at regular intervals.
	groupLanes, callLanes = 13, 5
	// SentEvery is how often the packets to far peers are counted.
	SentEvery = 50 * time.Millisecond
)

func laneOfGroup(group uint32) int { return 1 + int(group%groupLanes) }
func laneOfCall(id uint64) int     { return 1 + groupLanes + int(id%callLanes) }

// sendOnLanes sends an envelope's data to a far peer. Either part may be nil.
func (t *Transport) sendOnLanes(addr string, whole, signs, data *wire.Envelope) {
	var lanes [1 + groupLanes + callLanes]*wire.Envelope
	on := func(lane int) *wire.Envelope {
		if lanes[lane] == nil {
			lanes[lane] = headerOf(whole)
		}
		return lanes[lane]
	}
	for _, m := range data.GetMessages() {
		e := on(laneOfGroup(m.Group))
		e.Messages = append(e.Messages, m)
	}
	for _, f := range data.GetForwards() {
		e := on(laneOfCall(f.Id))
		e.Forwards = append(e.Forwards, f)
	}
	for _, a := range data.GetAnswers() {
		e := on(laneOfCall(a.Id))
		e.Answers = append(e.Answers, a)
	}
	if data != nil && (data.Directory != nil || data.Delta != nil || data.Greeting != nil || lanes == [len(lanes)]*wire.Envelope{}) {
		e := on(0)
		e.Directory, e.Delta, e.Greeting = data.Directory, data.Delta, data.Greeting
	}
	// A heartbeat keeps its group's lane open, and a request for a vote opens it, so that a new leader need not dial.
	for _, m := range signs.GetMessages() {
		if lane := laneOfGroup(m.Group); !t.inUse(route{addr: addr, lane: lane}) {
			on(lane)
		}
	}
	for lane, e := range lanes {
		if e != nil {
			t.send(route{addr: addr, lane: lane}, e)
		}
	}
}

// tcpCounts is what the system has counted on a connection. It is all zero where the system does not say.
type tcpCounts struct {
	leastRoundTrip time.Duration
	packets, lost  uint32
}

// A meter counts the packets of a connection to a far peer.
type meter struct {
	conn net.Conn
	last tcpCounts
}

// meterIfFar returns a function that must be called when the connection has ended.
func (t *Transport) meterIfFar(addr string, conn net.Conn) (end func()) {
	m := &meter{conn, t.limits.count(conn)}
	if m.last.leastRoundTrip < t.limits.far {
		return func() {}
	}
	t.metering.Do(func() { go t.readMeters() })
	t.mu.Lock()
	defer t.mu.Unlock()
	t.meters[addr] = append(slices.Clip(t.meters[addr]), m)
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.meters[addr] = slices.DeleteFunc(slices.Clone(t.meters[addr]), func(other *meter) bool { return other == m })
		if len(t.meters[addr]) == 0 {
			delete(t.meters, addr)
		}
	}
}

func (t *Transport) isFar(addr string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.meters[addr] != nil
}

func (t *Transport) readMeters() {
	for ; t.closed.Err() == nil; time.Sleep(SentEvery) {
		t.mu.Lock()
		all := maps.Clone(t.meters)
		t.mu.Unlock()
		for addr, meters := range all {
			t.readMetersOf(addr, meters)
		}
	}
}

func (t *Transport) readMetersOf(addr string, meters []*meter) {
	packets, lost := 0, 0
	for _, m := range meters {
		switch now := t.limits.count(m.conn); {
		case now == tcpCounts{}:
		case now.leastRoundTrip < t.limits.far: // It only seemed far, because a machine was busy during the dial.
			t.mu.Lock()
			delete(t.meters, addr)
			t.mu.Unlock()
			return
		default:
			packets, lost = packets+int(now.packets-m.last.packets), lost+int(int32(now.lost-m.last.lost))
			m.last = now
		}
	}
	if packets != 0 || lost != 0 {
		t.config.Sent(addr, packets, lost)
	}
}
