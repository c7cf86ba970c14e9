package node

import (
	"time"

	"connectrpc.com/connect/v2"

	"intentledger/internal/server/wire"
)

// Init may be sent to several nodes at once. So a node first makes a bid, in its greetings, and creates the
// cluster only once a majority of the members back that, and a majority of its --join addresses. Two sides of a
// cut may count different members, but they share those addresses. Of two bids that meet, the one with the
// higher run is withdrawn.
//
// A node backs one bid at a time, until its maker withdraws it or restarts with no cluster. Silence ends
// no backing, since the maker may have created the cluster.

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
	var seeds []*acquaintance
	for _, addr := range n.config.Join {
		seeds = append(seeds, n.meet(addr))
	}
	others := n.acquaintances()
	return 1+n.backers(others) > (1+len(others))/2 && (len(seeds) == 0 || n.backers(seeds) > len(seeds)/2)
}

// backers counts those of some nodes that back this node's bid, or are not asked to.
func (n *control) backers(nodes []*acquaintance) (count int) {
	for _, a := range nodes {
		if a.run == n.Run || a.backs.EqualVT(n.backs) || a.member != nil && a.level < biddingLevel {
			count++
		}
	}
	return count
}
