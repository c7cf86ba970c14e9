package ledger

import (
	"cmp"

	"intentledger/internal/server/ledger/history"
)

// Rough bytes of memory, with the maps and indexes that refer to each.
const (
	taskWeight   = 300
	foldedWeight = 1100
	stepWeight   = 300
	claimWeight  = 400
)

// record adds a fact to the history and applies it. s is the step of the attempt that it is
// about, and c the claim that it moves. It panics with a *core.Violation if the fact may not be: see Guard.
func (x *call) record(f *fact, s *step, c *claim) {
	if x.task.Empty() {
		born := fact{kind: factBorn, ms: x.unixMs, number: formatAt(x.env.Level)}
		x.write(&born)
		x.task.folder().fold(&born, nil, nil, nil)
	}
	f.ms = x.unixMs - x.bornMs
	var was status
	if f.kind == factMoved {
		was = c.status
		x.completeMove(c, &f.status)
		x.enter(c, f)
	}
	if v := x.check(f, s, c); v != nil {
		panic(v)
	}
	f.by = x.authorOf(f)
	x.write(f)
	if f.kind == factBegan || f.kind == factDecided || f.kind == factGranted || f.kind == factSet {
		x.readWhole(f.at, f) // Now its names are the history's.
	}
	x.task.folder().fold(f, s, c, x.env.Observer)
	x.task.folder().noteWatch(f)
	x.task.folder().tellAccounts(f)
	x.tellIndexer(f)
	if f.kind == factMoved {
		x.tellFeed(c, &was, f)
		x.noteChange(c, &was, f)
		x.noteUnfounded(c, &was, f.cause)
		x.followTotals(c, &was, f)
	}
}

func (t folder) noteWatch(f *fact) {
	if t.env.WatchBegan != nil && f.kind == factMoved && f.status.flags.has(flagWatched) && f.cause >= causeFinding && f.status.movedMs == f.ms {
		t.env.WatchBegan(t.bornMs + f.ms)
	}
}

// refoldFrom applies the history from an offset on. Its facts are not new, so no observer hears of them.
func (t folder) refoldFrom(at offset) {
	for at < t.history.End() {
		var f fact
		at = t.readWhole(at, &f)
		t.refold(&f, nil)
		if f.finishesStep() {
			t.packFinished()
			t.keepShortcut(at)
		}
	}
}

func (f *fact) finishesStep() bool { return f.kind == factEnded && f.cause == causeFinished }

// refold applies a fact that was read back, or that another replica recorded.
func (t folder) refold(f *fact, o Observer) {
	var s *step
	var c *claim
	switch f.kind {
	case factBorn, factSet, factClosed, factPassed, factRelated, factNoted, factAccount:
	case factBegan:
		if f.epoch > 1 { // After a restore, even a step's first epoch is.
			s = t.findStep(f.name)
		}
		if s == nil {
			s = t.newStep(f.name)
		}
	case factMoved:
		c = t.claimAt(f.claim)
	default:
		s = t.stepOf(f.attempt)
		if s.began != f.attempt {
			panic(history.Corrupt("the fact at %d is by an attempt that had ended", f.at))
		}
	}
	t.fold(f, s, c, o)
}

// Except for shrink, only fold changes what a task would answer. It judges nothing, so a
// history means the same under the rules of any release. The names in f must be the history's own.
func (t folder) fold(f *fact, s *step, c *claim, o Observer) {
	t.facts++
	t.positions.beginFact()
	if f.onlyNotesTime() {
		t.quietFrom = cmp.Or(t.quietFrom, f.at)
	} else {
		t.quietFrom = 0
	}
	if t.closure != nil || f.kind == factClosed {
		t.foldClosure(f, c)
	}
	if s != nil {
		t.stepChanged(s, f.at)
		t.weight -= s.weight()
	}
	switch f.kind {
	case factBorn:
		if f.number > formatVersion {
			panic(history.Corrupt("their format is %d, and this release reads %d", f.number, formatVersion))
		}
		t.bornMs, t.version = f.ms, uint8(f.number)
	case factSet:
		t.settingsVersion, t.stepGate = f.number, f.stepGate
		t.setLimits(f.limits)
		t.foldDue(deadlineSetBy(f))
		if f.number == 1 {
			t.firstSettings = f.at
		}
	case factBegan:
		t.foldBegan(f, s, o)
	case factEnded:
		t.foldEnded(f, s, o)
	case factDecided:
		s.setDecision(decision{key: t.keepText(f.name), at: f.at, size: len(f.name) + len(f.payload)})
	case factGranted:
		t.foldGranted(f, s, o)
	case factMoved:
		t.foldMoved(f, c, o)
	case factAccounted:
		i, ok := s.place(f.claim)
		if !ok {
			panic(history.Corrupt("the fact at %d accounts for another step's claim", f.at))
		}
		s.setEntry(i, s.claims[i].state, true)
	case factSequenced:
		s.setSeq(f.claim, f.number)
	case factMarked:
		s.setSeq(marksOf(f.claim), f.number)
	case factRelated:
		t.foldRelated(f)
	case factAccount:
		t.foldAccountFact(f)
	case factTurn:
		s.foldTurn(f)
	case factClosed:
		t.tellOfUnwanted(o)
	case factLinked:
		t.foldLinked(f, s)
	case factNoted:
		t.foldNoted(f)
	}
	if s != nil {
		t.weight += s.weight()
	}
}

func (s *step) weight() int {
	return stepWeight + 8*len(s.attemptIDs) + 48*len(s.decisions) + 24*len(s.claims) + 16*len(s.seqs) + s.turns.Weight() + s.book.weight()
}

func (t folder) foldBegan(f *fact, s *step, o Observer) {
	if s.epoch == 0 {
		s.name = t.keepText(f.name)
	}
	t.keepStep(s)
	t.recoverOrder(s)
	if s.first == 0 || s.done() {
		s.first = f.at
	}
	s.result, s.noticed = 0, nil // It may be reopened.
	s.dropAttemptLinks()
	s.began, s.epoch, s.leaseMs, s.rank = f.at, f.epoch, f.leaseMs, max(s.rank, f.number)
	s.requiresNothing = len(f.payload) == 0
	s.attemptIDs, s.signed = append(s.attemptIDs, f.attemptID), signedAttemptOf(f)
	t.live.Add(s.began, s)
	s.oweAll()
	if o != nil {
		o.AttemptBegan(t.Task, s.name, s.epoch, s.leaseMs)
	}
}

func (t folder) foldEnded(f *fact, s *step, o Observer) {
	t.recoverOrder(s)
	t.live.Remove(s.began)
	s.began, s.seqs, s.repeats, s.turns = 0, nil, nil, s.turns.AfterAttempt()
	s.book = s.book.afterAttempt()
	if f.cause == causeFinished {
		s.linkEarlyClaims(f.at)
		t.foldFinished(s)
		t.foldOwned(s)
		t.foldFinishedOn(s)
		*s = step{name: s.name, epoch: s.epoch, first: s.first, result: f.at, last: f.at, links: s.links, residency: s.residency}
		s.big.reset()
	}
	if o != nil {
		o.AttemptEnded(t.Task, s.name, s.epoch)
	}
}

func (t folder) foldGranted(f *fact, s *step, o Observer) {
	c := &t.room.claim
	if c.at != 0 {
		c = t.newClaim()
	}
	t.initClaim(c, f, s.name, s.epoch)
	c.step = s
	t.skippedFences += c.fence - t.lastFence - 1
	t.lastFence = c.fence
	held := c.heldSlot()
	t.noteClass(&held)
	s.addEntry(stepClaim{at: c.at, kind: kindHash(held.kind), state: claimed, accounted: true})
	t.keepClaim(c)
	t.charge(c, +1)
	t.noteCurrency(c)
	if o != nil {
		o.ClaimMoved(t.Task, t.brief(c))
	}
}

func (t folder) foldMoved(f *fact, c *claim, o Observer) {
	if c.step == nil {
		t.keepClaim(c)
	}
	t.queueClaim(c)
	was := c.status
	t.track(c, -1)
	t.trackVacancy(c, -1)
	t.charge(c, -1)
	c.status, c.last = f.status, f.at
	if c.cancelledBy != was.cancelledBy && c.canceller != nil {
		c.canceller.referrers--
		t.queueStep(c.canceller) // So that it may leave memory.
		c.canceller = nil
	}
	t.linkCanceller(c)
	if c.unchanged() {
		t.changeLog.dropOvertaking(t.lastChangeOf(c))
	}
	failedInPart := c.commitSeq != 0 && c.state != compensated && (c.flags &^ was.flags).has(flagDisputed|flagEnded|flagPartFailed)
	if was.state == committed && c.state != committed || failedInPart {
		t.foldLostEffect(c)
	}
	t.track(c, +1)
	t.trackVacancy(c, +1)
	t.charge(c, +1)
	t.chargeFee(c, f.fee)
	if c.holdsSlot() != was.holdsSlot() {
		t.slots.track(c, count(c.holdsSlot())-count(was.holdsSlot()))
	}
	if i, ok := c.step.place(c.at); ok {
		c.step.setEntry(i, c.state, c.step.claims[i].accounted)
		t.stepChanged(c.step, f.at)
	}
	if t.graph != nil {
		t.foldMoveInGraph(c, f.cause)
		t.creditAmendment(c)
	}
	undone := c.commitSeq != 0 && c.state == compensated && was.state != compensated && (!c.flags.has(flagEndListed) || c.entered)
	revised := c.commitSeq != 0 && c.entered && c.state.holds() && (was.state == compensated || c.amount != was.amount)
	if c.commitSeq != was.commitSeq || undone || revised || f.cause == causeSucceeded {
		t.effects = append(t.effects, f.at)
		t.lastEffect++
	}
	relisted := c.open() != was.open() || !c.listedLike(&was)
	if o != nil && (c.state != was.state || relisted || (c.flags ^ was.flags).has(flagWatched|flagFuture|flagPending)) {
		view := t.brief(c)
		view.CameLate = was.state == void && c.state.holds()
		o.ClaimMoved(t.Task, view)
	}
}

// keepStep makes a step resident, if it is not. No other copy of it may be.
func (t *taskState) keepStep(s *step) *step {
	if t.steps.Add(s.name, s) {
		t.weight += s.weight()
		t.queueStep(s)
	}
	return s
}

// keepClaim makes a claim resident, and with it the steps that it concerns.
func (t folder) keepClaim(c *claim) {
	t.claims.Add(c.token, c)
	t.forgetClaim(c.token)
	t.weight += claimWeight
	if c.step == nil {
		c.step = t.keepStep(t.mustFindStep(c.stepName))
	}
	c.step.referrers++
	t.queueClaim(c)
	if e := c.step.entry(c.at); e != nil {
		e.resident = c
	}
	t.linkCanceller(c)
	t.track(c, +1)
	if c.holdsSlot() {
		t.slots.track(c, +1)
	}
}

func (t folder) linkCanceller(c *claim) {
	if c.cancelledBy != 0 && c.canceller == nil {
		c.canceller = t.keepStep(t.stepOf(c.cancelledBy))
		c.canceller.referrers++
	}
}
