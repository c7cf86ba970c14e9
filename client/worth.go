package client

import (
	"slices"
	"time"
)

// This file says which connections pay for themselves. One costs a node a handshake, which is as much work as
// forwarding a dozen requests, and then about 50 KiB. That is little until the node has thousands. All counts are
// of the requests in one sweepPeriod, without renewals.
const (
	// So many for one leader are worth a connection to it.
	dialPays, dialPaysInCrowd = 10, 60
	// In a crowd, fewer than this are not worth keeping it.
	keepPaysInCrowd = 20
)

// forwardCost divides those two for a busy client. Among 3 nodes a forward shares the packets of replication, but among
// 30 it takes packets of its own. So 15 requests pay for a dial on 12 nodes, and 10 on 18 or more. See journal/more-nodes.md.
func (c *cluster) forwardCost() int32 {
	const copyset = 3
	t := c.table.Load()
	if t == nil || !c.busy.Load() {
		return 1
	}
	return int32(min(max(len(t.members)/copyset, 1), dialPaysInCrowd/dialPays))
}

// dialPays is the demand at which a leader is dialled.
func (c *cluster) dialPays() int32 {
	if c.usesAll.Load() {
		return 1
	}
	return c.onePays()
}

func (c *cluster) onePays() int32 {
	if c.crowded.Load() {
		return dialPaysInCrowd / c.forwardCost()
	}
	return dialPays
}

// allPay is the number of requests that pays for a connection to every node. A hash spreads tasks over the leaders, so
// the sum foretells each one's share far better than its own count does, which is that of a task or two.
func (c *cluster) allPay() int32 { return c.onePays() * int32(len(c.table.Load().members)) }

// worthOfDialling is what one request counts for that goes to its leader through another node.
func (c *cluster) worthOfDialling(leader, through *node) int32 {
	if c.table.Load().betterHome(leader, through) {
		return c.dialPays()
	}
	return 1
}

// want counts requests towards a dial.
func (n *node) want(requests int32) {
	if pays := n.cluster.dialPays(); n.demand.Load() < pays && n.demand.Add(requests) >= pays {
		nudge(n.cluster.replan)
	}
}

// count notes a request that takes this link.
func (l *link) count() {
	c := l.node.cluster
	if l.requests.Load() < dialPaysInCrowd && l.requests.Add(1) == dialPaysInCrowd {
		c.busy.Store(true)
		nudge(c.replan)
	}
	pay := c.allPay()
	if c.requests.Load() >= pay {
		return
	}
	requests := c.requests.Add(1)
	if requests == 1 {
		c.countedFrom.Store(uptime())
	}
	if (requests >= pay || c.foretells(requests, pay)) && !c.usesAll.Swap(true) {
		nudge(c.replan)
	}
}

// foretells reports that the requests so far are worth all the handshakes, and that a whole period at their
// rate would bring pay of them. Waiting for those would have a busy worker forward for half a minute.
func (c *cluster) foretells(requests, pay int32) bool {
	if int(requests) < dialPays*len(c.table.Load().members) {
		return false
	}
	return time.Duration(uptime()-c.countedFrom.Load())*time.Duration(pay) <= sweepPeriod*time.Duration(requests)
}

// wantsStandby reports whether the links are too few. In a crowd, a client that asks little dials
// a second node only when its home seems to fail, or to leave a seed that too many others have as their home.
func (c *cluster) wantsStandby(links []*link) bool {
	t := c.table.Load()
	if !c.crowded.Load() || c.busy.Load() || len(links) == 0 {
		return t.needsStandby(links)
	}
	return links[0].node.named && 2*len(c.seeds) <= len(t.members) && t.needsStandby(links)
}

// closeUnpaid closes the links that have not paid since the last sweep, other than a home and a
// standby, and starts their counts again. It needs c.mu.
func (c *cluster) closeUnpaid() {
	kept, all := c.linksInUse(), int32(0)
	for _, l := range kept {
		all += l.requests.Load()
	}
	if c.usesAll.Load() && c.requests.Load() < c.allPay()*keepPaysInCrowd/dialPaysInCrowd {
		c.usesAll.Store(false)
	}
	c.requests.Store(0)
	if all < keepPaysInCrowd {
		c.busy.Store(false)
	}
	for i, l := range slices.Backward(kept) {
		used, requests := l.used.Swap(false), l.requests.Swap(0)
		unpaid := !used || c.crowded.Load() && l.swept && requests < keepPaysInCrowd/c.forwardCost()
		if unpaid && !c.usesAll.Load() && l.owed.Load() == 0 && i > 0 && !l.node.pinned && !c.wantsStandby(without(kept, l)) {
			kept = without(kept, l)
			l.fail(errUnused)
		}
		l.swept = true
	}
}
