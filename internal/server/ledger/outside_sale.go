package ledger

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// A support agent refunds an order that was paid in the web shop. Its refund brings that sale along, and the ledger imports it first.

// importOutsideSales returns a result only if the request must wait for its imports.
func (x *call) importOutsideSales(op *v1.Op) (result *v1.Result, waits bool) {
	for r := range op.Claims() {
		if r.OutsideSale == nil || op.GetBegin() != nil || op.GetPauseTurn() != nil || !x.findStep(op.Attempt().GetStep()).runs(op.Attempt().GetEpoch()) {
			continue
		}
		// A sale that has gone must not come back to be refunded once more.
		if wanted := slotOf(r.Intent); len(x.firstHolders(&wanted, 1)) > 0 || x.lastGone(&wanted) != nil || x.saleElsewhere(r) != nil {
			continue
		}
		x.bringsSale = true
		result = x.importEffect(&v1.ImportRequest{
			Task: x.key.Name, Step: limits.DefaultImportStep, Intent: r.Intent, Provider: r.Provider, RequestUnknown: true,
			Receipt: r.OutsideSale.Receipt, Amount: r.OutsideSale.Amount, MadeAtMs: r.OutsideSale.MadeAtMs,
			Terms: &v1.Terms{Purpose: purposeCharge, Currency: r.Terms.Currency}, Note: "brought by a refund of the step " + op.Attempt().Step,
		})
		if x.bringsSale = false; x.asks != nil || result.GetError() != nil {
			return result, true
		}
	}
	return nil, false
}

// isOtherSale reports whether the sale in a refund's slot is not the one that the refund has brought.
func (t rulebook) isOtherSale(sale *claim, brought *v1.OutsideSale) bool {
	if brought == nil {
		return false
	}
	first := t.firstPart(sale)
	return !sameID(t.payload(first.receipt), brought.Receipt) || first.imported() && first.amount != brought.Amount
}

// sameID compares whole receipts if either has no id.
func sameID(a, b []byte) bool {
	if idOfA, idOfB := idIn(a), idIn(b); len(idOfA) > 0 && len(idOfB) > 0 {
		return bytes.Equal(idOfA, idOfB)
	}
	return bytes.Equal(a, b)
}

// saleElsewhere finds the sale that a refund has brought in another slot of the task, where it may have been refunded already.
// It may miss one until all sightings have been read, which an import waits for.
func (t rulebook) saleElsewhere(r *v1.ClaimRequest) *claim {
	if r.OutsideSale == nil {
		return nil
	}
	t.readSightings()
	wanted := slotOf(r.Intent)
	for _, at := range t.sightings.payments[paymentHash(r.OutsideSale.Receipt)] {
		if c := t.claimAt(at); c.commitSeq != 0 && c.provider == r.Provider && !c.overlaps(&wanted) {
			return c
		}
	}
	return nil
}

// paymentHash is the same for two receipts of which sameID is true.
func paymentHash(receipt []byte) uint64 {
	if id := idIn(receipt); len(id) > 0 {
		return xxhash.Sum64(id)
	}
	return xxhash.Sum64(receipt)
}

const otherSaleInSlot = "the slot's sale has another id or amount than outside_sale; give each sale its own subject, or leave outside_sale out to refund this one"
