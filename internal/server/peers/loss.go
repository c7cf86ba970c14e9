package peers

import (
	"time"

	"intentledger/internal/server/wire"
)

// A long link that loses many packets carries almost no data, but enough signs of life that nobody is replaced.
// This file finds such links. A node that can do without the peer then shuns it: both treat the link as cut, and
// send only pings until it is clean again. journal/lossy-links.md has the measurements.

// Each lost packet is evidence, and each packet sent takes the bearable share off it. The first test finds
// a loss of 15% within about 100 packets. The second finds one of 5% within about 3,000.
var lossTests = [...]struct{ bearable, proof float64 }{{0.07, 8}, {0.04, 30}}

const (
	// One report adds at most this much, since a full queue drops dozens of packets at once and is then well again.
	mostEvidence = 2.5
	// A link is clean again once this many packets in a row have arrived.
	cleanRun = 100
	// Until then it is pinged this often, so that there are packets to judge it by.
	pingLossyEvery = 50 * time.Millisecond
	// A verdict counts for this long after the last report, or the peer's last word.
	verdictHoldsFor = 5 * time.Second
)

// loss is what both ends know of a link's lost packets.
type loss struct {
	// Forborne says that the node would shun a lossy link, if a group had not just gone without a leader. It still
	// votes such a peer out. Otherwise nodes that forbear by turns would never all be without it at once.
	Forborne bool

	evidence       [len(lossTests)]float64
	arrived        int // since the last that was lost
	lossy, shunned bool
	ownUntil       time.Duration

	theirs      wire.Link
	theirsUntil time.Duration
}

// Sent takes the packets sent to the peer since the last call, and how many had to be sent again. That
// may be less than 0, if earlier ones turn out to have arrived after all.
func (p *Peer) Sent(now time.Duration, packets, lost int) {
	p.ownUntil, p.nearLink = now+verdictHoldsFor, nearLink{}
	for i, test := range lossTests {
		more := min(float64(lost)-test.bearable*float64(packets), mostEvidence)
		p.evidence[i] = min(max(0, p.evidence[i]+more), test.proof)
		p.lossy = p.lossy || p.evidence[i] == test.proof
	}
	if p.arrived += packets; lost > 0 {
		p.arrived = 0
	}
	if p.lossy && p.arrived >= cleanRun {
		p.acquit()
	}
}

func (p *Peer) acquit() { p.lossy, p.evidence = false, [len(lossTests)]float64{} }

// HeardVerdict takes the peer's Verdict, from a ping or its answer.
func (p *Peer) HeardVerdict(now time.Duration, verdict wire.Link) {
	p.theirs, p.theirsUntil = verdict, now+verdictHoldsFor
}

// Verdict is what this node says of the link.
func (p *Peer) Verdict() wire.Link {
	switch {
	case p.shunned && p.lossy:
		return wire.Link_LINK_LOSSY_AND_SHUNNED
	case p.shunned:
		return wire.Link_LINK_SHUNNED
	case p.lossy:
		return wire.Link_LINK_LOSSY
	}
	return wire.Link_LINK_UNSPECIFIED
}

// Lossy reports whether either end has found the link so.
func (p *Peer) Lossy() bool {
	return p.lossy || p.theirs == wire.Link_LINK_LOSSY || p.theirs == wire.Link_LINK_LOSSY_AND_SHUNNED
}

// MayBeLossy is true some time before Lossy is.
func (p *Peer) MayBeLossy() bool { return p.evidence[0] > mostEvidence || p.Lossy() }

// Dependable reports whether the peer answers, over a clean link.
func (p *Peer) Dependable() bool { return !p.MayBeLossy() && !p.Status().Silent }

// Shun says whether the node can do without its lossy links. It is true if it has just begun to shun this peer.
func (p *Peer) Shun(now time.Duration, ifLossy bool) (began bool) {
	was := p.shunned
	if p.shunned = ifLossy && p.Lossy(); p.shunned == was {
		return false
	}
	if p.shunned && !p.Status().Silent {
		p.unannounced.Store(true)
	}
	p.publish(now)
	return p.shunned
}

// Shuns reports whether this node does, as Shun has decided.
func (p *Peer) Shuns() bool { return p.shunned }

func (p *Peer) eitherShuns() bool { return p.shunned || p.theirs >= wire.Link_LINK_SHUNNED }

// tickLoss reports whether the link needs a ping.
func (p *Peer) tickLoss(now time.Duration) (ping bool) {
	if now >= p.theirsUntil {
		p.theirs = wire.Link_LINK_UNSPECIFIED
	}
	// Reports end if the peer is no longer far. One that is out of use is not worth the pings.
	if now >= p.ownUntil || p.lossy && !p.Neighbour && now-p.usedAt > verdictHoldsFor {
		p.acquit()
	}
	return (p.Lossy() || p.eitherShuns() || p.Neighbour && p.untold.GetLost() != 0) && now-p.askedAt >= pingLossyEvery
}
