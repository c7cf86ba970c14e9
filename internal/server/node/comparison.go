package node

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/wire"
)

const (
	offerCopiesEvery = time.Second
	// awaitMembersFor is how long a restarted node waits for members that do not answer. It allows for one lost dial.
	awaitMembersFor = 2 * time.Second
)

// comparison is what the control loop knows of other nodes' copies of the directory.
type comparison struct {
	// caughtUpAt is when each member last showed a version that this node's copy includes.
	caughtUpAt    map[uint64]time.Duration
	offerCopiesAt time.Duration
	awaitsCopies  bool // see awaitCopies
	awaitsMembers bool // see awaitMembers
}

func (n *control) noteVersion(e *wire.Envelope) {
	if directory.Includes(n.dir.Directory, e.DirectoryVersion) {
		n.caughtUpAt[e.From] = n.now
	}
}

// caughtUpWith has the member pinged if the answer is no.
func (n *control) caughtUpWith(member uint64, since time.Duration) bool {
	if at, shown := n.caughtUpAt[member]; member == n.id || shown && at >= since {
		return true
	}
	n.Peers.Of(member).Probe(n.now)
	return false
}

func (n *control) caughtUpWithAll(since time.Duration) bool {
	all := true
	for _, m := range n.dir.Present() {
		all = (m.Lost || n.caughtUpWith(m.Id, since)) && all
	}
	return all
}

// awaitCopies lets the replicas of a restored disk start, once the node knows where they should be.
func (n *control) awaitCopies() {
	if n.awaitsCopies && (n.now > shard.AwaitCopiesFor || n.caughtUpWithAll(0)) {
		n.awaitsCopies = false
		n.tellShards((*shard.Shard).StopAwaitingCopies)
	}
}

// awaitMembers lets the replicas of a restarted node campaign, once it has looked for a recovery that it has missed.
// The nodes that were away may have a group's majority among themselves, in a history that has been given up.
func (n *control) awaitMembers() {
	if !n.awaitsMembers || n.now < awaitMembersFor && !n.heardAllMembers() {
		return
	}
	n.StopAwaitingMembers() // The directory's own group may be needed to merge the rival, and serves nothing before that.
	if rival := n.copy.rival.Load(); rival == nil || rival.Generation <= n.Node.Directory().Generation {
		n.awaitsMembers = false
		n.tellShards((*shard.Shard).StopAwaitingMembers)
	}
}

// heardAllMembers asks the lost and the removed members too, since a recovery may have brought those back.
func (n *control) heardAllMembers() bool {
	all := true
	for _, m := range n.dir.Members {
		heard := n.isSelf(m) || n.caughtUpWith(m.Id, 0) || n.Peers.Of(m.Id).Down()
		all = all && heard
	}
	return all
}

// offerCopies shows each of two rival versions to the other's keepers, since either may be the ones that lead.
func (n *control) offerCopies() {
	rival := n.copy.rival.Load()
	if rival == nil || n.now < n.offerCopiesAt {
		return
	}
	n.offerCopiesAt = n.now + offerCopiesEvery
	offer := func(d, toKeepersOf *wire.Directory) {
		for _, id := range toKeepersOf.Placements[directory.Group].Holders() {
			if keeper := toKeepersOf.Members[id-1]; !n.isSelf(keeper) {
				n.SendTo(keeper.PeerAddr, &wire.Envelope{Directory: d})
			}
		}
	}
	offer(n.dir.Directory, rival)
	offer(rival, n.dir.Directory)
}

func (n *control) isSelf(m *v1.Member) bool {
	return m.GetName() == n.config.Self.Name && m.GetPeerAddr() == n.config.Self.PeerAddr
}

func (s shardsNode) Copies() []*wire.Directory {
	copies := []*wire.Directory{s.Directory().Directory}
	if rival := s.n.copy.rival.Load(); rival != nil {
		copies = append(copies, rival)
	}
	return copies
}

func (s shardsNode) CaughtUpSince(at time.Duration) bool { return s.n.caughtUpWithAll(at) }
