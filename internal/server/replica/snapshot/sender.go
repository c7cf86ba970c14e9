// Package snapshot copies a group's state from its leader to a follower that the log cannot serve.
//
// A leader only offers a snapshot. The follower pulls it a page at a time, at the pace of its own
// disk, into a place apart, and shows Raft the offer once it has the whole.
//
// A snapshot holds only committed entries, so it outlasts its sender's term. The pull goes on from
// that sender, and the new leader says whether its own log continues the snapshot.
package snapshot

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"intentledger/internal/server/bulk"
	"intentledger/internal/server/pace"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const (
	// An offer that the follower has not acted on for this long is made again.
	offerLapses = time.Second
	// The leader keeps the log that a follower needs after a snapshot for this long after the last page.
	pinFor = 30 * time.Second
)

// Host is the replica and its node, as both ends of a transfer see them.
type Host interface {
	Now() time.Duration
	// Work runs work beside the loop, and then done on it. Jobs keep their order.
	Work(work func() error, done func())
	Send(to uint64, m *wire.GroupMessage)
	// MayPull reports whether it is this replica's turn to receive. It keeps its place by asking in every tick.
	MayPull() bool
	// Transferring reports that a long transfer to or from a member is getting on.
	Transferring(member uint64) bool
	// Leader returns the replica's term, and who leads in it, or 0.
	Leader() (id, term uint64)
	// Matched returns how much of the log a follower has. It is false unless this replica leads that one.
	Matched(follower uint64) (index uint64, leads bool)
}

// Sender is the leader's end. All followers pull from one view of the state.
type Sender struct {
	host      Host
	state     *storage.GroupState
	pageBytes int

	view      *view                    // nil while nothing is on offer
	former    *view                    // of an earlier term, while a follower still pulls it
	views     uint64                   // how many there have been
	viewedAt  time.Duration            // when Offer was last called
	offeredAt map[uint64]time.Duration // or when that follower last asked for a page
	pinned    uint64                   // the index of the snapshot that a follower last asked about
	pinnedAt  time.Duration
	pulledBy  []uint64 // the followers that have asked

	race race

	restUntil time.Duration
	resting   map[uint64]*wire.PageRequest // by follower
}

type view struct {
	*storage.Export
	number  uint64
	term    uint64
	nextAsk bulk.Wait // for the request that follows the last page
}

// NewSender returns a Sender with nothing on offer.
func NewSender(host Host, state *storage.GroupState, pageBytes int) *Sender {
	return &Sender{host: host, state: state, pageBytes: pageBytes, offeredAt: map[uint64]time.Duration{}, resting: map[uint64]*wire.PageRequest{}}
}

// Offer returns the mark of a view that shows at least an index, as the state must. It keeps the
// present view if it can, so that pulls under way go on.
func (s *Sender) Offer(atLeast uint64) storage.Mark {
	if s.view != nil && s.view.Mark().Index < atLeast {
		s.close(&s.view)
	}
	if s.view == nil {
		_, term := s.host.Leader()
		s.views++
		s.race.noteView(s.host.Now())
		s.view = &view{Export: s.state.Export(), number: s.views, term: term}
	}
	s.viewedAt = s.host.Now()
	return s.view.Mark()
}

// Offered notes that a follower has been sent the offer.
func (s *Sender) Offered(to uint64) { s.offeredAt[to] = s.host.Now() }

// SendPage answers a request, unless it is for no view that is open.
func (s *Sender) SendPage(to uint64, request *wire.PageRequest) {
	v := s.view
	if v == nil || request.Term != v.term {
		v = s.former
	}
	if v == nil || request.Term != v.term || request.Index != v.Mark().Index {
		return
	}
	askedAt := s.host.Now()
	renewOffer := func() {
		if v == s.view {
			s.Offered(to)
		}
	}
	renewOffer()
	s.Keep(to, request.Index)
	if v.nextAsk = bulk.WaitFrom(askedAt); askedAt < s.restUntil {
		s.resting[to] = request.CloneVT()
		return
	}
	delete(s.resting, to)
	page := &wire.Page{Request: request, View: v.number, Config: v.Mark().Config}
	var took time.Duration
	s.host.Work(func() (err error) {
		took = s.state.Timed(func() { page.Data, page.Next, err = v.Page(request.Cursor, s.pageBytes) })
		page.BytesLeft = uint64(v.Left(page.Next))
		return err
	}, func() {
		renewOffer()
		now := s.host.Now()
		if v == s.view || v == s.former {
			s.race.notePage(now, int64(len(page.Data)), int64(page.BytesLeft))
		}
		if !s.race.lost { // The rests may have been why.
			s.restUntil = now + min(s.state.Pacer().Book(pace.Sending, cmp.Or(took, now-askedAt)), askAgainAfter/2)
		}
		s.host.Send(to, &wire.GroupMessage{Kind: &wire.GroupMessage_Page{Page: page}})
	})
}

// Keep has the log kept for a follower that pulls a snapshot at an index.
func (s *Sender) Keep(follower, index uint64) {
	s.pinned, s.pinnedAt = index, s.host.Now()
	if !slices.Contains(s.pulledBy, follower) {
		s.pulledBy = append(s.pulledBy, follower)
	}
}

// Tick returns the followers whose offers have lapsed. The view stays open a while longer, so that a
// pull that was only slow can go on.
func (s *Sender) Tick() (lapsed []uint64) {
	if s.view == nil && s.former == nil && len(s.offeredAt) == 0 {
		return nil
	}
	now := s.host.Now()
	if now >= s.restUntil {
		for _, id := range slices.Sorted(maps.Keys(s.resting)) {
			s.SendPage(id, s.resting[id])
		}
		clear(s.resting)
	}
	for _, id := range slices.Sorted(maps.Keys(s.offeredAt)) {
		if now-s.offeredAt[id] > offerLapses {
			lapsed = append(lapsed, id)
			delete(s.offeredAt, id)
		}
	}
	// Raft may hold an offer that has not been sent yet, and so is not in offeredAt.
	if onOffer := len(s.offeredAt) > 0 || now-s.viewedAt <= offerLapses; !onOffer {
		s.closeUnlessPulled(&s.view)
	}
	s.closeUnlessPulled(&s.former)
	return lapsed
}

func (s *Sender) closeUnlessPulled(v **view) {
	if *v != nil && (*v).nextAsk.Silence(s.host.Now(), slices.ContainsFunc(s.pulledBy, s.host.Transferring)) > abandonAfter {
		s.close(v)
	}
}

// Pinned is the index past which the log must be kept, or a follower would need a second snapshot
// as soon as it had installed the first. It moves on with that follower, since an erasure may wait for it.
func (s *Sender) Pinned() uint64 {
	pinned := uint64(math.MaxUint64)
	if s.view != nil {
		pinned = s.view.Mark().Index
	}
	if s.former != nil { // This replica may well lead again before that pull ends.
		pinned = min(pinned, s.former.Mark().Index)
	}
	if s.host.Now()-s.pinnedAt >= pinFor {
		if s.view == nil && s.former == nil {
			s.pulledBy = nil
		}
		return pinned
	}
	for _, follower := range s.pulledBy {
		if matched, leads := s.host.Matched(follower); leads {
			pinned = min(pinned, max(s.pinned, matched))
		}
	}
	return pinned
}

// EndTerm offers the view no more. A follower that has begun to pull it may go on.
func (s *Sender) EndTerm() {
	if s.closeUnlessPulled(&s.view); s.view != nil {
		s.close(&s.former)
		s.view, s.former = nil, s.view
	}
}

// Close ends the views. The next Offer makes another.
func (s *Sender) Close() {
	s.close(&s.view)
	s.close(&s.former)
}

func (s *Sender) close(v **view) {
	if *v != nil {
		s.host.Work((*v).Close, func() {})
		*v = nil
	}
}
