package replica

import (
	"math/rand/v2"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/mend"
	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/replica/mending"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// This file joins package mending to the log, the lanes and the peers.

// maxLogBytesRead bounds how long a search of the log for lost records holds the loop up.
const maxLogBytesRead = 16 << 20

// Damaged reports whether the replica must be mended before its machine can run.
func (r *Replica) Damaged() bool { return r.mending != nil || r.refetch.blocked }

func (r *Replica) startMending() {
	holes := r.state.Holes()
	if len(holes) > 0 {
		r.logger.Warn("the state has holes; mending them from the other replicas", "holes", len(holes))
		r.mending = mending.OfHoles(r.mendingConfig(), r.saved, holes)
	}
}

func (r *Replica) startRenewal(index uint64) {
	r.logger.Warn("renewing the state from the other replicas", "index", index)
	r.stale = true
	r.mending = mending.Renewal(r.mendingConfig(), index)
}

func (r *Replica) mendingConfig() mending.Config {
	return mending.Config{Self: r.self, Replica: mendingOwner{r}, State: r.state, Tasks: r.tasks, PageBytes: r.tuning.PageBytes}
}

func (r *Replica) tickDamage() {
	if r.mending != nil {
		r.mending.Tick()
	}
	if !r.closed {
		r.refetch.Tick()
	}
}

// peers lists the other members that may hold a replica.
func (r *Replica) peers() []uint64 {
	return members.Without(members.Union(r.placement().Holders(), r.standing.Voters()), []uint64{r.self})
}

// answerSalvage needs no standing: even an old disk's state holds only what was committed.
func (r *Replica) answerSalvage(to uint64, request *wire.SalvageRequest) {
	r.SaveThrough(r.applied.Index) // The asker needs a mark as high as its own.
	var page *wire.Salvage
	r.host.Work(func() (err error) {
		page, err = mend.Read(r.state, request, r.tuning.PageBytes)
		return err
	}, func() {
		r.send(to, &wire.GroupMessage{Kind: &wire.GroupMessage_Salvage{Salvage: page}})
	})
}

// NoRecords answers a SalvageRequest for a node that has no replica of the group.
func NoRecords(m *wire.GroupMessage) *wire.GroupMessage {
	return &wire.GroupMessage{Group: m.Group, Kind: &wire.GroupMessage_Salvage{Salvage: &wire.Salvage{Id: m.GetSalvageRequest().Id}}}
}

// wantsSnapshot reports whether a snapshot is to replace the state even if the log has all that it shows.
func (r *Replica) wantsSnapshot() bool { return r.mending != nil && r.mending.WantsSnapshot() }

// offerToDamaged answers a follower that wantsSnapshot. Raft knows nothing of it, and goes on sending entries.
func (r *Replica) offerToDamaged(to, atLeast uint64) {
	r.SaveThrough(atLeast)
	if offered, err := r.offerShowing(atLeast); err == nil {
		r.sendRaft(&pb.Message{Type: pb.MsgSnap.Enum(), To: &to, Term: &r.term, Snapshot: offered})
	}
}

// reopen replaces the replica with one that starts from what the disk holds now.
func (r *Replica) reopen(news string) {
	r.logger.Info(news)
	r.Close()
	r.host.LeaderChanged(r)
	r.host.Reopen(r)
}

// mendingOwner implements mending.Replica.
type mendingOwner struct{ r *Replica }

func (o mendingOwner) Now() time.Duration          { return o.r.host.Now() }
func (o mendingOwner) Rand() *rand.Rand            { return o.r.host.Rand() }
func (o mendingOwner) Peers() []uint64             { return o.r.peers() }
func (o mendingOwner) MeetLevel(level uint32) bool { return o.r.meetLevel(level) }
func (o mendingOwner) Pulling() bool               { return o.r.Pulling() }
func (o mendingOwner) Reopen(news string)          { o.r.reopen(news) }

func (o mendingOwner) MayPull() bool                 { return o.r.host.MayPull(o.r.group) }
func (o mendingOwner) Gone(peer uint64) bool         { return o.r.host.Gone(peer) }
func (o mendingOwner) Transferring(peer uint64) bool { return o.r.host.Transferring(peer) }

func (o mendingOwner) AskForRecords(peer uint64, request *wire.SalvageRequest) {
	o.r.send(peer, &wire.GroupMessage{Kind: &wire.GroupMessage_SalvageRequest{SalvageRequest: request}})
}

// Work must not follow a snapshot's installation. It would put old records into the new state.
func (o mendingOwner) Work(m *mending.Mending, work func() error, done func()) {
	r := o.r
	current := func() bool { return r.mending == m && !r.receiver.Installing() && !r.closed }
	if !current() {
		return
	}
	r.host.Work(work, func() {
		if current() {
			done()
		}
	})
}

// Contradicts can be true once an operator has given up writes, and their holder returns.
func (o mendingOwner) Contradicts(mark storage.Point) bool {
	if mark.Index > o.r.applied.Index {
		return mark.Term < o.r.applied.Term
	}
	term, err := o.r.log.Term(mark.Index)
	return err == nil && term != mark.Term
}

func (o mendingOwner) NoteShown(index uint64) {
	if index > o.r.ahead.Index {
		o.r.ahead = storage.Point{Index: index}
	}
}

func (o mendingOwner) MarkAhead(mark storage.Mark) storage.Mark {
	return o.r.markAt(mark.Point, members.Decode(mark.Config))
}

// EntriesAfterMark stops before a lost entry.
func (o mendingOwner) EntriesAfterMark() (entries []*pb.Entry, committed uint64) {
	r := o.r
	first := r.saved + 1
	end := r.readableBefore(first, r.log.Last().Index+1)
	entries, _ = r.log.Entries(first, end, maxLogBytesRead) // An error means that there are none.
	return entries, r.applied.Index
}
