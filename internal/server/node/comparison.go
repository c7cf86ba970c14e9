package node

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/wire"
)

const offerCopiesEvery = time.Second

// comparison is what the control loop knows of other nodes' copies of the directory.
type comparison struct {
	// caughtUpAt is when each member last showed a version that this node's copy includes.
	caughtUpAt    map[uint64]time.Duration
	offerCopiesAt time.Duration
	awaitedCopies bool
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
	if n.config.Restored && !n.awaitedCopies && (n.now > shard.AwaitCopiesFor || n.caughtUpWithAll(0)) {
		n.awaitedCopies = true
		n.tellShards((*shard.Shard).StopAwaitingCopies)
	}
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
