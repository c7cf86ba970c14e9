package ledger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"unicode/utf8"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// ListCalls adds to a page the provider's calls that were granted in about so many bytes of the history. It returns
// where to go on, which is End after the last. An offset at which no fact begins counts as 0.
func (t *Task) ListCalls(page *v1.ListCallsResponse, r *v1.ListCallsRequest, from uint64, size int) (next uint64) {
	t.enter()
	defer t.leave()
	at := offset(from)
	if at != 0 && (at >= t.history.End() || !slices.Contains(t.factsAround(at), at)) {
		at = 0
	}
	for end := min(at+offset(size), t.history.End()); at < end; {
		var f fact
		if at = t.read(at, &f); f.kind == factGranted && f.terms.provider == r.Provider {
			if c := t.claimAt(f.at); !c.restoresSlot() {
				page.Calls = append(page.Calls, t.rulebook().showCall(c, r.IdField))
			}
		}
	}
	return uint64(at)
}

// showCall shares no memory with the history.
func (t rulebook) showCall(c *claim, idField string) *v1.ProviderCall {
	shown := &v1.ProviderCall{
		Task: t.key.Name, Token: c.tokenText(), ClaimedAtMs: t.bornMs + c.claimedMs, State: v1.ClaimState(c.state),
		Pending: c.flags.has(flagPending), Ended: c.flags.has(flagEnded), Purpose: c.purpose(), Currency: strings.Clone(c.currency()),
	}
	shown.ClaimedAtMs = cmp.Or(c.details().madeAtMs, shown.ClaimedAtMs)
	held := c.heldSlot()
	shown.Intent = &v1.Intent{Kind: strings.Clone(held.kind), Subject: strings.Clone(held.subject)}
	if c.spanned {
		shown.Intent.Span = &v1.Span{From: c.from, To: c.to}
	}
	if c.stepName != limits.DefaultImportStep && c.stepName != reportedStep+c.tokenText() {
		shown.Step = strings.Clone(c.stepName)
	}
	shown.Id, shown.ReceiptForm = providersID(t.payload(c.receipt), idField)
	if c.stated != nil {
		shown.Key, shown.ReleasesRest = strings.Clone(c.stated.key), c.stated.releasesRest
	}
	if shown.Id == "" && c.madeOutside() {
		shown.Id = shown.Key // A webhook need not give a receipt.
	}
	switch {
	case c.flags.has(flagAmountUnknown):
	case c.purpose() == purposeRefund:
		shown.Amount = new(-c.details().own)
	case c.purpose() != unstated:
		shown.Amount = new(c.details().own)
	case t.graph.amendedBy(c.at) != 0:
		shown.Amount, shown.Total = new(c.amount-t.baseOf(c).amount), new(c.amount)
	default:
		shown.Amount = new(c.amount)
	}
	first, last := t.firstPart(c), t.heir(c)
	if first.at != c.at {
		shown.Sale = first.tokenText()
	}
	if first.at != c.at && c.commitSeq == 0 {
		last = t.heir(first)
	}
	if last.at != c.at {
		shown.LastPart = last.tokenText()
	}
	shown.SalePaid, shown.FailedCancels = last.totals().paid, last.details().failedCancels
	if last.state == compensated {
		shown.Returned, shown.CancelledAtMs = new(shown.SalePaid), t.cancelledAtMs(&last.status)
		if !last.flags.has(flagFeeAwaited) {
			*shown.Returned -= t.feeOf(last)
		}
	}
	return shown
}

// cancelledAtMs is for a COMPENSATED claim.
func (t rulebook) cancelledAtMs(s *status) int64 {
	return cmp.Or(s.details().undoneAtMs, t.bornMs+s.movedMs)
}

// dateCancellation leaves no date on a claim that is not COMPENSATED.
func (x *call) dateCancellation(next *status, unixMs int64) {
	if next.state != compensated {
		unixMs = 0
	}
	if unixMs != next.details().undoneAtMs {
		next.editDetails(func(d *details) { d.undoneAtMs = unixMs })
	}
}

// providersID returns the id in a receipt, or nothing if it has none that a statement could show.
func providersID(receipt []byte, field string) (string, v1.ReceiptForm) {
	value, form := bytes.TrimSpace(receipt), v1.ReceiptForm_RECEIPT_FORM_BARE
	if bytes.HasPrefix(value, []byte("{")) {
		var members map[string]json.RawMessage
		_ = json.Unmarshal(value, &members) // A malformed object has none.
		value, form = members[field], v1.ReceiptForm_RECEIPT_FORM_OBJECT
	}
	id := string(value)
	if strings.HasPrefix(id, `"`) && json.Unmarshal(value, &id) == nil {
		form = max(form, v1.ReceiptForm_RECEIPT_FORM_STRING)
	} else if id == "null" || strings.ContainsAny(id, `{["`) {
		id = ""
	}
	if id == "" || len(id) > limits.MaxNameBytes || !utf8.ValidString(id) {
		return "", v1.ReceiptForm_RECEIPT_FORM_UNSPECIFIED
	}
	return id, form
}
