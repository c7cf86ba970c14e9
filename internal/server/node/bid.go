package node

import (
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"intentledger/internal/server/wire"
)

// Init may be sent to several nodes at once. So a node first makes a bid, in its greetings, and creates the
// cluster only once a majority of the members back that. A node backs one bid at a time, until its maker
// withdraws it or is gone. Of two that meet, the one with the higher run is withdrawn.

const (
	// A bid that has found no majority by this time is withdrawn. Its client may try again.
	bidFor = time.Second
	// biddingLevel is the first whose nodes back bids. Others are not asked.
	biddingLevel = 2
)

type bidding struct {
	round uint32
	// backs is never changed, since greetings share it. backedAddr is its maker's, or empty for this node's own.
	backs      *wire.Bid
	backedAddr string

	bidCall  *Call // the Init of this node's own bid
	bidUntil time.Duration
}

func (n *control) bid(c *Call) {
	if n.backs != nil {
		c.Fail(connect.CodeUnavailable, "another request is creating the cluster")
		return
	}
	n.round++
	n.backs, n.bidCall, n.bidUntil = &wire.Bid{Run: n.Run, Round: n.round}, c, n.now+bidFor
	n.greetAt = n.now
}

// endBid returns the call of this node's bid, which its caller must answer.
func (n *control) endBid() *Call {
	c := n.bidCall
	n.round++
	n.backs, n.bidCall = nil, nil
	return c
}

// weighBid takes what a greeting from a peer address says of its sender's own bid.
func (n *control) weighBid(from string, run uint64, g *wire.Greeting) {
	if n.backedAddr == from && (run != n.backs.Run || g.Round > n.backs.Round) {
		n.backs, n.backedAddr = nil, ""
	}
	if g.Backs.GetRun() != run || run == n.Run {
		return
	}
	if n.bidCall != nil && run < n.Run {
		n.endBid().Fail(connect.CodeUnavailable, "another request is creating the cluster")
	}
	if n.backs == nil {
		n.backs, n.backedAddr = g.Backs.CloneVT(), from
	}
}

func (n *control) tickBid() {
	if maker := n.met[n.backedAddr]; n.backedAddr != "" && (maker == nil || n.now-maker.heardAt > 2*metFor) {
		n.backs, n.backedAddr = nil, ""
	}
	switch {
	case n.bidCall == nil:
	case n.hasBacking():
		c := n.endBid()
		if d := n.draftCluster(c); d != nil {
			n.found(c, d)
		}
	case n.now > n.bidUntil:
		n.endBid().Fail(connect.CodeUnavailable, "most nodes have not agreed yet to create the cluster")
	}
}

func (n *control) hasBacking() bool {
	others := n.acquaintances()
	backers := slices.DeleteFunc(slices.Clone(others), func(a *acquaintance) bool { return !a.backs.EqualVT(n.backs) && a.level >= biddingLevel })
	return 1+len(backers) > (1+len(others))/2
}
