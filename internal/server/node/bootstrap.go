package node

import (
	"fmt"
	"maps"
	"slices"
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
	earlierRuns []uint64 // of this node on this disk, which Init may have counted on

	bidding

	initCall  *Call
	initBy    time.Duration
	initReply *v1.InitResponse
}

// acquaintance is an address to greet, and the node without a cluster that answers there.
type acquaintance struct {
	member    *v1.Member
	run       uint64
	level     uint32
	heardAt   time.Duration
	holdsData bool
	backs     *wire.Bid
	seeds     []uint64 // see control.seeds
	awaits    string   // see control.awaited
	surveyed  bool     // it has named its own acquaintances in this survey, and awaited no more
	inside    bool     // it has spoken as a member, and will answer a greeting with the directory
}

func (n *control) meet(addr string) *acquaintance {
	a := n.met[addr]
	if a == nil {
		a = &acquaintance{heardAt: n.now}
		if len(n.met) < maxAcquaintances {
			n.met[addr], n.metLastAt = a, n.now
		}
	}
	return a
}

func (n *control) fresh(a *acquaintance) bool {
	return a != nil && a.member != nil && n.now-a.heardAt < metFor
}

// acquaintances lists the other nodes that are known to be waiting for a cluster.
func (n *control) acquaintances() []*acquaintance {
	var found []*acquaintance
	for _, addr := range slices.Sorted(maps.Keys(n.met)) {
		if a := n.met[addr]; n.fresh(a) && a.member.PeerAddr == addr && a.run != n.Run {
			found = append(found, a)
		}
	}
	return found
}

func (n *control) tickBootstrap() {
	n.tickBid()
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
	needed := n.needed()
	for _, addr := range needed {
		n.meet(addr)
	}
	greeting := n.greeting(surveys)
	for _, addr := range slices.Sorted(maps.Keys(n.met)) {
		switch a, isNeeded := n.met[addr], slices.Contains(needed, addr); {
		case !isNeeded && n.now-a.heardAt > 2*metFor:
			delete(n.met, addr)
		case isNeeded || surveys || a.inside:
			g := greeting.CloneVT()
			g.Dialed, g.Joins = addr, slices.Contains(n.config.Join, addr)
			n.SendTo(addr, &wire.Envelope{Greeting: g})
		}
	}
}

func (n *control) greeting(surveys bool) *wire.Greeting {
	return &wire.Greeting{
		Self: n.config.Self, Surveys: surveys, Level: n.Level, HoldsData: n.holdsData(),
		Round: n.round, Backs: n.shownBacking(), Awaits: n.awaited(),
	}
}

// needed lists the addresses that this node never forgets.
func (n *control) needed() []string {
	if n.backedAddr == "" {
		return n.config.Join
	}
	return append([]string{n.backedAddr}, n.config.Join...)
}

// awaited returns a needed address that is silent, or "". A cluster may have been created there.
func (n *control) awaited() string {
	for _, addr := range n.needed() {
		if addr != n.config.Self.PeerAddr && !n.fresh(n.met[addr]) {
			return addr
		}
	}
	return ""
}

// holdsData reports whether this node, which is in no cluster, still has the files of one.
func (n *control) holdsData() bool { return n.upkeep.KeptFiles() != storage.Kept{} }

// holdersOfData names the nodes on which a new cluster would book again what an old one has booked.
func (n *control) holdersOfData() (names []string) {
	if n.holdsData() {
		names = append(names, n.config.Self.Name)
	}
	for _, a := range n.acquaintances() {
		if a.holdsData {
			names = append(names, a.member.Name)
		}
	}
	return names
}

func (n *control) surveying() bool { return !n.crowded || n.now < n.surveyUntil }

// survey starts or prolongs the search for every node that is waiting for a cluster.
func (n *control) survey() {
	if !n.surveying() {
		n.greetAt = n.now
		for _, a := range n.met {
			a.surveyed = false
		}
	}
	n.surveyUntil = n.now + metFor
}

// receiveOutside handles an envelope while this node belongs to no cluster.
func (n *control) receiveOutside(from string, e *wire.Envelope) {
	switch g := e.Greeting; {
	case n.adopting, e.ToRemoved:
	case e.Directory != nil && (n.outdated(e.Directory) || !n.Knows(directory.LevelOf(e.Directory))):
	case e.Directory != nil:
		if m := directory.NewMap(e.Directory).Named(n.config.Self.Name); m.GetPeerAddr() == n.config.Self.PeerAddr {
			n.adopt(e.Directory, m.Id)
		} else if n.outsider = directory.CheckNewcomer(e.Directory, n.config.Self); n.outsider != nil {
			n.refuse(from, n.outsider.Error())
		} else {
			n.config.Self = n.config.Self.CloneVT() // envelopes share the old one
			n.config.Self.Id = directory.Predecessor(e.Directory, n.config.Self.Name)
			n.outsider = fmt.Errorf("this node is not yet a member of cluster %s, which it can join through --join", e.Directory.Cluster)
		}
	case g.GetSelf() == nil:
		n.meet(from).inside = true
		for _, addr := range g.GetMet() {
			n.meet(addr).inside = true
		}
	case g.Answers == "":
		n.heard(from, e)
		n.weighBid(from, e.Run, g)
		reply := n.greeting(g.Surveys)
		reply.Answers = g.Dialed
		if g.Surveys {
			reply.Seeds = n.seeds()
			for _, a := range n.acquaintances() {
				reply.Met = append(reply.Met, a.member.PeerAddr)
			}
		}
		n.SendTo(from, &wire.Envelope{Greeting: reply})
	default:
		n.heard(from, e)
		n.weighBid(from, e.Run, g)
		n.heard(g.Answers, e)
		for _, addr := range g.Met {
			if addr != n.config.Self.PeerAddr {
				n.meet(addr)
			}
		}
	}
}

// outdated reports whether a directory is from before a removal that this node has seen. By
// then it has asked to succeed that member, and must not take its id.
func (n *control) outdated(d *wire.Directory) bool {
	id := directory.Predecessor(d, n.config.Self.Name)
	return id < n.config.Self.Id || id != 0 && id == n.config.Self.Id && !d.Members[id-1].Removed
}

func (n *control) heard(addr string, e *wire.Envelope) {
	a, g := n.meet(addr), e.Greeting
	seeds, answersSurvey := a.seeds, g.Surveys && g.Answers != ""
	if answersSurvey {
		seeds = slices.Clone(g.Seeds)
	}
	*a = acquaintance{
		member: g.Self, run: e.Run, level: g.Level, holdsData: g.HoldsData, backs: g.Backs.CloneVT(), heardAt: n.now,
		seeds: seeds, awaits: g.Awaits, surveyed: g.Awaits == "" && (a.surveyed && a.run == e.Run || answersSurvey),
	}
}

// adopt stores the directory, and then enters its cluster. The node's own record is
// written last, so a crash leaves either all of this or a node that is still outside.
func (n *control) adopt(d *wire.Directory, self uint64) {
	n.adopting = true
	if n.bidCall != nil {
		n.endBid().Fail(connect.CodeAlreadyExists, "the cluster has been created already")
	}
	trust := replica.Unknown
	counted := func(run uint64) bool { return slices.Contains(d.Founders, run) }
	// A founder that was removed before it heard of the cluster has joined under a later id.
	founder := self <= uint64(len(d.Founders)) && (counted(n.Run) || slices.ContainsFunc(n.earlierRuns, counted))
	if founder {
		// Its groups may need it for their first majority, so a founder that hears of the cluster late starts
		// where the others did. If it has restarted, its disk may be an old copy, as any other may.
		trust, d = replica.Founding, directory.First(d)
		if !counted(n.Run) {
			trust = n.trustInDisk()
		}
		n.setFreshness(Stored)
		m := directory.NewMap(d)
		for id := range m.Groups() {
			if slices.Contains(m.Replicas(id), self) {
				n.Disk().Work(func() error { return writeFirstState(n.Disk().State.Group(id), id, d) }, func() {})
			}
		}
	}
	n.storeOwn(d, self, func() {
		n.Log.Info("joined the cluster", "cluster", d.Cluster, "founder", founder)
		stored := n.enter(d, self)
		for _, s := range n.set.Shards[Control+1:] {
			s.Post(func() { s.Enter(stored, trust) })
		}
		n.Enter(stored, trust)
	})
}

// writeFirstState runs on the state lane, after what a crash left of an earlier try has been dropped there.
func writeFirstState(state *storage.GroupState, group uint32, d *wire.Directory) error {
	batch := state.NewBatch()
	if group == directory.Group {
		directory.Put(batch, d)
	}
	return state.Write(batch, replica.FirstMark(d.Placements[group]))
}
