package replica

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// Raft assumes that a disk never goes back in time, and an old disk looks like a good one
// from inside. So a restarted replica stays out of Raft until the witness, every other
// voter or an operator vouches for it. docs/recovery.md has the rules and their reasons.

const (
	// An operator's Vouch skips this many terms, so that no term of the history that may
	// have been lost is used again.
	termsSkipped = 1 << 16
)

// Trust is what a node knows about its disk when it opens a replica.
type Trust int

const (
	// Unknown: the disk may be an old copy.
	Unknown Trust = iota
	// Witnessed: the disk is as this machine last left it.
	Witnessed
	// Founding: the cluster is being created, so there is no past to lose.
	Founding
	// Restored: an operator says that the disk is an old copy, as its peers' may be too.
	Restored
)

type standing struct {
	vouched bool
	blank   bool // it lost its data, and gives no vote until it has been rebuilt
	// welcomedAt is the index of the Config that made this very start a learner, or 0.
	welcomedAt uint64
	// lostRecords says that damage may have taken the end of its log. Until it has reached its floors,
	// the absence of an entry there proves nothing.
	lostRecords bool
	// floors holds each peer's reported log end that this replica's own has not reached. It
	// may have acknowledged that much, so it helps no shorter log to win.
	floors map[uint64]storage.Point

	inquiry
	owedHolds []uint64 // Messages share it, so it is replaced and never changed.

	acked    storage.Point // a leader's term, and how much of its log this replica holds
	heldAcks []*pb.Message
}

func (r *Replica) recoverStanding(trust Trust, logLostRecords bool) {
	var stored wire.Standing
	if err := stored.UnmarshalVT(r.log.Standing()); err != nil {
		panic(fmt.Errorf("standing of group %d: %w: %w", r.group, storage.ErrDamaged, err))
	}
	r.blank = stored.Blank || r.log.Last().Index == 0
	r.vouched = trust == Founding || trust == Witnessed && stored.Vouched
	r.lostRecords = stored.LostRecords || logLostRecords && !r.vouched
	r.owedHolds = stored.OwedHolds
	if trust == Restored {
		r.owedHolds = append(r.owedHolds, r.host.Rand().Uint64())
	}
	r.floors = map[uint64]storage.Point{}
	for _, f := range stored.Floors {
		r.floors[f.Peer] = point(f.Last)
	}
	r.inquiry = inquiry{nonce: r.host.Rand().Uint64(), reportedAt: map[uint64]time.Duration{}}
	r.noteReported(r.configs())
	// The loss of trust is staged before the write that arms the witness again.
	r.storeStanding()
	if r.vouched {
		r.startRaft()
	} else {
		r.vouchIfAllReported()
	}
}

// storeStanding stages what will hold once the staged log is durable. The two share a frame,
// so no crash leaves a replica that has acknowledged its data and yet counts as blank.
func (r *Replica) storeStanding() {
	s, last := wire.Standing{Vouched: r.vouched, OwedHolds: r.owedHolds}, r.log.Last()
	for _, id := range r.floorPeers() {
		if behind(last, r.floors[id]) {
			s.Floors = append(s.Floors, &wire.Floor{Peer: id, Last: position(r.floors[id])})
		}
	}
	s.Blank = r.staysBlank(last, len(s.Floors))
	s.LostRecords = r.lostRecords && (len(s.Floors) > 0 || !r.vouched)
	r.log.SetStanding(wire.Encode(&s))
}

// staysBlank takes a log's end, and how many floors that leaves. A newcomer has lost nothing, so it need
// not reach them. It may be made a voter before it does, and the group must then be able to count on its vote.
func (r *Replica) staysBlank(last storage.Point, floors int) bool {
	holdsItsWelcome := r.welcomedAt != 0 && last.Index >= r.welcomedAt
	rebuilt := r.vouched && last.Index > 0 && (floors == 0 || holdsItsWelcome)
	return r.blank && !rebuilt
}

func (r *Replica) floorPeers() []uint64 { return slices.Sorted(maps.Keys(r.floors)) }

func position(p storage.Point) *wire.Position {
	return &wire.Position{Term: p.Term, Index: p.Index}
}

func point(p *wire.Position) storage.Point {
	return storage.Point{Term: p.GetTerm(), Index: p.GetIndex()}
}

// vouch starts Raft in term or a later one, with the vote in term spent: this replica may
// have cast it and forgotten.
func (r *Replica) vouch(term uint64) {
	if own, _, commit := r.log.HardState(); term >= own {
		r.log.SetHardState(term, r.self, commit)
	}
	r.vouched = true
	r.storeStanding()
	r.afterSync(r.startRaft)
}

func (r *Replica) dropReachedFloors() {
	if len(r.floors) == 0 && !r.blank {
		return
	}
	before, wasBlank := len(r.floors), r.blank
	for id, floor := range r.floors {
		if !behind(r.synced, floor) {
			delete(r.floors, id)
		}
	}
	r.blank = r.staysBlank(r.synced, len(r.floors))
	if len(r.floors) != before || r.blank != wasBlank {
		r.storeStanding()
	}
}

func (r *Replica) mayVoteFor(candidate storage.Point) bool {
	for _, floor := range r.floors {
		if behind(candidate, floor) {
			return false
		}
	}
	return !r.blank
}

func (r *Replica) mayCampaign() bool {
	return slices.Contains(voters(r.config), r.self) && r.mayVoteFor(r.synced) && !r.leaving && !r.host.DiskStalled()
}

// holdAck keeps an acknowledgement from Raft until the leader's own log has the entry.
// Every committed entry is then in the leader's report.
func (r *Replica) holdAck(m *pb.Message) bool {
	hold := r.role == raft.StateLeader && m.GetTerm() == r.term && !m.GetReject() &&
		behind(r.synced, storage.Point{Term: r.term, Index: m.GetIndex()})
	if hold {
		r.heldAcks = append(r.heldAcks, m)
	}
	return hold
}

func (r *Replica) releaseAcks() {
	held := r.heldAcks
	r.heldAcks = nil
	for _, m := range held {
		if !r.holdAck(m) {
			r.step(m)
		}
	}
}

// lostAcknowledged reports whether a heartbeat counts on entries that this replica once
// acknowledged and no longer has.
func (r *Replica) lostAcknowledged(beat *wire.RaftMessage) bool {
	return beat.Match > 0 && (r.acked.Term != beat.Term || r.acked.Index < beat.Match)
}

// forceNewTerm unseats a leader, which is the only way to lower its count of this log.
func (r *Replica) forceNewTerm(term uint64) {
	r.logger.Warn("the disk lacks entries that it once acknowledged; forcing an election", "term", term)
	r.raiseTerm(term + 1)
}

// raiseTerm has no call in the library, but any message of a higher term does it.
func (r *Replica) raiseTerm(to uint64) {
	r.step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(raft.LocalAppendThread), Term: &to})
}

// contradictsCommitted reports whether an append shows that the leader's log differs from
// what this replica has applied.
func (r *Replica) contradictsCommitted(m *wire.RaftMessage) bool {
	index, term := m.Index, m.LogTerm
	for i := 0; index <= r.applied.Index; i++ {
		if term > r.applied.Term || index == r.applied.Index && term != r.applied.Term {
			return true
		}
		if i == len(m.Entries) {
			break
		}
		index, term = index+1, m.Entries[i].Term
	}
	return false
}

// Vouch lets the replica take part without the peers that do not answer. Whatever only
// they and this replica's lost past held is gone, so the group is held.
func (r *Replica) Vouch() {
	if r.closed {
		return
	}
	// A newcomer has lost nothing, and needs nobody's word but its leader's. It may have erased
	// an earlier replica, whose vote a peer with an old Config would still count.
	if r.blank && r.placement.Moving() && !r.knownVoter() {
		return
	}
	for id := range r.floors {
		if at, ok := r.reportedAt[id]; !ok || r.host.Now()-at > 10*askEvery {
			delete(r.floors, id)
		}
	}
	r.blank = false
	r.OweHold(r.host.Rand().Uint64())
	own, _, _ := r.log.HardState()
	switch term := max(own, r.topTerm) + termsSkipped; {
	case r.refetch.blocked:
		r.vouch(term)
		r.cutLostEntries("gave up the lost entries")
	case !r.vouched:
		r.vouch(term)
	case r.running():
		r.storeStanding()
		r.raiseTerm(term)
	}
}

// InGoodStanding reports whether the replica votes and campaigns like any other.
func (r *Replica) InGoodStanding() bool {
	return r.failure == nil && r.vouched && !r.blank && len(r.floors) == 0 && !r.refetch.blocked
}

// WaitsFor says in words what keeps the replica from taking full part, or is empty.
func (r *Replica) WaitsFor(name func(uint64) string) string {
	names := func(ids []uint64) string {
		words := make([]string, len(ids))
		for i, id := range ids {
			words[i] = name(id)
		}
		return strings.Join(words, " and ")
	}
	switch {
	case r.failure != nil:
		return "an operator, because it has stopped: " + r.failure.Error()
	case r.refetch.blocked || r.mending != nil && r.vouched:
		return r.describeDamage()
	case !r.vouched && len(r.unreported()) == 0:
		return "word of who belongs to its group"
	case !r.vouched:
		return "word from " + names(r.unreported()) + ", in case its disk is old or empty"
	case r.blank:
		return "a leader to give it the group's data"
	case len(r.floors) > 0:
		return "its log to catch up with " + names(r.floorPeers())
	case r.host.DiskStalled():
		return "a write to its disk"
	}
	return ""
}

// Status describes the replica to an operator.
func (r *Replica) Status(name func(uint64) string) *v1.ReplicaStatus {
	role := "candidate"
	switch {
	case r.raft == nil:
		role = "waiting"
	case r.role == raft.StateLeader:
		role = "leader"
	case !slices.Contains(voters(r.config), r.self):
		role = "learner"
	case r.role == raft.StateFollower:
		role = "follower"
	}
	term, _, _ := r.log.HardState()
	return &v1.ReplicaStatus{
		Node: r.self, Role: role, Term: term,
		LastIndex: r.log.Last().Index, AppliedIndex: r.applied.Index, WaitsFor: r.WaitsFor(name),
	}
}
