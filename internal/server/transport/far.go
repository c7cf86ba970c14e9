package transport

import (
	"intentledger/internal/server/wire"
)

// With cubic, one TCP connection that loses a packet in 1,000 carries about 0.7 MB/s over a round trip of 80 ms. So
// the data for a far peer is spread over lanes, each a connection. A Raft group keeps to one lane, and so does a
// forwarded call, so each keeps its order, and a lost packet holds up no other. journal/far-links.md has the measurements.
const (
	// Both are primes, since the groups that two nodes share, and the ids of calls, come at regular intervals.
	groupLanes, callLanes = 13, 5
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
