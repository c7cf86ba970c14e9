package shard

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"intentledger/internal/server/bulk"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/room"
	"intentledger/internal/server/wire"
)

// An envelope is sent once it holds this much, far below the transport's limit.
const fullEnvelopeBytes = 4 << 20

// numberedStartsLevel is the first at which every replica puts the number of its start on its messages.
const numberedStartsLevel = 2

// links is a shard's traffic with other nodes. Each pass sends a peer one envelope, or a few.
type links struct {
	linkByID map[uint64]*link
	allLinks []*link           // in a fixed order
	pulls    bulk.Line[uint32] // of groups; see MayPull
	toSend   []*link
	callsAt  sync.Map // each link's, by member. All shards use the control shard's.
}

type link struct {
	*peers.Peer

	out      *wire.Envelope
	outBytes int // of its messages, forwards and answers

	answerDebt   time.Duration        // when the large answers sent to it will have been paid for
	callsAt      *atomic.Int64        // the uptime at which calls last passed between it and any shard, or 0
	watchedAt    time.Duration        // its last turn to be pinged for the sake of its calls
	announceAt   time.Duration        // the earliest that clients may be told again of its loss
	inbound      map[inboundKey]*Call // its calls, being served here
	inboundSince time.Duration        // since when it has had some
	fetches      map[uint32]fetch     // its latest, by group
}

func (s *Shard) link(id uint64) *link {
	l := s.linkByID[id]
	if l == nil {
		l = &link{Peer: s.Peers.Of(id), inbound: map[inboundKey]*Call{}, fetches: map[uint32]fetch{}}
		shared, _ := s.Shards[Control].callsAt.LoadOrStore(id, new(atomic.Int64))
		l.callsAt = shared.(*atomic.Int64)
		s.linkByID[id] = l
		s.allLinks = append(s.allLinks, l)
	}
	return l
}

// Silent reports whether a member is to be passed over. This node never is.
func (s *Shard) Silent(id uint64) bool { return id != 0 && id != s.id && s.link(id).Status().Silent }

// healthOf is what a member, which may be this node, has last said of itself. The result must not be changed.
func (s *Shard) healthOf(id uint64) *peers.Health {
	if id == s.id {
		return &s.Node.Condition().Health
	}
	return &s.link(id).Status().Health
}

// Envelope returns what will be sent to a member at the end of this pass.
func (s *Shard) Envelope(member uint64) *wire.Envelope { return s.envelope(s.link(member)) }

func (s *Shard) envelope(l *link) *wire.Envelope {
	if l.outBytes > fullEnvelopeBytes {
		s.send(l)
	}
	if l.out == nil {
		l.out = wire.NewEnvelope()
		s.toSend = append(s.toSend, l)
	}
	return l.out
}

func (s *Shard) sendMessage(to *link, m *wire.GroupMessage) {
	out, size := s.envelope(to), m.SizeVT()
	out.Messages = append(out.Messages, m)
	to.outBytes += size
	s.noteFetched(to, m, size)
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
		l.out.To, l.out.ToRemoved = l.ID, member.Removed
		s.SendTo(member.PeerAddr, l.out)
	}
	l.out, l.outBytes = nil, 0
}

// SendTo adds what every envelope says of its sender, and sends it at once.
func (s *Shard) SendTo(addr string, e *wire.Envelope) {
	own := s.Node.Condition()
	e.Run, e.WallMs, e.Leaving = s.Run, s.wallMs, s.leaving
	e.Load, e.WriteUs, e.Strained, e.MemoryShort = uint32(own.Load), uint32(own.WriteTime.Microseconds()), own.Strained, own.MemoryShort
	e.GrowthPerS, e.Stalled = uint32(min(uint64(own.GrowthPerS), math.MaxUint32)), own.Stalled
	e.LineMs, e.ToldLineMs = uint32(own.Line.Own.Milliseconds()), uint32(own.Line.Told.Milliseconds())
	e.HeldUpByCpu, e.HeldUpByLoss = uint32(own.HeldUp[peers.Processor]), uint32(own.HeldUp[peers.Loss])
	e.HeldUpByRoundTrip, e.HeldUpByDisk = uint32(own.HeldUp[peers.RoundTrip]), uint32(own.HeldUp[peers.Disk])
	e.Room, e.DiskStalled, e.MemoryTight = uint32(own.Room), own.DiskStalled, own.MemoryTight
	if own.Resting {
		e.Load = peers.RestingLoad // So nobody offers it a leadership.
	}
	if s.dir != nil {
		e.From, e.Cluster, e.DirectoryVersion = s.id, s.dir.Cluster, s.dir.Version
	}
	s.counts.Envelopes[wire.PurposeOf(e)]++
	s.Node.Send(addr, e)
}

// HealthOf reads what SendTo has added.
func HealthOf(e *wire.Envelope) peers.Health {
	return peers.Health{
		Leaving: e.Leaving, Strained: e.Strained, Stalled: e.Stalled, MemoryShort: e.MemoryShort, GrowthPerS: int(e.GrowthPerS),
		DiskStalled: e.DiskStalled, MemoryTight: e.MemoryTight,
		Load: int(e.Load), WriteTime: time.Duration(e.WriteUs) * time.Microsecond, Room: room.Level(min(e.Room, uint32(room.Scarce))),
		HeldUp: [...]peers.Share{
			peers.Processor: peers.Share(e.HeldUpByCpu), peers.Loss: peers.Share(e.HeldUpByLoss),
			peers.RoundTrip: peers.Share(e.HeldUpByRoundTrip), peers.Disk: peers.Share(e.HeldUpByDisk),
		},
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
	return s.dir.Member(e.From).GetPeerAddr() == addr && !s.isUnheeded(e.From)
}

// Receive handles those parts of an envelope that are this shard's. Other loops may be reading the rest.
func (s *Shard) Receive(addr string, e *wire.Envelope) {
	if !s.FromMember(addr, e) {
		s.AnswerRemoved(addr, e)
		return
	}
	from := s.link(e.From)
	if from.Status().Shunned {
		return
	}
	for _, m := range e.Messages {
		if s.IndexOf(m.Group) == s.index {
			s.receiveMessage(e, m)
		}
	}
	s.receiveCalls(from, e)
	s.receiveSuccessions(from, e.Successions)
}

func (s *Shard) receiveMessage(e *wire.Envelope, m *wire.GroupMessage) {
	// A report is judged against the plans that its sender has seen settled.
	if m.GetReport() != nil && e.DirectoryVersion > s.dir.Version {
		return
	}
	s.noteReport(e.From, m)
	if m.GetRaft() == nil {
		s.stayAlert()
	}
	// By this level every member numbers its starts, so this is from a process that has been replaced.
	// Before it, a node may be rolled back to a release that does not.
	if m.GetRaft() != nil && m.Start == 0 && s.level() >= numberedStartsLevel {
		return
	}
	switch {
	case m.Group >= s.dir.Groups() || s.groups[m.Group].erasing:
	case s.repeatsFetch(s.link(e.From), m):
	case m.GetFound() != nil:
		s.answerSummons(m.GetFound())
	case s.answersSearch(m):
		s.sendReport(e.From, m)
	case s.groups[m.Group].replica != nil:
		s.groups[m.Group].replica.Receive(e.From, m)
	case m.GetAsk() != nil:
		replicaHost{s}.Send(e.From, replica.ReportNothing(m))
	case m.GetEntryRequest() != nil:
		replicaHost{s}.Send(e.From, replica.NoEntries(m))
	case m.GetSalvageRequest() != nil:
		replicaHost{s}.Send(e.From, replica.NoRecords(m))
	}
}

// Suspect says that a member is probably gone: its port is closed, or its answer is long overdue.
func (s *Shard) Suspect(member uint64) {
	s.stayAlert()
	s.recheckForwards()
	for _, r := range s.replicas {
		r.Suspect(member)
	}
}
