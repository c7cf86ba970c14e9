// Package snapshot copies a group's state from its leader to a follower that the log cannot serve.
//
// A leader only offers a snapshot. The follower pulls it a page at a time, at the pace of its own
// disk, into a place apart, and shows Raft the offer once it has the whole.
package snapshot

import (
	"maps"
	"math"
	"slices"
	"time"

	"intentledger/internal/server/bulk"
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
	// Matched returns how much of the log a follower has. It is false unless this replica leads that one.
	Matched(follower uint64) (index uint64, leads bool)
}

// Sender is the leader's end. All followers pull from one view of the state.
type Sender struct {
	host      Host
	state     *storage.GroupState
	pageBytes int

	view      *storage.Export          // nil while nothing is on offer
	views     uint64                   // how many there have been
	viewedAt  time.Duration            // when Offer was last called
	offeredAt map[uint64]time.Duration // or when that follower last asked for a page
	pinned    uint64                   // the index of the view that a page was last read from
	pinnedAt  time.Duration
	nextAsk   bulk.Wait // for the request that follows the last page
	pulledBy  []uint64  // the followers that have asked for pages
}

// NewSender returns a Sender with nothing on offer.
func NewSender(host Host, state *storage.GroupState, pageBytes int) *Sender {
	return &Sender{host: host, state: state, pageBytes: pageBytes, offeredAt: map[uint64]time.Duration{}}
}

// Offer returns the mark of a view that shows at least an index, as the state must. It keeps the
// present view if it can, so that pulls under way go on.
func (s *Sender) Offer(atLeast uint64) storage.Mark {
	if s.view != nil && s.view.Mark().Index < atLeast {
		s.Close()
	}
	if s.view == nil {
		s.view = s.state.Export()
		s.views++
	}
	s.viewedAt = s.host.Now()
	return s.view.Mark()
}

// Offered notes that a follower has been sent the offer.
func (s *Sender) Offered(to uint64) { s.offeredAt[to] = s.host.Now() }

// SendPage answers a request, unless it is for another index.
func (s *Sender) SendPage(to uint64, request *wire.PageRequest) {
	view := s.view
	if view == nil || request.Index != view.Mark().Index {
		return
	}
	s.Offered(to)
	s.pinned, s.pinnedAt, s.nextAsk = request.Index, s.host.Now(), bulk.WaitFrom(s.host.Now())
	if !slices.Contains(s.pulledBy, to) {
		s.pulledBy = append(s.pulledBy, to)
	}
	page := &wire.Page{Request: request, View: s.views, Config: view.Mark().Config}
	s.host.Work(func() (err error) {
		page.Data, page.Next, err = view.Page(request.Cursor, s.pageBytes)
		return err
	}, func() {
		s.Offered(to)
		s.host.Send(to, &wire.GroupMessage{Kind: &wire.GroupMessage_Page{Page: page}})
	})
}

// Tick returns the followers whose offers have lapsed. The view stays open a while longer, so that a
// pull that was only slow can go on.
func (s *Sender) Tick() (lapsed []uint64) {
	if s.view == nil && len(s.offeredAt) == 0 {
		return nil
	}
	now := s.host.Now()
	for _, id := range slices.Sorted(maps.Keys(s.offeredAt)) {
		if now-s.offeredAt[id] > offerLapses {
			lapsed = append(lapsed, id)
			delete(s.offeredAt, id)
		}
	}
	// Raft may hold an offer that has not been sent yet, and so is not in offeredAt.
	onOffer := len(s.offeredAt) > 0 || now-s.viewedAt <= offerLapses
	beingPulled := s.nextAsk.Silence(now, slices.ContainsFunc(s.pulledBy, s.host.Transferring)) <= abandonAfter
	if !onOffer && !beingPulled {
		s.Close()
	}
	return lapsed
}

// Pinned is the index past which the log must be kept, or a follower would need a second snapshot
// as soon as it had installed the first. It moves on with that follower, since an erasure may wait for it.
func (s *Sender) Pinned() uint64 {
	if s.view != nil {
		return s.view.Mark().Index
	}
	if s.host.Now()-s.pinnedAt >= pinFor {
		s.pulledBy = nil
	}
	pinned := uint64(math.MaxUint64)
	for _, follower := range s.pulledBy {
		if matched, leads := s.host.Matched(follower); leads {
			pinned = min(pinned, max(s.pinned, matched))
		}
	}
	return pinned
}

// Close ends the view, if there is one. The next Offer makes another.
func (s *Sender) Close() {
	if s.view != nil {
		s.host.Work(s.view.Close, func() {})
		s.view = nil
	}
}
