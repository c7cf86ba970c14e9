package model

import "slices"

// What is listed of a step whose retry will be UNDONE.

// listUndoneBy follows the end of any attempt.
func (m *record) listUndoneBy(s *step) {
	byImport := s.attempts[len(s.attempts)-1].imports
	for _, ch := range m.changes {
		maker := ch.effect.by.step
		stopped := maker != s && maker.finishedAt == 0 && maker.live == nil && maker.rank < ch.at
		neverRan := byImport && !slices.ContainsFunc(maker.attempts, func(a *attempt) bool { return !a.imports })
		if ch.isByStep(s) && ch.rank == s.rank && stopped && !neverRan && m.closed == nil {
			own := m.where(func(c *claim) bool { return c.by.step == maker && !c.leftBehind && m.unaccompanied(c) })
			m.listAsDied(append(own, m.takenFrom(maker)...), maker)
		}
	}
	for _, ch := range m.changes {
		if ch.isByStep(s) && ch.rank == s.rank && m.closed == nil {
			m.listStoppedOn(ch.effect)
		}
	}
}

// listRefusedRetry covers a stopped step that listUndoneBy has passed over.
func (m *record) listRefusedRetry(s *step, undoing []*claim) {
	lost := filter(undoing, func(c *claim) bool { return !c.in(cancelling) })
	takenByStep := func(ch *change) bool {
		return ch.by != nil && ch.effect.by.step == s && slices.Contains(lost, ch.effect)
	}
	unlisted := m.where(func(c *claim) bool {
		return c.by.step == s && !c.leftBehind && m.unaccompanied(c) && !c.loose[stepDied]
	})
	if lost != nil && unlisted != nil && s.live == nil && !s.wasRefusedAsUndone() && !slices.ContainsFunc(m.changes, takenByStep) {
		s.attempts[len(s.attempts)-1].refusedAsUndone = true
		m.listAsDied(unlisted, s)
	}
}

func (s *step) wasRefusedAsUndone() bool {
	return slices.ContainsFunc(s.attempts, func(a *attempt) bool { return a.refusedAsUndone && a.beganAt >= s.rank })
}

func (m *record) listAsDied(claims []*claim, s *step) {
	for _, c := range claims {
		if !c.loose[stepDied] {
			c.diedAt = m.clock
		}
		c.loose[stepDied], c.diedWith = true, s
	}
}

func (m *record) takenFrom(s *step) (taken []*claim) {
	for _, ch := range m.changes {
		c := ch.effect
		isInItsPlace := func(o *claim) bool {
			follows := slices.ContainsFunc(m.followers(c), func(f *claim) bool { return m.latest(f) == o })
			return m.unaccompanied(o) && (follows || o.claimedAt > ch.at && sameSubject(o.intent(), c.intent()))
		}
		lostRace := slices.Contains(s.rivalries, c) && ch.at > s.rank && !ch.isEnd() && !ch.isByStep(s) // Its retry cannot book that kind either.
		if c.by.step == s && !c.leftBehind && (slices.Contains(m.undoing(s), c) || lostRace) && slices.ContainsFunc(m.claims, isInItsPlace) {
			taken = append(taken, m.latest(c))
		}
	}
	return taken
}

// unaccompanied reports whether an effect stands, and neither needs another nor is needed.
func (m *record) unaccompanied(c *claim) bool {
	needsIt := func(o *claim) bool {
		open := o.holds() && !o.in(stray, duplicate) || o.wanted
		troubled := m.unfounded(o) || o.wanted
		return open && (slices.Contains(m.basesOf(o), c) || troubled && slices.Contains(m.added(m.needsOf(o), o), c))
	}
	return c.in(committed) && c.needs == nil && !slices.ContainsFunc(m.claims, needsIt)
}

// unlistOthersWork is for a step that runs again, or finishes. Another's effect that was listed on its account stays so only if that other has stopped too.
func (m *record) unlistOthersWork(s *step) {
	for _, c := range m.where(func(c *claim) bool { return c.loose[stepDied] && c.diedWith == s && c.lastActor() != s }) {
		if actor := c.lastActor(); actor.finishedAt == 0 && actor.live == nil {
			c.diedWith = actor
		} else {
			delete(c.loose, stepDied)
		}
	}
}

func (c *claim) lastActor() *step {
	if c.canceller != nil && c.in(cancelling, compensated) {
		return c.canceller.step
	}
	return c.by.step
}

func (m *record) unlistRetried(s *step) {
	m.unlistOthersWork(s)
	for _, c := range m.where(func(c *claim) bool { return m.awaitsRetryOf(s, c) }) {
		delete(c.loose, stepDied)
	}
}

// awaitsRetryOf reports whether a step's next attempt takes a claim's death off the list.
func (m *record) awaitsRetryOf(s *step, c *claim) bool {
	actor := c.lastActor()
	if c.in(compensated) && slices.ContainsFunc(m.changes, func(ch *change) bool { return ch.effect == c && ch.isByStep(s) && ch.at > s.rank }) {
		return true // Even if its provider refused at first, and ended it later.
	}
	own := slices.ContainsFunc(m.claims, func(o *claim) bool { return o.by.step == s && !o.leftBehind && m.latest(o) == c })
	return actor == s && (c.diedWith == s || own || c.in(cancelling, compensated) && c.cancelledAt > s.rank) || own && (actor.finishedAt != 0 || actor.live != nil)
}
