package reconcile

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	v1 "intentledger/api/intentledger/v1"
)

// A cancellation's fee is what its sale had paid, less what it gave back. So it comes after the sale's other fixes: a
// charge of 300 has a refund of 80 confirmed, and then a cancellation that gives back 220 has no fee.

// A saleNow is a sale as the fixes so far have left it.
type saleNow struct {
	lastPart  string // Empty until the ledger has the sale.
	kind      string
	paid      int64
	unjoined  map[string]v1.ClaimState // By token: its follow-ups that are in doubt or FOUND.
	pending   map[string]int64         // By token: the amounts of its follow-ups that count as paid, and may yet fail.
	isFound   bool                     // Its first part is.
	mayChange bool                     // Its first part is not final, so it may yet fail or have another amount.
	fixesLeft int
}

// A saleName is a sale's first token, or its line if the ledger lacked it.
type saleName struct {
	token string
	line  *Line
}

func (f *Finding) changesSale() bool { return f.Fix != Cancel }

// saleNameOf returns that of a finding's call, or else of its line.
func (c *Comparison) saleNameOf(f *Finding) saleName {
	if f.Call == nil || f.Fix == Import {
		return saleName{line: cmp.Or(c.saleLine(f), f.Line)}
	}
	return saleName{token: (&call{ProviderCall: f.Call}).sale()}
}

func (x fixer) sale(f *Finding) *saleNow {
	first := x.saleNameOf(f)
	if first.line != nil {
		x.sales[first] = cmp.Or(x.sales[first], &saleNow{pending: map[string]int64{}})
	}
	if x.sales[first] == nil {
		s := &saleNow{lastPart: cmp.Or(f.Call.LastPart, f.Call.Token), kind: f.Call.Intent.GetKind(), paid: f.Call.SalePaid, unjoined: map[string]v1.ClaimState{}}
		s.isFound, s.pending = f.Call.State == found && f.Call.Sale == "", map[string]int64{}
		s.mayChange = f.Call.Sale == "" && (f.Call.Pending || (&call{ProviderCall: f.Call}).isOpen())
		for _, part := range x.followUps[first.token] {
			if part.isOpen() || part.State == found {
				s.unjoined[part.Token] = part.State
			}
			if part.Pending {
				s.pending[part.Token] = part.GetAmount()
			}
		}
		x.sales[first] = s
	}
	return x.sales[first]
}

// follow takes the ledger's answer to a fix.
func (s *saleNow) follow(f *Finding, part *v1.Claim) {
	if !f.isPending() {
		s.fixesLeft--
	}
	if !part.Pending {
		delete(s.pending, part.Token)
	} else if f.Fix == Record && f.Line.Amount != nil {
		s.pending[part.Token] = *f.Line.Amount
	} else if f.Fix == Confirm {
		s.pending[part.Token] = f.Call.GetAmount()
	}
	if f.Fix == Import || f.Fix == Confirm && f.Call.Sale == "" {
		s.mayChange = f.isPending()
	} else if f.Fix == Record && f.Line.givesBack() { // A provider refunds only what it has taken.
		s.mayChange = false
	}
	_, wasUnjoined := s.unjoined[part.Token]
	delete(s.unjoined, part.Token)
	switch {
	case f.Fix == Import, f.Fix == Record:
		s.endsWith(part)
	case f.Fix == Bar, f.Call.State == void, f.Fix == End && wasUnjoined: // It is no part of the sale.
	case f.Fix == End:
		s.paid -= f.Call.GetAmount()
	case wasUnjoined && part.State == found:
		s.unjoined[part.Token] = found
	default:
		s.endsWith(part)
	}
}

func (s *saleNow) endsWith(part *v1.Claim) {
	s.kind = part.Intent.GetKind()
	s.lastPart, s.paid, s.isFound = part.Token, part.Amount-part.Part.GetHeld(), part.State == found
}

// doubtsFee reports whether a cancellation may seem to have a fee, or to give back too much, only because it has left out a pending part.
func (s *saleNow) doubtsFee(fee int64) bool {
	if s.mayChange {
		return fee != 0
	}
	most := fee
	for _, amount := range s.pending {
		if 0 < amount && amount <= fee {
			return true
		}
		most -= min(amount, 0)
	}
	return fee < 0 && most >= 0
}

// adoptFound commits the part of a sale that a finding's line has followed up or cancelled, if that is only FOUND.
func (x fixer) adoptFound(ctx context.Context, f *Finding) error {
	s := x.sale(f)
	if s.lastPart == "" {
		return unfit{errors.New("the ledger does not have its sale")}
	}
	if s.isFound && f.Fix == Record {
		s.unjoined[s.lastPart] = found
	}
	for token, state := range s.unjoined {
		if state != found {
			return unfit{fmt.Errorf("the call %s of its sale is not final; report this again once it is", token)}
		}
		adopted, err := x.settle(ctx, f, &v1.Finding{Token: token, Outcome: v1.Outcome_OUTCOME_KEPT})
		if err != nil {
			return err
		}
		s.endsWith(adopted)
		delete(s.unjoined, token)
	}
	return nil
}

// cancelledAtMs is 0 for now. A sale's own line has the time of the sale.
func (c *Comparison) cancelledAtMs(l *Line) int64 {
	at := c.madeAt(l)
	if at.IsZero() || l.purpose != purposeCancel {
		at = c.pastEnd()
	}
	return max(at.UnixMilli(), 0)
}

// dispute is for a cancellation that is pending. No step is handed its sale meanwhile.
func (x fixer) dispute(ctx context.Context, f *Finding, token string) error {
	if token == "" {
		return unfit{errors.New("the ledger does not have its sale")}
	}
	now, err := x.settle(ctx, f, &v1.Finding{Token: token, Outcome: v1.Outcome_OUTCOME_UNKNOWN, FromStatement: true})
	if err == nil && !now.Disputed && now.State != v1.ClaimState_CLAIM_STATE_COMPENSATED {
		return unfit{fmt.Errorf("the claim is %s; apply this line again once it is final", stateOf(now))}
	}
	return err
}

func (x fixer) cancel(ctx context.Context, f *Finding) error {
	s := x.sale(f)
	if f.isPending() {
		return x.dispute(ctx, f, s.lastPart)
	}
	if s.fixesLeft > 0 {
		return unfit{errors.New("another line of its sale must be put right first")}
	}
	if err := x.adoptFound(ctx, f); err != nil {
		return err
	}
	finding := &v1.Finding{Token: s.lastPart, Outcome: v1.Outcome_OUTCOME_CANCELLED, CoversAmendments: new(true), MadeAtMs: x.cancelledAtMs(f.Line), FromStatement: true}
	if l := f.Line; l.purpose == purposeCancel && l.status != failed && l.Amount != nil && !x.awaitsFollowUp(f) {
		switch fee := s.paid + *l.Amount; {
		case s.doubtsFee(fee):
			finding.CoversAmendments = new(false) // The ledger then lists it as unproven.
		case fee < 0:
			return unfit{fmt.Errorf("it gives back %d, and the ledger has %d as paid", -*l.Amount, s.paid)}
		default:
			finding.Amount = &fee
		}
	}
	now, err := x.settle(ctx, f, finding)
	if err == nil && now.State != v1.ClaimState_CLAIM_STATE_COMPENSATED {
		return unfit{fmt.Errorf("the claim is still %s; if its provider has cancelled it unasked, report that it ended", stateOf(now))}
	}
	if err == nil && f.Line.status == failed { // The sale is then listed, as it was before the restore.
		failure := &v1.ReportRequest{Task: x.taskOf(f), Token: s.lastPart, Outcome: v1.Report_REPORT_UNDO_FAILED, Receipt: x.receipt(f.Line)}
		_, err = ask(ctx, x.options, x.options.Client.Ledger.Report, failure)
	}
	if err == nil && !finding.GetCoversAmendments() {
		f.Why += "; a part of it is pending, so it is listed with no fee"
	}
	return err
}
