package ledger

// MayBeUnsent reports whether nothing shows that a claim's call was ever to be sent, at a provider whose check could be the first to send it.
// A client that asks for no unread grant may have called at once, so its claim cannot be voided either.
func (t *Task) MayBeUnsent(token string) bool {
	t.enter()
	defer t.leave()
	c := t.findClaimByText(token)
	return c != nil && c.mayBeUnsent()
}

func (c *claim) mayBeUnsent() bool {
	return c.state == inDoubt && c.needsToken && c.failure == noFailure && !c.flags.has(flagRead|flagConfirmed)
}
