package ledger

import (
	"bytes"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A provider gives an effect's amount and receipt in its answer to the call, to a check, or in a report,
// and these arrive in any order. A claim remembers which kind it has, so that the weightiest always stands.

// A word is what one message says of an effect that exists. It may lack either part.
type word struct {
	receipt []byte
	amount  *int64
	from    source
	// It is said once, by the caller or a person, and so wins against a word of its own weight.
	winsTies bool
}

// Sources come in the order of their weight for an amount.
type source uint8

const (
	fromNobody source = iota
	fromPendingAnswer
	fromFinalAnswer
	fromReport
	fromCorrection
)

// A receipt is what the tool returns, so there an answer outweighs a report.
var receiptWeights = [...]int{fromPendingAnswer: 1, fromReport: 2, fromFinalAnswer: 3, fromCorrection: 4}

func answerOf(receipt []byte, amount *int64, pending bool) word {
	if pending {
		return word{receipt: receipt, amount: amount, from: fromPendingAnswer}
	}
	return word{receipt: receipt, amount: amount, from: fromFinalAnswer}
}

func (t rulebook) amountSource(c *claim) source {
	switch {
	case c.amountFrom != fromNobody:
		return c.amountFrom
	case c.spelled, c.flags.has(flagAmountUnknown | flagPending):
		return fromNobody
	case c.commitSeq != 0 || c.amount != t.claimAsOf(c.at).amount:
		return fromFinalAnswer // An import, or a claim from before level 2, does not say.
	}
	return fromNobody
}

func (c *claim) receiptSource() source {
	switch {
	case c.receipt == 0:
		return fromNobody
	case c.receiptFrom != fromNobody:
		return c.receiptFrom
	case c.flags.has(flagPending):
		return fromPendingAnswer
	}
	return fromFinalAnswer
}

// newsIn returns a word without the parts that what is on record outweighs.
func (t rulebook) newsIn(c *claim, w word) word {
	bonus := count(w.winsTies)
	if receiptWeights[w.from]+bonus <= receiptWeights[c.receiptSource()] {
		w.receipt = nil
	}
	if w.amount != nil && int(w.from)+bonus <= int(t.amountSource(c)) {
		w.amount = nil
	}
	return w
}

// amountAfter is a claim's amount once it has heard a word.
func (t rulebook) amountAfter(c *claim, w word) int64 {
	if amount := t.newsIn(c, w).amount; amount != nil {
		return t.totalAt(c, *amount)
	}
	return c.amount
}

// hear adds the news in a word to the fact that is recorded next.
func (x *call) hear(f *fact, c *claim, w word) {
	if w = x.newsIn(c, w); w.amount != nil && !f.manual {
		x.listIfUnfit(f, c, *w.amount)
	}
	x.learn(f, c, w.receipt, w.amount)
	if len(w.receipt) > 0 {
		if f.status.receiptFrom = w.from; w.from == fromFinalAnswer {
			f.status.receiptFrom = fromNobody
		}
	}
	if w.amount != nil {
		f.status.amountFrom = max(c.amountFrom, min(w.from, fromReport))
	}
}

// listIfUnfit is for an amount that may come too late to be refused, since its call has been made.
func (x *call) listIfUnfit(f *fact, c *claim, amount int64) {
	if x.pastItsYes(c, amount) != nil || x.turnsIntoCharge(c, amount) {
		f.status.flags |= flagContradicted
	}
}

// learn puts a receipt and an amount in the fact that is recorded next. What is not given stays as it was.
func (x *call) learn(f *fact, c *claim, receipt []byte, amount *int64) {
	if len(receipt) > 0 {
		f.payload, f.status.receipt = receipt, x.history.End()
	}
	if amount != nil {
		x.setAmount(c, &f.status, *amount)
		f.status.flags &^= flagAmountUnknown
	}
}

// hearLate takes a word that moves its claim nowhere, since another has come first. f is a move to the same state.
// A person must look if something was built on the old amount, or if the provider has given two final ones.
func (x *call) hearLate(f fact, c *claim, w word) {
	if c.state == amended && !x.sumsFollow(c) || c.failed() && x.failsAlone(c) {
		w.amount = nil // Its amendment has the total, or it has been taken out of that.
	}
	w = x.newsIn(c, w)
	turnsFinal := c.flags.has(flagPending) && w.from != fromPendingAnswer
	if c.state == void || len(w.receipt) == 0 && w.amount == nil && !turnsFinal {
		return
	}
	if turnsFinal {
		f.status.flags &^= flagPending
	}
	wasFinal := x.amountSource(c) == fromFinalAnswer && c.saidAmount() != x.claimAsOf(c.at).saidAmount()
	x.hear(&f, c, w)
	repriced := f.status.sums() != c.sums()
	if repriced && c.state.holds() && (wasFinal || len(x.graph.at(c.at).dependents) > 0 || x.successorOf(c) != nil) {
		f.status.flags |= flagContradicted
	}
	sameReceipt := len(w.receipt) == 0 || bytes.Equal(w.receipt, x.payload(c.receipt))
	if sameReceipt && !repriced && !turnsFinal && !c.flags.has(flagAmountUnknown) {
		f.cause = causeNoted // Only the weight is new.
	}
	x.recordWord(&f, c)
}

// recordWord records a fact that has heard a word. If that gives an amendment another amount than its base had,
// the base has been changed after all, as if the Commit had said so.
func (x *call) recordWord(f *fact, c *claim) {
	repriced := f.status.amount != c.amount
	x.record(f, nil, c)
	if !repriced || !x.committedAmendment(c) || !c.state.holds() || x.keepsPlan(c) {
		return
	}
	base := x.baseOf(c)
	if base.state != amended || base.flags.has(flagChanged) || base.amount == c.amount {
		return
	}
	x.setFlags(base, base.flags|flagChanged)
	if x.closure == nil {
		x.note(x.attemptOf(c.at), base.at, &wire.Note{Change: wire.Change_CHANGE_BY_STEP})
	}
}

// setFee puts what a provider kept in the fact that ends an effect. If that is nothing, word of a fee may still come.
func (x *call) setFee(f *fact, c *claim, fee int64) {
	f.fee = fee
	switch {
	case fee != 0:
		f.status.flags &^= flagFeeAwaited
	case !c.flags.has(flagUndoFailed) || c.state == cancelling && c.details().failedCancels > 0:
		f.status.flags |= flagFeeAwaited
	}
}

// hearLateFee takes the fee of a CANCELLED that a report, or another finding, has overtaken. A cancellation that has failed has none.
func (x *call) hearLateFee(c *claim, finding *v1.Finding) {
	hasFailed := c.flags.has(flagUndoFailed) && c.flags.has(flagKept)
	if hasFailed {
		f := x.move(c, c.state, causeNoted)
		if f.status.flags &^= flagFeeAwaited; c.flags.has(flagFeeAwaited) && c.state == duplicate && c.remembers(failedInPart(c.details().failedCancels)) {
			x.leavePaid(&f, c, plus(c.totals().paid, finding.GetAmount())) // The fee did not go back either.
		}
		if f.status != c.status {
			x.record(&f, nil, c)
		}
	} else if finding.GetAmount() != 0 && c.flags.has(flagFeeAwaited) {
		f := x.findingFact(c, c.state, finding)
		x.setFee(&f, c, finding.GetAmount())
		x.record(&f, nil, c)
	}
}
