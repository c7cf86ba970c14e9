package model

import (
	"maps"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// Rules 1 and 2: who changed what, and who knows of it.

// A change took an effect away, or altered it. With no attempt, it was a person's or the provider's.
type change struct {
	effect       *claim
	at           int
	by           *attempt
	person       bool
	rank         int  // Of that attempt's step, at the time.
	supersededAt int  // By another change, or by the refusal of the cancellation.
	takesOver    bool // The effect had gone already.
}

// A view names attempts and claims by number, so that a fork can use it too.
type view struct {
	at      int
	authors []int        // The attempts whose doings it knows, by the clock at their Begin.
	handed  map[int]bool // What its step counts on, unless the view is an earlier attempt's.
	told    map[int]int  // The clock at which a refusal told it of a claim.
	shown   map[int]bool // What stood in place of those.

	toldUnfounded map[int]int // As told, for a claim that a Finish was told is unfounded.
}

func (m *record) viewOf(a *attempt, seen string) view {
	v := view{at: a.beganAt}
	if seen != "" {
		v = m.views[seen]
	}
	v.handed = nil
	if v.at >= a.beganAt {
		v.handed = map[int]bool{}
		for c, counts := range a.step.counts {
			v.handed[c.n] = counts
		}
	}
	v.authors = slices.Clone(v.authors)
	for _, own := range a.step.attempts {
		if own == a || own.beganAt <= v.at {
			v.authors = append(v.authors, own.beganAt)
		}
	}
	return v
}

func (v view) knows(c *claim, at int, by *attempt) bool {
	return at <= v.at || at <= v.told[c.n] || by != nil && slices.Contains(v.authors, by.beganAt)
}

// shows reports whether the caller knows of an effect, or of one that it amends without altering it.
func (v view) shows(c *claim) bool {
	v.told = nil // One that was shown while it was being cancelled may yet stand.
	return v.handed[c.n] || v.shown[c.n] || v.knows(c, c.committedAt, c.by) || c.how == amend && !c.alters() && v.shows(c.base)
}

func (m *record) stale(v view, cause string, claims []*claim) answer {
	told, shown := map[int]int{}, map[int]bool{}
	maps.Copy(told, v.told)
	maps.Copy(shown, v.shown)
	for _, c := range claims {
		told[c.n] = m.clock
		shown[c.n] = shown[c.n] || c.wasCommitted() && !c.in(cancelling)
		for _, o := range m.where(func(o *claim) bool {
			return o.in(committed) && !c.in(committed) && sameSubject(o.intent(), c.intent()) && !v.handed[o.n]
		}) {
			shown[o.n] = true
		}
	}
	v.told, v.shown = told, shown
	refusal := m.refuse("STALE", cause, claims...)
	refusal.view = &v
	return refusal
}

// staleOverUnfounded tells of nothing but that the claims are unfounded.
func (m *record) staleOverUnfounded(v view, claims []*claim) answer {
	told := map[int]int{}
	maps.Copy(told, v.toldUnfounded)
	for _, c := range claims {
		told[c.n] = m.clock
	}
	v.toldUnfounded = told
	refusal := m.refuse("STALE", "an effect was left unfounded", claims...)
	refusal.view = &v
	return refusal
}

func (m *record) noteChange(c *claim, by *attempt, person bool) {
	m.forgetChange(c)
	ch := &change{effect: c, at: m.clock, by: by, person: person}
	if by != nil {
		ch.rank = by.step.rank
	}
	m.changes, m.everChanged = append(m.changes, ch), append(m.everChanged, ch)
}

func (m *record) forgetChange(c *claim) {
	for _, ch := range filter(m.changes, func(ch *change) bool { return ch.effect == c }) {
		ch.supersededAt = m.clock
	}
	m.changes = slices.DeleteFunc(m.changes, func(ch *change) bool { return ch.effect == c })
}

func (ch *change) isEnd() bool           { return ch.by == nil && !ch.person }
func (ch *change) isByStep(s *step) bool { return ch.by != nil && ch.by.step == s }

func (s *step) countsOn(c *claim) bool {
	counts, decided := s.counts[c]
	if !decided && c.how == amend && c.wasCommitted() {
		return s.countsOn(c.base)
	}
	return counts
}

// undoing returns the effects that the step counts on and that another step or a person has changed.
func (m *record) undoing(s *step) (lost []*claim) {
	for _, ch := range m.changes {
		if s.countsOn(ch.effect) && !ch.isEnd() && !ch.isByStep(s) && ch.at > s.rank && !m.cancelledPast(ch, s) {
			lost = append(lost, ch.effect)
		}
	}
	return lost
}

func (m *record) refuseUndone(lost []*claim, cause string) answer {
	gone := filter(lost, func(c *claim) bool { return !c.in(cancelling) })
	if gone == nil {
		return m.refuse("UNRESOLVED", "what the step counts on is being cancelled", lost...)
	}
	return m.refuse("UNDONE", cause, gone...)
}

// checkFooting judges what the step counts on. wanted is the slot that a claim asks for, or nil.
func (m *record) checkFooting(a *attempt, v view, wanted *v1.Intent) answer {
	if m.triesTurn {
		return answer{} // It was judged once, for the whole turn.
	}
	if lost := m.undoing(a.step); lost != nil {
		return m.refuseUndone(lost, "an unfinished step lost an effect")
	}
	var unseen []*claim
	for _, ch := range m.changes {
		c := ch.effect
		if v.knows(c, ch.at, ch.by) || !a.step.countsOn(c) || ch.at < a.step.rank {
			continue
		}
		heldAgain := m.where(func(o *claim) bool {
			return o.claimedAt > ch.at && o.holds() && o.by.step == a.step && o.intent().EqualVT(c.intent())
		})
		if !ch.isEnd() || c.holds() || c.in(amended) || !c.intent().EqualVT(wanted) && heldAgain == nil {
			unseen = append(unseen, c)
		}
	}
	if unseen != nil {
		return m.stale(v, "what the step counts on", unseen)
	}
	return answer{}
}

// checkNeedsSeen refuses a claim whose needs have changed since its view.
func (m *record) checkNeedsSeen(s *step, v view, needs []*v1.Need, bases []*claim) answer {
	var unseen []*claim
	for _, need := range needs {
		if need.Intent == nil {
			continue
		}
		wasMet := false
		var added []*claim
		for _, c := range filter(bases, func(c *claim) bool { return overlap(c.intent(), need.Intent) }) {
			if v.shows(c) {
				wasMet = true
			} else {
				added = append(added, c)
			}
		}
		handed := filter(added, func(c *claim) bool { return s.counts[c] && c.by.step != s })
		if wasMet || handed != nil && len(handed) < len(added) {
			unseen = append(unseen, added...)
		}
		for _, ch := range m.changes {
			if overlap(ch.effect.intent(), need.Intent) && !v.knows(ch.effect, ch.at, ch.by) {
				unseen = append(unseen, ch.effect)
			}
		}
	}
	if unseen != nil {
		return m.stale(v, "what the claim needs", unseen)
	}
	return answer{}
}

// isLatersWork reports whether a step may not change an effect, because a later step made it, or
// finished on it while it was not the live attempt's own.
func (m *record) isLatersWork(c *claim, s *step) bool {
	inherited := c.by.step == s && c.by != s.live
	later := c.by.step.rank > s.rank || (inherited || c.by.step != s) && c.finishedOnBy > s.rank
	return later && !m.unfounded(c)
}

// settlesOnly reports whether a claim captures a charge, or gives some of it back.
func (c *claim) settlesOnly() bool {
	return c.how == amend && (c.needs != nil || c.intent().Kind == "charge") && c.intent().EqualVT(c.base.intent()) && c.amount <= c.base.amount
}

// refuseAsLaters is for a request that would change a later step's work. That is final only once the step can no longer give it up.
func (m *record) refuseAsLaters(part, effect *claim, s *step, takesAway bool, cause string) answer {
	inherited := part.by.step == s && part.by != s.live
	finishedOn := part.finishedOnBy > s.rank && (inherited || part.by.step != s && takesAway)
	if !finishedOn && part.by.step.finishedAt == 0 && !part.imported {
		return m.refuse("BUSY", "a later step is unfinished", effect)
	}
	s.live.refusedAsUndone = true
	if !finishedOn && part.original().by.step.rank <= s.rank {
		m.saw("a request lost to a mere amendment")
		m.listAsDied([]*claim{effect}, s)
	}
	return m.refuse("UNDONE", cause, effect)
}

// inTheWayOfCancel returns the part of an effect that a later step wants to stay, or nil.
func (m *record) inTheWayOfCancel(c *claim, s *step) *claim {
	if m.unfounded(c) {
		return nil
	}
	for ; c.settlesOnly(); c = c.base {
		if c.finishedOnBy > s.rank && c.by != s.live {
			return c
		}
	}
	if inherited := c.by.step == s && c.by != s.live; c.by.step.rank > s.rank || (inherited || c.by.step != s) && c.finishedOnBy > s.rank {
		return c
	}
	return nil
}

// changedByLater returns the overlapping effect that was last changed, if a later step did that.
func (m *record) changedByLater(intent *v1.Intent, s *step) *claim {
	for _, ch := range slices.Backward(m.changes) {
		if ch.by == nil || ch.isByStep(ch.effect.by.step) || !overlap(ch.effect.intent(), intent) {
			continue
		}
		if ch.rank > s.rank {
			return ch.effect
		}
		return nil
	}
	return nil
}
