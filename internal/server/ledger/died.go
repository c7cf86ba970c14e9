package ledger

import "slices"

// A step that dies after it has acted may never be retried, and then nobody has heard what it did.
// So its effects are listed from its death until its next Begin. A step that was released has told its
// caller, except of the calls whose outcome it did not know, so only those are listed. But one that a later step
// has overtaken may be refused as UNDONE and dropped, so its release counts as a death.

// listedAtDeath bounds what a death costs. So many claims, and as many cancellations, stand for a step that has more.
const listedAtDeath = 32

// listDeadStep follows the end of an attempt.
func (x *call) listDeadStep(s *step, why cause) {
	if x.closure == nil && x.changeLog != nil {
		x.listUndoneBy(s)
	}
	died := why == causeExpired || why == causeFenced || why == causeReleased && x.overtaken(s)
	if !died && (why != causeReleased || s.unresolved == 0) {
		return
	}
	var acts []*claim
	for i := len(s.claims) - 1; i >= 0 && len(acts) < listedAtDeath; i-- {
		if e := &s.claims[i]; e.state == found || e.state == inDoubt || e.state == committed && died {
			acts = append(acts, x.claimOf(e))
		}
	}
	if died {
		acts = slices.Concat(acts, x.cancelledBy(s, listedAtDeath, 0), x.takenFrom(s))
	}
	x.listAsDied(acts)
}

func (x *call) listAsDied(claims []*claim) {
	for _, c := range claims {
		if c := x.claimAt(c.at); !c.flags.has(flagStandsAlone) {
			x.setFlags(c, c.flags|flagStepDied)
		}
	}
}

// listUndoneBy is for a step that has changed the effects of steps which had stopped short of their Finish. Their retries will
// be UNDONE and dropped, so what they had yet to do, such as paying, will never be done.
func (x *call) listUndoneBy(s *step) {
	var undone []string
	for _, ch := range x.changesToOthers(s) {
		changed := x.claimAt(ch.claim)
		maker := x.mustFindStep(changed.stepName)
		ofNoStep := maker.name == DefaultImportStep && changed.flags.has(flagImported)
		if ofNoStep || maker.done() || maker.live() || maker.order() > ch.at || slices.Contains(undone, maker.name) {
			continue
		}
		undone = append(undone, maker.name)
		left := x.takenFrom(maker)
		for i := len(maker.claims) - 1; i >= max(len(maker.claims)-listedAtDeath, 0); i-- {
			if c := x.claimOf(&maker.claims[i]); x.unaccompanied(c) {
				left = append(left, c)
			}
		}
		x.listAsDied(left)
	}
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
	return c.state == committed && !c.flags.has(flagUnfounded) && len(take(t.wanting(c, wantsOfTroubled), 1)) == 0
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
	if len(s.attemptIDs) == 1 || x.active.count == 0 {
		return
	}
	for _, e := range s.claims {
		c := e.resident
		if e.state == amended {
			c = x.activeAt(x.heir(x.claimOf(&e)).at)
		}
		if c != nil && c.flags.has(flagStepDied) && !x.awaitsOtherStep(c, s) {
			x.setFlags(c, c.flags&^flagStepDied)
		}
	}
	for _, c := range x.cancelledBy(s, listedAtDeath, 0) {
		x.setFlags(c, c.flags&^flagStepDied)
	}
}

// awaitsOtherStep reports whether the last step to act on a claim is another, which has stopped short of its Finish.
// If that one is live, the claim is not listed on its account, and its Finish would not clear it.
func (t rulebook) awaitsOtherStep(c *claim, s *step) bool {
	actor := c.stepName
	if c.cancelledBy != 0 && (c.state == cancelling || c.state == compensated) {
		actor = t.cancellerOf(c)
	}
	other := t.mustFindStep(actor)
	return actor != s.name && !other.done() && !other.live()
}
