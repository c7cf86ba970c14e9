package node

import (
	"time"

	"connectrpc.com/connect/v2"

	"intentledger/internal/server/admission"
	"intentledger/internal/server/chain"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// router takes calls to their leaders. A call is in one place at a time: deferred, in its
// group's waiting list, waiting for the directory, with a local replica, or forwarded.
// Every command is safe to repeat, so whenever a leader may be lost, the call moves on.
type router struct {
	submitted chain.List[Call, *Call] // all that Submit has taken and that is not answered
	deferred  []*Call                 // to dispatch at the end of this pass
	stranded  []*group                // groups whose waiting list may hold calls

	unknownProvider  []*Call
	readingDirectory bool

	forwarded       map[uint64]*Call
	forwardOrder    []uint64 // ids, some of them answered already
	lastID          uint64
	checkForwardsAt time.Duration

	admission     *admission.Queue
	wasOverloaded bool
}

func (n *Node) dispatchDeferred() {
	calls := n.deferred
	n.deferred = nil
	for _, c := range calls {
		n.dispatch(c)
	}
}

func (n *Node) dispatch(c *Call) {
	g := c.group
	if n.now > c.deadline {
		n.giveUp(c)
		return
	}
	if p, needed := provider(c.Command); needed && n.dir.Settings(p) == nil {
		n.unknownProvider = append(n.unknownProvider, c)
		n.askDirectory()
		return
	}
	if g.replica != nil && g.replica.Serving() {
		if n.admit(c) {
			g.replica.Serve(&c.request)
		}
		return
	}
	switch target := n.target(g); {
	case target != 0 && c.origin != nil:
		c.finish(nil)
	case target != 0:
		n.forward(c, n.peer(target))
	case n.cutOff(g):
		n.giveUp(c)
	default:
		n.strand(c)
	}
}

// strand keeps a call until its group's leader changes, or until the next tick.
func (n *Node) strand(c *Call) {
	if len(c.group.waiting) == 0 {
		n.stranded = append(n.stranded, c.group)
	}
	c.group.waiting = append(c.group.waiting, c)
}

// target is the other node to try for a group, or 0 if it is better to wait. A replica
// hears of a new leader by itself. Other nodes ask any replica, which holds the call
// through an election.
func (n *Node) target(g *group) uint64 {
	usable := func(id uint64) bool { return id != 0 && id != n.id && !n.silent(id) }
	if g.replica != nil && g.replica.Active() {
		if leader := g.replica.Leader(); usable(leader) {
			return leader
		}
		return 0
	}
	if usable(g.hint) {
		return g.hint
	}
	replicas := n.dir.Replicas(g.id)
	for i := range replicas {
		if id := replicas[(g.turn+i)%len(replicas)]; usable(id) {
			return id
		}
	}
	return 0
}

// cutOff reports whether this node hears no majority of a group. Its clients should then
// try another node rather than wait here.
func (n *Node) cutOff(g *group) bool {
	replicas, heard := n.dir.Replicas(g.id), 0
	for _, id := range replicas {
		if !n.silent(id) {
			heard++
		}
	}
	return heard <= len(n.dir.Placements[g.id].Target)/2
}

func (n *Node) giveUp(c *Call) {
	switch {
	case c.origin != nil:
		c.finish(nil)
	case c.group == nil:
		c.fail(connect.CodeUnavailable, "the node did not answer")
	default:
		c.fail(connect.CodeUnavailable, "no majority of %s can be reached from this node; a write may or may not have landed",
			directory.GroupName(c.group.id))
	}
}

func (n *Node) tickRouter() {
	stranded := n.stranded
	n.stranded = nil
	for _, g := range stranded {
		n.deferred = append(n.deferred, g.waiting...)
		g.waiting = nil
	}
	n.checkForwards()
}

// askDirectory settles whether providers that this node has not heard of exist. One read
// serves all the calls that came before it began.
func (n *Node) askDirectory() {
	if n.readingDirectory || len(n.unknownProvider) == 0 {
		return
	}
	calls := n.unknownProvider
	n.unknownProvider, n.readingDirectory = nil, true
	n.route(n.newCall(&wire.Command{Kind: &wire.Command_ReadDirectory{ReadDirectory: &wire.ReadDirectory{}}}, func(reply *wire.Reply) {
		n.readingDirectory = false
		for _, c := range calls {
			switch p, _ := provider(c.Command); {
			case n.dir.Settings(p) != nil:
				n.deferred = append(n.deferred, c)
			case reply.Directory == nil:
				c.fail(connect.CodeUnavailable, "provider %q is not known to this node, and the directory has no majority", p.Name)
			default:
				c.fail(connect.CodeNotFound, "provider %q has not been set; call SetProvider first", p.Name)
			}
		}
		n.askDirectory()
	}))
}
