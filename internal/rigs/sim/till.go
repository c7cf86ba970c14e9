package sim

import (
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

const tillName = "till"

// The till is a fencing provider of card payments. It does what a grant's part says. Some of its refunds
// fail later, and its staff make others by hand.
type till struct {
	*world
	byHand []*payment
	bills  []*bill
	calls  map[string]*tillCall // by token
}

type tillCall struct {
	*payment // nil if the token is declined or barred, for good
	failed   bool
}

func (b *bill) hasMade(p *payment) bool {
	return slices.ContainsFunc(b.calls, func(c *tillCall) bool { return !c.failed && c.purpose == p.purpose && c.key == p.key })
}

// take is a call's arrival.
func (t *till) take(b *bill, c *v1.Claim) *tillCall {
	if known := t.calls[c.Token]; known != nil {
		return known
	}
	call, p := &tillCall{}, &payment{c.Part.Purpose, c.Part.Key, c.Part.Amount}
	if t.calls[c.Token] = call; !t.healed && t.chance(t.declines) {
		return call
	}
	if b.hasMade(p) {
		t.fail(checkOneEffect, "%s makes %v twice", b.task, c.Part)
	}
	switch p.purpose {
	case v1.Purpose_PURPOSE_HOLD:
		b.held += p.amount
	case v1.Purpose_PURPOSE_CAPTURE:
		b.paid, b.held = b.paid+p.amount, b.held-p.amount
	case v1.Purpose_PURPOSE_RELEASE:
		b.held -= p.amount
	default:
		b.paid -= p.amount
		t.employ("webhook", func(a *actor) { t.followRefund(a, b, call, c) })
	}
	if b.paid < 0 || b.held < 0 {
		t.fail(checkMoney, "%v leaves %s with %d paid and %d held", c.Part, b.task, b.paid, b.held)
	}
	t.count("bill: " + p.purpose.String())
	t.tracef(tillName, "makes %s: %v", c.Token, c.Part)
	call.payment, b.calls = p, append(b.calls, call)
	return call
}

// followRefund may let a refund fail, or make another by hand. Its word may overtake the call's answer.
func (t *till) followRefund(a *actor, b *bill, call *tillCall, c *v1.Claim) {
	a.sleep(a.between(0, pick(a.dice, 5*ms, 300*ms, time.Second)))
	report := &v1.ReportRequest{Token: c.Token, Outcome: v1.Report_REPORT_CONFIRMED, Amount: &call.amount}
	switch n := a.IntN(10); {
	case n < 2:
		t.count("bill: a refund failed")
		call.failed, b.paid, b.again = true, b.paid+call.amount, append(b.again, call.payment)
		report.Outcome, report.Amount = v1.Report_REPORT_ENDED, nil
	case n < 4:
		t.count("bill: a refund by hand")
		b.paid -= 5
		report.Token, report.Amount, report.Terms = c.Part.Sale, new(int64(5)), &v1.Terms{Purpose: v1.Purpose_PURPOSE_REFUND, Key: a.unique("hand")}
		t.byHand = append(t.byHand, &payment{v1.Purpose_PURPOSE_REFUND, report.Terms.Key, 5})
	}
	for range pick(a.dice, 1, 2) {
		for result := a.ask(report); result.GetReport() == nil; result = a.ask(report) {
			if reasonOf(result) != v1.Reason_REASON_UNRESOLVED {
				t.fail(checkReport, "%v is answered %v", report, result)
			}
			a.sleep(a.around(100 * ms))
		}
	}
}

// work checks the till's calls until the office closes. Nothing is ever to be cancelled.
func (t *till) work(a *actor) {
	for !a.closed {
		chores := a.ask(&v1.PollChoresRequest{Provider: tillName, WaitMs: 1500, HeedsSearchOnly: true}).GetPollChores().GetChores()
		for _, chore := range chores {
			c := chore.Claim
			if chore.Kind != v1.ChoreKind_CHORE_KIND_CHECK {
				t.fail(checkMoney, "%v is cancelled unasked", c)
			}
			f := &v1.Finding{Task: c.Task, Token: c.Token, ChoreId: chore.Id, Outcome: v1.Outcome_OUTCOME_EXISTS, Receipt: []byte(c.Token)}
			if call := ensure(t.calls, c.Token, func() *tillCall { return &tillCall{} }); call.payment == nil {
				f.Outcome, f.Receipt = v1.Outcome_OUTCOME_BARRED, nil
			}
			a.ask(&v1.SettleRequest{Findings: []*v1.Finding{f}})
		}
		a.sleep(a.around(10 * ms))
	}
}
