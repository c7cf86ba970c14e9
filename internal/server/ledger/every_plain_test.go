package ledger_test

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// The exhaustive check's providers of plain effects, and its sale from outside the ledger.

const plainProvider, paidOutside = "mail", 500

var plainSettings = &v1.SetProviderRequest{
	NothingToUndo: true, IfUnknown: v1.IfUnknown_IF_UNKNOWN_ASSUME_DONE, IfLeftOut: v1.IfLeftOut_IF_LEFT_OUT_KEEP, OrderedBy: "ops",
}

func settingsOfWorld(_, provider string) *v1.SetProviderRequest {
	if provider == plainProvider {
		return plainSettings
	}
	return nil
}

// countIfAssumed is for a call that was never sent, or nil. Its loss is allowed only if the record says that it was assumed.
func (w *world) countIfAssumed(step string, m *move, granted *v1.Claim) {
	if m == nil {
		return
	}
	switch c := w.Claim(granted.Token); {
	case c.Assumed && (!m.plain || m.amount != 0 || c.AssumedBy != "ops"):
		w.lie = cmp.Or(w.lie, "a call is assumed that no order covers")
	case c.Assumed:
		w.carryOut(step, m, c)
	}
}

// noteOutsideSale gives the providers' books the sale that a refund has brought, once the ledger has it.
func (w *world) noteOutsideSale(m *move) {
	if !m.outside {
		return
	}
	for _, e := range w.must(&v1.GetStandingRequest{Task: key.Name, Overlapping: m.intent()}).GetGetStanding().Effects {
		if first := cmp.Or(e.Claim.Part.GetSale(), e.Claim.Token); w.made[first] == nil {
			w.made[first] = &providerSale{move: &move{what: "outside", kind: m.kind, subject: m.subject}, token: first, paid: paidOutside, stands: true}
			w.sales = append(w.sales, w.made[first])
		}
	}
}

func (w *world) hasDone(earlier *v1.Need) bool {
	return slices.ContainsFunc(w.sales, func(sale *providerSale) bool {
		return sale.stands && sale.kind == earlier.Intent.Kind && (earlier.Key == "" || slices.Contains(sale.followUps, earlier.Key))
	})
}
