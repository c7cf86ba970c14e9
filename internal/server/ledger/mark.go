package ledger

import v1 "intentledger/api/intentledger/v1"

// mark records whether a claim's tool has been given its token. A claim that is fenced while it
// is marked unread made no call, so no check may make one for it.
func (x *call) mark(r *v1.MarkRequest) *v1.Result {
	a := r.Attempt
	s, c := x.findStep(a.Step), x.findClaimByText(r.Token)
	if c == nil || !c.madeBy(a) || !s.runs(a.Epoch) || c.state != claimed {
		return x.cannot("mark", a, s, r.Token, c)
	}
	f := x.move(c, claimed, causeNoted)
	switch {
	case r.Read:
		f.status.flags = c.flags&^flagUnread | flagRead
	case !c.flags.has(flagRead): // A late copy of "unread" must not undo "read".
		f.status.flags |= flagUnread
	}
	if f.status != c.status {
		x.record(&f, nil, c)
	}
	if !x.answer {
		return nil
	}
	return &v1.Result{Response: &v1.Result_Mark{Mark: &v1.MarkResponse{}}}
}
