package node

import (
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// Init may be sent to several nodes at once. So a node first makes a bid, in its greetings, and creates the
// cluster only once a majority of the members back that, and a majority of each member's --join addresses, its
// seeds. So two clusters share no member. Nor has either a member with a seed in the other, since Init waits for
// every seed to answer. Of two bids that meet, the one with the higher run is withdrawn.
//
// A node backs one bid at a time, until its maker withdraws it or restarts with no cluster. Neither silence
// nor the backer's own restart ends that, since the maker may have created the cluster.

const (
	// A bid that lacks backers by this time is withdrawn. Its client may try again. Each backer must write to its disk.
	bidFor = 5 * time.Second
	// biddingLevel is the first whose nodes back bids. Others are not asked.
	biddingLevel = 2
)

type bidding struct {
	round uint32
	// backs is never changed, since greetings share it. backedAddr is its maker's, or empty for this node's own.
	backs          *wire.Bid
	backedAddr     string
	storingBacking bool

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
		n.back(nil, "")
	}
	if g.Backs.GetRun() != run || run == n.Run {
		return
	}
	if n.bidCall != nil && run < n.Run {
		n.endBid().Fail(connect.CodeUnavailable, "another request is creating the cluster")
	}
	if n.backs == nil {
		n.back(g.Backs.CloneVT(), from)
	}
}

// back takes up another node's bid, or none. Greetings show a backing only once a restart would keep it.
func (n *control) back(bid *wire.Bid, addr string) {
	n.backs, n.backedAddr, n.storingBacking = bid, addr, true
	n.writeOwn(func(batch *storage.Batch) {
		if bid == nil {
			batch.Delete(backingKey)
		} else {
			batch.Put(backingKey, wire.Encode(&wire.Greeting{Backs: bid, Dialed: addr}))
		}
	}, func() {
		if n.backs == bid {
			n.storingBacking, n.greetAt = false, n.now
		}
	})
}

// recoverBacking takes the record that back has stored, if there is one.
func (n *control) recoverBacking(record []byte) error {
	var stored wire.Greeting
	if err := stored.UnmarshalVT(record); err != nil {
		return fmt.Errorf("the bid that this node backs: %w: %w", storage.ErrDamaged, err)
	}
	n.backs, n.backedAddr = stored.Backs, stored.Dialed
	return nil
}

// shownBacking is the bid that this node's greetings name.
func (n *control) shownBacking() *wire.Bid {
	if n.storingBacking && n.bidCall == nil {
		return nil
	}
	return n.backs
}

func (n *control) tickBid() {
	if n.bidCall == nil {
		return
	}
	n.survey()
	switch {
	case n.hasBacking():
		c := n.endBid()
		if d := n.draftCluster(c); d != nil {
			n.found(c, d)
		}
	case n.now > n.bidUntil:
		n.endBid().Fail(connect.CodeUnavailable, "too few nodes have agreed yet to create the cluster")
	}
}

func (n *control) hasBacking() bool {
	others := n.acquaintances()
	backers := map[uint64]bool{n.Run: true} // by run
	for _, a := range others {
		if a.backs.EqualVT(n.backs) || a.level < biddingLevel {
			backers[a.run] = true
		}
	}
	// A node with no seeds speaks for itself.
	seedsBack := func(run uint64, seeds []uint64) bool {
		if len(seeds) == 0 {
			return backers[run]
		}
		return len(slices.DeleteFunc(slices.Clone(seeds), func(seed uint64) bool { return !backers[seed] })) > len(seeds)/2
	}
	unbacked := func(a *acquaintance) bool { return !seedsBack(a.run, a.seeds) }
	return len(backers) > (1+len(others))/2 && seedsBack(n.Run, n.seeds()) && !slices.ContainsFunc(others, unbacked)
}

// seeds lists the run that last answered at each --join address, or 0 if none has.
func (n *control) seeds() (runs []uint64) {
	for _, addr := range n.config.Join {
		if addr == n.config.Self.PeerAddr {
			runs = append(runs, n.Run)
		} else {
			runs = append(runs, n.meet(addr).run)
		}
	}
	return runs
}
