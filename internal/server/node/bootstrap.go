package node

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A node with an empty disk cannot tell a first start from a lost disk. It greets its --join
// addresses, and waits either for Init or for a member to show it the directory. It surveys the
// rest by following everyone's acquaintances: in a crowd, only while asked for Init or Status.
const (
	greetEvery = 100 * time.Millisecond
	// Init counts on the nodes heard within this time.
	metFor = 2 * time.Second
	// Init waits until no new node has turned up for this long.
	settleFor = 500 * time.Millisecond
	// Init waits this long for every member to have stored the directory.
	initWithin       = 10 * time.Second
	maxAcquaintances = 2000
	crowd            = 16
)

type bootstrap struct {
	met         map[string]*acquaintance // by peer address
	metLastAt   time.Duration
	greetAt     time.Duration
	surveyUntil time.Duration
	crowded     bool
	outsider    error // why a cluster that this node has found does not count it as a member
	adopting    bool

	initCall  *Call
	initReply *v1.InitResponse
}

// acquaintance is an address to greet, and the node without a cluster that answers there.
type acquaintance struct {
	member    *v1.Member
	run       uint64
	level     uint32
	heardAt   time.Duration
	holdsData bool
	surveyed  bool // it has named its own acquaintances in this survey
	inside    bool // it has spoken as a member, and will answer a greeting with the directory
}

func (n *Node) meet(addr string) *acquaintance {
	a := n.met[addr]
	if a == nil {
		a = &acquaintance{heardAt: n.now}
		if len(n.met) < maxAcquaintances {
			n.met[addr], n.metLastAt = a, n.now
		}
	}
	return a
}

func (n *Node) fresh(a *acquaintance) bool {
	return a != nil && a.member != nil && n.now-a.heardAt < metFor
}

// acquaintances lists the other nodes that are known to be waiting for a cluster.
func (n *Node) acquaintances() []*acquaintance {
	var found []*acquaintance
	for _, addr := range slices.Sorted(maps.Keys(n.met)) {
		if a := n.met[addr]; n.fresh(a) && a.member.PeerAddr == addr && a.run != n.run {
			found = append(found, a)
		}
	}
	return found
}

func (n *Node) tickBootstrap() {
	if n.now < n.greetAt || n.adopting {
		return
	}
	// A node that has waited long greets less often, and so does one that surveys a crowd.
	n.crowded = n.crowded || len(n.met) > crowd
	surveys := n.surveying()
	gap := n.now / 50
	if surveys {
		gap = greetEvery * time.Duration(len(n.met)/20)
	}
	n.greetAt = n.now + min(max(gap, greetEvery), metFor/4)
	for _, addr := range n.Join {
		n.meet(addr)
	}
	for _, addr := range slices.Sorted(maps.Keys(n.met)) {
		switch a, joins := n.met[addr], slices.Contains(n.Join, addr); {
		case !joins && n.now-a.heardAt > 2*metFor:
			delete(n.met, addr)
		case joins || surveys || a.inside:
			greeting := n.greeting(surveys)
			greeting.Dialed, greeting.Joins = addr, joins
			n.post(addr, &wire.Envelope{Greeting: greeting})
		}
	}
}

func (n *Node) greeting(surveys bool) *wire.Greeting {
	return &wire.Greeting{Self: n.Self, Surveys: surveys, Level: n.Level, HoldsData: n.holdsData()}
}

// holdsData reports whether this node, which is in no cluster, still has the files of one.
func (n *Node) holdsData() bool { return n.keptFiles() != storage.Kept{} }

// holdersOfData names the nodes on which a new cluster would book again what an old one has booked.
func (n *Node) holdersOfData() (names []string) {
	if n.holdsData() {
		names = append(names, n.Self.Name)
	}
	for _, a := range n.acquaintances() {
		if a.holdsData {
			names = append(names, a.member.Name)
		}
	}
	return names
}

func (n *Node) surveying() bool { return !n.crowded || n.now < n.surveyUntil }

// survey starts or prolongs the search for every node that is waiting for a cluster.
func (n *Node) survey() {
	if !n.surveying() {
		n.greetAt = n.now
		for _, a := range n.met {
			a.surveyed = false
		}
	}
	n.surveyUntil = n.now + metFor
}

// receiveOutside handles an envelope while this node belongs to no cluster.
func (n *Node) receiveOutside(from string, e *wire.Envelope) {
	switch g := e.Greeting; {
	case n.adopting:
	case e.Directory != nil && (n.outdated(e.Directory) || !n.knows(directory.LevelOf(e.Directory))):
	case e.Directory != nil:
		if m := directory.NewMap(e.Directory).Named(n.Self.Name); m.GetPeerAddr() == n.Self.PeerAddr {
			n.adopt(e.Directory, m.Id)
		} else if n.outsider = directory.CheckNewcomer(e.Directory, n.Self); n.outsider != nil {
			n.refuse(from, n.outsider.Error())
		} else {
			n.Self = n.Self.CloneVT() // envelopes share the old one
			n.Self.Id = directory.Predecessor(e.Directory, n.Self.Name)
			n.outsider = fmt.Errorf("this node is not yet a member of cluster %s, which it can join through --join", e.Directory.Cluster)
		}
	case g.GetSelf() == nil:
		n.meet(from).inside = true
		for _, addr := range g.GetMet() {
			n.meet(addr).inside = true
		}
	case g.Answers == "":
		n.heard(from, e)
		reply := n.greeting(g.Surveys)
		reply.Answers = g.Dialed
		if g.Surveys {
			for _, a := range n.acquaintances() {
				reply.Met = append(reply.Met, a.member.PeerAddr)
			}
		}
		n.post(from, &wire.Envelope{Greeting: reply})
	default:
		n.heard(from, e)
		n.heard(g.Answers, e)
		for _, addr := range g.Met {
			if addr != n.Self.PeerAddr {
				n.meet(addr)
			}
		}
	}
}

// outdated reports whether a directory is from before a removal that this node has seen. By
// then it has asked to succeed that member, and must not take its id.
func (n *Node) outdated(d *wire.Directory) bool {
	id := directory.Predecessor(d, n.Self.Name)
	return id < n.Self.Id || id != 0 && id == n.Self.Id && !d.Members[id-1].Removed
}

func (n *Node) heard(addr string, e *wire.Envelope) {
	a, g := n.meet(addr), e.Greeting
	*a = acquaintance{
		member: g.Self, run: e.Run, level: g.Level, holdsData: g.HoldsData, heardAt: n.now,
		surveyed: a.surveyed || g.Surveys && g.Answers != "",
	}
}

// adopt stores the directory, and then enters its cluster. The node's own record is
// written last, so a crash leaves either all of this or a node that is still outside.
func (n *Node) adopt(d *wire.Directory, self uint64) {
	n.adopting = true
	trust := replica.Unknown
	if slices.Contains(d.Founders, n.run) {
		// Its groups may need it for their first majority, so a founder that hears of the
		// cluster late starts where the others did.
		trust, d = replica.Founding, directory.First(d)
		m := directory.NewMap(d)
		for id := range m.Groups() {
			if slices.Contains(m.Replicas(id), self) {
				state := n.Disk.State.Group(id)
				batch := state.NewBatch()
				if id == directory.Group {
					directory.Put(batch, d)
				}
				n.work(func() error { return state.Write(batch, replica.FirstMark(d.Placements[id])) }, func() {})
			}
		}
	}
	n.storeOwn(d, self, func() {
		n.Log.Info("joined the cluster", "cluster", d.Cluster, "founder", trust == replica.Founding)
		n.enter(d, self, trust)
	})
}

// create answers Init: it makes a cluster of this node and all that it has met.
func (n *Node) create(c *Call, request *v1.InitRequest) {
	replicas := cmp.Or(request.Replicas, 3)
	if err := directory.CheckShape(request.Partitions, replicas); err != nil {
		c.fail(connect.CodeInvalidArgument, "%v", err)
		return
	}
	if n.dir != nil || n.adopting || n.outsider != nil {
		c.fail(connect.CodeAlreadyExists, "the cluster has been created already")
		return
	}
	n.survey()
	if holders := n.holdersOfData(); len(holders) > 0 {
		c.fail(connect.CodeFailedPrecondition, "%s", refusalOverData(holders))
		return
	}
	// A silent address may be a member of the very cluster whose data this node has lost.
	for _, addr := range slices.Sorted(maps.Keys(n.met)) {
		if a := n.met[addr]; !n.fresh(a) || !a.surveyed {
			c.fail(connect.CodeUnavailable, "the node with peer address %s has not answered yet", addr)
			return
		}
	}
	if n.now-n.metLastAt < settleFor {
		c.fail(connect.CodeUnavailable, "nodes are still meeting")
		return
	}
	members, runs, level := []*v1.Member{n.Self.CloneVT()}, []uint64{n.run}, n.Level
	for _, a := range n.acquaintances() {
		if slices.ContainsFunc(members, func(m *v1.Member) bool { return m.Name == a.member.Name }) {
			c.fail(connect.CodeFailedPrecondition, "two nodes are named %q", a.member.Name)
			return
		}
		members, runs, level = append(members, a.member.CloneVT()), append(runs, a.run), min(level, a.level)
	}
	if len(members) < int(replicas) {
		c.fail(connect.CodeFailedPrecondition, "%d replicas need as many nodes, and only %d have met; start the others with --join", replicas, len(members))
		return
	}
	d := directory.Create(fmt.Sprintf("%016x%016x", n.Rand.Uint64(), n.Rand.Uint64()), members, int(request.Partitions), int(replicas))
	d.Founders, d.RestoredFrom = runs, strings.Clone(request.Restore)
	d.Level, d.FoundingLevel = level, level
	c.deadline = n.now + initWithin
	n.initCall = c
	n.initReply = &v1.InitResponse{Cluster: d.Cluster, Members: d.Members, Partitions: uint32(len(d.Placements) - 1), Warnings: directory.NewMap(d).Warnings()}
	n.adopt(d, members[slices.IndexFunc(members, func(m *v1.Member) bool { return m.Name == n.Self.Name })].Id)
}

func refusalOverData(holders []string) string {
	return fmt.Sprintf("the nodes %q still hold a cluster's data, set aside in the folder damaged/, and a new cluster would book its effects again. "+
		"Start a member of that cluster. If it is gone for good, move damaged/ away and restart those nodes", holders)
}

// tickInit answers Init once every member has been heard from inside the cluster.
func (n *Node) tickInit() {
	c := n.initCall
	if c == nil {
		return
	}
	var missing []string
	for _, m := range n.dir.Present() {
		if m.Id != n.id && !n.peer(m.Id).heard {
			n.probe(m.Id)
			missing = append(missing, m.Name)
		}
	}
	if len(missing) > 0 {
		if n.now < c.deadline {
			return
		}
		n.initReply.Warnings = append(n.initReply.Warnings, fmt.Sprintf("these nodes have not confirmed: %q", missing))
	}
	n.initCall = nil
	c.finish(&wire.Reply{Init: n.initReply})
}
