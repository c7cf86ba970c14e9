package ledger

// A step that dies after it has acted may never be retried, and then nobody has heard what it did.
// So its effects are listed from its death until its next Begin. A step that was released has told its
// caller, except of the calls whose outcome it did not know, so only those are listed. But one that a later step
// has overtaken may be refused as UNDONE and dropped, so its release counts as a death.

// listedAtDeath bounds what a death costs. So many claims, and as many cancellations, stand for a step that has more.
const listedAtDeath = 32

// listDeadStep follows the end of an attempt.
func (x *call) listDeadStep(s *step, why cause) {
	died := why == causeExpired || why == causeFenced || why == causeReleased && x.overtaken(s)
	if !died && (why != causeReleased || s.unresolved == 0) || !x.notes() {
		return
	}
	var acts []*claim
	for i := len(s.claims) - 1; i >= 0 && len(acts) < listedAtDeath; i-- {
		if e := &s.claims[i]; e.state == found || e.state == inDoubt || e.state == committed && died {
			acts = append(acts, x.claimOf(e))
		}
	}
	if died {
		acts = append(acts, x.cancelledBy(s, listedAtDeath, 0)...)
	}
	for _, c := range acts {
		if !c.flags.has(flagStandsAlone) {
			x.setFlags(c, c.flags|flagStepDied)
		}
	}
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
		ownAct := e.state != cancelling && e.state != compensated
		if c := e.resident; c != nil && ownAct {
			x.setFlags(c, c.flags&^flagStepDied)
		}
	}
	for _, c := range x.cancelledBy(s, listedAtDeath, 0) {
		x.setFlags(c, c.flags&^flagStepDied)
	}
}
