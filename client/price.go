package client

import (
	"bytes"
	"context"
	"math"

	v1 "intentledger/api/intentledger/v1"
)

// Basis is what an effect is priced from.
type Basis struct {
	Needs []*Claim // The effects that Effect.Needs names, oldest first.
	// Refunded is what the customer was given back earlier. Take it off a new charge for the whole, or it is paid again.
	// It is 0 for an effect with a Purpose, unless that is Net: the ledger then takes it off.
	Refunded int64
}

// Total adds up the amounts of the needs. It is ErrInvalid if one amount
// is unknown, or if they are in different currencies. With none named, each budget is taken to have its own.
func (b Basis) Total() (total int64, err error) {
	for _, c := range b.Needs {
		switch currency := c.Part.GetCurrency(); {
		case c.AmountUnknown:
			return 0, invalidf("the amount of %s is unknown", describeClaim(c))
		case currency != b.Needs[0].Part.GetCurrency():
			return 0, invalidf("amounts in %q and in %q cannot be added", b.Needs[0].Part.GetCurrency(), currency)
		case currency == "" && c.Budget != b.Needs[0].Budget:
			return 0, invalidf("amounts of the budgets %q and %q cannot be added", b.Needs[0].Budget, c.Budget)
		case c.Amount > math.MaxInt64-total:
			return 0, invalidf("the total is too large")
		}
		total += c.Amount
	}
	return total, nil
}

// TotalOfNeeds is an Effect.Price for a call that pays for just what it needs. It leaves Effect.Request as it is.
func TotalOfNeeds(b Basis) (request []byte, amount int64, err error) {
	total, err := b.Total()
	return nil, total - min(b.Refunded, total), err
}

// price has Effect.Price fill in the request and the amount, and notes which needs it saw.
func (a *Attempt) price(f *flight, e *Effect) error {
	if e.Price == nil {
		return nil
	}
	res, err := a.patiently(f.ctx, func(ctx context.Context, waitMs uint32) (*v1.Result, error) {
		req := a.claimRequest(f, "price", e)
		req.Dry, req.WaitMs = &v1.DryRun{NeedsOnly: true}, waitMs
		return a.do(ctx, &v1.Op{Request: &v1.Op_Claim{Claim: req}})
	})
	if err != nil {
		return err
	}
	needs := res.GetClaim().GetNeeds()
	e.pricedOn = nil
	for _, need := range needs {
		e.pricedOn = append(e.pricedOn, &v1.Priced{Token: need.Token, Amount: need.Amount})
	}
	basis := Basis{Needs: needs}
	if e.Purpose == 0 || e.Net {
		basis.Refunded = res.GetClaim().Refunded
	}
	request, amount, err := e.Price(basis)
	if len(request) > 0 && len(e.Request) > 0 && !e.requestIsPriced && !bytes.Equal(request, e.Request) {
		return invalidf("the Effect has a Request, and its Price gives another: leave out the one that is not sent")
	}
	if e.Amount = amount; len(request) > 0 {
		e.Request, e.requestIsPriced = request, true
	}
	if err == nil && !e.saysWhatItDoes() {
		return errNoRequest
	}
	return err
}
