package ledger

// A close ends every attempt, so some of the chores that they asked for are no longer wanted. See journal/unwanted-chores.md.

// stopReplacements is for a close that keeps the effects. It drops the cancellations that were to make room for replacements, which
// no step can make now. A worker may have the chore already, so each effect is listed, and that worker's CANCELLED still counts.
func (x *call) stopReplacements() {
	for _, c := range take(x.activeClaims(anyCancelling, oldestFirst), fencedPerCommand) {
		if !x.graph.at(c.at).vacated {
			continue
		}
		to := committed
		if c.commitSeq == 0 {
			to = found
		}
		f := x.move(c, to, causeClosed)
		f.status.flags, f.status.cancelledBy = c.flags|flagCancelDropped|flagCancelRefused, 0
		x.record(&f, nil, c)
	}
}

// calledOff reports whether a claim is in doubt in a task whose effects are being cancelled. A check that repeated
// its call might be the first to send it.
func (t *taskState) calledOff(c *claim) bool {
	return c.state == inDoubt && t.closure != nil && t.closure.cancel
}

// tellOfCalledOff follows a close, so that the checks which are on offer are made again as searches.
func (t folder) tellOfCalledOff(o Observer) {
	if o == nil || !t.closure.cancel {
		return
	}
	for c := range t.activeClaims(anyInDoubt, oldestFirst) {
		o.ClaimMoved(t.Task, t.brief(c))
	}
}

// closeGoesPast reports whether a close no longer waits for a payment in doubt. A search may never settle one that was not sent,
// and no booking's cancellation depends on it. A leader first logs a claim's wait after 2 s.
func (t *taskState) closeGoesPast(c *claim) bool {
	return c.state == inDoubt && c.waitedMs > 0 && t.graph.at(c.at).follows == 0 && !c.books()
}
