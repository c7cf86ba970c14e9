package node

import (
	"fmt"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const (
	// DefaultRepairAfter outlasts a restart or a quick reboot.
	DefaultRepairAfter = 2 * time.Minute
	// A move to a node that is silent for this long goes elsewhere. It outlasts a restart.
	moveStallsAfter = 10 * time.Second
	sightEvery      = time.Second
	// A node can send a delta to one that is at most this many versions behind.
	versionsKept = 32
)

// ErrFormerMember ends a node whose data is that of a removed member, when another member has
// its name and address. It is handled as damage: on an empty disk the node is that successor.
var ErrFormerMember = fmt.Errorf("%w: it is from before this node was removed and joined again", storage.ErrDamaged)

// membership follows the directory.
type membership struct {
	dir *directory.Map // nil until the node belongs to a cluster
	id  uint64
	// stored is the version that is durable here. Replicas are made and erased by it, so
	// that a restart never finds a replica that its directory has not heard of yet.
	stored  *directory.Map
	earlier []*wire.Directory
	sightAt time.Duration
	joining map[string]bool // the names that this node is asking the directory to admit
	ending  bool            // with ErrFormerMember
}

// enter makes the node a member of the cluster that d describes, and opens its replicas.
func (n *Node) enter(d *wire.Directory, id uint64, trust replica.Trust) {
	n.dir, n.id = directory.NewMap(d), id
	n.stored = n.dir
	n.Env.Publish(d)
	n.groups = make([]group, n.dir.Groups())
	for id := range n.groups {
		n.groups[id].id = uint32(id)
	}
	for _, id := range slices.Concat(n.Disk.Log.Groups(), n.Disk.State.Groups()) {
		if id != ownRecords && !n.holds(id) && !n.groups[id].erasing {
			n.erase(id)
		}
	}
	n.place(trust)
}

func (n *Node) holds(group uint32) bool { return slices.Contains(n.stored.Replicas(group), n.id) }

// retire silences the replicas that will be erased once the node's directory is stored. It
// returns false if that directory is too old to store: a later plan has brought one of them
// back into its group, which may count on it already.
func (n *Node) retire() bool {
	unwanted := slices.DeleteFunc(n.Replicas(), func(r *replica.Replica) bool { return slices.Contains(n.dir.Replicas(r.Group()), n.id) })
	if slices.ContainsFunc(unwanted, func(r *replica.Replica) bool { return r.Plan() > n.dir.Placements[r.Group()].Plan }) {
		return false
	}
	for _, r := range unwanted {
		r.Close()
	}
	return true
}

// place opens and erases replicas until they match the stored directory.
func (n *Node) place(trust replica.Trust) {
	for _, p := range n.all {
		p.neighbour = false
	}
	for id := range n.stored.Groups() {
		switch g := &n.groups[id]; {
		case !n.holds(id):
			if g.replica != nil {
				n.Log.Info("giving up a replica", "group", id)
				n.erase(id)
			}
			continue
		case g.replica == nil && !g.erasing:
			n.open(id, trust)
		}
		for _, member := range n.stored.Replicas(id) {
			if member != n.id {
				n.peer(member).neighbour = true
			}
		}
	}
}

// learn takes a version of the directory, from wherever it came.
func (n *Node) learn(d *wire.Directory) {
	old := n.dir.Directory
	if d.Cluster != old.Cluster || d.Version <= old.Version || !n.knows(directory.LevelOf(d)) {
		return
	}
	// Through a delta, so that the versions kept share their memory.
	d = directory.Patch(old, directory.Diff(old, d))
	n.earlier = append(n.earlier[max(len(n.earlier)+1-versionsKept, 0):], old)
	n.dir = directory.NewMap(d)
	n.Env.Publish(d)
	for _, r := range n.replicas {
		r.Place(d.Placements[r.Group()])
	}
	if n.removed() && !old.Members[n.id-1].Removed {
		n.Log.Warn(n.whyOutside())
	}
}

func (n *Node) removed() bool { return n.dir.Member(n.id).Removed }

// receiveNews takes what an envelope says of the directory.
func (n *Node) receiveNews(e *wire.Envelope) {
	if e.Directory != nil {
		n.learn(e.Directory)
	}
	if e.Delta != nil && e.Delta.Base == n.dir.Version {
		n.learn(directory.Patch(n.dir.Directory, e.Delta))
	}
}

// tell puts in an envelope what a node at an earlier version lacks.
func (n *Node) tell(e *wire.Envelope, version uint64) {
	if i := slices.IndexFunc(n.earlier, func(d *wire.Directory) bool { return d.Version == version }); i >= 0 {
		e.Delta = directory.Diff(n.earlier[i], n.dir.Directory)
	} else {
		e.Directory = n.dir.Directory
	}
}

// welcome answers a node with an empty disk. The directory shows it whether it is a member.
// If it is not, and was told to join this node, it is proposed as one.
func (n *Node) welcome(from string, g *wire.Greeting) {
	if n.removed() {
		// Its directory may be old, and could give the node an id that it no longer has.
		met := &wire.Greeting{}
		for _, id := range n.dir.Replicas(directory.Group) {
			met.Met = append(met.Met, n.dir.Member(id).PeerAddr)
		}
		n.post(from, &wire.Envelope{Greeting: met})
		return
	}
	n.post(from, &wire.Envelope{Directory: n.dir.Directory})
	self := g.GetSelf()
	if !g.GetJoins() || self.GetPeerAddr() != from || n.joining[self.Name] || directory.CheckNewcomer(n.dir.Directory, self) != nil {
		return
	}
	if g.Level < directory.LevelOf(n.dir.Directory) {
		return // It stops once it sees the directory.
	}
	n.joining[self.Name] = true
	n.route(n.newCall(&wire.Command{Kind: &wire.Command_Join{Join: self}}, func(*wire.Reply) { delete(n.joining, self.Name) }))
}

// tellDirectory sends a command that is simply sent again if it has no effect.
func (n *Node) tellDirectory(command *wire.Command) {
	c := n.newCall(command, func(*wire.Reply) {})
	c.group = &n.groups[directory.Group]
	n.deferred = append(n.deferred, c)
}

// tickMembership reports neighbours that are lost or hold up a move, and this node's own return.
func (n *Node) tickMembership() {
	if n.removed() && !n.ending && n.dir.Named(n.Self.Name).GetPeerAddr() == n.Self.PeerAddr {
		n.ending = true
		n.work(func() error { return ErrFormerMember }, func() {})
	}
	n.saveDirectory()
	if n.now < n.sightAt || n.removed() {
		return
	}
	n.sightAt = n.now + sightEvery
	sight := func(s *wire.Sighting) { n.tellDirectory(&wire.Command{Kind: &wire.Command_Sighting{Sighting: s}}) }
	if n.dir.Member(n.id).Lost {
		sight(&wire.Sighting{Member: n.id})
	}
	if r := n.groups[directory.Group].replica; r != nil && r.Serving() {
		n.hailIdleMember()
	}
	for _, p := range n.all {
		awaited := func(r *replica.Replica) bool { return r.Serving() && n.dir.Placements[r.Group()].Joining == p.id }
		switch silence := n.now - p.owesSince; {
		case !p.neighbour || p.owesSince == 0 || n.dir.Member(p.id).Lost:
		case silence > n.RepairAfter:
			sight(&wire.Sighting{Member: p.id, Lost: true})
		case silence > moveStallsAfter && slices.ContainsFunc(n.replicas, awaited):
			sight(&wire.Sighting{Member: p.id, Stalls: true})
		}
	}
}

// hailIdleMember pings one of the members that hold nothing, and so have no neighbour. One that
// has lost its disk may know no address of the cluster.
func (n *Node) hailIdleMember() {
	holds := make([]bool, len(n.dir.Members)+1)
	for group := range n.dir.Groups() {
		for _, id := range n.dir.Replicas(group) {
			holds[id] = true
		}
	}
	if idle := slices.DeleteFunc(n.dir.Present(), func(m *v1.Member) bool { return holds[m.Id] || m.Id == n.id }); len(idle) > 0 {
		n.envelope(n.peer(idle[int(n.now/sightEvery)%len(idle)].Id)).Ping = true
	}
}

func (n *Node) whyOutside() string {
	switch {
	case n.dir != nil:
		return fmt.Sprintf("%q has been removed from the cluster; to join again, start it on an empty data folder", n.Self.Name)
	case n.outsider != nil:
		return n.outsider.Error()
	case len(n.holdersOfData()) > 0:
		return refusalOverData(n.holdersOfData())
	}
	return "this node belongs to no cluster yet: it waits for `intentledger init`, or for a member to reach it"
}
