package peers

import (
	"time"

	"intentledger/internal/server/wire"
)

// nearLink is what package balance needs of the link to a near peer. Such a link is never shunned.
type nearLink struct {
	near                bool
	leastTrip, lastTrip time.Duration // by the system's count, and of a ping
	untold              *wire.Packets
}

// SentNear takes the system's counts since the last call.
func (p *Peer) SentNear(count *wire.Packets) {
	p.near, p.leastTrip = true, time.Duration(count.LeastRoundTripUs)*time.Microsecond
	p.untold = &wire.Packets{Sent: p.untold.GetSent() + count.Sent, Lost: p.untold.GetLost() + count.Lost}
}

// TellPackets returns their sum since it was last called, or nil. The peer judges its own health by them.
func (p *Peer) TellPackets() (count *wire.Packets) {
	count, p.untold = p.untold, nil
	return count
}

// ExcessTrip is how much longer the last ping took than the link needs.
func (p *Peer) ExcessTrip(now time.Duration) (excess time.Duration, near bool) {
	return max(p.lastTrip, p.UnansweredFor(now)) - p.leastTrip, p.near
}
