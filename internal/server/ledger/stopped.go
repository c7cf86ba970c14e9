package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// A step that dies after it has acted may never be retried, and then nobody has heard what it did. So its effects and
// cancellations are listed from its death until its next Begin. A step that was released has told its caller, except of
// the calls whose outcome it did not know, so only those are listed. But a release counts as a death if the step may be
// dropped as UNDONE, may be stuck, or lacks what it requires.

// listedAtDeath bounds what a death and the next Begin cost. So many of a step's claims are listed at a time, and as
// many cancellations. Each one that is settled makes room for the next.
const listedAtDeath = 64

// A stop is what is left to do about a step that has stopped. See wire.Stop. What it requires are its node's wants.
type stop struct {
	refusedAsUndone               offset // The first attempt that was, since the step began or was reopened.
	died                          bool
	claimsLeft, cancellationsLeft int
}

func (s *stop) code(c *codec) {
	history.Number(c, &s.refusedAsUndone)
	c.Bool(&s.died)
	history.Number(c, &s.claimsLeft)
	history.Number(c, &s.cancellationsLeft)
}

func (t *taskState) stopOf(s *step) stop { return t.graph.at(s.order()).trouble().stop }

// foldStop takes a note whose claim is a step's order.
func (t folder) foldStop(f *fact, note *wire.Note) {
	s := &t.graph.editTroubles(f.claim).stop
	if note.RefusedAsUndone {
		s.refusedAsUndone = f.attempt
		return
	}
	s.died, s.claimsLeft, s.cancellationsLeft = note.Stop.Died, int(note.Stop.ClaimsLeft), int(note.Stop.CancellationsLeft)
	t.foldWants(f.claim, note.Stop.Requires, wantsOfStopped)
}

// noteStop does nothing if the step has that stop and those requirements already.
func (x *call) noteStop(s *step, next stop, requires []*v1.Intent) {
	was := x.stopOf(s)
	same := was.claimsLeft == next.claimsLeft && was.cancellationsLeft == next.cancellationsLeft && len(x.graph.at(s.order()).wants) == len(requires)
	if !same {
		x.note(0, s.order(), &wire.Note{Stop: &wire.Stop{
			Requires: requires, Died: next.died, ClaimsLeft: uint64(next.claimsLeft), CancellationsLeft: uint64(next.cancellationsLeft),
		}})
	}
}

// noteRefusedAsUndone is for a step whose caller will give it up, and not try again.
func (x *call) noteRefusedAsUndone(s *step) {
	if x.stopOf(s).refusedAsUndone == 0 {
		x.note(cmp.Or(s.began, s.order()), s.order(), &wire.Note{RefusedAsUndone: true})
	}
}

func (t *taskState) cancellationsOf(s *step) []*change {
	if t.changeLog == nil {
		return nil
	}
	return t.changeLog.byStep[s.order()]
}

// listStoppedStep follows the end of a step's attempt.
func (x *call) listStoppedStep(s *step, attempt offset, why cause, stuck bool) {
	if x.closure == nil && x.changeLog != nil {
		x.listUndoneBy(s, why)
		x.listStoppedOnChangesOf(s)
	}
	if why == causeFinished { // An attempt that was refused may go on, and make that good.
		x.unlistNoted(s)
	}
	if why != causeTakenOver {
		defer x.listOrphanedShares(s)
	}
	if why != causeExpired && why != causeFenced && why != causeReleased {
		return
	}
	left := stop{claimsLeft: len(s.claims), died: why != causeReleased || x.mayBeDropped(s) || stuck && !s.pausedBy(attempt)}
	var requires []*v1.Intent
	if !left.died && !s.pausedBy(attempt) && len(x.missing(x.requiredBy(attempt))) > 0 {
		left.died = true
		if s.unresolved == 0 { // Otherwise its caller has not heard all, and only a retry takes it off the list.
			requires = x.requiredBy(attempt)
		}
	}
	if !left.died {
		x.noteStopOnHanded(s)
	}
	switch {
	case left.died:
		left.cancellationsLeft = len(x.cancellationsOf(s))
		x.listAsStopped(s, append(x.takenFrom(s), x.leftUnpaidForOthers(s)...)...)
	case s.unresolved == 0:
		return
	}
	if x.listClaims(s, &left, listedAtDeath)+x.listCancellations(s, &left, listedAtDeath) == 0 {
		requires = nil
	}
	x.noteStop(s, left, requires)
}

// mayBeDropped reports whether a step was refused as UNDONE, or its retry may be.
func (t rulebook) mayBeDropped(s *step) bool {
	return t.stopOf(s).refusedAsUndone != 0 || t.overtaken(s) || t.undoneBy(s) != nil
}

// pausedBy reports whether an attempt has asked a person for an approval. Its release is then no failure.
func (s *step) pausedBy(attempt offset) bool {
	return slices.ContainsFunc(s.turns.State().GetPaused(), func(p *wire.PausedState) bool { return offset(p.At) > attempt })
}

// listClaims lists up to so many of the newest claims that are left of a stopped step. It returns how many.
func (x *call) listClaims(s *step, left *stop, limit int) int {
	var made []*claim
	for ; left.claimsLeft > 0 && len(made) < limit; left.claimsLeft-- {
		if e := &s.claims[left.claimsLeft-1]; e.state == found || e.state == inDoubt || e.state == committed && left.died {
			made = append(made, x.claimOf(e))
		}
	}
	x.listAsStopped(s, made...)
	return len(made)
}

// listCancellations is listClaims for the effects that the step has cancelled.
func (x *call) listCancellations(s *step, left *stop, limit int) int {
	var cancelled []*claim
	for ; left.cancellationsLeft > 0 && len(cancelled) < limit; left.cancellationsLeft-- {
		c := x.changedEffect(x.cancellationsOf(s)[left.cancellationsLeft-1])
		if c != nil && (c.state == cancelling || c.state == compensated) {
			cancelled = append(cancelled, c)
		}
	}
	slices.Reverse(cancelled)
	x.listAsStopped(s, cancelled...)
	return len(cancelled)
}

// listAsStopped lists claims until a step's next Begin.
func (x *call) listAsStopped(s *step, claims ...*claim) {
	for _, c := range claims {
		if c = x.claimAt(c.at); c.flags.has(flagStandsAlone) {
			continue
		}
		x.setEnds(c, c.ends|endStopped)
		// A live step's Finish takes off the list only what is noted.
		if x.stoppedStepOf(c) != s.name || s.live() && x.graph.at(c.at).trouble().stoppedStep == "" {
			x.note(0, c.at, &wire.Note{StoppedStep: s.name})
		}
	}
}

// stoppedStepOf names the step on whose account a resident claim is listed. A note says so, unless that is the last to act on it.
func (t *taskState) stoppedStepOf(c *claim) string {
	if noted := t.graph.at(c.at).trouble().stoppedStep; noted != "" {
		return noted
	}
	if by := c.canceller; by != nil && !by.done() && (c.state == cancelling || c.state == compensated) {
		return by.name
	}
	return c.stepName
}

// listMoreOfStoppedSteps follows the move that takes a claim off the list of a stopped step.
func (x *call) listMoreOfStoppedSteps(c *claim, was *status) {
	if x.graph == nil || x.closure != nil {
		return
	}
	steps := []*step{x.mustFindStep(c.stepName)}
	if was.cancelledBy != 0 {
		steps = append(steps, x.stepOf(was.cancelledBy))
	}
	for _, s := range steps {
		if left := x.stopOf(s); left.claimsLeft+left.cancellationsLeft > 0 && !s.live() && !s.done() {
			if x.listClaims(s, &left, 1) == 0 {
				x.listCancellations(s, &left, 1)
			}
			x.noteStop(s, left, x.stillRequiredBy(s))
		}
	}
}

// stillRequiredBy returns the requirements for which a stopped step is listed.
func (t rulebook) stillRequiredBy(s *step) (requires []*v1.Intent) {
	for _, wanted := range t.graph.at(s.order()).wants {
		requires = append(requires, wanted.intent())
	}
	return requires
}

// unlistStepsThatRequired follows the commit of an effect, as when another step pays with another card.
func (x *call) unlistStepsThatRequired(effect *claim) {
	for _, order := range take(x.wanting(effect, wantsOfStopped), dependentsPerCommand) {
		if s := x.stepOf(order); s.order() == order && len(x.graph.at(order).wants) > 0 && len(x.missing(x.stillRequiredBy(s))) == 0 {
			x.unlistStep(s)
		}
	}
}

// listUndoneBy is for a step that has changed the effects of steps which had stopped short of their Finish. Their retries will
// be UNDONE and dropped, so what they had yet to do, such as paying, will never be done.
func (x *call) listUndoneBy(s *step, why cause) {
	var undone []string
	for _, ch := range x.changesToOthers(s) {
		changed := x.claimAt(ch.claim)
		maker := x.mustFindStep(changed.stepName)
		// An operator who imports an effect and its replacement says nothing of a step that has yet to run.
		neverRan := (changed.imported() || changed.madeOutside()) && (maker.name == limits.DefaultImportStep || why == causeImported && x.onlyImported(maker))
		if neverRan || maker.done() || maker.live() || maker.order() > ch.at || slices.Contains(undone, maker.name) {
			continue
		}
		undone = append(undone, maker.name)
		x.listAsStopped(maker, append(x.takenFrom(maker), x.unaccompaniedOf(maker)...)...)
	}
}

// unaccompaniedOf returns the unaccompanied ones among an unfinished step's latest claims.
func (t rulebook) unaccompaniedOf(s *step) (effects []*claim) {
	for i := len(s.claims) - 1; i >= max(len(s.claims)-listedAtDeath, 0); i-- {
		if c := t.claimOf(&s.claims[i]); t.unaccompanied(c) {
			effects = append(effects, c)
		}
	}
	return effects
}

// onlyImported reports whether each attempt of an unfinished step was an import. It looks at the latest few.
func (t rulebook) onlyImported(s *step) bool {
	latest := s.claims[max(len(s.claims)-listedAtDeath, 0):]
	madeHere := func(e stepClaim) bool { return !t.claimOf(&e).imported() && !t.claimOf(&e).madeOutside() }
	return len(s.attemptIDs) <= len(s.claims) && !slices.ContainsFunc(latest, madeHere)
}

// changesToOthers returns a step's first changes to the effects of other steps, less those that have come to nothing.
func (t rulebook) changesToOthers(s *step) (changes []*change) {
	all := t.changeLog.overtaking
	first, _ := slices.BinarySearchFunc(all, &change{order: s.order()}, byOrder)
	for _, ch := range all[first:] {
		if ch.order != s.order() || len(changes) == listedAtDeath {
			break
		}
		if t.changedEffect(ch) != nil {
			changes = append(changes, ch)
		}
	}
	return changes
}

// takenFrom returns the effects of a step in whose place another has put an unaccompanied one. An amendment stands for its
// base, which cannot be listed.
func (t rulebook) takenFrom(s *step) (taken []*claim) {
	if t.changeLog == nil {
		return nil
	}
	for _, ch := range t.notice(s).byOthers {
		c := t.changedEffect(ch)
		if c == nil || s.entry(c.at) == nil || len(taken) == listedAtDeath {
			continue
		}
		inItsPlace := slices.DeleteFunc(t.standingInPlaceOf([]*claim{c}), func(other *claim) bool { return other.at < ch.at })
		if next := t.successorOf(c); next != nil {
			inItsPlace = append(inItsPlace, t.heir(next))
		}
		if slices.ContainsFunc(inItsPlace, t.unaccompanied) {
			taken = append(taken, t.heir(c))
		}
	}
	return taken
}

// unaccompanied reports whether an effect stands, and neither needs another nor is needed. So nothing shows that it is paid for.
func (t rulebook) unaccompanied(c *claim) bool {
	for at := c.at; at != 0; at = t.graph.amendedBy(at) {
		if n := t.graph.at(at); len(n.needs)+len(n.wants)+len(n.dependents) > 0 {
			return false
		}
	}
	return c.state == committed && !c.unfounded() && len(take(t.wanting(c, wantsOfTroubled), 1)) == 0
}

// overtaken reports whether a later step has changed an effect of another.
func (t rulebook) overtaken(s *step) bool { return t.lastOvertaker() > s.order() }

// lastOvertaker returns the order of the latest step that has changed an effect of another, or 0.
func (t *taskState) lastOvertaker() offset {
	log := t.changeLog
	for log != nil && len(log.overtaking) > 0 {
		last := log.overtaking[len(log.overtaking)-1]
		if t.changedEffect(last) != nil {
			return last.order
		}
		log.dropOvertaking(last) // A load lists refused cancellations again.
	}
	return 0
}

// unlistRetriedStep follows the Begin of an attempt.
func (x *call) unlistRetriedStep(s *step) {
	if len(s.attemptIDs) > 1 {
		x.unlistStep(s)
	}
}

// unlistStep takes off the list what is there on a step's account.
func (x *call) unlistStep(s *step) {
	x.noteStop(s, stop{}, nil)
	if x.active.count == 0 {
		return
	}
	x.unlistNoted(s)
	for _, e := range s.claims {
		c := e.resident
		if e.state == amended {
			c = x.activeAt(x.heir(x.claimOf(&e)).at)
		}
		switch {
		case c == nil || !c.ends.has(endStopped):
		case !x.awaitsOtherStep(c, s):
			x.setEnds(c, c.ends&^endStopped)
		case c.cancelledBy != 0:
			// A canceller that has been reopened since no longer has this among its cancellations.
			if by := x.mustFindStep(x.lastToActOn(c)); c.cancelledBy < by.order() {
				x.note(0, c.at, &wire.Note{StoppedStep: by.name})
			}
		}
	}
	for _, ch := range x.cancellationsOf(s) {
		if c := x.activeAt(ch.claim); c != nil && x.lastChangeOf(c) == ch && (c.state == cancelling || c.state == compensated) {
			x.setEnds(c, c.ends&^endStopped)
		}
	}
}

// unlistNoted is for the claims of other steps that are listed on a step's account.
func (x *call) unlistNoted(s *step) {
	if x.graph == nil {
		return
	}
	for _, at := range x.graph.notedAsStopped[s.name] {
		switch c := x.activeAt(at); {
		case c == nil || !c.ends.has(endStopped) || x.stoppedStepOf(c) != s.name:
		case x.awaitsOtherStep(c, s):
			x.note(0, at, &wire.Note{StoppedStep: x.lastToActOn(c)})
		default:
			x.setEnds(c, c.ends&^endStopped)
		}
	}
}

func (g *graph) trackStopped(claim offset) {
	name := g.at(claim).trouble().stoppedStep
	if name == "" {
		return
	}
	if g.notedAsStopped == nil {
		g.notedAsStopped = map[string][]offset{}
	}
	g.notedAsStopped[name] = withOffset(g.notedAsStopped[name], claim)
}

func (t rulebook) lastToActOn(c *claim) string {
	if c.cancelledBy != 0 && (c.state == cancelling || c.state == compensated) {
		return t.cancellerOf(c)
	}
	return c.stepName
}

// awaitsOtherStep reports whether the last step to act on a claim is another, which has stopped short of its Finish.
// If that one is live, the claim is not listed on its account, and its Finish would not clear it.
func (t rulebook) awaitsOtherStep(c *claim, s *step) bool {
	actor := t.lastToActOn(c)
	other := t.mustFindStep(actor)
	return actor != s.name && !other.done() && !other.live()
}
