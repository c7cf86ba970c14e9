package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client/internal/ready"
)

// duty is how a provider does one kind of chore.
type duty struct {
	name    string
	kind    v1.ChoreKind
	one     func(context.Context, *Claim) (Finding, error)
	many    func(context.Context, []*Claim) ([]Finding, error)
	answers []v1.Outcome // Besides Unknown and Throttled.
}

// work makes one provider request at a time, since that is what the provider's limits
// take a batch to be.
func (w *worker) work(b *batch, chores []*v1.Chore) {
	p := &w.provider
	for _, d := range []duty{
		{"check", v1.ChoreKind_CHORE_KIND_CHECK, p.Check, p.CheckBatch, []v1.Outcome{Exists, Barred, Absent, Ended}},
		{"cancel", v1.ChoreKind_CHORE_KIND_CANCEL, p.Cancel, p.CancelBatch, []v1.Outcome{Cancelled, Kept, Ended}},
	} {
		ofKind := slices.DeleteFunc(slices.Clone(chores), func(c *v1.Chore) bool { return c.Kind != d.kind || w.passOn(c) })
		if d.kind == v1.ChoreKind_CHORE_KIND_CANCEL && !p.CancelsAmendments {
			ofKind = slices.DeleteFunc(ofKind, w.keepIfAmended)
		}
		size := len(chores)
		if d.many == nil && d.one != nil {
			size = 1
		}
		for part := range slices.Chunk(ofKind, size) {
			w.mu.Lock()
			b.deadline = time.Now().Add(p.Timeout)
			w.mu.Unlock()
			w.settle(w.find(d, part, b.ages))
		}
	}
}

// passOn reports whether a chore is left to other workers. If the cluster does not answer, it times out and comes again.
func (w *worker) passOn(chore *v1.Chore) bool {
	if w.provider.LeavesToOthers == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(w.ctx, w.provider.Timeout)
	defer cancel()
	if w.client.fetchReceipts(ctx, chore.Claim) != nil {
		return true
	}
	if !w.provider.LeavesToOthers(ctx, chore.Claim, chore.Kind == v1.ChoreKind_CHORE_KIND_CANCEL) {
		return false
	}
	op := w.pollOp(0, []string{chore.Id})
	op.GetPollChores().Passes = true
	res, err := w.client.Do(ctx, op)
	return err != nil || res.GetPollChores().GetPassed()
}

// keepIfAmended refuses to cancel an amended effect, since to undo only its last part would leave the
// provider with something that the ledger does not have.
func (w *worker) keepIfAmended(chore *v1.Chore) bool {
	c := chore.Claim
	if c.GetFollows().GetHow() != amending {
		return false
	}
	w.warn("an amended effect was not cancelled", c.Token, errors.New("Provider.CancelsAmendments is not set"))
	w.settle([]*v1.Finding{{Task: c.Task, Token: c.Token, ChoreId: chore.Id, Outcome: Kept}})
	return true
}

var errNotConfirmed = errors.New("its check did not say whether it is final: return checks.ErrConfirmed or checks.ErrPending with the receipt, or set Finding.Confirmed or Finding.Pending")

// find returns one finding for each chore. What the provider's function gets wrong is
// Unknown, so that it can neither void a claim nor spoil the other findings.
func (w *worker) find(d duty, chores []*v1.Chore, ages *choreAges) []*v1.Finding {
	claims, inFuture := make([]*Claim, len(chores)), make([]bool, len(chores))
	for i, chore := range chores {
		claims[i] = chore.Claim
		if chore.Kind == v1.ChoreKind_CHORE_KIND_CHECK {
			claims[i], inFuture[i] = ages.forCheck(chore.Claim, &w.provider), ages.stampedInFuture(chore.Claim)
		}
	}
	ctx, spans := startChoreSpans(context.WithValue(w.ctx, choreAgesKey{}, ages), d.name, claims)
	answers, failure := w.ask(ctx, d, claims)
	findings := make([]*v1.Finding, len(chores))
	for i, chore := range chores {
		f, err := Finding{Outcome: Unknown}, failure
		if answers != nil {
			if err = d.vet(answers[i]); err == nil {
				f = answers[i]
			}
		}
		if err != nil {
			w.warn(d.name+" failed, and will be repeated", chore.Claim.GetToken(), err)
		}
		spans[i].endChore(f.Outcome, err != nil)
		if f.Outcome == Exists && chore.Claim.Pending && !f.Pending && !f.Confirmed {
			f.Pending = true
			w.warn("a pending effect stays pending", chore.Claim.Token, errNotConfirmed)
		}
		findings[i] = f.about(chore.Claim.GetTask(), chore.Claim.GetToken())
		findings[i].ChoreId, findings[i].StampedInFuture = chore.Id, inFuture[i]
		findings[i].NoCheck = d.kind == v1.ChoreKind_CHORE_KIND_CHECK && d.many == nil && (d.one == nil || ready.IsOpaque(d.one))
		if f.Outcome == Cancelled && w.provider.CancelsAmendments {
			findings[i].CoversAmendments = new(true)
		}
	}
	return findings
}

// ask returns one answer for each claim, or none.
func (w *worker) ask(ctx context.Context, d duty, claims []*Claim) (answers []Finding, err error) {
	defer func() {
		if p := recover(); p != nil {
			answers, err = nil, fmt.Errorf("panic: %v", p)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, w.provider.Timeout)
	defer cancel()
	for _, claim := range claims {
		if err := w.client.fetchReceipts(ctx, claim); err != nil {
			return nil, err
		}
	}
	switch {
	case ctx.Err() != nil, d.many == nil && d.one == nil:
		return nil, nil
	case d.many != nil:
		answers, err = d.many(ctx, claims)
	default:
		answers = make([]Finding, 1)
		answers[0], err = d.one(ctx, claims[0])
	}
	if err == nil && len(answers) != len(claims) {
		err = fmt.Errorf("%d findings for %d claims", len(answers), len(claims))
	}
	if err != nil {
		return nil, err
	}
	return answers, nil
}

func (d duty) vet(f Finding) error {
	switch {
	case f.Outcome != Unknown && f.Outcome != Throttled && !slices.Contains(d.answers, f.Outcome):
		return fmt.Errorf("%v is no answer to a %s", f.Outcome, d.name)
	case len(f.Receipt) > maxPayload:
		return fmt.Errorf("the receipt is %d bytes, and the limit is %d", len(f.Receipt), maxPayload)
	case f.Pending && f.Confirmed:
		return errors.New("the finding is both Pending and Confirmed")
	case f.Amount != nil && *f.Amount < 0:
		return errors.New("the amount is negative")
	}
	return nil
}

// settle outlasts the worker a little, since a finding has cost a provider request.
func (w *worker) settle(findings []*v1.Finding) {
	ctx, cancel := linger(w.ctx)
	defer cancel()
	for len(findings) > 0 {
		n, size := 0, 0
		for ; n < len(findings) && size < maxPayload; n++ {
			size += findings[n].SizeVT()
		}
		if _, err := w.client.Do(ctx, settleOp(findings[:n])); err != nil {
			w.warn("a finding was not recorded", findings[0].Token, err)
		}
		findings = findings[n:]
	}
}

// warn logs at most once a second, so that an outage does not flood the log.
func (w *worker) warn(what, token string, err error) {
	if w.ctx.Err() == nil {
		w.complain.Do(func() {
			w.client.log.Warn("intentledger: "+what, "provider", w.provider.Name, "token", token, "error", err)
		})
	}
}
