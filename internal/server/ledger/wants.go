package ledger

import (
	"iter"
	"math"
	"slices"
	"sort"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// A need that is an intent goes on naming whatever matches it. So a claim keeps those intents, its
// wants, beside the bases that they matched at its grant. An effect that is committed later and matches
// one leaves the claim unfounded, as a second room does a charge for all lodging.

// A wantsIndex names one of the graph's indexes of claims by their wants.
type wantsIndex uint8

const (
	wantsOfNone     wantsIndex = iota // The claim has gone, and its wants are forgotten.
	wantsOfFounded                    // An added effect unfounds these.
	wantsOfTroubled                   // These are unfounded, or gone and wanted. An effect that comes or goes may change their listing.
	wantsOfStopped                    // These are no claims, but what stopped steps require. From level 5 on.
)

func (c *claim) wantsIndex() wantsIndex {
	switch {
	case c.unfounded() || c.state == compensated && c.want >= wantedForNeeds:
		return wantsOfTroubled
	case c.state.holds() && c.state != duplicate:
		return wantsOfFounded
	}
	return wantsOfNone
}

// noted is the part of a node that comes from noted facts.
type noted struct {
	wants    []slot
	wantsIn  wantsIndex
	refunded int64  // See v1.Claim.
	unowned  string // The kind of an import that no step has taken on, or empty.

	shared       bool   // Another step was handed it.
	finishedOnBy offset // If so, the order of the latest step that has finished on it.
	unfoundedAt  offset // When it last became unfounded, or lost a base.

	recounts []recount // Oldest first.
	priced   bool
	price    int64 // See wire.Note.
	lostBase bool  // Since it was priced.
}

// A recount is a move that changed an amendment's amount, and so its refunded.
type recount struct {
	move   offset
	before int64
}

// refundedAsOf is what refunded was after one of the claim's facts.
func (n *noted) refundedAsOf(at offset) int64 {
	if i := sort.Search(len(n.recounts), func(i int) bool { return n.recounts[i].move > at }); i < len(n.recounts) {
		return n.recounts[i].before
	}
	return n.refunded
}

func (n *noted) empty() bool {
	return len(n.wants) == 0 && n.refunded == 0 && n.unowned == "" && !n.shared && n.unfoundedAt == 0 && len(n.recounts) == 0 && !n.priced
}

// code stores nothing for a node that has none of these, which then reads as at level 1.
func (n *noted) code(c *codec) {
	if c.Reading && len(c.Buf) == 0 || !c.Reading && n.empty() {
		return
	}
	for i := range history.List(c, &n.wants) {
		s := &n.wants[i]
		c.Text(&s.kind)
		c.Text(&s.subject)
		c.Bool(&s.spanned)
		c.Int(&s.from)
		c.Int(&s.to)
	}
	c.Byte((*uint8)(&n.wantsIn))
	c.Int(&n.refunded)
	c.Text(&n.unowned)
	c.Bool(&n.shared)
	history.Number(c, &n.finishedOnBy)
	history.Number(c, &n.unfoundedAt)
	if c.Reading && len(c.Buf) == 0 || !c.Reading && len(n.recounts) == 0 && !n.priced { // There are none before level 3.
		return
	}
	for i := range history.List(c, &n.recounts) {
		history.Number(c, &n.recounts[i].move)
		c.Int(&n.recounts[i].before)
	}
	if c.Reading {
		n.priced = len(c.Buf) > 0 // Never before level 4.
	}
	if n.priced {
		c.Int(&n.price)
		c.Bool(&n.lostBase)
	}
}

// foldNodeNote is the part of foldNoted that a claim's node keeps.
func (t folder) foldNodeNote(f *fact, note *wire.Note) {
	if note.Wants == nil && note.Price == nil && note.Credit == nil && note.Refunded == 0 && !note.Unrefunded && !note.Unowned && !note.Shared && !note.Unfounded {
		return
	}
	if t.graph == nil {
		t.graph = newGraph()
	}
	at := f.claim
	c := t.claimAt(at)
	if note.Wants != nil {
		t.foldWants(at, note.Wants.Intents, c.wantsIndex())
	}
	if note.Refunded != 0 || note.Unrefunded {
		n := t.graph.edit(at)
		if c.isPastItsGrant() {
			n.recounts = append(n.recounts, recount{c.last, n.refunded})
		}
		n.refunded = note.Refunded
	}
	if note.Price != nil {
		n := t.graph.edit(at)
		n.priced, n.price = true, *note.Price
	}
	if note.Credit != nil {
		t.setCredit(c, *note.Credit)
	}
	if note.Unowned {
		t.graph.setUnowned(at, c.heldSlot().kind)
	}
	if note.Shared {
		t.graph.edit(at).shared = true
	}
	if note.Unfounded {
		t.graph.edit(at).unfoundedAt = f.at
	}
}

func (t folder) foldWants(at offset, intents []*v1.Intent, index wantsIndex) {
	var wants []slot
	for _, intent := range intents {
		wants = append(wants, slotOf(intent))
		t.noteClass(&wants[len(wants)-1])
	}
	t.graph.setWants(at, wants, index)
}

func (g *graph) setWants(at offset, wants []slot, index wantsIndex) {
	if index == wantsOfNone || len(wants) == 0 {
		wants, index = nil, wantsOfNone
	}
	g.trackWants(at, -1)
	n := g.edit(at)
	n.wants, n.wantsIn = wants, index
	g.trackWants(at, +1)
}

// trackWants adds a claim to the index that its node names, or takes it out. An index has one entry
// for two wants that start alike, so every entry reaches as far as any want, and a hit must be checked.
func (g *graph) trackWants(at offset, sign int) {
	n, end := g.at(at), int64(math.MinInt64)
	for _, wanted := range n.wants {
		end = max(end, wanted.to)
	}
	for _, wanted := range n.wants {
		for _, e := range wanted.indexEntries(at, nil) {
			e.to = end
			if sign > 0 {
				g.wanting[n.wantsIn].add(e)
			} else {
				g.wanting[n.wantsIn].remove(e)
			}
		}
	}
}

// wanting yields the claims of an index that have a want which an effect matches. One may come twice.
func (t rulebook) wanting(effect *claim, index wantsIndex) iter.Seq[offset] {
	held := effect.heldSlot()
	matches := func(wanted slot) bool { return wanted.overlaps(&held) }
	return func(yield func(offset) bool) {
		if t.graph == nil {
			return
		}
		for first := range t.searches(&held) {
			for at := range t.graph.wanting[index].reaching(first, held.from, held.to) {
				if at != effect.at && slices.ContainsFunc(t.graph.at(at).wants, matches) && !yield(at) {
					return
				}
			}
		}
	}
}

// namedByNeeds yields the other claims that a claim's needs name now, uncommitted ones too. One may come twice.
// Each want yields enough of them to include some that the claim was not made for.
func (t rulebook) namedByNeeds(c *claim) iter.Seq[*claim] {
	return t.firstNamedByNeeds(c, len(t.graph.at(c.at).needs)+limits.MaxRefusalClaims)
}

func (t rulebook) firstNamedByNeeds(c *claim, perWant int) iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		yieldAll := func(named []*claim) bool {
			return !slices.ContainsFunc(named, func(other *claim) bool {
				return other.at != c.at && !other.flags.has(flagWrittenOff) && !yield(other)
			})
		}
		if !yieldAll(t.standingNeeds(c)) {
			return
		}
		for _, wanted := range t.graph.at(c.at).wants {
			if !yieldAll(t.firstHolders(&wanted, perWant)) {
				return
			}
		}
	}
}

// hasBase reports whether a claim was made for an effect, or for one that the effect amends without a change.
func (t rulebook) hasBase(dependent offset, effect *claim) bool {
	for at := effect.at; at != 0; at = t.graph.amendedBy(at) {
		if _, there := slices.BinarySearch(t.graph.at(dependent).needs, at); there {
			return true
		}
	}
	return false
}

// noteWants replaces a claim's wants by the intents among some needs.
func (x *call) noteWants(c *claim, needs []*v1.Need) {
	var wants []slot
	for _, need := range needs {
		if need.Intent != nil {
			wants = append(wants, slotOf(need.Intent))
		}
	}
	x.noteWantedSlots(c, wants)
}

func (x *call) noteWantedSlots(c *claim, wants []slot) {
	if slices.Equal(wants, x.graph.at(c.at).wants) {
		return
	}
	note := &wire.Note{Wants: &wire.Wants{}}
	for _, wanted := range wants {
		note.Wants.Intents = append(note.Wants.Intents, wanted.intent())
	}
	x.note(0, c.at, note)
}

func (s slot) intent() *v1.Intent {
	intent := &v1.Intent{Kind: s.kind, Subject: s.subject}
	if s.spanned {
		intent.Span = &v1.Span{From: s.from, To: s.to}
	}
	return intent
}
