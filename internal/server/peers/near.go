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

	voteFrom, voteAt time.Duration // the first and next times to vote it out, or 0
}

// A hand-over carries leases and chores along, so it gets a head start. The votes end soon, in case no other can lead.
const handOverFirst, voteEvery, votesLast = 20 * time.Millisecond, 50 * time.Millisecond, time.Second

// VoteOut is told in each tick whether the peer's leaders should be replaced without its help. It is true when their followers should campaign.
func (p *Peer) VoteOut(now time.Duration, wanted bool) (campaign bool) {
	switch {
	case !wanted:
		p.voteFrom = 0
	case p.voteFrom == 0:
		p.voteFrom, p.voteAt = now+handOverFirst, now+handOverFirst
		p.unannounced.Store(true)
	case p.votedOut(now) && now >= p.voteAt:
		p.voteAt = now + voteEvery
		return true
	}
	return false
}

func (p *Peer) votedOut(now time.Duration) bool {
	return p.voteFrom != 0 && now < p.voteFrom+votesLast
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
