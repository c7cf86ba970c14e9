package client

import (
	"context"

	v1 "intentledger/api/intentledger/v1"
)

// Purpose says what a call does with money. Book, Charge and Hold open a sale, and the others follow one up.
type Purpose = v1.Purpose

// The purposes.
const (
	Book    = v1.Purpose_PURPOSE_BOOK    // Something is bought, such as a room.
	Charge  = v1.Purpose_PURPOSE_CHARGE  // A payment is taken.
	Hold    = v1.Purpose_PURPOSE_HOLD    // An amount is set aside, and is not yet paid.
	Capture = v1.Purpose_PURPOSE_CAPTURE // Some of a hold is paid.
	Release = v1.Purpose_PURPOSE_RELEASE // The rest of a hold is given up. It takes no amount.
	Add     = v1.Purpose_PURPOSE_ADD     // The price changes, by an amount that may be below 0. It needs a Key.
	Refund  = v1.Purpose_PURPOSE_REFUND  // Money is given back, and no later charge takes it again. It needs a Key.
)

// Entry is one move of money. Its Paid, Held and Refunded are signed changes: a refund of 80 is Paid -80.
type Entry = v1.Entry

func isFollowUp(p Purpose) bool { return p == Capture || p == Release || p == Add || p == Refund }

// isWholeRelease reports whether a claim is a release that left nothing of its hold. It has succeeded, and its slot is free.
func isWholeRelease(c *Claim) bool {
	return c.GetPart().GetPurpose() == Release && c.State == compensated && !c.Ended
}

// terms is nil if the effect states nothing about money.
func (e *Effect) terms() *v1.Terms {
	terms := v1.Terms{Purpose: e.Purpose, Currency: e.Currency, Key: e.Key, Of: e.Of, ReleasesRest: e.ReleasesRest, Net: e.Net}
	if terms.SizeVT() == 0 {
		return nil
	}
	return terms.CloneVT()
}

// OwnAmount returns the amount that a report or a finding of a claim speaks of. If the claim has a stated
// purpose that is its call's own, without a sign. Otherwise it is the effect's total.
func OwnAmount(c *Claim) int64 {
	if c.GetPart().GetStated() {
		return max(c.Part.Amount, -c.Part.Amount)
	}
	return c.GetAmount()
}

// SaleReceipt returns the receipt of the sale that a follow-up or an amendment acts on, and otherwise nil.
func (g *Grant) SaleReceipt() []byte {
	if len(g.Amended) == 0 {
		return nil
	}
	return g.Amended[0].Receipt
}

// Outside is a follow-up that was made without the ledger, such as a refund from the provider's dashboard.
type Outside struct {
	Of      string // The token of any call of the sale.
	Purpose Purpose
	Key     string // The provider's id for it.
	Amount  int64
	Receipt []byte
	Failed  bool   // It has failed. If it may not be on record yet, give its Amount too.
	Task    string // As in a Report.
}

// Record puts a follow-up that was made outside on record, once for its Key, and returns its claim. It is
// ErrUnresolved while another call of the sale is under way: have the provider deliver its webhook again.
// For a call that the ledger granted, use Report.
func (c *Client) Record(ctx context.Context, o Outside) (*Claim, error) {
	req := &v1.ReportRequest{Token: o.Of, Task: o.Task, Outcome: ReportEnded, Terms: &v1.Terms{Purpose: o.Purpose, Key: o.Key}}
	if !o.Failed {
		req.Outcome, req.Amount, req.Receipt = ReportConfirmed, &o.Amount, o.Receipt
	} else if o.Amount != 0 {
		req.Amount = &o.Amount
	}
	res, err := c.Do(ctx, &v1.Op{Request: &v1.Op_Report{Report: req}})
	return res.GetReport().GetClaim(), err
}

// Entries returns a task's moves of money after the entry with the given Id, in order; pass 0 for all.
func (c *Client) Entries(ctx context.Context, task string, after uint64) ([]*Entry, error) {
	var all []*Entry
	for {
		res, err := c.Do(ctx, &v1.Op{Request: &v1.Op_ListEntries{ListEntries: &v1.ListEntriesRequest{Task: task, Cursor: after}}})
		if err != nil {
			return nil, err
		}
		all = append(all, res.GetListEntries().GetEntries()...)
		if after = res.GetListEntries().GetNextCursor(); after == 0 {
			return all, nil
		}
	}
}
