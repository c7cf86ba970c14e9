package replica

import (
	"bytes"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/replica/snapshot"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// This file joins package snapshot to Raft, and to the machine.

const pageBytes = 512 << 10

// snapshotHost implements snapshot.Host.
type snapshotHost struct {
	Host
	r *Replica
}

func (h snapshotHost) MayPull() bool { return h.Host.MayPull(h.r.group) }

func (h snapshotHost) Leader() (id, term uint64) { return h.r.leader, h.r.term }

// Send delays the request for a first page until the log is synced. The starts that came with the offer
// are then durable before the snapshot is, which may make this replica a voter.
func (h snapshotHost) Send(to uint64, m *wire.GroupMessage) {
	request := m.GetPageRequest()
	if request != nil && len(request.Cursor) == 0 {
		h.r.afterSync(func() { h.r.send(to, m) })
		return
	}
	h.r.send(to, m)
}

// snapshotAt describes a state to Raft. Its only data is the group's Config.
func snapshotAt(m storage.Mark) *pb.Snapshot {
	return &pb.Snapshot{
		Data:     m.Config,
		Metadata: &pb.SnapshotMetadata{Index: &m.Index, Term: &m.Term, ConfState: members.ConfState(members.Decode(m.Config))},
	}
}

// pinnedIndex is the index past which the log must be kept, whatever the state shows.
func (r *Replica) pinnedIndex() uint64 {
	pinned := r.sender.Pinned()
	if r.hasCommitted() || r.running() && r.leads() {
		// Raft hears of a batch only once all of it is applied, and reads it again in order to campaign.
		// It hears of a leader's direct entries later still, and then looks at the one before them.
		pinned = min(pinned, r.raft.BasicStatus().Applied)
	}
	return pinned
}

// Pulling reports whether a snapshot is being received.
func (r *Replica) Pulling() bool { return r.receiver.Pulling() }

// EndOffers lets no follower begin to pull the present view of the state.
func (r *Replica) EndOffers() { r.sender.EndTerm() }

func (r *Replica) receivePageRequest(from uint64, request *wire.PageRequest) {
	if request.PulledTerm == 0 {
		r.sender.SendPage(from, request)
		return
	}
	if request.Term != r.term || !r.running() || r.role != raft.StateLeader {
		return
	}
	// The snapshot must be one that this leader could have offered: committed, in its log, and with all of today's members.
	at := storage.Mark{Point: storage.Point{Index: request.Index, Term: request.PulledTerm}}
	continues := r.config.Index <= at.Index && at.Index <= r.applied.Index && r.hasLogged(snapshot.Offer{At: at})
	if !continues && at.Index > r.applied.Index && r.applied.Term != r.term {
		return // It cannot tell yet.
	}
	if continues {
		r.sender.Keep(from, at.Index)
	}
	r.send(from, &wire.GroupMessage{Kind: &wire.GroupMessage_Page{Page: &wire.Page{Request: request, Continues: continues}}})
}

// offer returns a snapshot in which every member of the group appears, or Raft would
// refuse it. A damaged leader has none to give, and hands over instead.
func (r *Replica) offer() (*pb.Snapshot, error) { return r.offerShowing(0) }

func (r *Replica) offerShowing(index uint64) (*pb.Snapshot, error) {
	if r.saved < r.config.Index || r.Damaged() || r.saved < index {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return snapshotAt(r.sender.Offer(max(r.config.Index, index))), nil
}

func (r *Replica) tickSnapshots() {
	for _, follower := range r.sender.Tick() {
		r.raft.SnapshotFailed(follower)
	}
	if r.receiver.PullsBefore(r.applied.Index) && !r.wantsSnapshot() { // The log has overtaken it.
		r.receiver.Abandon()
	}
	postponed := r.receiver.Tick()
	if postponed != nil {
		r.considerOffer(*postponed)
	}
}

func (r *Replica) receiveOffer(from uint64, m *wire.RaftMessage) {
	at := storage.Mark{Point: storage.Point{Index: m.Index, Term: m.LogTerm}, Config: bytes.Clone(m.Context)}
	r.considerOffer(snapshot.Offer{From: from, Term: m.Term, At: at})
}

// applyAll must come before Raft is shown a snapshot. Raft takes the snapshot's members at once, and an
// older change of members that was applied afterwards would be made to those.
func (r *Replica) applyAll() {
	r.Flush(false) // so that the log shows all that Raft holds
	r.Apply(math.MaxInt)
}

func (r *Replica) considerOffer(offer snapshot.Offer) {
	r.applyAll()
	if r.closed || !r.meetLevel(members.Decode(offer.At.Config).Level) {
		return
	}
	if r.mendsWith(offer) {
		r.mending.Offered()
	} else if r.hasLogged(offer) || offer.At.Index < r.applied.Index {
		r.stepOffer(offer) // Raft only acknowledges it.
		return
	}
	started := r.receiver.Accept(offer)
	if started {
		r.logger.Info("receiving a snapshot", "index", offer.At.Index, "from", offer.From)
	}
}

func (r *Replica) hasLogged(offer snapshot.Offer) bool {
	term, err := r.log.Term(offer.At.Index)
	return err == nil && term == offer.At.Term
}

// mendsWith reports whether a snapshot that Raft has no use for is to replace a damaged state. The log then stays as it is.
func (r *Replica) mendsWith(offer snapshot.Offer) bool {
	return r.wantsSnapshot() && offer.At.Index >= r.saved && r.hasLogged(offer)
}

func (r *Replica) stepOffer(offer snapshot.Offer) {
	r.heardLeader(offer.Term)
	r.raft.StepSnapshot(offer.From, offer.Term, snapshotAt(offer.At))
}

func (r *Replica) receivePage(from uint64, page *wire.Page) {
	r.receiver.ReceivePage(from, page, func(offer snapshot.Offer) {
		r.applyAll()
		if r.closed {
			return
		}
		if r.mendsWith(offer) {
			r.receiver.Install(func(storage.Mark) {
				if !r.closed {
					r.reopen("replaced the damaged state")
				}
			})
			return
		}
		r.stepOffer(offer)
		r.Flush(false) // It calls install, if Raft still wants the snapshot.
	})
}

// install puts the pulled state in place, durably, and only then empties the log. The
// replica takes no part in Raft meanwhile. m is the append that came with the snapshot.
func (r *Replica) install(m *pb.Message) {
	r.receiver.Install(func(at storage.Mark) {
		if r.closed {
			return
		}
		r.logger.Info("installed a snapshot", "index", at.Index)
		r.log.Together(func() {
			r.log.Reset(at.Point)
			r.stageHardState(m)
		})
		r.applied, r.saved = at.Point, at.Index
		r.config, r.unapplied = members.Decode(at.Config), nil
		r.dropUncommitted()
		r.stale, r.ahead, r.partial.givenUp = false, aheadIn(r.config), false
		r.mending = nil  // The snapshot was read whole, so it is a good copy of everything.
		r.startRefetch() // The log is empty, so this ends any search.
		r.machine.Load()
		r.heardLeader(r.term)
		r.store(m)
	})
}
