package client

import (
	"slices"
	"strings"
)

// Two rules order an attempt's parallel calls.
//
// A retry that is refused over an effect which it inherited may start nothing else, such as the
// charge for that hotel. The ledger sees to that. So calls go by rank, and the refusal reaches the
// ledger before the charge, whichever was made first.
//
// And in any attempt, a call goes after the changes of what it needs that were started before it.
// Otherwise it would pay for what is about to go. Where the two rules disagree, this one holds.

// rank orders an attempt's parallel calls while it has yet to keep or cancel an inherited effect.
type rank int

const (
	unranked   rank = iota // Nothing is owed. It neither waits by rank nor is waited for.
	accounting             // A keep, a cancel, or a claim that meets or changes an effect. Charges beside it may need what it makes.
	lent                   // The guard of such a claim makes it, and it may be granted.
	mixed                  // A batch that meets some effects, and asks for others that have needs.
	changing               // A change that has needs, and so may pay for what another call is refused.
	refusable              // The ledger refuses it for now, perhaps over an inherited effect.
	grantable              // The ledger grants it unless another was refused first.
)

// position is what decides a call's place in the order by rank.
type position struct {
	rank  rank
	kinds []string
}

func (p position) sharesKind(other position) bool {
	return slices.ContainsFunc(p.kinds, func(kind string) bool { return slices.Contains(other.kinds, kind) })
}

// accountsAndPays reports that the call may both account for an inherited effect and pay for another.
func (p position) accountsAndPays() bool { return p.rank == mixed || p.rank == changing }

// place is held by a call until the ledger has answered it, and by a swap or an amendment to its end. It is under Attempt.mu.
type place struct {
	position
	effects []*Effect
	guard   *place   // That of the call whose guard makes this one, if any.
	after   []*place // The earlier calls that may change what it needs.
	inGuard bool
	calling bool // It is a swap or an amendment that has been granted.
	lends   bool // Its guard has made a call, which cannot wait for it.
}

// within reports whether p is other, or is made by its guard.
func (p *place) within(other *place) bool { return p != nil && (p == other || p.guard.within(other)) }

// follows reports whether other is an earlier change of what p needs. A grantable call has nothing to change.
func (p *place) follows(other *place) bool {
	return other.rank != grantable && slices.Contains(p.after, other)
}

// mayChange reports whether the call may replace, swap or amend an effect that one of these needs by its intent.
func (p *place) mayChange(needers []*Effect) bool {
	if len(p.effects) != 1 || p.effects[0].follows() == nil && !p.effects[0].displaces() { // A batch changes nothing.
		return false
	}
	change := p.effects[0]
	own, span := change.Intent, change.Intent.GetSpan()
	if change.follows() != nil {
		span = nil // Its base may have another.
	}
	overlaps := func(need *Need) bool {
		other := need.GetIntent()
		return other != nil && strings.EqualFold(own.GetKind(), other.Kind) &&
			(own.GetSubject() == "" || other.Subject == "" || strings.EqualFold(own.Subject, other.Subject)) &&
			(span == nil || other.Span == nil || span.From < other.Span.To && other.Span.From < span.To)
	}
	return slices.ContainsFunc(needers, func(e *Effect) bool { return slices.ContainsFunc(e.Needs, overlaps) })
}

// line holds an attempt's places, oldest first.
type line []*place

func (l *line) join(p *place) {
	p.after = l.where(func(other *place) bool { return other.mayChange(p.effects) && !p.within(other) })
	*l = append(*l, p)
}

func (l *line) leave(p *place) {
	*l = slices.DeleteFunc(*l, func(other *place) bool { return other == p })
}

func (l *line) where(keep func(*place) bool) (places []*place) {
	for _, p := range *l {
		if keep(p) {
			places = append(places, p)
		}
	}
	return places
}

// yields goes by rank, with one exception. A change goes before the refusable calls of its own kind, which it may
// make grantable. But it goes after those that no change could, since their refusal must hold it back.
func (l *line) yields(p, other *place) bool {
	switch {
	case other.rank == unranked:
		return false
	case p.rank == lent && other.rank == accounting:
		return !other.lends
	case p.rank == refusable && (other.accountsAndPays() || l.repeatsAfterChange(other)):
		return p.sharesKind(other.position)
	case p.accountsAndPays() && other.rank == refusable:
		return !slices.ContainsFunc(*l, func(c *place) bool { return c.accountsAndPays() && c.sharesKind(other.position) })
	}
	return other.rank < p.rank
}

// repeatsAfterChange reports whether p only accounts for an effect, and waits for a change that may itself wait for a refusal.
func (l *line) repeatsAfterChange(p *place) bool {
	return p.rank == accounting && p.kinds != nil && slices.ContainsFunc(*l, func(c *place) bool { return c.accountsAndPays() && p.follows(c) })
}

// ahead returns the places that p must wait for.
func (l *line) ahead(p *place) []*place {
	if p.rank == unranked && p.after == nil {
		return nil
	}
	behind := l.heldUpByChange(p)
	return l.where(func(other *place) bool { return p.follows(other) || l.yields(p, other) && !behind[other] })
}

// heldUpByChange returns the calls that need what p changes, and all that wait for those. If p yielded to one, neither
// would ever go. That also holds for the change whose guard makes p.
func (l *line) heldUpByChange(p *place) map[*place]bool {
	found := l.where(func(other *place) bool {
		return slices.ContainsFunc(other.after, func(change *place) bool { return p.within(change) && other.follows(change) })
	})
	held := map[*place]bool{}
	for _, first := range found {
		held[first] = true
	}
	for i := 0; i < len(found); i++ {
		for _, other := range *l {
			if !held[other] && (other.follows(found[i]) || l.yields(other, found[i])) {
				held[other], found = true, append(found, other)
			}
		}
	}
	return held
}
