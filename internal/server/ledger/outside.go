package ledger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// A report with terms tells of a follow-up that was made outside the ledger, such as a refund in the provider's dashboard.
// It becomes the one claim of a step of its own, which begins and finishes in this write.

// reportedStep and the part's token name that step.
const reportedStep = "reported-"

// partMadeOutside returns the part that a report with terms is about, and records it if it is new. Otherwise it returns the answer.
func (x *call) partMadeOutside(named *claim, r *v1.ReportRequest) (*claim, *v1.Result) {
	if at := x.graph.amendedBy(named.at); at != 0 && named.commitSeq == 0 {
		named = x.claimAt(at)
	}
	sale := x.heir(named)
	if known, clash := x.partReported(sale, r); clash != "" {
		return nil, x.refuse(v1.Reason_REASON_CONFLICT, []*claim{known}, "%v, %s", known, clash)
	} else if known != nil {
		return known, nil
	}
	if dropped := x.droppedPartWithID(sale, r.Terms.Key); dropped != nil {
		return nil, x.reported(dropped)
	}
	inTheWay := sale
	if next := x.openSuccessor(sale); next != nil {
		inTheWay = next
	}
	terms := r.Terms.CloneVT()
	terms.Key, terms.Net = keyToStore(terms), true // The amount is what has moved.
	why := new(x.balanceOf(sale)).whyNot(terms, r.GetAmount())
	switch {
	case inTheWay.state.pending() || sale.flags.has(flagPending): // That may be the very call.
		return nil, x.refuse(v1.Reason_REASON_UNRESOLVED, []*claim{inTheWay}, "%v, and is not final; report this again once it is", inTheWay)
	case sale.state == compensated || sale.state == duplicate:
		x.doubtCancellation(sale, r)
		return nil, x.reported(sale)
	case sale.state != committed:
		why = "it does not stand"
	case terms.Purpose == purposeRelease && r.Outcome == v1.Report_REPORT_CONFIRMED && x.onlyHeld(sale): // No step asked to do without it.
		x.endWhole(sale, func(c *claim, to state) fact { return x.move(c, to, causeReport) })
		x.unwind()
		return nil, x.reported(sale)
	case x.graph.amendments(sale.at) >= MaxAmendments:
		why = "it has as many parts as are allowed"
	case r.Amount == nil && terms.Purpose != purposeRelease:
		why = "the report gives no amount"
	}
	if why != "" {
		return nil, x.refuse(v1.Reason_REASON_CONFLICT, []*claim{sale}, "%v, and the %s cannot be recorded: %s", sale, nameOf(terms.Purpose), why)
	}
	if x.env.Held && terms.StepKey == nil {
		return nil, x.refuse(v1.Reason_REASON_UNRESOLVED, []*claim{sale}, "the ledger is held, and may have forgotten a step that made this %s and would make it again; "+
			"state that step's key (import's --step-key, or reconcile's column key), \"none\" if it gave none, or the id if the call was by hand. Or report it again after the hold", nameOf(terms.Purpose))
	}
	return x.recordOutside(sale, terms, r), nil
}

func keyToStore(reported *v1.Terms) string { return *cmp.Or(reported.StepKey, &reported.Key) }

// doubtCancellation lists a sale that has gone, or should have, if a report tells of a move that was not its cancellation. The sale
// that took its place was priced without that.
func (x *call) doubtCancellation(sale *claim, r *v1.ReportRequest) {
	isItsOwn := r.Terms.Purpose == purposeRelease || r.Terms.Purpose == purposeRefund && r.GetAmount() == sale.totals().paid-x.feeOf(sale)
	if !isItsOwn || sale.state == duplicate || r.Outcome == v1.Report_REPORT_ENDED {
		x.setFlags(sale, sale.flags&^flagWrittenOff|flagUnproven|flagRefundUnclear)
		x.doubtLaterPrices(sale)
	}
}

// partReported returns the part that a report is about, or nil. clash is set if the report's id and its step's key name different calls.
func (t rulebook) partReported(sale *claim, r *v1.ReportRequest) (part *claim, clash string) {
	byID, key := t.partWithID(sale, r), keyToStore(r.Terms)
	switch byKey := t.partWithKey(sale, &v1.Terms{Purpose: r.Terms.Purpose, Key: key}); {
	case key == r.Terms.Key:
	case byID != nil && byID.purpose() != unstated && byID.stated.key != key:
		return byID, "and has this id under another key, so the step's retry would make the call again"
	case byID != nil || byKey == nil || byKey.failed():
	case len(idIn(t.payload(byKey.receipt))) > 0 && string(idIn(t.payload(byKey.receipt))) != r.Terms.Key && !bytes.Equal(t.payload(byKey.receipt), r.Receipt):
		return byKey, "and has this key with another id"
	default:
		return byKey, ""
	}
	return byID, ""
}

// partWithID finds a part by a report's key, or by its receipt, which a call through the ledger may have had.
func (t rulebook) partWithID(sale *claim, r *v1.ReportRequest) *claim {
	for _, part := range slices.Backward(t.partsOf(sale)[1:]) {
		if part.purpose() == r.Terms.Purpose && part.stated.key == r.Terms.Key {
			return part
		}
		receipt := t.payload(part.receipt)
		if len(receipt) > 0 && part.purpose() != purposeAdd && (string(idIn(receipt)) == r.Terms.Key || bytes.Equal(receipt, r.Receipt) && part.purpose() == unstated) {
			return part
		}
	}
	return nil
}

// droppedPartWithID finds a follow-up that was made, but ended before any step had adopted it. Such a claim never joined its sale.
func (t rulebook) droppedPartWithID(sale *claim, id string) *claim {
	if t.graph == nil {
		return nil
	}
	for _, base := range t.partsOf(sale) {
		for _, at := range t.graph.amenders[base.at] {
			c := t.claimAt(at)
			if c.commitSeq == 0 && c.state == compensated && c.purpose() != purposeAdd && id != "" && string(idIn(t.payload(c.receipt))) == id {
				return c
			}
		}
	}
	return nil
}

func (x *call) recordOutside(sale *claim, asked *v1.Terms, r *v1.ReportRequest) *claim {
	call, first := new(x.balanceOf(sale)).followUp(asked, r.GetAmount())
	k := x.routed(x.hashClaim(&v1.Attempt{Step: sale.tokenText()}, nameOf(asked.Purpose)+"/"+asked.Key))
	text := k.text()
	s := x.newStep(reportedStep + string(text[:]))
	x.record(&fact{kind: factBegan, name: s.name, epoch: x.nextEpoch(s)}, s, nil)
	granted := terms{token: k, fence: x.nextFence(), slot: sale.heldSlot(), provider: sale.provider, budget: sale.budget, spelled: true, stated: call}
	granted.stated = withStakes(call, x.stakesOfReported(sale), 0)
	x.record(&fact{kind: factGranted, attempt: s.began, status: first, terms: granted}, s, nil)
	c := s.claims[0].resident
	x.relate(c.at, relAmends, sale.at)
	inherited := x.recordNeeds(c, nil, nil)
	x.makeWayFor(c, c.amount)
	f := x.moveBy(s, c, committed, causeReport)
	inherited.giveTo(&f.status)
	f.status.flags |= flagStandsAlone
	receipt := r.Receipt
	if len(receipt) == 0 && asked.Key != r.Terms.Key { // Its webhook must find it.
		receipt, _ = json.Marshal(r.Terms.Key) // Text always can be.
	}
	x.learn(&f, c, receipt, nil)
	x.record(&f, nil, c)
	x.followMoves()
	x.end(s, causeFinished, nil)
	return x.claimAt(c.at)
}
