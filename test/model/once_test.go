package model

import (
	"maps"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// Rule 3: repeats, if_differs and successions.

func (m *record) sameCall(c *claim, p *plea) bool {
	lessRefunds := c.asked.Amount
	for part := m.latest(c); part != c && p.how != amend; part = part.base {
		lessRefunds -= part.refund
	}
	now := m.latest(c)
	atNewPrice := now != c && p.how != amend && p.Needs != nil && (p.Amount == now.amount || p.Amount == now.amount+c.asked.Amount-lessRefunds)
	return string(c.asked.Request) == string(p.Request) && (p.Amount == c.asked.Amount || p.Amount == lessRefunds || atNewPrice)
}

// unrepeated returns the standing work of earlier attempts that this one has neither repeated nor kept.
func (m *record) unrepeated(a *attempt) []*claim {
	return m.where(func(c *claim) bool {
		return c.by.step == a.step && c.by != a && c.wasCommitted() && m.latest(c).in(committed) && !a.repeated[c] && !c.ended && !c.leftBehind
	})
}

// repeatedBy returns the earlier attempt's claim that a claim repeats, or nil.
func (m *record) repeatedBy(p *plea) *claim {
	if c := p.by.repeats[p.ClaimId]; c != nil {
		return c
	}
	if p.how == amend {
		return m.repeatedAmendment(p)
	}
	for _, c := range m.unrepeated(p.by) {
		stands := m.latest(c)
		same := m.sameCall(c, p) && !m.unfounded(stands) && !m.namesOthers(p.Needs, stands)
		if c.how != amend && c.intent().EqualVT(p.Intent) && (same || m.needsLaterWork(p, c, c.claimedAt)) {
			moved := !stands.intent().EqualVT(p.Intent)
			if (p.base == nil || c.base != nil || p.base == stands) && (!moved || m.filling(p.Intent) == nil && slices.Contains(m.owed(p.by), stands)) {
				return c
			}
		}
	}
	for _, stands := range m.filling(p.Intent) {
		if c := stands.original(); m.handedEarlier(p.by, c) != 0 && m.needsLaterWork(p, c, m.handedEarlier(p.by, c)) {
			m.saw("a retry priced what it had been handed")
			return c
		}
	}
	return nil
}

func (m *record) noteHanded(s *step, c *claim) {
	if first := c.original(); c.by.step != s && first.by.step != s && s.handedAt[first] == 0 {
		s.handedAt[first] = m.clock
	}
}

// handedEarlier returns when an earlier attempt was handed another step's effect, or 0.
func (m *record) handedEarlier(a *attempt, first *claim) int {
	if at := a.step.handedAt[first]; at != 0 && at < a.beganAt && m.owed(a) != nil {
		return at
	}
	return 0
}

// isRepriceOf reports whether a call was priced from its needs, and may be the one that made c.
func (p *plea) isRepriceOf(c *claim) bool {
	return p.PricedOn != nil && string(c.asked.Request) == string(p.Request)
}

// needsLaterWork reports whether a retry makes the call of c again, and needs something that its step made only after it had c, and that it has yet to come to.
func (m *record) needsLaterWork(p *plea, c *claim, hadItAt int) bool {
	bases, met := m.meetNeeds(p.Needs, nil)
	// The call book has both calls, and so knows that this one names other needs.
	booked := m.level >= wire.StatedLevel && p.IfDiffers != clientDecides && c.asked.IfDiffers != clientDecides && c.asked.Needs != nil && c.by.step == p.by.step
	otherNeeds := booked && !slices.EqualFunc(p.Needs, c.asked.Needs, (*v1.Need).EqualVT)
	same := p.isRepriceOf(c) && !otherNeeds || m.sameCall(c, p) && m.unfounded(m.latest(c))
	return met && p.Follows == nil && same && slices.ContainsFunc(bases, func(b *claim) bool {
		return slices.Contains(m.unrepeated(p.by), b) && p.by.firstOwed(b).claimedAt > hadItAt
	})
}

// mayRepeat reports whether an attempt's next equal amendment would repeat a part.
func (a *attempt) mayRepeat(c *claim) bool {
	repeated := a.repeated[c] || slices.Contains(slices.Collect(maps.Values(a.repeats)), c)
	return c.by.step == a.step && c.by != a && c.wasCommitted() && !c.ended && !c.leftBehind && (!repeated || a.keptUnasked[c])
}

func (m *record) repeatedAmendment(p *plea) *claim {
	stands := m.asLeftBy(p.by.step, p.base)
	for _, c := range m.where(func(c *claim) bool { return c.how == amend && p.by.mayRepeat(c) && stands.in(committed) }) {
		repriced := (m.unfoundedBy(stands) == p.by || m.unfounded(stands) && c.amount > c.base.amount) && p.Needs != nil && p.Amount != c.asked.Amount
		meant := m.latest(c) == stands || m.wasCarriedTo(stands, c, p)
		if meant && string(c.asked.Request) == string(p.Request) && !repriced && !p.hasSeenPast(c) {
			return c
		}
	}
	return nil
}

// asLeftBy follows an effect's amendments, and one step's replacements of it.
func (m *record) asLeftBy(s *step, c *claim) *claim {
	c = m.latest(c)
	if next := m.next(c); next != nil && next.by.step == s {
		return m.asLeftBy(s, next)
	}
	return c
}

// wasCarriedTo reports whether a claim that names what stands can mean an amendment of an effect which its step has replaced by that.
func (m *record) wasCarriedTo(stands, part *claim, p *plea) bool {
	comesLater := p.IfDiffers != clientDecides
	for c := stands.original(); c != nil && c.by.step == p.by.step && !c.leftBehind; c = c.original() {
		comesLater = comesLater && p.by.mayRepeat(c)
		if c = m.replacedBy(c); c == nil {
			break
		}
		if c.original() == part.original() && part.n <= c.n {
			return comesLater || part.refund > 0 && part.refunded <= stands.original().refunded
		}
	}
	return false
}

// replacedBy returns the effect that a claim follows, or else the last that its step had cancelled in its slot.
func (m *record) replacedBy(c *claim) *claim {
	if c.base != nil {
		return c.base
	}
	for _, ch := range slices.Backward(m.changes) {
		old := ch.effect
		if ch.isByStep(c.by.step) && ch.at > c.by.step.rank && old.in(cancelling, compensated) && old.n < c.n && overlap(old.intent(), c.intent()) {
			return old
		}
	}
	return nil
}

func (m *record) unrepeatedAmendments(p *plea) []*claim {
	if p.how != amend || m.unfoundedBy(p.base) == p.by || m.risesToPrice(p) {
		return nil
	}
	return filter(m.unrepeated(p.by), func(c *claim) bool { return c.how == amend && c.original() == p.base.original() && !p.hasSeenPast(c) })
}

// hasSeenPast reports whether a client that decides for itself is past a part, since it is never handed an AMENDED one.
func (p *plea) hasSeenPast(part *claim) bool {
	return p.IfDiffers == clientDecides && !part.in(committed)
}

func (m *record) handRepeat(p *plea, c *claim) answer {
	m.saw("repeated: " + c.how.String())
	return m.hand(p, c, false)
}

// hand gives a claim one part of an effect.
func (m *record) hand(p *plea, part *claim, differs bool) answer {
	a, stands, made := p.by, m.latest(part), part
	if p.how == amend {
		stands = m.asLeftBy(a.step, part)
	}
	if !stands.in(committed) || stands.disputed {
		return m.refuseOver(p, "CONFLICT", "the effect is disputed, or has gone", []*claim{stands})
	}
	early := m.meetsEarly(p, stands.original(), differs)
	repeatable := a.mayRepeat(part) || m.handedEarlier(a, part) != 0
	if !differs && repeatable && a.repeats[p.ClaimId] == nil && (p.Follows != nil || stands.how == amend || a.keptUnasked[stands] && !early || p.Needs != nil && (m.unfounded(stands) || !m.sameCall(stands, p))) {
		a.repeats[p.ClaimId], a.keptUnasked[part] = part, false
	}
	if early {
		a.keptUnasked[stands.original()] = true
	}
	if p.IfDiffers == clientDecides {
		part = stands
	} else if differs {
		m.keepUnasked(a, stands)
	}
	a.repeated[part], a.accounted[part] = true, true
	isStillToCome := func(c *claim) bool {
		return c.n > part.n && c.original() == stands.original() && c.by.step == a.step && c.by != a && c.wasCommitted() && !c.leftBehind && !a.repeated[c]
	}
	if m.where(isStillToCome) == nil {
		a.repeated[stands], a.accounted[stands], a.step.counts[stands] = true, true, true
		m.noteHanded(a.step, stands)
		for _, c := range m.where(func(c *claim) bool { return m.isAmendedByOther(c) && m.latest(c) == stands }) {
			a.repeated[c], a.accounted[c] = true, true
		}
	}
	a.seq[stands] = max(a.seq[stands], p.Seq)
	return answer{text: handedText(part, stands, differs), effect: stands, part: made}
}

// meetsEarly reports whether a claim meets its step's replacement, and cannot be the call that made it.
func (m *record) meetsEarly(p *plea, c *claim, differs bool) bool {
	bases, met := m.meetNeeds(p.Needs, nil)
	isAhead := met && slices.ContainsFunc(bases, func(b *claim) bool { return slices.Contains(m.unrepeated(p.by), b) && p.by.firstOwed(b).n < c.n })
	otherCall := differs || isAhead || p.IfDiffers == keepIfDiffers && c.base != nil
	return otherCall && p.IfDiffers != clientDecides && p.Follows == nil && p.by.mayRepeat(c) && m.replacedBy(c) != nil
}

func (m *record) keepUnasked(a *attempt, stands *claim) {
	for _, c := range filter(m.unrepeated(a), func(c *claim) bool { return c.how == amend && m.latest(c) == stands }) {
		a.keptUnasked[c] = true
	}
	m.keep(a, stands)
}

func (m *record) keep(a *attempt, c *claim) {
	a.step.counts[c] = true
	m.noteHanded(a.step, c)
	for _, part := range m.where(func(o *claim) bool { return o.original() == c.original() && o.wasCommitted() }) {
		a.repeated[part], a.accounted[part] = true, true
	}
}

// partMadeBy returns the part of an effect that the very same call made, or nil.
func (m *record) partMadeBy(p *plea, c *claim) *claim {
	parts := m.where(func(o *claim) bool {
		return o != c && o.original() == c.original() && o.wasCommitted() && (o.how == amend) == (p.how == amend) && o.intent().EqualVT(p.Intent) && m.sameCall(o, p)
	})
	switch {
	case m.unfounded(c) || m.namesOthers(p.Needs, c):
		return nil
	case m.sameCall(c, p):
		return c
	case parts != nil && m.latest(parts[0]) != c: // That part ended before the amendment was committed.
		return c
	case parts != nil:
		return parts[0]
	}
	return nil
}

// meet judges a claim for exactly the slot of a COMMITTED effect.
func (m *record) meet(p *plea, c *claim) answer {
	otherNeeds := m.unfounded(c) || m.namesOthers(p.Needs, c)
	if part := m.partMadeBy(p, c); part != nil {
		m.saw("handed " + part.state.String())
		return m.hand(p, part, false)
	}
	choice := p.IfDiffers
	m.saw(choice.String())
	if choice == keepOrSwap {
		choice = swapIfDiffers
		if c.by.step == p.by.step && !otherNeeds && !m.wentBack(p, c.original()) {
			choice = keepIfDiffers
		}
	}
	switch {
	case choice == clientDecides && !c.disputed && p.Strict && slices.Contains(m.owed(p.by), c):
		p.by.atOdds[c] = true
		return answer{text: handedText(c, c, true), effect: c}
	case choice == clientDecides || choice == keepIfDiffers:
		return m.hand(p, c, true)
	case choice == refuseIfDiffers || p.how == amend:
		p.overInherited = c.by.step == p.by.step && c.by != p.by
		return m.refuseOver(p, "DIFFERS", "another call", []*claim{c})
	case choice == replaceIfDiffers:
		p.base, p.how = c, replace
	default:
		p.base, p.how = c, swap
	}
	p.mends = otherNeeds
	return m.judgeNew(p)
}

// wentBack reports whether the attempt made c in place of what an earlier attempt had made for the same call.
func (m *record) wentBack(p *plea, c *claim) bool {
	if c.by != p.by || c.base == nil {
		return false
	}
	old := c.base.original()
	return old.by.step == p.by.step && old.by != p.by && !old.leftBehind && old.intent().EqualVT(p.Intent) && m.sameCall(old, p)
}

// followVacated makes a claim the replacement of what its step has cancelled to make room in its slot.
func (m *record) followVacated(p *plea) {
	for _, c := range m.claims {
		if c.makesRoom && c.canceller.step == p.by.step && p.group == nil && overlap(c.intent(), p.Intent) && m.followers(c) == nil {
			p.base, p.how = c, replace
			return
		}
	}
}

func (m *record) followers(base *claim) []*claim {
	return m.where(func(c *claim) bool {
		return c.base == base && (c.wasCommitted() || c.holds() && !c.in(stray, duplicate))
	})
}

// checkBase follows the table under "Following an effect". It says nothing if the claim may go on.
func (m *record) checkBase(p *plea) answer {
	b, s := p.base, p.by.step
	if followers := m.followers(b); followers != nil {
		f := followers[0]
		stands := m.latest(f)
		switch {
		case !f.wasCommitted():
			return m.refuse("UNRESOLVED", "the base has a follower under way", f)
		case stands.in(compensated) && !b.holds() && f.by.step == s && p.how != amend:
			p.base = stands
			return m.checkBase(p)
		case stands.in(committed) && stands.intent().EqualVT(p.Intent) && (f.by.step == s || p.how != amend && m.partMadeBy(p, stands) != nil):
			return m.meet(p, stands)
		}
		m.holdAtOdds(p, stands)
		return m.refuse("CONFLICT", "the base has a successor")
	}
	switch {
	case b.isOwnedByOther(s):
		return m.refuse("CONFLICT", "another step cancelled the base")
	case b.in(claimed) || b.unresolved() && (!b.in(found) || p.how != replace):
		return m.refuse("UNRESOLVED", "the base is open", b)
	case b.in(void, duplicate):
		return m.refuse("CONFLICT", "the base never stood", b)
	case p.how == amend && (b.pending || b.disputed || b.amountUnknown || !b.in(committed)):
		return m.refuseOver(p, "CONFLICT", "the base cannot be amended", []*claim{b})
	case b.amountUnknown && b.holds() && b.intent().EqualVT(p.Intent) && !m.unfounded(b):
		return m.refuseOver(p, "CONFLICT", "the base's amount is unknown", []*claim{b})
	case p.how != amend && b.holds() && (b.kept || b.how == amend && !b.wasCommitted()):
		return m.refuse("KEPT", "the base", b)
	case p.how == replace && b.holds() && p.Seq < p.by.seq[b]:
		m.holdAtOdds(p, b)
		return m.refuse("CONFLICT", "a late replacement")
	case m.unrepeatedAmendments(p) != nil:
		return m.refuseOver(p, "DRIFT", "an earlier amendment", []*claim{b})
	}
	return answer{}
}

// checkSuccessions refuses a claim that would take what another step's change has left.
func (m *record) checkSuccessions(p *plea) answer {
	s := p.by.step
	beingReplaced := m.where(func(c *claim) bool {
		if !c.makesRoom || c.canceller.step == s || !overlap(c.intent(), p.Intent) {
			return false
		}
		return c.canceller.step.live != nil || m.followers(c) != nil
	})
	if beingReplaced != nil {
		return m.refuse("CONFLICT", "another step is replacing the slot")
	}
	maySucceed := func(c *claim) bool {
		if !c.isOwnedByOther(s) || c.intent().Kind != p.Intent.Kind {
			return false
		}
		made := m.where(func(o *claim) bool { return o.by.step == c.owner() && o.intent().Kind == p.Intent.Kind })
		return sameSubject(c.intent(), p.Intent) || c.owner().finishedAt == 0 || made != nil
	}
	if slices.ContainsFunc(s.rivalries, maySucceed) {
		return m.refuse("CONFLICT", "another step owns the succession")
	}
	return answer{}
}

// isFollowedUnnamedBy reports whether the step that cancelled c has since claimed its kind and subject.
func (c *claim) isFollowedUnnamedBy(o *claim) bool {
	return c.canceller != nil && o.by.step == c.canceller.step && o.claimedAt > c.cancelledAt && sameSubject(o.intent(), c.intent())
}

// heir returns the last successor of an effect that has gone, or the effect itself.
func (m *record) heir(c *claim) *claim {
	if next := m.next(c); next != nil {
		return m.heir(next)
	}
	return c
}

// next returns the successor of an effect that has gone, or nil.
func (m *record) next(c *claim) *claim {
	next := m.followers(c)
	if next == nil {
		next = m.where(func(o *claim) bool { return c.isFollowedUnnamedBy(o) && o.holds() && !o.in(stray, duplicate) })
	}
	if stands(c) || next == nil {
		return nil
	}
	if staying := filter(next, func(o *claim) bool { return !o.in(cancelling) }); staying != nil {
		next = staying
	}
	return next[0]
}

func (m *record) isSucceededByOther(c *claim, s *step) bool {
	if !c.in(cancelling, compensated) || c.canceller != nil && c.canceller.step == s {
		return false
	}
	heir := m.heir(c)
	return heir != c && heir.holds() && !heir.in(cancelling) && heir.by.step != s
}

// owner returns the step that owns the succession of an effect, or nil.
func (c *claim) owner() *step {
	if c.canceller == nil || !c.wasCommitted() || !c.in(cancelling, compensated) {
		return nil
	}
	return c.canceller.step
}

func (c *claim) isOwnedByOther(s *step) bool { return c.owner() != nil && c.owner() != s }

func (m *record) isAmendedByOther(c *claim) bool {
	return c.in(amended) && m.amendment(c).by.step != c.by.step
}

// heirsOfEarlier returns what stands for the effects of a step's earlier attempts that other steps have amended, without altering them.
func (m *record) heirsOfEarlier(a *attempt, onlyOwed bool) []*claim {
	return m.where(func(heir *claim) bool {
		return heir.in(committed) && heir.by.step != a.step && slices.ContainsFunc(m.claims, func(c *claim) bool {
			inherited := c.by.step == a.step && c.by != a && !c.leftBehind && c.keptBefore != a
			return inherited && m.isAmendedByOther(c) && m.carrier(c) == heir && (!onlyOwed || !a.accounted[c])
		})
	})
}
