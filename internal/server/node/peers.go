package node

import (
	"slices"
	"time"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/wire"
)

const (
	// A node asks a keeper of the directory for news this often. Its neighbours tell it sooner.
	gossipEvery = time.Second
	// Once a shard has been in one pass for busyAfter, the neighbours are told so every sayBusyEvery.
	// They then wait longer before they replace its leaders. A dying node's last word may reach only one of
	// them, so the gap must be well below that between their campaigns, or they would split the vote.
	busyAfter    = 100 * time.Millisecond
	sayBusyEvery = 20 * time.Millisecond
	// This many strangers are logged.
	maxStrangers = 100
)

// contacts is the control loop's own traffic with other nodes.
type contacts struct {
	observer  peers.Observer
	leaving   bool
	gossipAt  time.Duration
	gossiped  *peers.Peer
	sayBusyAt time.Duration
	toldAt    map[uint64]time.Duration // when this node and a member last compared their directories
	strangers map[string]bool          // addresses whose traffic has been refused and logged
}

func (n *control) tickPeers() {
	sayBusy := n.now >= n.sayBusyAt && n.busy()
	if sayBusy {
		n.sayBusyAt = n.now + sayBusyEvery
	}
	own := n.condition.Load()
	n.observer.Strained, n.observer.Load = own.Strained, own.Load
	for _, p := range n.Peers.All() {
		if p.Tick(n.now, &n.observer) {
			n.envelopeWithClock(p.ID).Ping = true
		}
		if p.Suspect(n.now, &n.observer) {
			n.Log.Info("suspecting a peer", "peer", n.dir.Name(p.ID), "quiet_for", p.QuietFor(n.now))
			n.tellShards(func(s *shard.Shard) { s.Suspect(p.ID) })
		}
		if sayBusy && p.Neighbour {
			n.Envelope(p.ID).Busy = true
		}
	}
	// A removed node asks too, since it may have a successor to become.
	if n.now >= n.gossipAt {
		n.gossipAt = n.now + gossipEvery
		n.gossip()
	}
}

func (n *control) busy() bool {
	return slices.ContainsFunc(n.set.Shards, func(s *shard.Shard) bool { return n.Clock().Uptime-s.PassBeganAt() > busyAfter })
}

// gossip asks a replica of the directory for news. Those that this node knows may all be
// gone, so while the last one asked is silent it tries any member, or a --join address.
func (n *control) gossip() {
	ids := n.dir.Replicas(directory.Group)
	if last := n.gossiped; last != nil && min(last.QuietFor(n.now), n.now) > 2*gossipEvery {
		ids = nil
		for _, m := range n.dir.Present() {
			ids = append(ids, m.Id)
		}
		for _, addr := range n.config.Join {
			n.SendTo(addr, &wire.Envelope{Ping: true})
		}
	}
	id := ids[n.config.Rand.IntN(len(ids))]
	if id != n.id {
		n.gossiped = n.Peers.Of(id)
		n.gossiped.Gossiped(n.now)
		n.envelopeWithClock(id).Ping = true
	}
}

// Receive implements Loop. Shards may be using the envelope's messages and calls meanwhile.
func (n *control) Receive(from string, e *wire.Envelope) {
	switch {
	case n.dir == nil:
		n.receiveOutside(from, e)
	case e.Run == n.Run: // its own greeting, from before it entered the cluster
	case e.Cluster == "":
		n.welcome(from, e.Greeting)
	case e.Cluster != n.dir.Cluster:
		n.refuse(from, "it belongs to another cluster")
	default:
		n.receiveInside(from, e)
	}
}

func (n *control) receiveInside(from string, e *wire.Envelope) {
	n.receiveNews(e)
	if !n.FromMember(from, e) {
		n.compareWithStranger(from, e)
		n.AnswerRemoved(from, e)
		return
	}
	peer := n.Peers.Of(e.From)
	if e.Ping || e.Pong {
		peer.HeardVerdict(n.now, e.Link)
		n.notePackets(e.From, e.Packets)
	}
	peer.Heard(n.now, shard.HealthOf(e), e.Busy)
	n.hearOfLines(e)
	if e.Receiving {
		peer.Transferred(n.now)
	}
	if e.Pong {
		peer.Answered(n.now)
	}
	if e.Ping || e.Pong || !peer.Status().Transferring { // Any other may have waited behind a large one.
		n.keeper.Hear(e)
	}
	if e.Ping {
		n.envelopeWithClock(e.From).Pong = true
	}
	n.compareWithMember(e)
	n.Shard.Receive(from, e)
}

// compareWithStranger answers a node that this one does not know. One of the two has an old
// directory, and this exchange brings it up to date.
func (n *control) compareWithStranger(from string, e *wire.Envelope) {
	reply := &wire.Envelope{}
	switch {
	case e.DirectoryVersion < n.dir.Version && e.Ping:
		n.copy.tell(reply, e.DirectoryVersion)
		n.SendTo(from, reply)
	case e.DirectoryVersion > n.dir.Version:
		n.SendTo(from, reply)
	}
}

func (n *control) compareWithMember(e *wire.Envelope) {
	toldAt, told := n.toldAt[e.From]
	if e.DirectoryVersion == n.dir.Version || told && n.now-toldAt < peers.PingEvery {
		return
	}
	n.toldAt[e.From] = n.now
	out := n.Envelope(e.From) // If the peer is ahead, this is enough to show it that.
	if e.DirectoryVersion < n.dir.Version {
		n.copy.tell(out, e.DirectoryVersion)
	}
}

// refuse logs once for each stranger.
func (n *control) refuse(addr, why string) {
	if n.strangers == nil {
		n.strangers = map[string]bool{}
	}
	if !n.strangers[addr] && len(n.strangers) < maxStrangers {
		n.strangers[addr] = true
		n.Log.Warn("refusing a node's traffic", "addr", addr, "because", why)
	}
}

// refusedBy takes the news that no process listens at a peer address.
func (n *control) refusedBy(addr string) {
	for _, p := range n.Peers.All() {
		if n.dir.Member(p.ID).GetPeerAddr() == addr && p.Refused(n.now) {
			n.tellShards(func(s *shard.Shard) { s.Suspect(p.ID) })
		}
	}
}
