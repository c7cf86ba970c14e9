package ledger

import (
	"cmp"
	"fmt"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
)

// A balance is all of a sale that decides the money of its next follow-up.
type balance struct {
	saleTotals
	currency         string
	amountUnknown    bool
	isHold, captured bool
	refundsLeft      int64 // Those of earlier sales that a hold's captures have yet to take off.
}

func (t rulebook) balanceOf(sale *claim) balance {
	parts := t.partsOf(sale)
	first := parts[0]
	b := balance{currency: sale.currency(), amountUnknown: sale.flags.has(flagAmountUnknown), isHold: first.purpose() == purposeHold}
	b.saleTotals = sumOfParts(parts)
	if !b.isHold {
		return b
	}
	b.refundsLeft = t.refundedOf(first)
	for _, part := range parts {
		if part.purpose() != purposeCapture {
			continue
		}
		if b.refundsLeft = plus(b.refundsLeft, t.refundsAddedBy(part)); !part.failed() {
			var granted fact
			t.readKind(part.at, factGranted, &granted)
			b.noteCapture(part.stated, granted.status.details().own)
		}
	}
	return b
}

func (b *balance) noteCapture(call *stated, granted int64) {
	b.captured, b.refundsLeft = true, plus(b.refundsLeft, granted-call.asked)
	if call.net {
		b.refundsLeft = 0
	}
}

// whyNot is empty if a sale that stands can have a follow-up of an amount.
func (b *balance) whyNot(terms *v1.Terms, amount int64) string {
	switch purpose := terms.Purpose; {
	case !requests.SameCurrency(b.currency, terms.Currency):
		return fmt.Sprintf("the sale is in %s, and not in %s", b.currency, terms.Currency)
	case b.amountUnknown:
		return "the sale's amount is unknown, until a person settles it as EXISTS with one"
	case (purpose == purposeCapture || purpose == purposeRelease) && !b.isHold:
		return "the sale is no hold, so there is nothing to " + requests.PurposeName(purpose)
	case purpose == purposeCapture && b.netCapture(terms, amount) > b.held:
		return fmt.Sprintf("%d is more than is held, which is %d", amount, b.held)
	case purpose == purposeAdd && b.isHold && !b.captured:
		return "nothing of the hold has been captured; to hold another amount, replace it"
	case purpose == purposeRefund && amount > b.paid, purpose == purposeAdd && amount < min(-b.paid, 0):
		return fmt.Sprintf("%d is more than has been paid, which is %d", uint64(max(amount, -amount)), b.paid)
	}
	return ""
}

// awaitsCapture reports whether a follow-up could be made only once all that is held has been captured.
func (b *balance) awaitsCapture(terms *v1.Terms, amount int64) bool {
	after := *b
	after.saleTotals, after.captured = saleTotals{paid: signedPlus(b.paid, b.held)}, true
	return b.whyNot(terms, amount) != "" && b.held > 0 && after.whyNot(terms, amount) == ""
}

// takesOffRefunds reports whether a follow-up is a capture that the refunds of earlier sales are still to come off.
func (b *balance) takesOffRefunds(sale *claim, terms *v1.Terms) bool {
	return terms.Purpose == purposeCapture && !terms.Net && (b.refundsLeft > 0 || !b.captured && sale.flags.has(flagNeedsNet))
}

// netCapture takes the refunds of earlier sales off a hold's captures, until all are taken. With 80 refunded, captures of 50 and 400 become 0 and 370.
func (b *balance) netCapture(terms *v1.Terms, amount int64) int64 {
	if terms.Net {
		return amount
	}
	return plus(amount, -b.refundsLeft)
}

// followUp returns the terms and the first status of the sale's next part.
func (b *balance) followUp(terms *v1.Terms, amount int64) (*stated, status) {
	call := &stated{purpose: terms.Purpose, releasesRest: terms.ReleasesRest, net: terms.Net, asked: amount, key: terms.Key}
	call.currency = cmp.Or(b.currency, terms.Currency)
	switch terms.Purpose {
	case purposeCapture:
		amount = b.netCapture(terms, amount)
	case purposeRelease:
		amount = b.held
	}
	return call, statusOf(call, b.saleTotals, amount)
}
