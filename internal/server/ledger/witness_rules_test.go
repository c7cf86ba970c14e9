package ledger_test

import (
	"bytes"
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// What the witness knows of the rules between steps. It checks that each of their refusals has a cause.
// That they refuse whenever they must is for test/model to check.

// overruled reports whether a live attempt was rightly refused under rule 1 or 2.
func (w *witness) overruled(a *v1.Attempt, r *v1.Result) bool {
	claims := r.GetError().GetRefusal().GetClaims()
	countsOn := func(c *v1.Claim) bool { return c.Step == a.Step || w.counted[stepAndToken{a.Step, c.Token}] != 0 }
	var isCause func(*v1.Claim) bool
	switch verdict(r) {
	case "UNDONE":
		isCause = func(c *v1.Claim) bool {
			return !in(c, "FOUND", "COMMITTED") && w.canceller[c.Token] != a.Step || w.cancelledByPerson[c.Token]
		}
	case "STALE":
		isCause = func(c *v1.Claim) bool { return countsOn(c) && in(c, "COMPENSATED") && w.dropped[c.Token] }
	case "UNRESOLVED":
		isCause = func(c *v1.Claim) bool { return countsOn(c) && in(c, "CANCELLING") && w.canceller[c.Token] != a.Step }
	}
	overruled := isCause != nil && len(claims) > 0 && !slices.ContainsFunc(claims, func(c *v1.Claim) bool { return !isCause(c) })
	if overruled {
		w.seen["overruled: "+verdict(r)]++
	}
	return overruled
}

// owesImport reports whether an attempt has yet to account for an import that named no step.
func (w *witness) owesImport(c *v1.Claim, a *v1.Attempt) bool {
	return w.unowned[c.Token] && in(c, "COMMITTED") && w.accounted[stepAndToken{a.Step, c.Token}] != a.Epoch
}

// goOnCounting has a step's next epoch count on what its last one was handed.
func (w *witness) goOnCounting(step string, epoch uint64) {
	for _, c := range w.claims {
		if key := (stepAndToken{step, c.Token}); c.Step != step && epoch > 1 && w.counted[key] == epoch-1 {
			w.counted[key] = epoch
		}
	}
}

func (w *witness) finishOn(a *v1.Attempt) {
	for _, c := range w.claims {
		if w.counted[stepAndToken{a.Step, c.Token}] == a.Epoch {
			delete(w.unowned, c.Token)
		}
	}
}

// takeLooseEnds copies what can change with no move, and so unheard. test/model predicts it.
func (w *witness) takeLooseEnds() {
	for i, c := range w.claims {
		now, c := w.Claim(c.Token), c.CloneVT()
		c.LooseEnds, c.WrittenOff = now.LooseEnds, now.WrittenOff
		w.claims[i] = c
	}
}

// heedsPerson predicts whether a finding is a manual EXISTS that is recorded. was is the claim before it.
func (w *witness) heedsPerson(f *v1.Finding, was *v1.Claim) (heeded bool) {
	if was == nil || !isPersonsExists(f) {
		return false
	}
	otherReceipt, otherAmount := len(f.Receipt) > 0 && !bytes.Equal(f.Receipt, was.Receipt), f.Amount != nil && *f.Amount != was.Amount
	if f.Corrects != nil {
		heeded = in(was, "FOUND", "COMMITTED") && bytes.Equal(was.Receipt, f.Corrects) && (otherReceipt || otherAmount)
	} else {
		heeded = in(was, "IN_DOUBT", "VOID") || in(was, "COMMITTED") && slices.Contains(was.LooseEnds, v1.LooseEnd_LOOSE_END_CANCEL_REFUSED)
	}
	said := fmt.Sprintf("%s %q %q %t %d", f.Token, f.Receipt, f.Corrects, f.Amount != nil, f.GetAmount())
	if heeded && w.saidByPerson[said] {
		w.seen["a person's finding came again"]++
		return false
	}
	w.saidByPerson[said] = w.saidByPerson[said] || heeded
	return heeded
}

func isPersonsExists(f *v1.Finding) bool {
	return f.GetManual() && f.Outcome == v1.Outcome_OUTCOME_EXISTS
}

// learnOfLateWord takes in the first amount, receipt and fee that a claim is given, even by a message that comes
// too late to move it. was is the claim before the command.
func (w *witness) learnOfLateWord(cmd *wire.Command, was *v1.Claim, personIsHeeded bool) {
	if was == nil {
		return
	}
	c, f, commit := w.claims[was.Fence-1].CloneVT(), cmd.GetSettlement().GetFinding(), cmd.GetOp().GetCommit()
	moved, receipt, amount := c.State != was.State, f.GetReceipt(), (*int64)(nil)
	switch {
	case commit != nil && (moved || commit.Attempt.Step == c.Step && commit.Attempt.Epoch == c.Epoch && !w.landed[c.Token]):
		receipt, amount = commit.Receipt, commit.Amount
		w.landed[c.Token] = w.landed[c.Token] || moved && w.closed == nil && in(c, "COMMITTED")
	case f.GetOutcome() == v1.Outcome_OUTCOME_EXISTS && (personIsHeeded || !f.Manual):
		amount = f.Amount
	case f.GetOutcome() == v1.Outcome_OUTCOME_CANCELLED && in(c, "COMPENSATED") && f.GetAmount() != 0 && !w.feeIsKnown[c.Token]:
		w.feeIsKnown[c.Token] = true
		if !moved {
			w.seen["a late fee"]++
			w.fees[c.Budget] += f.GetAmount()
		}
		return
	default:
		return
	}
	if in(c, "CLAIMED", "VOID") {
		return
	}
	if amount != nil && !w.amountIsKnown[c.Token] && !moved {
		w.seen["a late amount"]++
		c.Amount = *amount
	}
	if len(c.Receipt) == 0 && len(receipt) > 0 {
		c.Receipt = receipt
	}
	w.amountIsKnown[c.Token] = w.amountIsKnown[c.Token] || amount != nil
	w.claims[c.Fence-1] = c
}

// correctBackAndForth has a person's finding come again after another has overtaken it, which traffic seldom does.
func (w *witness) correctBackAndForth() {
	i := slices.IndexFunc(w.claims, func(c *v1.Claim) bool { return in(c, "COMMITTED") && len(c.Receipt) > 0 })
	if i < 0 {
		return
	}
	c := w.claims[i]
	for _, amount := range []int64{c.Amount + 1, c.Amount + 2, c.Amount + 1} {
		w.apply(command(w.tb, &wire.Settlement{Finding: &v1.Finding{
			Task: key.Name, Token: c.Token, Outcome: v1.Outcome_OUTCOME_EXISTS, Manual: true, Note: "note", Corrects: c.Receipt, Amount: &amount,
		}}))
	}
}
