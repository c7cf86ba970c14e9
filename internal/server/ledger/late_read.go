package ledger

// A tool at a lookup provider starts, and its attempt is fenced. Ten minutes later it reads its token and sends. The provider's bound
// of one minute has long passed, counted from the fence, so the next search would free the slot while that call is on its way.
// So the bound counts again from the worker's word. Such a claim has flagStarted without flagUnread.

// trustSearches takes a fenced worker's word that its tool sent nothing without the token.
func (x *call) trustSearches(c *claim, sentNothing bool) {
	switch {
	case c.state != inDoubt || !c.flags.has(flagStarted):
	case sentNothing:
		x.setFlags(c, c.flags&^(flagStarted|flagUnread))
	case c.flags.has(flagUnread):
		f := x.move(c, c.state, causeNoted)
		f.status.flags, f.status.movedMs = f.status.flags&^flagUnread, x.unixMs-x.bornMs
		x.record(&f, nil, c)
	}
}

// mayStillLand reports whether a call that was sent after its fence is within its provider's bound. This leader's
// clock only adds to the wait that the chores have measured, so a wrong one frees nothing sooner than they would.
func (x *call) mayStillLand(c *claim) bool {
	return c.state == inDoubt && c.flags.has(flagStarted) && x.unixMs-x.bornMs-c.movedMs < int64(x.settingsOf(c.provider).GetLateCallBoundMs())
}
