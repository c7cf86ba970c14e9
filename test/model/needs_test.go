package model

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// carrier follows the amendments that changed neither amount nor intent, since those pass a base on.
func (m *record) carrier(c *claim) *claim {
	for c.in(amended) && !m.amendment(c).alters() {
		c = m.amendment(c)
	}
	return c
}

func (c *claim) alters() bool {
	return c.hadAltered || c.amount != c.base.amount || !c.intent().EqualVT(c.base.intent())
}

func (m *record) namedBy(need *v1.Need) []*claim {
	if need.Intent == nil {
		return []*claim{m.carrier(m.byToken(need.Token))}
	}
	return m.where(func(c *claim) bool { return c.blocks(need.Intent) })
}

// needsOf returns a claim's needs, and the slots of the amendments of the bases that it names only by token.
func (m *record) needsOf(c *claim) []*v1.Need {
	needs := slices.Clone(c.needs)
	for _, b := range m.goneBases(c) {
		byIntent := func(need *v1.Need) bool { return need.Intent != nil && overlap(need.Intent, b.intent()) }
		if b.amendedTo != nil && !slices.ContainsFunc(c.needs, byIntent) {
			needs = append(needs, &v1.Need{Intent: b.amendedTo})
		}
	}
	return needs
}

// meetNeeds returns the effects that needs name, leaving one out, and whether they can all be built on.
func (m *record) meetNeeds(needs []*v1.Need, without *claim) (bases []*claim, met bool) {
	met = true
	for _, need := range needs {
		named := filter(m.namedBy(need), func(c *claim) bool { return c != without })
		met = met && named != nil && !slices.ContainsFunc(named, (*claim).isUnfit)
		bases = append(bases, named...)
	}
	return bases, met
}

func (c *claim) isUnfit() bool { return !c.in(committed) || c.pending || c.disputed || c.amountUnknown }

func (m *record) pricedOn(prices []*v1.Priced, bases []*claim) bool {
	var priced []*claim
	for _, price := range prices {
		c := m.byToken(price.Token)
		if c.amount != price.Amount {
			return false
		}
		priced = append(priced, c)
	}
	return names(priced) == names(bases)
}

func (m *record) basesOf(c *claim) (bases []*claim) {
	for _, b := range c.bases {
		bases = append(bases, m.carrier(b))
	}
	return bases
}

// standingBases returns what a grant shows as its needs. An amendment that may have failed is shown as its base.
func (m *record) standingBases(c *claim) []*claim {
	bases := filter(m.basesOf(c), func(b *claim) bool { return !slices.Contains(m.goneBases(c), b) })
	for i, b := range bases {
		if b.how == amend && !b.alters() && (b.pending || b.ended) {
			bases[i] = b.base
		}
	}
	return bases
}

func (m *record) goneBases(c *claim) []*claim {
	return filter(m.basesOf(c), func(b *claim) bool { return b.in(compensated, duplicate, amended) })
}

// added returns the committed effects that needs name, and that c was not made for.
func (m *record) added(needs []*v1.Need, c *claim) (added []*claim) {
	for _, need := range needs {
		for _, o := range m.namedBy(need) {
			if o.wasCommitted() && o.in(committed, cancelling, duplicate) && !slices.Contains(m.basesOf(c), o) {
				added = append(added, o)
			}
		}
	}
	return added
}

// namesOthers reports whether a claim's needs are met by an effect that c was not made for.
// One that has never stated needs is taken to be for every booking before it.
func (m *record) namesOthers(needs []*v1.Need, c *claim) bool {
	_, met := m.meetNeeds(needs, nil)
	statesNone := c.needs == nil && c.original().asked.Needs == nil
	return met && slices.ContainsFunc(m.added(needs, c), func(o *claim) bool { return !statesNone || o.committedAt > c.claimedAt })
}

func (m *record) unfounded(c *claim) bool {
	return c.holds() && (m.goneBases(c) != nil || m.added(c.needs, c) != nil || m.repricedBases(c) != nil)
}

// dateUnfounded follows each request.
func (m *record) dateUnfounded() {
	for _, c := range m.claims {
		is, gone := m.unfounded(c), len(m.goneBases(c))
		if is && (!c.wasUnfounded || gone > c.basesGone) {
			c.unfoundedAt = m.clock
		}
		c.wasUnfounded, c.basesGone = is, gone
	}
}

// unfoundedBy returns the attempt that answers for the loss of a claim's bases, or nil.
func (m *record) unfoundedBy(c *claim) (by *attempt) {
	gone, latest := m.goneBases(c), 0
	for _, ch := range m.changes {
		if ch.by != nil && !c.kept && !ch.takesOver && slices.Contains(gone, ch.effect) && !c.wasAmendedSince(ch) && ch.effect.goneAt >= latest {
			by, latest = ch.by, ch.effect.goneAt
		}
	}
	return by
}

// wasAmendedSince reports whether the claim amends one that its provider refused to cancel after the loss, which let the step off.
func (c *claim) wasAmendedSince(loss *change) bool {
	if c.how != amend || c.claimedAt < loss.effect.goneAt {
		return false
	}
	return c.base.kept || c.base.wasAmendedSince(loss)
}

// fitIfAtThePrice is for an amendment with no needs. One by the step that took a base away mends the charge, if it comes
// to the price of what the needs name now.
func (m *record) fitIfAtThePrice(c *claim) {
	if by := m.unfoundedBy(c.base); by == nil || by.step != c.by.step {
		return
	}
	needs := m.needsOf(c)
	named := m.where(func(b *claim) bool {
		namesIt := func(need *v1.Need) bool {
			return slices.Contains(m.namedBy(need), b) && (need.Intent != nil || !b.in(duplicate))
		}
		return b != c.base && b.holds() && slices.ContainsFunc(needs, namesIt) || slices.Contains(m.laterBases(c), b)
	})
	price := -c.base.refunded
	for _, b := range named {
		if !b.in(committed) || b.pending || b.disputed || b.amountUnknown {
			return
		}
		price += b.amount
	}
	if c.amount == max(price, 0) && !c.amountUnknown {
		m.saw("an amendment came to the new price")
		c.bases, c.fittedAt = named, m.clock
		c.needs = filter(needs, func(need *v1.Need) bool { return need.Intent != nil })
		for _, b := range named {
			c.needs = append(c.needs, &v1.Need{Token: m.token(b)})
		}
	}
}

// leftUnfoundedBy returns the claims that a step must deal with before it finishes.
func (m *record) leftUnfoundedBy(s *step) []*claim {
	return m.where(func(c *claim) bool {
		by := m.unfoundedBy(c)
		return c.holds() && by != nil && by.step == s && !c.in(stray, duplicate)
	})
}

// unfoundedUnseen returns the step's effects that someone else has left unfounded since a view.
func (m *record) unfoundedUnseen(s *step, v view) []*claim {
	return m.where(func(c *claim) bool {
		if !s.counts[c] || !c.in(committed) || !m.unfounded(c) || c.unfoundedAt <= max(v.at, v.toldUnfounded[c.n]) {
			return false
		}
		switch by := m.unfoundedBy(c); {
		case m.goneBases(c) == nil:
			return slices.ContainsFunc(m.added(c.needs, c), func(o *claim) bool { return !v.shows(o) })
		case by != nil:
			knewOfIt := false
			for part := c; part.how == amend; part = part.base {
				knewOfIt = knewOfIt || part.base.unfoundedAt != 0 && part.base.unfoundedAt <= max(v.at, v.toldUnfounded[part.base.n])
			}
			changedSince := slices.ContainsFunc(m.everChanged, func(ch *change) bool { return ch.at <= c.unfoundedAt && !v.knows(ch.effect, ch.at, ch.by) })
			return !slices.Contains(v.authors, by.beganAt) && (!knewOfIt || changedSince)
		}
		return slices.ContainsFunc(m.everChanged, func(ch *change) bool {
			v := v
			if ch.supersededAt != 0 && ch.supersededAt <= v.told[ch.effect.n] {
				v.told = nil // The refusal showed only the later change.
			}
			return ch.at > c.claimedAt && ch.at <= c.unfoundedAt && !v.knows(ch.effect, ch.at, ch.by)
		})
	})
}
