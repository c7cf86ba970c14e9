package ledger

import (
	"cmp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A task's part in its namespace's feed: an event for each move that a reader's books could show. See package feed.

// tellFeed follows the fold of a new moved fact.
func (x *call) tellFeed(c *claim, was *status, f *fact) {
	if c.state == claimed {
		return
	}
	same := c.state == was.state && c.amount == was.amount && c.listedLike(was) && c.assumed() == was.assumed() && !(c.flags ^ was.flags).has(flagPending|flagWrittenOff)
	if same && f.entry.saleTotals == (saleTotals{}) {
		return
	}
	if batch := x.batch(); batch != nil {
		*batch = x.appendMove(*batch, c, f, f.entry)
	}
}

// batch is nil unless the task's namespace has a feed.
func (t *factLog) batch() *[]byte {
	if t.env.Batch == nil {
		return nil
	}
	return t.env.Batch(t.key.Namespace)
}

// tellOfErasure follows a command that has made the task a tombstone.
func (t *Task) tellOfErasure() {
	if batch := t.batch(); batch != nil {
		*batch = t.presenter().appendErasure(*batch)
	}
	if t.env.Indexer != nil {
		t.env.Indexer.Erased(t.key)
	}
}

func (t presenter) appendErasure(batch []byte) []byte {
	return wire.AppendFeedEvent(batch, &v1.FeedEvent{Kind: v1.FeedKind_FEED_KIND_ERASED, Task: t.key.Name, AtMs: t.tomb.shrunkAtMs})
}

// appendMove takes a claim as a fact left it. To save bytes it leaves out a part or a sale that is the claim itself.
func (t presenter) appendMove(batch []byte, c *claim, f *fact, moved entry) []byte {
	e := v1.FeedEvent{
		Kind: v1.FeedKind_FEED_KIND_CLAIM, Task: t.key.Name, Id: uint64(f.at), AtMs: t.bornMs + f.ms, KeyId: t.keyOf(f),
		Token: c.tokenText(), Provider: c.provider, IntentKind: c.heldSlot().kind, State: v1.ClaimState(c.state),
		Amount: c.amount, Currency: c.currency(), Budget: c.budget, Pending: c.flags.has(flagPending),
	}
	if c.assumed() {
		e.AssumedBy = c.rare.assumedBy
	}
	if c.listed() {
		var shown v1.Claim
		t.showLooseEnds(&shown, c)
		e.LooseEnds = shown.LooseEnds
	}
	if moved.saleTotals != (saleTotals{}) {
		part := c
		if cmp.Or(moved.part, c.at) != c.at {
			part = t.claimAsOf(moved.part)
		}
		var shown v1.Entry
		t.showEntry(&shown, f, moved, part)
		e.Paid, e.Held, e.Refunded, e.Purpose, e.Source, e.Key = shown.Paid, shown.Held, shown.Refunded, shown.Purpose, shown.Source, shown.Key
		e.Currency, e.Accounts, e.MadeAtMs = shown.Currency, shown.Accounts, shown.MadeAtMs
		if shown.Token != e.Token {
			e.Part = shown.Token
		}
		if shown.Sale != e.Token {
			e.Sale = shown.Sale
		}
	}
	return wire.AppendFeedEvent(batch, &e)
}

// ReplayFeed adds to a batch the events of about so many bytes of the history: every entry, and each claim's latest move.
// It returns where to go on, which is End after the last.
func (t *Task) ReplayFeed(batch []byte, from uint64, size int) (_ []byte, next uint64) {
	if t.Shrunk() {
		return t.presenter().appendErasure(batch), 0
	}
	next = t.eachFact(from, size, func(f *fact) { batch = t.presenter().appendReplayed(batch, f) })
	return batch, next
}

func (t presenter) appendReplayed(batch []byte, f *fact) []byte {
	if how := t.preventionOf(f); how != 0 {
		return t.appendPrevented(batch, f, how)
	}
	if f.kind != factMoved || f.status.state == claimed {
		return batch
	}
	switch c, moved := t.claimAt(f.claim), t.entryOf(f); {
	case c.last == f.at:
		return t.appendMove(batch, c, f, moved)
	case moved.saleTotals != saleTotals{}:
		return t.appendMove(batch, t.claimAsOf(f.at), f, moved)
	}
	return batch
}
