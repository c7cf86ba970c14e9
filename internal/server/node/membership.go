package node

import (
	"fmt"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const sightEvery = time.Second

// ErrFormerMember ends a node whose data is that of a removed member, when another member has its name
// and address. It also ends one whose id the directory forgot in a recovery, and has given to another node.
// It is handled as damage: on an empty disk the node is that successor, or joins again.
var ErrFormerMember = fmt.Errorf("%w: it is from a membership that this node no longer has", storage.ErrDamaged)

// membership follows the directory.
type membership struct {
	dir *directory.Map // nil until the node belongs to a cluster
	id  uint64
	// stored is the version that is durable here.
	stored        *directory.Map
	savingOwn     bool
	saveOwnAt     time.Duration
	saveSoon      bool // the stored record is out of date, whatever its version
	storeRequests []storeRequest

	comparison
	freshening

	tellLevelAt time.Duration
	levelStamp  uint64
	sightAt     time.Duration
	storedAt    time.Duration   // when the node last could store
	joining     map[string]bool // the names that this node is asking the directory to admit
	ending      bool            // with ErrFormerMember
}

// enter makes the node a member of the cluster that the stored directory d describes. Each shard
// must then Enter.
func (n *control) enter(d *wire.Directory, id uint64) *directory.Map {
	n.dir, n.id, n.enteredAt = directory.NewMap(d), id, n.now
	n.awaitsCopies = n.config.Restored
	n.caughtUpAt = map[uint64]time.Duration{}
	n.set.Join(id, n.dir.Groups())
	n.setStored(n.dir)
	n.copy.start(n.dir)
	return n.dir
}

// followCopy takes up what any loop has learned.
func (n *control) followCopy() {
	if n.dir == nil {
		return
	}
	wasRemoved := n.removed()
	n.dir = n.copy.newest.Load()
	if n.removed() && !wasRemoved {
		n.Log.Warn(n.whyOutside())
	}
}

func (n *control) learn(d *wire.Directory) {
	n.Learn(d)
	n.followCopy()
}

func (n *control) removed() bool { return n.dir.Member(n.id).Removed }

// receiveNews takes what an envelope says of the directory.
func (n *control) receiveNews(e *wire.Envelope) {
	if e.Directory != nil {
		n.learn(e.Directory)
	}
	if e.Delta != nil && e.Delta.Base == n.dir.Version {
		n.learn(directory.Patch(n.dir.Directory, e.Delta))
	}
	n.noteVersion(e)
}

// welcome answers a node with an empty disk. The directory shows it whether it is a member.
// If it is not, and was told to join this node, it is proposed as one.
func (n *control) welcome(from string, g *wire.Greeting) {
	if n.removed() {
		// Its directory may be old, and could give the node an id that it no longer has.
		met := &wire.Greeting{}
		for _, id := range n.dir.Replicas(directory.Group) {
			met.Met = append(met.Met, n.dir.Member(id).PeerAddr)
		}
		n.SendTo(from, &wire.Envelope{Greeting: met})
		return
	}
	n.SendTo(from, &wire.Envelope{Directory: n.dir.Directory})
	self := g.GetSelf()
	if !g.GetJoins() || self.GetPeerAddr() != from || n.joining[self.Name] || directory.CheckNewcomer(n.dir.Directory, self) != nil {
		return
	}
	if g.Level < directory.LevelOf(n.dir.Directory) {
		return // It stops once it sees the directory.
	}
	n.joining[self.Name] = true
	join := &wire.Command{Kind: &wire.Command_Join{Join: self}}
	n.AskGroup(directory.Group, join, shard.Patiently, func(*wire.Reply) { delete(n.joining, self.Name) })
}

// tickMembership reports neighbours that are lost. It reports this node too, if that has long been unable to store, and its return.
func (n *control) tickMembership() {
	if n.ending {
		return
	}
	if !n.isSelf(n.dir.Member(n.id)) || n.removed() && n.isSelf(n.dir.Named(n.config.Self.Name)) {
		n.ending = true
		n.Disk().EndNode(ErrFormerMember)
		return
	}
	n.tickFreshness()
	n.saveDirectory()
	n.answerStoreRequests()
	n.awaitCopies()
	n.awaitMembers()
	n.offerCopies()
	canStore := n.condition.Load().CanStore()
	if canStore {
		n.storedAt = n.now
	}
	if n.now < n.sightAt || n.removed() {
		return
	}
	n.sightAt = n.now + sightEvery
	sight := func(s *wire.Sighting) { n.TellDirectory(&wire.Command{Kind: &wire.Command_Sighting{Sighting: s}}) }
	switch lost := n.dir.Member(n.id).Lost; {
	case lost && canStore:
		sight(&wire.Sighting{Member: n.id})
	case !lost && n.now-n.storedAt > n.config.RepairAfter:
		sight(&wire.Sighting{Member: n.id, Lost: true, CannotStore: true})
	}
	n.tellSite()
	if n.Leads(directory.Group) {
		n.hailIdleMember()
	}
	for _, p := range n.Peers.All() {
		if p.Neighbour && p.UnansweredFor(n.now) > n.config.RepairAfter && !n.dir.Member(p.ID).Lost {
			sight(&wire.Sighting{Member: p.ID, Lost: true})
		}
	}
}

// hailIdleMember pings one of the members that hold nothing, and so have no neighbour. One that
// has lost its disk may know no address of the cluster.
func (n *control) hailIdleMember() {
	holds := make([]bool, len(n.dir.Members)+1)
	for group := range n.dir.Groups() {
		for _, id := range n.dir.Replicas(group) {
			holds[id] = true
		}
	}
	if idle := slices.DeleteFunc(n.dir.Present(), func(m *v1.Member) bool { return holds[m.Id] || m.Id == n.id }); len(idle) > 0 {
		n.Envelope(idle[int(n.now/sightEvery)%len(idle)].Id).Ping = true
	}
}

func (n *control) whyOutside() string {
	switch {
	case n.dir != nil:
		return shard.WhyRemoved(n.Name)
	case n.outsider != nil:
		return n.outsider.Error()
	case len(n.holdersOfData()) > 0:
		return refusalOverData(n.holdersOfData())
	}
	return "this node belongs to no cluster yet: it waits for `intentledger init`, or for a member to reach it"
}
