package shard

import (
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// A client that sends a request once, and has its answer, must never see it carried out again. But a forward that
// has been taken back may still arrive, at any time. So each forward of a write is good only up to the term that
// its sender knows, and the answer to a second copy is passed on only if a later term has given it.

// terms are those of a call's group.
type terms struct {
	goodUntil uint64 // The last in which the present copy may be judged, or 0 for any.
	lostUntil uint64 // The same, of the copies that other nodes have not answered.
	judgedIn  uint64 // 0 if the leader is of a release that does not say.
}

// knownTerm is never 0. A node that has heard nothing of a group is told the term when its first write comes back.
func (g *group) knownTerm() uint64 {
	if g.replica != nil {
		return max(g.toldTerm, g.replica.Term(), 1)
	}
	return max(g.toldTerm, 1)
}

// limitTerm is for a call that is about to be forwarded. A relay keeps its sender's limit.
func (c *Call) limitTerm() {
	access := c.request.Operation.Access
	if c.origin == nil && c.group != nil && access != ledger.Reads && access != ledger.SoftState {
		c.goodUntil = c.group.knownTerm()
	}
}

// outdated reports whether another node's call must go back to it, to be sent again if it is still wanted.
func (c *Call) outdated() bool {
	return c.origin != nil && c.goodUntil != 0 && c.group.knownTerm() > c.goodUntil
}

// loseCopy notes that the forwarded copy may land, or have landed, unanswered.
func (c *Call) loseCopy() {
	c.request.MayHaveApplied, c.lostUntil = true, max(c.lostUntil, c.goodUntil)
}

// holdsDespiteCopy reports whether a reply is the whole truth, given that another copy has landed or yet may.
// A refusal must leave no trace, and a success must not happen again later.
func (c *Call) holdsDespiteCopy(reply *wire.Reply) bool {
	if err := reply.Result.GetError(); err != nil {
		return !definite(err)
	}
	if reply.Ack != nil {
		return false // Another queue may have had the offers, and handed them out.
	}
	return !reply.Unchanged && (c.lostUntil == 0 || c.judgedIn > c.lostUntil)
}
