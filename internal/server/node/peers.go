package node

import (
	"time"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/wire"
)

const (
	pingEvery = 100 * time.Millisecond
	// A peer that leaves a ping unanswered this long is passed over.
	silentAfter = 300 * time.Millisecond
	// A peer with which this node shares no group is watched only while calls are out, and
	// for this long after one if it is silent. Otherwise pings would grow with the cluster.
	watchFor = 2 * time.Second
	// A node asks a keeper of the directory for news this often. Its neighbours tell it sooner.
	gossipEvery = time.Second
	// An envelope is sent once it holds this much, far below the transport's limit.
	fullEnvelopeBytes = 4 << 20
)

type peers struct {
	byID     map[uint64]*peer
	all      []*peer // in a fixed order
	toSend   []*peer
	gossipAt time.Duration
	gossiped *peer
	refused  map[string]bool // addresses whose traffic has been refused and logged
}

type peer struct {
	id          uint64
	neighbour   bool // it shares a Raft group with this node
	heard       bool // ever
	leaving     bool
	strained    bool
	memoryShort bool
	usedAt      time.Duration
	probeUntil  time.Duration // it is watched until then, used or not
	heardAt     time.Duration
	pingedAt    time.Duration
	owesSince   time.Duration // the first unanswered ping, or 0
	down        bool          // its port refused a connection
	toldAt      time.Duration // when the two last compared their directories
	load        int
	writeTime   time.Duration
	clockOffset clockOffset

	out      *wire.Envelope
	outBytes int // of its forwards and answers; Raft bounds its own

	outweighed int                  // weighings in a row at which it had much less load than this node
	outrun     int                  // those at which its writes were much faster
	answerDebt time.Duration        // when the large answers sent to it will have been paid for
	forwards   int                  // calls that wait for its answer
	inbound    map[inboundKey]*Call // its calls, being served here
}

func (n *Node) peer(id uint64) *peer {
	p := n.byID[id]
	if p == nil {
		p = &peer{id: id, inbound: map[inboundKey]*Call{}, heardAt: n.now - pingEvery, pingedAt: n.now - pingEvery, toldAt: n.now - gossipEvery}
		n.byID[id] = p
		n.all = append(n.all, p)
	}
	return p
}

func (n *Node) silent(id uint64) bool {
	p := n.byID[id]
	return p != nil && (p.down || p.owesSince != 0 && n.now-p.owesSince > silentAfter-pingEvery)
}

func (n *Node) probe(id uint64) { n.peer(id).probeUntil = n.now + watchFor }

// envelope returns what will be sent to p at the end of this pass.
func (n *Node) envelope(p *peer) *wire.Envelope {
	if p.outBytes > fullEnvelopeBytes {
		n.send(p)
	}
	if p.out == nil {
		p.out = &wire.Envelope{}
		n.toSend = append(n.toSend, p)
	}
	return p.out
}

func (n *Node) sendEnvelopes() {
	for _, p := range n.toSend {
		n.send(p)
	}
	n.toSend = n.toSend[:0]
}

func (n *Node) send(p *peer) {
	// A Raft group may know a member before this node's directory does.
	if member := n.dir.Member(p.id); p.out != nil && member != nil {
		n.post(member.PeerAddr, p.out)
	}
	p.out, p.outBytes = nil, 0
}

func (n *Node) post(addr string, e *wire.Envelope) {
	e.From, e.Run, e.Load, e.Leaving = n.id, n.run, n.shownLoad(), n.leaving
	e.WriteUs, e.Strained, e.WallMs = uint32(n.writeTime.Microseconds()), n.strained(), n.wallMs
	e.MemoryShort = n.ownMemoryShort()
	if n.dir != nil {
		e.Cluster, e.DirectoryVersion = n.dir.Cluster, n.dir.Version
	}
	n.Env.Send(addr, e)
}

func (n *Node) tickPeers() {
	for _, p := range n.all {
		watched := p.neighbour || p.forwards+len(p.inbound) > 0 || n.now < p.probeUntil ||
			(p.owesSince != 0 || p.down) && n.now-p.usedAt < watchFor
		switch {
		case !watched:
			p.owesSince, p.down = 0, false
		case n.now-p.heardAt >= pingEvery && n.now-p.pingedAt >= pingEvery:
			n.envelope(p).Ping, p.pingedAt = true, n.now
			if p.owesSince == 0 {
				p.owesSince = n.now
			}
		}
		if len(p.inbound) > 0 && n.silent(p.id) {
			n.abandonInbound(p)
		}
	}
	// A removed node asks too, since it may have a successor to become.
	if n.now >= n.gossipAt {
		n.gossipAt = n.now + gossipEvery
		n.gossip()
	}
}

// gossip asks a replica of the directory for news. Those that this node knows may all be
// gone, so while the last one asked is silent it tries any member, or a --join address.
func (n *Node) gossip() {
	ids := n.dir.Replicas(directory.Group)
	if last := n.gossiped; last != nil && n.now-last.heardAt > 2*gossipEvery {
		ids = nil
		for _, m := range n.dir.Present() {
			ids = append(ids, m.Id)
		}
		for _, addr := range n.Join {
			n.post(addr, &wire.Envelope{Ping: true})
		}
	}
	if id := ids[n.Rand.IntN(len(ids))]; id != n.id {
		n.gossiped = n.peer(id)
		n.envelope(n.gossiped).Ping = true
	}
}

// Receive handles an envelope from the node at a peer address.
func (n *Node) Receive(from string, e *wire.Envelope) {
	switch {
	case n.dir == nil:
		n.receiveOutside(from, e)
		return
	case e.Run == n.run:
		return // its own greeting, from before it entered the cluster
	case e.Cluster == "":
		n.welcome(from, e.Greeting)
		return
	case e.Cluster != n.dir.Cluster:
		n.refuse(from, "it belongs to another cluster")
		return
	}
	n.receiveNews(e)
	if sender := n.dir.Member(e.From); sender.GetPeerAddr() != from || sender.Removed || e.From == n.id {
		// One of the two has an old directory, and this exchange brings it up to date.
		if reply := (&wire.Envelope{}); e.DirectoryVersion < n.dir.Version && e.Ping {
			n.tell(reply, e.DirectoryVersion)
			n.post(from, reply)
		} else if e.DirectoryVersion > n.dir.Version {
			n.post(from, reply)
		}
		return
	}
	p := n.peer(e.From)
	p.heard, p.heardAt, p.owesSince, p.down, p.load = true, n.now, 0, false, int(e.Load)
	p.memoryShort = e.MemoryShort
	p.leaving, p.strained, p.writeTime = e.Leaving, e.Strained, time.Duration(e.WriteUs)*time.Microsecond
	p.clockOffset = n.offsetOf(e.WallMs)
	if e.Ping {
		n.envelope(p)
	}
	if e.DirectoryVersion != n.dir.Version && n.now-p.toldAt >= pingEvery {
		p.toldAt = n.now
		if out := n.envelope(p); e.DirectoryVersion < n.dir.Version {
			n.tell(out, e.DirectoryVersion)
		} // otherwise the envelope shows the peer that this node is behind
	}
	for _, m := range e.Messages {
		// A report is judged against the plans that its sender has seen settled.
		if m.GetReport() != nil && e.DirectoryVersion > n.dir.Version {
			continue
		}
		switch {
		case m.Group >= n.dir.Groups() || n.groups[m.Group].erasing:
		case n.groups[m.Group].replica != nil:
			n.groups[m.Group].replica.Receive(e.From, m)
		case m.GetAsk() != nil:
			replicaHost{n}.Send(e.From, replica.ReportNothing(m))
		case m.GetEntryRequest() != nil:
			replicaHost{n}.Send(e.From, replica.NoEntries(m))
		}
	}
	n.receiveCalls(p, e)
}

// refuse logs once for each stranger, up to a bound.
func (n *Node) refuse(addr, why string) {
	if n.refused == nil {
		n.refused = map[string]bool{}
	}
	if !n.refused[addr] && len(n.refused) < 100 {
		n.refused[addr] = true
		n.Log.Warn("refusing a node's traffic", "addr", addr, "because", why)
	}
}

// Broken reports that envelopes to a peer address may have been lost. refused means that
// no process listens there, which saves waiting for its silence.
func (n *Node) Broken(addr string, refused bool) {
	for _, p := range n.all {
		if !refused || p.down || n.dir.Member(p.id).GetPeerAddr() != addr {
			continue
		}
		p.down = true
		n.checkForwardsAt = 0
		for _, r := range n.replicas {
			r.PeerDown(p.id)
		}
	}
}
