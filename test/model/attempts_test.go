package model

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func (m *record) stepNamed(name string) *step {
	if m.steps[name] == nil {
		m.steps[name] = &step{name: name, rank: m.clock, counts: map[*claim]bool{}, handedAt: map[*claim]int{}}
	}
	return m.steps[name]
}

func (s *step) epoch() uint64 { return uint64(len(s.attempts)) }

// running returns nil unless the attempt is live.
func (m *record) running(a *v1.Attempt) *attempt {
	if live := m.steps[a.Step].live; live != nil && live.epoch == a.Epoch {
		return live
	}
	return nil
}

func (m *record) begin(r *v1.BeginRequest) answer {
	s := m.stepNamed(r.Step)
	if s.input != "" && r.Input != nil && s.input != string(r.Input) {
		return m.refuse("CONFLICT", "another input")
	}
	reopens := r.Reopen != 0 && r.Reopen == s.epoch()
	hasID := func(a *attempt) bool { return a.id == r.AttemptId }
	if s.finishedAt != 0 {
		switch lost := m.lostSinceFinish(s); {
		case lost == nil:
			return say("done")
		case slices.ContainsFunc(lost, func(c *claim) bool { return c.in(cancelling) && (s.counts[c] || c.base.in(amended)) }):
			return m.refuse("UNRESOLVED", "a finished step's effect is being cancelled")
		case !reopens:
			return m.refuse("UNDONE", "a finished step lost an effect")
		}
	}
	switch lost := m.undoing(s); {
	case s.live != nil && hasID(s.live):
		return m.begun(s.live, r)
	case slices.ContainsFunc(s.attempts, hasID):
		return m.refuse("FENCED", "a late Begin")
	case s.live != nil && !r.Takeover:
		return m.refuse("BUSY", "no takeover")
	case lost != nil && !reopens:
		m.listRefusedRetry(s, lost)
		return m.refuseUndone(lost, "a retry of a step that lost an effect")
	}
	if s.live != nil {
		m.fence(s.live)
		m.listUndoneBy(s)
	}
	if s.finishedAt == 0 {
		m.unlistRetried(s) // What is listed of a finished step's effects is there on another's account.
	}
	if s.input == "" && (reopens || s.attempts == nil || s.attempts[0].imports && s.rank <= s.attempts[0].beganAt) {
		s.input = string(r.Input)
	}
	if reopens {
		m.reopen(s)
	}
	return m.begun(m.newAttempt(s, r.AttemptId), r)
}

func (m *record) newAttempt(s *step, id string) *attempt {
	s.live = &attempt{
		step: s, id: id, imports: id == "", epoch: s.epoch() + 1, beganAt: m.clock, granted: map[string]*claim{}, repeats: map[string]*claim{},
		accounted: map[*claim]bool{}, repeated: map[*claim]bool{}, atOdds: map[*claim]bool{}, seq: map[*claim]uint64{},
		keptUnasked: map[*claim]bool{}, keptBy: map[string]bool{}, refused: map[string]uint64{},
	}
	s.attempts = append(s.attempts, s.live)
	return s.live
}

func (m *record) begun(a *attempt, r *v1.BeginRequest) answer {
	inherited := m.where(func(c *claim) bool { return c.by.step == a.step && c.by != a && c.holds() && !c.leftBehind })
	inherited = append(inherited, m.heirsOfEarlier(a, false)...)
	reply := say("epoch %d inherits %s", a.epoch, names(inherited))
	reply.view = new(m.viewOf(a, r.Resumes))
	return reply
}

func (m *record) reopen(s *step) {
	m.saw("reopened")
	s.rank = m.clock
	s.counts, s.handedAt = map[*claim]bool{}, map[*claim]int{}
	for _, c := range m.where(func(c *claim) bool { return c.by.step == s }) {
		if s.finishedAt != 0 {
			c.leftBehind = !c.holds() // One that was left behind before may have turned up since.
		}
		if !c.leftBehind {
			s.counts[c] = true
		}
	}
	s.finishedAt = 0
}

// lostSinceFinish returns what keeps a finished step from being done.
func (m *record) lostSinceFinish(s *step) []*claim {
	var lost []*claim
	for _, ch := range m.changes {
		c := ch.effect
		amendsWhatHadGone := !s.counts[c] && c.how == amend && c.base.in(compensated)
		if s.countsOn(c) && ch.at > s.finishedAt && !amendsWhatHadGone {
			lost = append(lost, ch.effect)
		}
	}
	return lost
}

func (m *record) release(r *v1.Attempt, died bool) answer {
	a := m.running(r)
	if a == nil {
		return m.refuse("FENCED", "a late Release")
	}
	m.fence(a)
	died = died || a.stuck
	overtaken := a.step.wasRefusedAsUndone() || m.undoing(a.step) != nil || slices.ContainsFunc(m.changes, func(ch *change) bool {
		return ch.by != nil && !ch.isByStep(ch.effect.by.step) && ch.rank > a.step.rank
	})
	m.listUndoneBy(a.step)
	m.listDeath(a.step, died || overtaken)
	if died || overtaken {
		m.listAsDied(m.takenFrom(a.step), a.step)
	} else {
		m.noteStop(a.step)
	}
	return say("ok")
}

func (m *record) fence(a *attempt) {
	a.step.live = nil
	for _, c := range m.where(func(c *claim) bool { return c.by == a && c.in(claimed) }) {
		m.giveUpCall(c, false)
	}
}

// owed returns the inherited effects that the attempt has not accounted for.
func (m *record) owed(a *attempt) []*claim {
	own := m.where(func(c *claim) bool { return c.by.step == a.step && c.by != a && c.in(committed) && !a.accounted[c] })
	return append(own, m.heirsOfEarlier(a, true)...)
}

func (m *record) finish(r *v1.FinishRequest) answer {
	a, s := m.running(r.Attempt), m.steps[r.Attempt.Step]
	if s.finishedAt != 0 && s.epoch() == r.Attempt.Epoch {
		return say("ok")
	} else if a == nil {
		return m.refuse("FENCED", "a late Finish")
	}
	v := m.viewOf(a, r.Seen)
	if refusal := m.checkFooting(a, v, nil); refusal.refused() {
		return refusal
	}
	if unseen := m.unfoundedUnseen(s, v); unseen != nil {
		return m.staleOverUnfounded(v, unseen)
	}
	if open := m.where(func(c *claim) bool { return c.concerns(s) && (c.in(claimed) || c.unresolved()) }); open != nil {
		return m.refuse("UNRESOLVED", "Finish", open...)
	}
	if owed := m.owed(a); owed != nil {
		a.stuck = a.stuck || m.level >= wire.StatedLevel
		return m.refuse("DRIFT", "Finish", owed...)
	}
	if left := m.leftUnfoundedBy(s); left != nil && !r.LeaveUnfounded {
		return m.refuse("UNFOUNDED", "Finish", left...)
	}
	if cause := m.stillToDo(a, r); cause != "" {
		return m.refuse("UNMET", cause)
	}
	for _, c := range m.where(func(c *claim) bool { return c.makesRoom && c.canceller.step == s }) {
		c.makesRoom = false
	}
	m.doWithoutAtFinish(a, r.LeaveUnfounded)
	for _, c := range m.where(func(c *claim) bool { return c.by.step == s && c.by != a && !c.in(committed) && !a.accounted[c] }) {
		s.counts[c] = false // The result does not rest on what the last attempt never had.
	}
	for _, c := range m.where(func(c *claim) bool { return c.swappedBy == s }) {
		s.counts[c] = false // Nor on what it has swapped for another.
	}
	for _, c := range m.where(func(c *claim) bool { return s.counts[c] && c.by.step != s }) {
		c.finishedOnBy = max(c.finishedOnBy, s.rank)
	}
	s.finishedAt, s.live = m.clock, nil
	m.listUndoneBy(s)
	m.unlistOthersWork(s)
	s.finishedWith = m.where(func(c *claim) bool { return s.countsOn(c) && c.in(committed) && !c.disputed })
	return say("ok")
}
