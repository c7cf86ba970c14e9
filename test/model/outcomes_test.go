package model

import (
	"maps"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// What an attempt says of its calls, and asks of effects.

func (m *record) mark(r *v1.MarkRequest) answer {
	a, c := m.running(r.Attempt), m.byToken(r.Token)
	if a == nil {
		return m.refuse("FENCED", "a late Mark")
	}
	if c.by != a || !c.in(claimed) {
		return m.refuse("CONFLICT", "Mark")
	}
	if r.Amount != nil {
		if increase := *r.Amount - c.amount; increase > 0 && !r.Read && !c.confirmed && !m.fits(c.asked.Budget, increase, c.intent(), []*claim{c.base}, nil) {
			return m.refuse("OVER_BUDGET", "Mark")
		}
		c.setAmount(*r.Amount)
		return say("ok")
	}
	c.read = c.read || r.Read
	c.unread = !c.read
	return say("ok")
}

func (m *record) commit(r *v1.CommitRequest) answer {
	a, c := m.running(r.Attempt), m.byToken(r.Token)
	switch {
	case c.landed && r.Finish && c.by.step.finishedAt != 0 && c.by.epoch == c.by.step.epoch():
		return say("finished")
	case c.landed:
		return say("ok")
	case a == nil:
		m.takeEvidence(c, r)
		return m.refuse("FENCED", "a late Commit")
	case !c.in(claimed, inDoubt, found):
		m.takeEvidence(c, r)
		return m.refuse("CONFLICT", "Commit")
	}
	c.learn(r.Amount, r.Pending)
	c.amountUnknown, c.hasReceipt = false, true
	if c.in(found) && r.Pending && c.how == swap {
		return m.refuse("UNRESOLVED", "a pending Commit of a FOUND swap")
	}
	if c.pending && c.how == swap {
		c.state = inDoubt
		return m.refuse("UNRESOLVED", "a pending swap")
	}
	c.landed = true
	if c.unread && !c.confirmed { // Or its provider has shown that the call did carry its token.
		c.loose[contradicted] = true
	}
	m.makeEffect(c)
	m.forgetReplaced()
	m.dateUnfounded()
	if r.Finish && !m.finish(&v1.FinishRequest{Attempt: r.Attempt, Seen: r.Seen}).refused() {
		return say("finished")
	}
	return say("ok")
}

// takeEvidence is for a Commit that is refused. What it says of the effect counts all the same.
func (m *record) takeEvidence(c *claim, r *v1.CommitRequest) {
	c.amountUnknown = false
	c.hasReceipt = c.hasReceipt || !c.in(void) || !c.ended
	m.turnsUp(c, r.Amount, r.Pending)
	if c.pending && !r.Pending {
		c.learn(r.Amount, false)
	}
}

// learn takes in a provider's answer that the effect exists.
func (c *claim) learn(amount *int64, pending bool) {
	if amount != nil {
		c.setAmount(*amount)
	}
	c.final = c.final || !pending
	c.pending = !c.final
}

// makeEffect commits a claim, and completes the swap or the amendment that it is.
func (m *record) makeEffect(c *claim) {
	wasFound := c.in(found)
	c.state, c.committedAt, c.committedPending = committed, m.clock, c.pending
	m.commits = append(m.commits, c)
	switch b := c.base; {
	case c.how == swap && b.in(committed):
		m.beginCancel(b, c.by)
		b.stateBefore, b.swappedBy = duplicate, c.by.step
	case c.how == amend && !b.in(committed):
		c.disputed, c.loose[contradicted] = true, c.loose[contradicted] || b.loose[contradicted]
		if wasFound { // Otherwise it has never stood undisputed, so its own attempt has nothing to unlearn.
			m.noteChange(c, nil, false)
		}
	case c.how == amend:
		c.disputed, c.repricings = b.disputed, maps.Clone(b.repricings)
		if c.disputed && wasFound {
			m.noteChange(c, nil, false)
		}
		if live := b.by.step.live; live != nil && live.accounted[b] && !live.atOdds[b] {
			b.keptBefore = live
		}
		b.goneAt = m.clock
		b.state, b.disputed, b.canceller = amended, false, nil
		clear(b.loose)
		if c.alters() {
			b.amendedTo = c.intent()
			m.noteChange(b, c.by, false)
		}
	}
	if c.base != nil && c.how != amend {
		c.base.makesRoom = false
		m.takeOver(c.base, c.by)
	}
}

func (m *record) fail(r *v1.FailRequest) answer {
	a, c := m.running(r.Attempt), m.byToken(r.Token)
	switch {
	case c.failed && (a != nil || c.declined == r.Declined):
	case a == nil:
		return m.refuse("FENCED", "a late Fail")
	case c.ended:
	case !c.in(claimed):
		return m.refuse("CONFLICT", "Fail")
	default:
		c.failed, c.declined = true, r.Declined
		m.giveUpCall(c, r.Declined)
	}
	return say("ok")
}

func (m *record) giveUpCall(c *claim, declined bool) {
	switch {
	case c.confirmed:
		c.state = inDoubt
		m.turnsUp(c, nil, false)
	case declined || c.unread:
		c.state = void
		m.dropRises(c)
	default:
		c.state = inDoubt
	}
}

func (m *record) resolve(r *v1.ResolveRequest) answer {
	a, c := m.running(r.Attempt), m.byToken(r.Token)
	if a == nil {
		return m.refuse("FENCED", "a late Resolve")
	}
	named := c
	if r.Resolution == v1.Resolution_RESOLUTION_CANCEL {
		if c.amendsAnothers(a.step) && m.latest(c).in(committed) && c.by.step == a.step && c.by != a && !a.repeated[c] && !a.accounted[c] && !c.ended && !c.leftBehind {
			a.stuck = true
			return m.refuse("CONFLICT", "a cancel of an inherited amendment would take another step's effect", c)
		}
		c = m.partToCancel(a.step, c)
	}
	if r.Seq < max(a.seq[named], a.seq[c]) {
		return m.refuse("CONFLICT", "a late Resolve")
	}
	a.seq[c] = r.Seq
	switch {
	case c.in(amended):
		return m.refuse("CONFLICT", "Resolve of an amended part")
	case c.in(duplicate):
		return m.refuse("KEPT", "a duplicate", c)
	case r.Resolution == v1.Resolution_RESOLUTION_CANCEL:
		return m.cancel(a, c, m.viewOf(a, r.Seen))
	case c.in(void, compensated):
		return say("ok")
	case !c.in(found, committed):
		return m.refuse("UNRESOLVED", "adoption", c)
	}
	if r.Rebase != nil {
		needs := filter(r.Rebase.Needs, func(need *v1.Need) bool { return need.Token == "" || m.namedBy(need)[0] != c }) // It is no base of its own.
		bases, _ := m.meetNeeds(needs, c)
		named, met := m.meetNeeds(r.Rebase.Needs, nil)
		if !met {
			return m.refuse("UNMET", "a rebase")
		}
		if refusal := m.checkNeedsSeen(a.step, m.viewOf(a, r.Seen), r.Rebase.Needs, named); refusal.refused() {
			return refusal
		}
		m.saw("rebased")
		c.needs, c.bases, c.fittedAt = needs, bases, m.clock
	}
	if c.in(found) {
		m.saw("adopted")
		m.makeEffect(c)
	}
	if !r.Provisional {
		m.keep(a, c)
	}
	return say("ok")
}

func (c *claim) amendsAnothers(s *step) bool {
	return c.how == amend && c.wasCommitted() && c.base.isAnothers(s)
}

// isAnothers reports whether another step made the first part of an effect.
func (c *claim) isAnothers(s *step) bool {
	for c.how == amend {
		c = c.base
	}
	return c.by.step != s
}

// partToCancel follows a charge through its captures and refunds, another's effect through the step's own amendments, and any effect that no longer stands.
func (m *record) partToCancel(s *step, c *claim) *claim {
	last := m.latest(c)
	if !stands(last) {
		return last
	}
	for part := last; part != c; part = part.base {
		if failedRaise := part.ended && part.asked.Amount > part.base.amount; !part.settlesOnly() && (part.by.step != s || !c.isAnothers(s)) || failedRaise {
			return c
		}
	}
	return last
}

func (m *record) cancel(a *attempt, c *claim, v view) answer {
	s := a.step
	if m.isSucceededByOther(c, s) {
		return m.refuse("CONFLICT", "a cancel of an effect with a successor", c)
	}
	if lost := m.undoing(s); lost != nil && c.endedByItself() {
		return m.refuseUndone(lost, "a cancel of what has ended")
	}
	if resumed := v.at < a.beganAt; resumed && c.isOwnedByOther(s) && !slices.Contains(s.rivalries, c) && !v.knows(c, c.cancelledAt, c.canceller) {
		return m.stale(v, "a cancel that another step made during a pause", []*claim{c})
	}
	if c.isOwnedByOther(s) {
		s.rivalries = append(s.rivalries, c)
		s.counts[c] = false
	}
	if c.makesRoom && c.canceller.step == s && m.followers(c) == nil {
		m.saw("a replacement was given up")
		c.makesRoom = false
	}
	if c.in(void, compensated) {
		m.takeOver(c, a)
		m.doWithout(a, c)
		return say("ok")
	}
	if !c.in(found, committed) {
		return m.refuse("UNRESOLVED", "a cancel of an open claim", c)
	}
	if refusal := m.checkFooting(a, v, nil); refusal.refused() {
		return refusal
	}
	unadopted := filter(m.followers(c), func(f *claim) bool { return f.how == amend && f.in(found) && c.in(committed) })
	if unadopted != nil && !unadopted[0].settlesOnly() && m.isLatersWork(unadopted[0], s) {
		return m.refuseAsLaters(unadopted[0], unadopted[0], s, true, "a cancel of a later step's effect")
	}
	if part := m.inTheWayOfCancel(c, s); part != nil {
		hasFailed := slices.ContainsFunc(m.claims, func(own *claim) bool { return own.by.step == s && own.in(void) && !own.leftBehind })
		refusal := m.refuseAsLaters(part, c, s, true, "a cancel of a later step's effect")
		if refusal.text == "UNDONE" && hasFailed && c.claimedAt > a.beganAt && m.unaccompanied(c) { // It may be a sub-agent's.
			m.listAsDied([]*claim{c}, s)
		}
		return refusal
	}
	if unadopted != nil {
		m.saw("a cancel adopted an amendment")
		a.seq[unadopted[0]] = max(a.seq[unadopted[0]], a.seq[c])
		c = unadopted[0]
		m.makeEffect(c)
		m.forgetReplaced()
	}
	switch {
	case m.followers(c) != nil:
		return m.refuse("UNRESOLVED", "a cancel of a base", m.followers(c)...)
	case c.kept:
		return m.refuse("KEPT", "a cancel", c)
	case c.how == amend && !c.wasCommitted():
		return m.refuse("KEPT", "a cancel of a FOUND amendment", c)
	}
	m.beginCancel(c, a)
	if c.needs != nil {
		c.withdrawnBy = a
	}
	return m.refuse("UNRESOLVED", "a cancellation begins", c)
}

func (c *claim) endedByItself() bool {
	return c.in(compensated) && c.wasCommitted() && c.canceller == nil
}

// takeOver makes a step the changer of an effect that no step had ended.
func (m *record) takeOver(c *claim, by *attempt) {
	if c.endedByItself() {
		m.saw("a step took over an ended effect")
		m.ownAnew(c, by)
	}
}

func (m *record) ownAnew(c *claim, by *attempt) {
	c.canceller, c.cancelledAt = by, m.clock
	m.noteChange(c, by, false)
	m.changes[len(m.changes)-1].takesOver = true
}

func (m *record) beginCancel(c *claim, by *attempt) {
	c.goesAfterAll()
	c.state, c.stateBefore, c.canceller, c.cancelledAt = cancelling, c.state, by, m.clock
	c.withdrawnBy, c.leftAt = nil, m.clock
	delete(c.loose, stepDied)
	m.noteChange(c, by, false)
}
