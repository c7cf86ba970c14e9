// Package raftdriver adapts the etcd Raft library to a replica that keeps its own time.
//
// It is the only package that holds a raft.RawNode or makes up a Raft message. Whatever the replica
// needs and the library does not promise is in tricks.go and storage.go, each with a test that fails
// if a new version of the library behaves otherwise.
//
// The library takes about 20 messages to carry one entry through a group of three. While a group is steady, small
// entries go directly between the replicas' logs, and the library is shown them later, many at once. See lead.go and
// follow.go, and journal/direct-entries.md. Elections, changes of members, reads, conflicts and catching up are
// always the library's.
package raftdriver

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// MaxInflightBytes and MaxInflightMessages bound what a follower is sent and has not acknowledged.
	MaxInflightBytes    = 4 << 20
	MaxInflightMessages = 256
	// QuorumCheckTicks is how often the library checks that a leader hears a majority. It gives up a
	// hand-over after as many.
	QuorumCheckTicks = 7
)

// Config says which member to run, and from which state.
type Config struct {
	Self    uint64
	Applied uint64        // the last entry that the replica has applied
	Members *pb.ConfState // as of that entry
	// MessageBytes bounds an append. One entry may be larger.
	MessageBytes int
	Log          Log
	Replica      Replica
}

// Driver runs one member's Raft. Storage is asynchronous: Ready's messages carry the appends to
// make and the entries to apply, each with the responses to deliver afterwards.
type Driver struct {
	self    uint64
	node    *raft.RawNode // Whatever may change it goes through library.
	log     Log
	replica Replica
	// withheld is set once a follower has been denied entries that it needs.
	withheld bool

	// What the node has said of itself since it last changed.
	status      raft.BasicStatus
	knowsStatus bool
	isAtRest    bool // It has nothing Ready.

	last      position // the last entry that the node has given to the log, or 0 if that is unknown
	handedOut uint64   // the last entry that the replica was given to apply
	lead      lead
	follow    follow

	// These are reused. decoded and its numbers may be nil.
	decoded, proposal *pb.Message
	numbers           *numbers
	ack               numbered
}

type position struct{ index, term uint64 }

// New starts as a follower with no leader. It never campaigns of its own accord.
func New(c Config) (*Driver, error) {
	d := &Driver{self: c.Self, log: c.Log, replica: c.Replica, handedOut: c.Applied}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        c.Self,
		ElectionTick:              QuorumCheckTicks,
		HeartbeatTick:             1,
		Storage:                   libraryStorage{Log: c.Log, driver: d, members: c.Members},
		Applied:                   c.Applied,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             uint64(c.MessageBytes),
		MaxCommittedSizePerReady:  uint64(4 * c.MessageBytes),
		MaxInflightMsgs:           MaxInflightMessages,
		MaxInflightBytes:          MaxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	})
	if err != nil {
		return nil, err
	}
	d.node = node
	d.proposal = &pb.Message{Type: pb.MsgProp.Enum(), From: &d.self, Entries: []*pb.Entry{{}}}
	return d, nil
}

// quietLogger drops the library's commentary without formatting it, and keeps its panics.
type quietLogger struct{ *raft.DefaultLogger }

func (quietLogger) Infof(string, ...any)    {}
func (quietLogger) Warningf(string, ...any) {}

// library returns the node, once that knows all that has gone past it.
func (d *Driver) library() *raft.RawNode {
	d.showLed()
	d.showFollowed()
	d.knowsStatus, d.isAtRest = false, false
	return d.node
}

// Step takes a message from a peer or from the replica's own storage.
func (d *Driver) Step(m *pb.Message) {
	switch kind := m.GetType(); {
	case kind == pb.MsgAppResp && d.countsDirectly(m):
	case kind == pb.MsgStorageAppendResp || kind == pb.MsgStorageApplyResp: // They tell only of entries that it knows.
		d.knowsStatus, d.isAtRest = false, false
		_ = d.node.Step(m)
	default:
		d.numbers = nil
		_ = d.library().Step(m) // The library refuses only messages that are safe to lose.
	}
	d.replica.Wake()
}

// StepSnapshot takes a leader's offer of a snapshot. Unless the log has its last entry, Ready will ask
// for it to be installed, so the replica must have all its data by now.
func (d *Driver) StepSnapshot(from, term uint64, snapshot *pb.Snapshot) {
	d.Step(&pb.Message{Type: pb.MsgSnap.Enum(), From: &from, To: &d.self, Term: &term, Snapshot: snapshot})
}

// HasReady reports whether Ready has anything to return.
func (d *Driver) HasReady() bool {
	d.isAtRest = d.isAtRest || !d.node.HasReady()
	return !d.isAtRest
}

// Ready returns what Raft has decided since the last call.
func (d *Driver) Ready() raft.Ready {
	rd := d.node.Ready()
	d.knowsStatus = false
	for _, m := range rd.Messages {
		d.noteStorageWork(m)
	}
	if !d.replica.DiskStalled() {
		d.hastenPreVotes(&rd)
	}
	d.lightenProbes(rd.Messages)
	return rd
}

func (d *Driver) noteStorageWork(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgStorageAppend:
		if m.Snapshot != nil {
			d.last = position{}
		}
		if n := len(m.Entries); n > 0 {
			d.last = position{m.Entries[n-1].GetIndex(), m.Entries[n-1].GetTerm()}
		}
		m.Entries = d.follow.withoutStored(m.Entries)
	case pb.MsgStorageApply:
		d.handedOut = m.Entries[len(m.Entries)-1].GetIndex()
	}
}

// BasicStatus is Raft's own view, which may be ahead of the last Ready. A leader's committed and applied
// indexes may be as old as its last heartbeat.
func (d *Driver) BasicStatus() raft.BasicStatus {
	if !d.knowsStatus {
		d.status, d.knowsStatus = d.node.BasicStatus(), true
	}
	return d.status
}

// Progress is a leader's record of one follower, or the zero value for a stranger.
func (d *Driver) Progress(peer uint64) (found tracker.Progress) {
	d.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == peer {
			found = p
		}
	})
	if s := d.lead.stream(peer); s != nil {
		found.Match, found.Next = s.match, d.last.index+1
	}
	return found
}

// Votes reports whether a member is one of Raft's voters.
func (d *Driver) Votes(member uint64) (found bool) {
	d.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		found = found || id == member && !p.IsLearner
	})
	return found
}

// TickLeader sends a round of heartbeats, and counts towards QuorumCheckTicks. A follower must not
// be ticked: it would campaign at a time drawn from the library's own source of randomness.
func (d *Driver) TickLeader() {
	d.library().Tick()
	d.replica.Wake()
}

// Campaign starts a round of pre-votes.
func (d *Driver) Campaign() {
	_ = d.library().Campaign() // It cannot fail.
	d.replica.Wake()
}

// Propose appends an entry. It fails unless this member leads and is not handing over.
func (d *Driver) Propose(entry []byte) error {
	d.proposal.Entries[0].Data = entry
	err := d.library().Step(d.proposal)
	d.proposal.Entries[0].Data = nil
	return err
}

// ProposeChange appends a change of members, or nothing if Raft is not ready for one. previous is the
// index of the last change in the log.
//
// The library wants to have heard that the previous change and an entry of its own term are applied,
// and it hears of a batch only once all of it is. Until then it would append an empty entry in place
// of the change, which the replica would take for one of its own proposals.
func (d *Driver) ProposeChange(change *pb.ConfChangeV2, previous uint64) {
	status := d.library().BasicStatus()
	appliedTerm, err := d.log.Term(status.Applied)
	ready := err == nil && appliedTerm == status.GetTerm() && status.Applied >= previous
	if ready {
		_ = d.library().ProposeConfChange(change) // It is refused during a hand-over.
	}
}

// ApplyChange puts a committed change of members into effect.
func (d *Driver) ApplyChange(change *pb.ConfChangeV2) { d.library().ApplyConfChange(change) }

// ReadIndex asks a majority to confirm that this member still leads. Ready reports that, with id.
func (d *Driver) ReadIndex(id []byte) { d.library().ReadIndex(id) }

// SnapshotFailed lets the leader offer a follower a snapshot again.
func (d *Driver) SnapshotFailed(peer uint64) { d.library().ReportSnapshot(peer, raft.SnapshotFailure) }

// ForgetLeader lets a follower answer requests for its vote, which it ignores while it has a leader.
func (d *Driver) ForgetLeader() {
	d.Step(&pb.Message{Type: pb.MsgForgetLeader.Enum()})
}

// HandTo starts to hand this member's leadership to a follower.
func (d *Driver) HandTo(peer uint64) {
	d.Step(&pb.Message{Type: pb.MsgTransferLeader.Enum(), From: &peer})
}

// AskToLead asks the leader to hand over to this follower.
func (d *Driver) AskToLead() { d.HandTo(d.self) }
