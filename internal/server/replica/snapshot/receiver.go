package snapshot

import (
	"bytes"
	"errors"
	"time"

	"intentledger/internal/server/bulk"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const (
	askAgainAfter = 500 * time.Millisecond
	// A pull is given up after this much silence.
	abandonAfter = 5 * time.Second
)

// Offer is a leader's offer of its state.
type Offer struct {
	From, Term uint64
	At         storage.Mark
}

// Receiver is the follower's end. It pulls one snapshot at a time.
type Receiver struct {
	host  Host
	state *storage.GroupState

	pull       *pull
	installing bool
	postponed  *Offer // one for which the node had no room
}

type pull struct {
	Offer
	into     *storage.Import
	request  *wire.PageRequest // for the next page
	view     uint64            // that the first page was of
	askedAt  time.Duration
	wait     bulk.Wait // since the last page
	writing  bool
	complete bool
}

func (p *pull) awaitsPage() bool { return p != nil && !p.writing && !p.complete }

// isOfAnotherView reports whether the leader has replaced its view since the offer or the first page. A partial
// checkpoint changes the store and leaves its mark's index as it was, so such a page would not fit the rest.
func (p *pull) isOfAnotherView(page *wire.Page) bool {
	if len(p.request.Cursor) > 0 {
		return page.View != p.view
	}
	return page.View != 0 && !bytes.Equal(page.Config, p.At.Config)
}

// NewReceiver returns a Receiver that is pulling nothing.
func NewReceiver(host Host, state *storage.GroupState) *Receiver {
	return &Receiver{host: host, state: state}
}

// Pulling is true from Accept to the end of Install, or to Abandon.
func (r *Receiver) Pulling() bool { return r.pull != nil }

// Installing reports that the state is being replaced.
func (r *Receiver) Installing() bool { return r.installing }

// Accept starts to pull an offer, and reports whether it has. It ignores one that is no later than
// the pull under way, and postpones one for which the node has no room.
func (r *Receiver) Accept(offer Offer) (started bool) {
	if p := r.pull; p != nil {
		later := offer.Term > p.Term || offer.Term == p.Term && offer.At.Index > p.At.Index
		if p.complete || !later {
			return false
		}
		r.Abandon()
	}
	if !r.host.MayPull() {
		r.postponed = &offer
		return false
	}
	r.postponed = nil
	request := &wire.PageRequest{Term: offer.Term, Index: offer.At.Index}
	r.pull = &pull{Offer: offer, into: r.state.Import(), request: request, wait: bulk.WaitFrom(r.host.Now())}
	r.askPage()
	return true
}

func (r *Receiver) askPage() {
	p := r.pull
	p.askedAt = r.host.Now()
	r.host.Send(p.From, &wire.GroupMessage{Kind: &wire.GroupMessage_PageRequest{PageRequest: p.request}})
}

// Tick takes the replica's term. It returns a postponed offer of that term once there is room for it.
func (r *Receiver) Tick(term uint64) (postponed *Offer) {
	now := r.host.Now()
	hasTurn := (r.pull != nil || r.postponed != nil) && r.host.MayPull()
	switch p := r.pull; {
	case p == nil && hasTurn:
		offer := r.postponed
		r.postponed = nil
		if offer.Term == term {
			return offer
		}
	case !p.awaitsPage():
	case p.Term < term || p.wait.Silence(now, r.host.Transferring(p.From)) > abandonAfter:
		r.Abandon()
	case now-p.askedAt > askAgainAfter:
		r.askPage()
	}
	return nil
}

// ReceivePage stores a page and asks for the next. After the last one it calls complete, which must
// call Install if the snapshot is still wanted.
func (r *Receiver) ReceivePage(from uint64, page *wire.Page, complete func(Offer)) {
	p := r.pull
	if !p.awaitsPage() || from != p.From || !page.Request.EqualVT(p.request) {
		return
	}
	if p.isOfAnotherView(page) {
		r.Abandon() // The leader offers its new view.
		return
	}
	p.view, p.writing = page.View, true
	garbled := false
	r.host.Work(func() error {
		err := p.into.Add(page.Data)
		garbled = errors.Is(err, storage.ErrBadPage)
		if garbled {
			return nil // Tick asks for it again.
		}
		return err
	}, func() {
		p.writing, p.wait = false, bulk.WaitFrom(r.host.Now())
		switch {
		case r.pull != p || garbled:
		case len(page.Next) > 0:
			p.request = &wire.PageRequest{Term: p.Term, Index: p.At.Index, Cursor: bytes.Clone(page.Next)}
			r.askPage()
		default:
			p.complete = true
			complete(p.Offer)
			r.Abandon()
		}
	})
}

// Install puts the complete snapshot in place of the state, durably, and then calls done.
func (r *Receiver) Install(done func(storage.Mark)) {
	p := r.pull
	r.installing = true
	r.host.Work(func() error { return p.into.Install(p.At) }, func() {
		r.installing, r.pull = false, nil
		done(p.At)
	})
}

// Abandon discards what has been pulled, unless it is being installed.
func (r *Receiver) Abandon() {
	if r.pull != nil && !r.installing {
		into := r.pull.into
		r.pull = nil
		r.host.Work(into.Abandon, func() {})
	}
}
