package sim

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
)

type providerKind int

const (
	fencing    providerKind = iota // its check finds the effect or bars the token
	idempotent                     // its check repeats the call
	lookup                         // its check searches
	opaque                         // it has no check
)

// provider keeps the records that say what really happened.
type provider struct {
	*world
	kind     providerKind
	settings *v1.SetProviderRequest
	books    map[string]*booking // by token
	noCancel bool                // its workers have no cancel function
	// unreachableUntil fails the checks of some tokens.
	unreachableUntil map[string]time.Duration
}

// order is the request of one provider call.
type order struct {
	trip     *trip
	step     string
	slot     slot
	provider *provider
	amount   int64 // the most that it may cost
	request  string

	unreadAtBegin bool // Its only claim went with a Begin, and started unread. Its agent may never have heard of it.
}

// slot is an intent as a person means it, however it was spelled.
type slot struct {
	kind, subject string
	from, to      int64 // equal if there is no span
}

func (s slot) overlaps(o slot) bool {
	return s.kind == o.kind && (s.subject == o.subject || s.subject == "" || o.subject == "") &&
		(s.from == s.to || o.from == o.to || s.from < o.to && o.from < s.to)
}

// booking is what became of a token.
type booking struct {
	*order
	token      string
	made       bool // or else the token is declined or barred, for good
	cancelled  bool
	firm       bool // it cannot be cancelled
	late       bool // it came past the provider's stated bound
	price, fee int64
	calledAt   time.Duration
}

func (b *booking) stands() bool { return b.made && !b.cancelled }

func (b *booking) receipt() []byte { return []byte("for " + b.token) }

func newProviders(w *world) []*provider {
	add := func(name string, kind providerKind, boundMs *uint32) *provider {
		return &provider{world: w, kind: kind, books: map[string]*booking{}, unreachableUntil: map[string]time.Duration{}, settings: &v1.SetProviderRequest{
			Name: name, LateCallBoundMs: boundMs, NeedsToken: kind == fencing || kind == idempotent,
			BatchSize: pick[uint32](w.dice, 1, 4), MaxChecks: pick[uint32](w.dice, 0, 1), ChoreTimeoutMs: pick[uint32](w.dice, 400, 1000),
		}}
	}
	final := add("final", lookup, new(uint32(400)))
	final.noCancel = true
	return []*provider{
		add("fencing", fencing, nil),
		add("idempotent", idempotent, nil),
		add("lookup", lookup, new(pick[uint32](w.dice, 200, 600, 1500))),
		add("unbounded", lookup, nil),
		add("opaque", opaque, nil),
		final,
	}
}

func (p *provider) String() string { return p.settings.Name }

// book is a call's arrival. It returns nil if the call was lost.
func (p *provider) book(token string, o *order) *booking {
	if b := p.books[token]; b != nil {
		return b
	}
	late := p.pastBound(token)
	if late && !p.lateCalls {
		return nil
	}
	b := &booking{
		order: o, token: token, made: !p.chance(p.declines), firm: p.chance(p.firmness) || p.noCancel, late: late, calledAt: p.now,
		price: o.amount - p.Int64N(3), fee: p.Int64N(3),
	}
	p.books[token] = b
	if p.tracef(p, "is called with %s for %v: made %v, late %v", token, o.slot, b.made, late); b.made {
		p.count("provider: effect made")
		p.promises.made(b)
	}
	return b
}

// pastBound reports whether a call that lands now breaks what the operator has stated. The
// bound is as the fastest clock counts it.
func (p *provider) pastBound(token string) bool {
	life, bound := p.model.claims[token], p.settings.LateCallBoundMs
	return bound != nil && life != nil && life.doubted && float64(p.now-life.doubtedAt)*maxDrift >= float64(time.Duration(*bound)*ms)
}

// check is what a worker can find out about a claim.
func (p *provider) check(c *v1.Claim) *v1.Finding {
	b := p.books[c.Token]
	switch {
	case p.kind == opaque, p.kind == idempotent && restored(c):
		return &v1.Finding{Outcome: v1.Outcome_OUTCOME_UNKNOWN}
	case p.kind == lookup && (b == nil || !b.made):
		return &v1.Finding{Outcome: v1.Outcome_OUTCOME_ABSENT}
	case p.kind == idempotent:
		p.book(c.Token, p.orderOf(c))
	}
	return p.findOrBar(c)
}

// forgot reports whether a repeat of a call would act a second time.
func (p *provider) forgot(token string) bool {
	b := p.books[token]
	return b != nil && b.made && p.now-b.calledAt >= keyLife
}

// findOrBar is also what a person achieves by first stopping the caller.
func (p *provider) findOrBar(c *v1.Claim) *v1.Finding {
	b := p.books[c.Token]
	if b == nil {
		b = &booking{order: p.orderOf(c), token: c.Token}
		p.books[c.Token] = b
	}
	if !b.made {
		return &v1.Finding{Outcome: v1.Outcome_OUTCOME_BARRED}
	}
	return &v1.Finding{Outcome: v1.Outcome_OUTCOME_EXISTS, Receipt: b.receipt(), Amount: &b.price}
}

func (p *provider) cancel(c *v1.Claim) *v1.Finding {
	b := p.books[c.Token]
	switch {
	case b == nil || !b.made:
		p.fail(checkNoGuess, "%v is asked to cancel %v, which it never made", p, c)
	case !b.late && !p.promises.token(c.Task, c.Token).cancelAsked:
		p.promises.cancelledByClose(b, c)
	}
	if b.firm {
		return &v1.Finding{Outcome: v1.Outcome_OUTCOME_KEPT}
	}
	p.tracef(p, "cancels %s", c.Token)
	b.cancelled = true
	return &v1.Finding{Outcome: v1.Outcome_OUTCOME_CANCELLED, Amount: &b.fee}
}

// orderOf reads the request that a claim has journaled.
func (w *world) orderOf(c *v1.Claim) *order {
	o := w.orders[string(c.Request)]
	if o == nil || o.trip.task != c.Task || o.provider.settings.Name != c.Provider {
		w.fail(checkDurable, "%v holds a request that nobody made for it: %.40q", c, c.Request)
	}
	return o
}
