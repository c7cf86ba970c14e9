package ledger

// Try is Run without the listing, so that a task must be just as it was.
func (g *Guard) Try(t *Task, change func()) error { return g.try(t, change) }

// CommitCarelessly is a rule with a bug. It commits a claim, and forgets the effect that this follows.
func (t *Task) CommitCarelessly(token string, unixMs int64) Outcome {
	t.enter()
	defer t.leave()
	x := t.callAt(unixMs)
	c := x.findClaimByText(token)
	x.setFlags(c, c.flags|flagRead)
	f := x.moveBy(c.step, c, committed, causeCommit)
	f.status.commitSeq = x.lastEffect + 1
	x.record(&f, nil, c)
	return Outcome{Changed: true}
}
