package replica

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A leader only offers a snapshot. The follower pulls it a page at a time, at the pace of
// its own disk, into a place apart, and shows Raft the offer once it has the whole.
const (
	pageBytes     = 512 << 10
	askPageEvery  = 500 * time.Millisecond
	offerLapses   = time.Second
	abandonPullIn = 5 * time.Second
	// The leader keeps the log that follows a snapshot this long after the last page.
	pinFor = 30 * time.Second
)

type transfer struct {
	export    *storage.Export
	offeredAt map[uint64]time.Duration // or when that follower last asked for a page
	viewedAt  time.Duration            // when Raft last asked for the view
	pinned    uint64
	pinnedAt  time.Duration

	pull       *pull
	installing bool
	putOff     *pb.Message // an offer for which the node had no room
}

type pull struct {
	offer    *pb.Message
	at       storage.Mark
	into     *storage.Import
	request  *wire.PageRequest
	askedAt  time.Duration
	heardAt  time.Duration
	writing  bool
	complete bool // Raft has been shown the offer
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
	pinned := r.pinnedForFollower()
	if r.Behind() {
		// Raft hears of a batch only once all of it is applied, and reads it again in order to campaign.
		pinned = min(pinned, r.raft.BasicStatus().Applied)
	}
	return pinned
}

// pinnedForFollower keeps the entries that follow a snapshot, for the follower that is pulling it.
func (r *Replica) pinnedForFollower() uint64 {
	switch {
	case r.export != nil:
		return r.export.Mark().Index
	case r.pinned != 0 && r.host.Now()-r.pinnedAt < pinFor:
		return r.pinned
	}
	return math.MaxUint64
}

// Pulling reports whether a snapshot is being received.
func (r *Replica) Pulling() bool { return r.pull != nil }

// offer returns a snapshot in which every member of the group appears, or Raft would
// refuse it. A damaged leader has none to give, and hands over instead.
func (r *Replica) offer() (*pb.Snapshot, error) {
	if r.saved < r.config.Index || r.Damaged() {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	if r.export != nil && r.export.Mark().Index < r.config.Index {
		r.EndOffers()
	}
	if r.export == nil {
		r.export = r.state.Export()
	}
	r.viewedAt = r.host.Now()
	return snapshotAt(r.export.Mark()), nil
}

func (r *Replica) offered(to uint64) {
	if r.offeredAt == nil {
		r.offeredAt = map[uint64]time.Duration{}
	}
	r.offeredAt[to] = r.host.Now()
}

// EndOffers closes the view of the state that followers pull from.
func (r *Replica) EndOffers() {
	if export := r.export; export != nil {
		r.export = nil
		r.host.Work(export.Close, func() {})
	}
}

func (r *Replica) sendPage(to uint64, request *wire.PageRequest) {
	export := r.export
	if export == nil || request.Term != r.term || request.Index != export.Mark().Index {
		return
	}
	r.offered(to)
	r.pinned, r.pinnedAt = request.Index, r.host.Now()
	page := &wire.Page{Request: request}
	r.host.Work(func() (err error) {
		page.Data, page.Next, err = export.Page(request.Cursor, r.tuning.PageBytes)
		return err
	}, func() {
		r.offered(to)
		r.send(to, &wire.GroupMessage{Kind: &wire.GroupMessage_Page{Page: page}})
	})
}

func (r *Replica) tickTransfer(now time.Duration) {
	if r.export != nil || len(r.offeredAt) > 0 {
		for _, id := range slices.Sorted(maps.Keys(r.offeredAt)) {
			if now-r.offeredAt[id] > offerLapses {
				// Raft offers again if the follower still needs it. The view stays open
				// meanwhile, so that a pull that was only slow can go on.
				r.raft.SnapshotFailed(id)
				delete(r.offeredAt, id)
			}
		}
		// Raft may hold an offer that has not been sent yet, and so is not in offeredAt.
		if len(r.offeredAt) == 0 && now-r.viewedAt > offerLapses && now-r.pinnedAt > abandonPullIn {
			r.EndOffers()
		}
	}
	switch p := r.pull; {
	case p == nil && r.putOff != nil && r.host.MayPull():
		offer := r.putOff
		if r.putOff = nil; offer.GetTerm() == r.term {
			r.pullSnapshot(offer)
		}
	case p == nil || p.writing || p.complete:
	case p.request.Term < r.term || now-p.heardAt > abandonPullIn:
		r.abandonPull()
	case now-p.askedAt > askPageEvery:
		r.askPage()
	}
}

func (r *Replica) pullSnapshot(offer *pb.Message) {
	at := storage.Mark{Point: storage.Point{Index: offer.GetIndex(), Term: offer.GetLogTerm()}, Config: bytes.Clone(offer.Context)}
	offer.Snapshot = snapshotAt(at)
	r.Flush(false) // so that the log shows all that Raft holds
	r.Apply(math.MaxInt)
	if r.closed || !r.meetLevel(members.Decode(at.Config).Level) {
		return
	}
	if term, err := r.log.Term(at.Index); at.Index < r.applied.Index || err == nil && term == at.Term {
		r.heardLeader(offer.GetTerm())
		r.raft.Step(offer) // Raft only acknowledges it
		return
	}
	if p := r.pull; p != nil {
		if p.complete || p.request.Term > offer.GetTerm() || p.request.Term == offer.GetTerm() && p.at.Index >= at.Index {
			return
		}
		r.abandonPull()
	}
	if r.putOff = offer; r.host.MayPull() {
		r.putOff = nil
		r.logger.Info("receiving a snapshot", "index", at.Index, "from", offer.GetFrom())
		request := &wire.PageRequest{Term: offer.GetTerm(), Index: at.Index}
		r.pull = &pull{offer: offer, at: at, into: r.state.Import(), request: request, heardAt: r.host.Now()}
		r.askPage()
	}
}

func (r *Replica) askPage() {
	p := r.pull
	p.askedAt = r.host.Now()
	r.send(p.offer.GetFrom(), &wire.GroupMessage{Kind: &wire.GroupMessage_PageRequest{PageRequest: p.request}})
}

func (r *Replica) receivePage(from uint64, page *wire.Page) {
	p := r.pull
	if p == nil || p.writing || p.complete || from != p.offer.GetFrom() || !page.Request.EqualVT(p.request) {
		return
	}
	p.writing = true
	bad := false
	r.host.Work(func() error {
		err := p.into.Add(page.Data)
		if bad = errors.Is(err, storage.ErrBadPage); bad {
			return nil
		}
		return err
	}, func() {
		p.writing, p.heardAt = false, r.host.Now()
		switch {
		case r.pull != p || bad:
		case len(page.Next) > 0:
			p.request = &wire.PageRequest{Term: p.request.Term, Index: p.request.Index, Cursor: bytes.Clone(page.Next)}
			r.askPage()
		default:
			p.complete = true
			r.heardLeader(p.request.Term)
			r.raft.Step(p.offer)
			r.Flush(false)
			r.abandonPull() // unless Raft has begun to install it
		}
	})
}

func (r *Replica) abandonPull() {
	if p := r.pull; p != nil && !r.installing {
		r.pull = nil
		r.host.Work(p.into.Abandon, func() {})
	}
}

// install puts the pulled state in place, durably, and only then empties the log. The
// replica takes no part in Raft meanwhile. m is the append that came with the snapshot.
func (r *Replica) install(m *pb.Message) {
	p := r.pull
	r.installing = true
	r.host.Work(func() error { return p.into.Install(p.at) }, func() {
		r.installing, r.pull = false, nil
		if r.closed {
			return
		}
		r.logger.Info("installed a snapshot", "index", p.at.Index)
		r.log.Together(func() {
			r.log.Reset(p.at.Point)
			r.stageHardState(m)
		})
		r.applied, r.saved = p.at.Point, p.at.Index
		r.config, r.unapplied = members.Decode(p.at.Config), nil
		r.dropUncommitted()
		r.stale, r.aheadUntil = false, r.config.AheadUntil
		r.mending, r.refetch = nil, refetch{} // The snapshot was read whole, so it is a good copy of everything.
		r.machine.Load()
		r.heardLeader(r.term)
		r.store(m)
	})
}
