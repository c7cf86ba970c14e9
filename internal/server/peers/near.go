package peers

import (
	"cmp"
	"time"

	"intentledger/internal/server/wire"
)

// nearLink is what package balance needs of the link to a near peer. Such a link is never shunned.
type nearLink struct {
	near                bool
	leastTrip, lastTrip time.Duration // by the system's count, and of a ping
	gossipedAt          time.Duration // of a ping for news that has had no answer, or 0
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

// Gossiped notes a ping that Tick did not ask for. Its answer would make a later ping's trip look short.
func (p *Peer) Gossiped(now time.Duration) { p.gossipedAt = now }

// noteTrip takes an answer for that of the oldest ping.
func (p *Peer) noteTrip(now time.Duration) {
	if p.askedSince != 0 {
		p.lastTrip = now - min(p.askedSince, cmp.Or(p.gossipedAt, now))
	}
	p.gossipedAt = 0
}

// ExcessTrip is how much longer the last ping took than the link needs.
func (p *Peer) ExcessTrip(now time.Duration) (excess time.Duration, near bool) {
	return max(p.lastTrip, p.UnansweredFor(now)) - p.leastTrip, p.near
}
