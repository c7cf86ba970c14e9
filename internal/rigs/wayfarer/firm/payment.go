package firm

import (
	"cmp"
	"context"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/rigs/audit"
)

// Each call of a payment states its purpose. Its amount is the ledger's to say, since
// it takes earlier refunds off, so a stub sends its provider the granted amount beside its request.

const (
	refundKey = "goodwill"
	currency  = "usd"
)

// stateMoney says what a call of a whole trip does with money. Other workloads have plain prices, which no charge adds up.
func (f *Firm) stateMoney(o order, e *client.Effect) {
	if f.wholeTrips && !o.follows.Amends {
		e.Purpose, e.Currency = cmp.Or(o.purpose, client.Book), currency
	}
}

// granted is what a stub, or a check that repeats its call, sends beside the request.
type granted struct {
	amount  int64
	earlier []*v1.Amended // the sale's calls so far
}

// apply turns a request that states its purpose into what its provider books.
func (r *received) apply(g granted) {
	added := g.amount
	switch r.Purpose {
	case 0:
		return
	case client.Hold:
		r.money.Held = g.amount
	case client.Capture:
		added, r.money.Held = 0, -g.amount
	case client.Release:
		added, r.money.Held = -g.amount, -g.amount
	case client.Refund:
		added, r.money.Refund = -g.amount, true
	}
	r.amount = added
	if n := len(g.earlier); n > 0 {
		last := g.earlier[n-1]
		r.Follows = audit.Follows{Base: audit.TokenOf(last.Token), Amends: true, Was: last.Amount}
		r.amount += last.Amount
	}
}

// followUp orders a call that acts on the sale whose last part is given.
func (a *attempt) followUp(sale *client.Claim, purpose client.Purpose, amount int64) order {
	o := order{Want: a.closing.Charge, purpose: purpose}
	o.Provider, o.Amount = slices.Index(a.f.names, sale.Provider), amount
	return o
}

// pay takes the trip's payment one call further. It is done once that has been paid for what stands.
func (a *attempt) pay(ctx context.Context, b bill, at *spot) (done bool, err error) {
	old, o := b.charge, order{Want: a.closing.Charge, purpose: client.Charge}
	o.Amount = b.total
	needs := b.needs()
	paid, held := old.GetPart().GetPaid(), old.GetPart().GetHeld()
	var of, key, replaces string
	switch {
	case old == nil && a.closing.Margin > 0:
		o.purpose, o.Amount = client.Hold, b.total+a.closing.Margin
	case old == nil:
	case held >= b.total && paid == 0:
		o, of = a.followUp(old, client.Capture, b.total), old.Token
	case held > 0 && paid > 0:
		o, of = a.followUp(old, client.Release, 0), old.Token
	case held == 0 && paid+old.Refunded == b.total:
		return true, a.keepCharge(ctx, old, needs)
	case held == 0 && a.closing.AmendsCharge && !old.Pending:
		o, of, key = a.followUp(old, client.Add, b.total-paid-old.Refunded), old.Token, "after-"+old.Token
	default:
		replaces = old.Token
	}
	err = a.tryOrder(ctx, o, at, func(e *client.Effect) {
		e.Needs, e.Of, e.Key, e.Replaces = needs, of, key, replaces
		if o.purpose == client.Charge || o.purpose == client.Capture { // The ledger may take a refund off.
			e.Amount, e.Price = 0, b.price
		}
	})
	return o.purpose == client.Charge, err
}

// price is an Effect.Price for a request that was made from the bill.
func (b bill) price(basis client.Basis) (request []byte, amount int64, err error) {
	if amount, err = basis.Total(); err == nil && amount != b.total {
		err = client.ErrStale
	}
	return nil, amount, err
}

// refund gives some of a payment back, unless the trip has none.
func (a *attempt) refund(ctx context.Context) error {
	for at := (spot{want: refundSpot}); ; time.Sleep(billPoll) {
		b, err := a.readBill(ctx)
		if err != nil || b.charge.GetPart().GetPaid() == 0 {
			return err
		}
		o := a.followUp(b.charge, client.Refund, a.closing.Refund)
		err = a.tryOrder(ctx, o, &at, func(e *client.Effect) { e.Of, e.Key = b.charge.Token, refundKey })
		if !overtaken(err) {
			return err
		}
	}
}

// entries reads a task's moves of money for the audit. The list is never nil.
func (f *Firm) entries(ctx context.Context, task uint32) ([]audit.MoneyEntry, error) {
	all, err := f.others.Entries(ctx, f.taskName(task), 0)
	entries := []audit.MoneyEntry{}
	for _, e := range all {
		if provider := slices.Index(f.names, e.Provider); provider >= 0 {
			entries = append(entries, audit.MoneyEntry{Token: audit.TokenOf(e.Token), Provider: provider, Paid: e.Paid, Held: e.Held})
		}
	}
	return entries, err
}
