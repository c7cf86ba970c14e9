package client

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"
)

// A handshake costs a node as much as forwarding a dozen requests, and a fleet's new workers come
// by the thousand. So a client connects to one node, its home, which forwards for it. It then dials
// in the background, one node at a time: a standby in another rack, and each leader that it uses enough.
const (
	sweepPeriod = time.Minute
	// A standby is dialled in the second half of standbyWithin, when a rush of new workers
	// is over, or at once if the home seems to fail.
	standbyWithin = 5 * time.Second
	// A dial holds up the next for at most dialTurn. When one is needed badly, the first does so
	// only for firstDialTurn, and each further one for twice as long. A client cannot tell a frozen node
	// from one with a queue of handshakes, and a shorter turn would have a rush dial every node.
	dialTurn, firstDialTurn = time.Second, 250 * time.Millisecond
	// A node's kernel accepts a connection however busy the node is. So while no node is up, a dial
	// that has not got that far holds up the next only for connectTurn, which doubles likewise.
	connectTurn = 10 * time.Millisecond
	// With TLS the first dial waits this long for the client's first use, which decides whether its hello says that it can wait.
	firstDialWithin = 100 * time.Millisecond
)

var (
	errUnused    = errors.New("the connection was closed, since it was not used")
	errOvertaken = errors.New("another node answered first")
)

// A reason to dial a node. The greater goes first.
type reason int

const (
	noReason reason = iota
	inDemand
	asStandby
	anyMember // No node is up.
	anyKnown  // No node is up, and this one is a seed or has answered before.
	toResume  // No node is up, and this one was until a reset. It can resume the TLS session, and the fleet stays spread out.
)

// keepConnected starts all dials, and closes the links that are no longer used.
func (c *cluster) keepConnected() {
	timer, sweeps := time.NewTimer(0), time.NewTicker(sweepPeriod)
	if c.dialer.tls != nil {
		timer.Reset(firstDialWithin)
	}
	defer timer.Stop()
	defer sweeps.Stop()
	for ; ; timer.Reset(c.dialNext()) {
		select {
		case <-timer.C:
		case <-c.replan:
		case <-sweeps.C:
			c.sweep()
		case <-c.open.Done():
			return
		}
	}
}

// dialNext starts a dial if one is due, and returns how soon to look again.
func (c *cluster) dialNext() (wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.ContainsFunc(c.links(), func(l *link) bool { return l.ctx.Err() != nil }) {
		return firstDialTurn // linkEnded is about to say why.
	}
	now, t, up := time.Now(), c.table.Load(), c.linksInUse()
	if now.Before(c.hurriedUntil) && !c.patient() && t.needsStandby(up) {
		c.standbyAt = now
	} else if !c.wantsStandby(up) {
		c.standbyAt = time.Time{}
	} else if c.standbyAt.IsZero() {
		c.standbyAt = now.Add(jittered(standbyWithin))
	}
	if c.latest != nil {
		turn := dialTurn
		switch {
		case c.patient():
			turn = time.Duration(c.dialling) * patientDialTurn
		case len(up) == 0 && c.handshakeAt.Before(c.latest.dialedAt):
			turn = min(connectTurn<<min(c.dialling-1, 8), dialTurn)
		case len(up) == 0 || c.standbyAt.Equal(now):
			turn = min(firstDialTurn<<min(c.dialling-1, 4), dialTurn)
		}
		if left := c.latest.dialedAt.Add(turn).Sub(now); left > 0 {
			return left
		}
	}
	wait = sweepPeriod
	var best *node
	var why reason
	for _, n := range c.nodes {
		switch r, at := c.reasonToDial(n, t, up); {
		case r == noReason:
		case at.After(now):
			wait = min(wait, at.Sub(now))
		case r > why || r == why && dialOrder(n, best) < 0:
			best, why = n, r
		}
	}
	if best == nil {
		return wait
	}
	if why == asStandby {
		c.standbyAt = time.Time{}
	}
	if len(up) == 0 && !best.pinned {
		c.dial(c.race, best)
	} else {
		c.dial(c.open, best)
	}
	return connectTurn
}

// handshakeDelay says how long a dial that has just connected must wait before it says anything. A distant
// client connects to several nodes before the first has answered, and only one of them should pay for a handshake.
func (c *cluster) handshakeDelay(n *node) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.pinned || len(c.linksInUse()) > 0 {
		return 0
	}
	now := time.Now()
	c.handshakeAt = later(now, c.handshakeAt.Add(firstDialTurn))
	if c.dialling == 1 {
		c.handshakeAt = now
	}
	return c.handshakeAt.Sub(now)
}

// reasonToDial also returns from when it holds. It needs c.mu.
func (c *cluster) reasonToDial(n *node, t *table, up []*link) (reason, time.Time) {
	switch _, notIP := netip.ParseAddrPort(n.addr); {
	case n.link.Load() != nil:
	case len(up) == 0 && n.dialling == 1 && n.named && notIP != nil: // The name may stand for other nodes too.
		return inDemand, n.soonest
	case n.dialling > 0:
	case len(up) == 0 && n.wasReset && !n.dismissed:
		return toResume, n.soonest
	case len(up) == 0 && (n.named || n.wasNamed || n.answered):
		return anyKnown, n.soonest
	case len(up) == 0 && t.rackOf(n) != "":
		return anyMember, n.soonest
	case n.pinned:
		return inDemand, n.due
	case n.demand.Load() >= c.dialPays():
		return inDemand, later(n.due, c.rushEndsAt)
	case n.named && !n.answered && t.rackOf(n) == "": // It may belong to another cluster, which must be found out.
		return inDemand, n.due
	case !c.standbyAt.IsZero() && t.addsRack(n, up):
		return asStandby, later(n.due, c.standbyAt)
	}
	return noReason, time.Time{}
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// dialOrder gives every node a turn before any has another.
func dialOrder(a, b *node) int {
	return cmp.Or(a.dialedAt.Compare(b.dialedAt), cmp.Compare(b.demand.Load(), a.demand.Load()), cmp.Compare(a.lot, b.lot))
}

// dial connects in the background, and gives up if ctx ends first. It needs c.mu.
func (c *cluster) dial(ctx context.Context, n *node) {
	turn := n.lot + n.dials
	n.dials, n.dialling, n.dialedAt = n.dials+1, n.dialling+1, time.Now()
	c.dialling, c.latest = c.dialling+1, n
	go func() {
		l, err := n.connect(ctx, turn)
		c.dialEnded(n, l, err)
	}()
}

func (c *cluster) dialEnded(n *node, l *link, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.announce()
	if !n.answered && n.failure == nil {
		close(n.tried)
	}
	if n.dialling, c.dialling = n.dialling-1, c.dialling-1; c.latest == n {
		c.latest = nil
	}
	switch {
	case n.link.Load() != nil && l != nil: // Another dial of the same name was quicker.
		l.fail(errUnused)
	case l != nil && *l.clusterID.Load() != c.table.Load().source.Cluster:
		l.fail(errMoved)
		n.rest(unreachable(n.addr, errMoved))
	case l != nil:
		n.record(l, nil)
		c.endRace() // A node skips the handshake of a client that has hung up.
		c.race, c.endRace = context.WithCancel(c.open)
		c.live.Store(new(c.withLink(l)))
		context.AfterFunc(l.ctx, func() { c.linkEnded(l) })
	case n.link.Load() == nil:
		n.rest(err)
	}
}

// withLink adds a new link, as the last. But a fleet may have a few seeds for hundreds of nodes, and
// they could not forward for it all. So in a crowd the first other member takes a seed's place as home.
// So does a node in the leading site.
func (c *cluster) withLink(l *link) []*link {
	t, links := c.table.Load(), c.links()
	if len(links) == 0 {
		return []*link{l}
	}
	home := links[0].node
	leavesSeed := c.crowded.Load() && home.named && !l.node.named && !t.betterHome(home, l.node)
	if leavesSeed || t.betterHome(l.node, home) {
		return slices.Concat([]*link{l}, links)
	}
	return append(slices.Clip(links), l)
}

func (c *cluster) linkEnded(l *link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.dismissed.Load() {
		c.forgetLeaderships(l.node)
	}
	l.node.rest(context.Cause(l.ctx))
	c.live.Store(new(without(c.links(), l)))
	c.noteEnd(l.node)
	c.announce()
}

// forgetLeaderships guesses the next replica for each of a node's. One that sends its clients away has handed
// over, and would otherwise be dialled again for every partition that this client has not used since.
func (c *cluster) forgetLeaderships(n *node) {
	routes := c.table.Load().routes
	for i := range routes {
		r := &routes[i]
		if next := slices.IndexFunc(r.replicas, func(other *node) bool { return other != n }); next >= 0 {
			r.leader.CompareAndSwap(n, r.replicas[next])
		}
	}
}

func without(links []*link, l *link) []*link {
	return slices.DeleteFunc(slices.Clone(links), func(other *link) bool { return other == l })
}

// hurry has a standby dialled now, if there is none.
func (c *cluster) hurry() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hurriedUntil = time.Now().Add(dialTurn)
	nudge(c.replan)
}

// sweep closes the links that do not pay, starts the counts of demand again, and forgets the nodes that have left the cluster.
func (c *cluster) sweep() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeUnpaid()
	t := c.table.Load()
	for addr, n := range c.nodes {
		n.demand.Store(0)
		if !n.named && !n.wasNamed && n.dialling == 0 && n.link.Load() == nil && !slices.Contains(t.members, n) {
			delete(c.nodes, addr)
		}
	}
}
