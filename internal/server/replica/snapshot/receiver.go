package snapshot

import (
	"bytes"
	"errors"
	"time"

	"intentledger/internal/server/bulk"
	"intentledger/internal/server/pace"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const (
	askAgainAfter = 500 * time.Millisecond
	// A pull is given up after this much silence.
	abandonAfter = 5 * time.Second
	// A sender that no longer leads may well be dead, while the group waits for this replica. So it gets only as long
	// as the pull has taken so far, or this long.
	abandonDeposedAfter = 1200 * time.Millisecond
	// The next page travels while one is stored.
	mostUnstored = 2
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
	postponed  *Offer // one for which the node had no room, or that waits behind the pull from an earlier leader
}

type pull struct {
	Offer         // That of the sender, or of a later leader whose log continues the snapshot.
	sender  Offer // As it was made.
	into    *storage.Import
	request *wire.PageRequest // for the next page, or nil after the last
	stored  *wire.PageRequest // the same, by the pages that have been stored
	view    uint64            // that the first page was of
	left    int64             // bytes, by the sender's word

	beganAt, pageAt        time.Duration
	askedAt, askedLeaderAt time.Duration
	wait                   bulk.Wait // since the last page
	unstored               int
	complete               bool
}

func (p *pull) awaitsPage() bool { return p.request != nil && p.unstored < mostUnstored }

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

// PullsBefore reports whether the snapshot that is being pulled ends before an index.
func (r *Receiver) PullsBefore(index uint64) bool { return r.pull != nil && r.pull.At.Index < index }

// Installing reports that the state is being replaced.
func (r *Receiver) Installing() bool { return r.installing }

// Accept starts to pull an offer, and reports whether it has. It ignores one that is no later than the pull under
// way. It postpones one for which the node has no room, and a new leader's while the last one's is getting on.
func (r *Receiver) Accept(offer Offer) (started bool) {
	if p := r.pull; p != nil {
		begun := p.request == nil || len(p.request.Cursor) > 0
		switch {
		case p.complete, offer.Term < p.sender.Term, offer.Term == p.sender.Term && offer.At.Index <= p.At.Index:
			return false
		case offer.Term > p.sender.Term && begun:
			r.postponed = &offer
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
	r.pull = &pull{Offer: offer, sender: offer, into: r.state.Import(), request: request, stored: request, left: pace.Waiting}
	r.pull.beganAt, r.pull.wait = r.host.Now(), bulk.WaitFrom(r.host.Now())
	r.askPage()
	return true
}

func (r *Receiver) askPage() {
	if p := r.pull; p.awaitsPage() {
		p.askedAt = r.host.Now()
		r.ask(p.sender.From, p.request)
	}
}

func (r *Receiver) ask(to uint64, request *wire.PageRequest) {
	r.host.Send(to, &wire.GroupMessage{Kind: &wire.GroupMessage_PageRequest{PageRequest: request}})
}

// Tick returns a postponed offer of the present term, once there is room for it.
func (r *Receiver) Tick() (postponed *Offer) {
	if r.pull == nil && r.postponed == nil {
		return nil
	}
	hasTurn := r.host.MayPull()
	if r.pull != nil {
		r.state.Report(pace.Rebuild, 0, r.pull.left)
		r.tickPull(r.pull)
		return nil
	}
	r.state.Report(pace.Rebuild, 0, pace.Waiting)
	if !hasTurn {
		return nil
	}
	offer := r.postponed
	r.postponed = nil
	if _, term := r.host.Leader(); offer.Term != term {
		return nil
	}
	return offer
}

func (r *Receiver) tickPull(p *pull) {
	now, patience := r.host.Now(), abandonAfter
	leader, term := r.host.Leader()
	deposed := p.sender.Term < term
	if deposed && p.request != nil {
		patience = min(max(p.pageAt-p.beganAt, abandonDeposedAfter), abandonAfter)
	}
	switch {
	case p.complete:
	case p.unstored == 0 && p.wait.Silence(now, r.host.Transferring(p.sender.From)) > patience:
		r.Abandon()
	case deposed && leader != 0 && now-p.askedLeaderAt > askAgainAfter:
		p.askedLeaderAt = now
		r.ask(leader, &wire.PageRequest{Term: term, Index: p.At.Index, PulledTerm: p.At.Term})
	case now-p.askedAt > askAgainAfter:
		r.askPage()
	}
}

// ReceivePage stores a page and asks for the next. Once it has all, and the present leader's log continues them, it
// calls complete. That must call Install if the snapshot is still wanted.
func (r *Receiver) ReceivePage(from uint64, page *wire.Page, complete func(Offer)) {
	switch p := r.pull; {
	case p == nil || p.complete:
	case page.Request.GetPulledTerm() != 0:
		r.receiveVerdict(from, page, complete)
	case !p.awaitsPage() || from != p.sender.From || !page.Request.EqualVT(p.request):
	case p.isOfAnotherView(page):
		r.Abandon() // The leader offers its new view.
	default:
		r.store(p, page, complete)
	}
}

// receiveVerdict takes a later leader's word on whether its log continues the snapshot.
func (r *Receiver) receiveVerdict(from uint64, page *wire.Page, complete func(Offer)) {
	p, asked := r.pull, page.Request
	if leader, term := r.host.Leader(); from != leader || asked.Term != term || asked.Index != p.At.Index || asked.PulledTerm != p.At.Term {
		return
	}
	if !page.Continues {
		r.Abandon()
		return
	}
	p.From, p.Term = from, asked.Term
	r.completeIfReady(p, complete)
}

func (r *Receiver) store(p *pull, page *wire.Page, complete func(Offer)) {
	var next *wire.PageRequest
	if len(page.Next) > 0 {
		next = &wire.PageRequest{Term: p.sender.Term, Index: p.At.Index, Cursor: bytes.Clone(page.Next)}
	}
	p.view, p.request, p.left, p.pageAt = page.View, next, int64(page.BytesLeft), r.host.Now()
	p.unstored++
	r.state.Report(pace.Rebuild, int64(len(page.Data)), p.left)
	garbled := false
	r.host.Work(func() error {
		err := p.into.Add(page.Data)
		if garbled = errors.Is(err, storage.ErrBadPage); garbled {
			return nil
		}
		return err
	}, func() {
		wasFull := p.unstored == mostUnstored
		p.unstored, p.wait = p.unstored-1, bulk.WaitFrom(r.host.Now())
		if r.pull != p || garbled {
			p.request = p.stored // Tick asks for it again.
			return
		}
		if p.stored = next; next == nil {
			p.request = nil
		} else if wasFull {
			r.askPage()
		}
		r.completeIfReady(p, complete)
	})
	r.askPage()
}

func (r *Receiver) completeIfReady(p *pull, complete func(Offer)) {
	if _, term := r.host.Leader(); p.stored == nil && p.Term >= term {
		p.complete, r.postponed = true, nil
		complete(p.Offer)
		r.Abandon()
	}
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
