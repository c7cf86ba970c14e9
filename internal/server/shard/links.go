package shard

import (
	"time"

	"intentledger/internal/server/peers"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/wire"
)

// An envelope is sent once it holds this much, far below the transport's limit.
const fullEnvelopeBytes = 4 << 20

// links is a shard's traffic with other nodes. Each pass sends a peer one envelope, or a few.
type links struct {
	linkByID map[uint64]*link
	allLinks []*link // in a fixed order
	toSend   []*link
}

type link struct {
	*peers.Peer

	out      *wire.Envelope
	outBytes int // of its forwards and answers; Raft bounds its own

	answerDebt time.Duration        // when the large answers sent to it will have been paid for
	forwards   int                  // calls that wait for its answer
	inbound    map[inboundKey]*Call // its calls, being served here
}

func (s *Shard) link(id uint64) *link {
	l := s.linkByID[id]
	if l == nil {
		l = &link{Peer: s.Peers.Of(id), inbound: map[inboundKey]*Call{}}
		s.linkByID[id] = l
		s.allLinks = append(s.allLinks, l)
	}
	return l
}

// Silent reports whether a member is to be passed over. This node never is.
func (s *Shard) Silent(id uint64) bool { return id != 0 && id != s.id && s.link(id).Status().Silent }

// Envelope returns what will be sent to a member at the end of this pass.
func (s *Shard) Envelope(member uint64) *wire.Envelope { return s.envelope(s.link(member)) }

func (s *Shard) envelope(l *link) *wire.Envelope {
	if l.outBytes > fullEnvelopeBytes {
		s.send(l)
	}
	if l.out == nil {
		l.out = &wire.Envelope{}
		s.toSend = append(s.toSend, l)
	}
	return l.out
}

func (s *Shard) sendEnvelopes() {
	for _, l := range s.toSend {
		s.send(l)
	}
	s.toSend = s.toSend[:0]
}

func (s *Shard) send(l *link) {
	member := s.dir.Member(l.ID) // A Raft group may know a member before this node's directory does.
	if l.out != nil && member != nil {
		l.out.To = l.ID
		s.SendTo(member.PeerAddr, l.out)
	}
	l.out, l.outBytes = nil, 0
}

// SendTo adds what every envelope says of its sender, and sends it at once.
func (s *Shard) SendTo(addr string, e *wire.Envelope) {
	own := s.Node.Condition()
	e.Run, e.WallMs, e.Leaving = s.Run, s.wallMs, s.leaving
	e.Load, e.WriteUs, e.Strained, e.MemoryShort = uint32(own.Load), uint32(own.WriteTime.Microseconds()), own.Strained, own.MemoryShort
	if own.Resting {
		e.Load = peers.RestingLoad // So nobody offers it a leadership.
	}
	if s.dir != nil {
		e.From, e.Cluster, e.DirectoryVersion = s.id, s.dir.Cluster, s.dir.Version
	}
	s.Node.Send(addr, e)
}

// HealthOf reads what SendTo has added.
func HealthOf(e *wire.Envelope) peers.Health {
	return peers.Health{
		Leaving: e.Leaving, Strained: e.Strained, MemoryShort: e.MemoryShort,
		Load: int(e.Load), WriteTime: time.Duration(e.WriteUs) * time.Microsecond,
	}
}

func (s *Shard) tickLinks() {
	for _, l := range s.allLinks {
		if l.forwards+len(l.inbound) > 0 {
			l.Use()
		}
		if len(l.inbound) > 0 && l.Status().Silent {
			s.abandonInbound(l)
		}
	}
}

// FromMember reports whether an envelope from a peer address is from another member of this node's
// cluster, as far as this shard knows, and is not meant for a third. An address can pass from one
// node to another, and Raft must never take a message that was made for another member's log.
func (s *Shard) FromMember(addr string, e *wire.Envelope) bool {
	if s.dir == nil {
		return false // The control loop may be setting the id.
	}
	misdelivered := e.To != 0 && e.To != s.id
	if e.Cluster != s.dir.Cluster || e.From == s.id || misdelivered {
		return false
	}
	sender := s.dir.Member(e.From)
	return sender.GetPeerAddr() == addr && !sender.Removed
}

// Receive handles those parts of an envelope that are this shard's. Other loops may be reading the rest.
func (s *Shard) Receive(addr string, e *wire.Envelope) {
	if !s.FromMember(addr, e) {
		return
	}
	for _, m := range e.Messages {
		if s.IndexOf(m.Group) == s.index {
			s.receiveMessage(e, m)
		}
	}
	s.receiveCalls(s.link(e.From), e)
}

func (s *Shard) receiveMessage(e *wire.Envelope, m *wire.GroupMessage) {
	// A report is judged against the plans that its sender has seen settled.
	if m.GetReport() != nil && e.DirectoryVersion > s.dir.Version {
		return
	}
	switch {
	case m.Group >= s.dir.Groups() || s.groups[m.Group].erasing:
	case s.groups[m.Group].replica != nil:
		s.groups[m.Group].replica.Receive(e.From, m)
	case m.GetAsk() != nil:
		replicaHost{s}.Send(e.From, replica.ReportNothing(m))
	case m.GetEntryRequest() != nil:
		replicaHost{s}.Send(e.From, replica.NoEntries(m))
	}
}

// Suspect says that a member is probably gone: its port is closed, or its answer is long overdue.
func (s *Shard) Suspect(member uint64) {
	s.checkForwardsAt = 0
	for _, r := range s.replicas {
		r.Suspect(member)
	}
}

// noteLeader takes the news of a group's leader. Clients hear of a suspicion only once a majority has
// acted on it, since a node that is itself cut off suspects all the healthy ones.
func (s *Shard) noteLeader(g *group, leader uint64) {
	previous := g.followed
	if leader == 0 || leader == previous {
		return
	}
	g.followed, s.checkForwardsAt = leader, 0
	s.Post(s.checkForwards) // The calls that the last leader has must not wait for a tick.
	if previous != 0 && previous != s.id && s.link(previous).Announce() {
		s.Node.Replaced(s.dir.Member(previous).GetAddr())
	}
}
