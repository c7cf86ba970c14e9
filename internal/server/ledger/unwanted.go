package ledger

// A close ends every attempt, so some of the chores that they asked for are no longer wanted. See journal/unwanted-chores.md.

// replacesInVain reports whether a claim is being cancelled to make room for a replacement, in a task that was closed
// keeping its effects. No step can make the replacement now. The cancellation goes on unless the leader takes it back in time.
func (t *taskState) replacesInVain(c *claim) bool {
	return c.state == cancelling && t.closure != nil && !t.closure.cancel && t.graph.at(c.at).vacated
}

// stopReplacement drops such a cancellation, on the leader's word that no worker has had it.
func (x *call) stopReplacement(c *claim) {
	if !x.replacesInVain(c) {
		return
	}
	to := committed
	if c.commitSeq == 0 {
		to = found
	}
	f := x.move(c, to, causeClosed)
	f.status.flags, f.status.cancelledBy = c.flags|flagCancelDropped, 0
	x.record(&f, nil, c)
	x.unwind()
}

// calledOff reports whether a claim is in doubt in a task whose effects are being cancelled. A check that repeated
// its call might be the first to send it.
func (t *taskState) calledOff(c *claim) bool {
	return c.state == inDoubt && t.closure != nil && t.closure.cancel
}

// CalledOff reports whether a claim is search-only because of a close, and not because it was stamped in the future.
func (t *Task) CalledOff(token string) bool {
	t.enter()
	defer t.leave()
	c := t.findClaimByText(token)
	return c != nil && t.calledOff(c) && !c.flags.has(flagFuture)
}

// tellOfUnwanted follows a close. The checks that are on offer are then made again as searches, and cancellations are taken back.
func (t folder) tellOfUnwanted(o Observer) {
	if o == nil {
		return
	}
	states := anyCancelling
	if t.closure.cancel {
		states = anyInDoubt
	}
	for c := range t.activeClaims(states, oldestFirst) {
		if t.calledOff(c) || t.replacesInVain(c) {
			o.ClaimMoved(t.Task, t.brief(c))
		}
	}
}

// closeGoesPast reports whether a close no longer waits for a payment in doubt. A search may never settle one that was not sent,
// and no booking's cancellation depends on it. A leader first logs a claim's wait after 2 s.
func (t *taskState) closeGoesPast(c *claim) bool {
	return c.state == inDoubt && c.waitedMs > 0 && t.graph.at(c.at).follows == 0 && !c.books()
}
