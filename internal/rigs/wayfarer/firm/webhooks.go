package firm

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"intentledger/client"
	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/provider"
)

// webhookRepeats is the chance that a webhook comes a second time, within another pending_ms.
const webhookRepeats = 0.2

// redo is why a step is delivered again: a pending effect has failed. Its retries share it.
type redo struct {
	token string
	// forPayment is the payment's delivery, which follows that of the effect's own step.
	forPayment bool
	done       atomic.Bool
}

// lineage keeps the dice of its attempts apart from the step's others.
func (r *redo) lineage() uint64 { return xxhash.Sum64String(r.token) }

// reopens is false for any other delivery, and for a step that is undone only because a later one
// has changed its booking. To reopen that would book again what the traveller gave up.
func (r *redo) reopens(undone *client.Undone) bool {
	return r != nil && (r.forPayment || slices.ContainsFunc(undone.Effects, func(c *client.Claim) bool { return c.Token == r.token }))
}

// decided runs inside the provider, before anyone can learn what became of a pending effect.
func (f *Firm) decided(id audit.Step, index int, token string, e provider.Effect) {
	found, _ := f.steps.Load(id)
	s, now := found.(*step), f.Now()
	event := audit.Event{What: audit.Confirmed, At: now, Token: audit.TokenOf(token), Provider: index, Booking: uint64(e.ID)}
	word := client.Report{Token: token, Outcome: client.ReportConfirmed, Receipt: e.Receipt}
	failed := e.Status == provider.Ended
	if failed {
		event.What, word = audit.Failed, client.Report{Token: token, Outcome: client.ReportEnded}
	}
	if failed && s.closing == nil {
		s.trip.failed.Add(1)
	}
	f.audit.Record(s.trip.task.number, event)

	f.hold(s.trip.task, now, func() {
		f.webhook(s.trip, word)
		if failed {
			f.deliverAgain(s, &redo{token: token})
		}
	})
	d := s.dice.Fork(forWebhooks, uint64(e.ID))
	if d.Chance(webhookRepeats) && !f.Unprotected {
		f.hold(s.trip.task, now+f.providers[index].PendingFor.Draw(&d), func() { f.webhook(s.trip, word) })
	}
}

// webhook passes a provider's word on, by token alone.
func (f *Firm) webhook(t *trip, word client.Report) {
	if f.Unprotected {
		t.itinerary.report(word)
		return
	}
	c, err := f.others.Report(context.Background(), word)
	if err == nil {
		f.saw(c, f.Now())
	} else if !f.stopped.Load() {
		f.surprise(fmt.Errorf("report on %s of %s: %w", word.Token, t.task.name, err))
	}
}

func (f *Firm) deliverAgain(s *step, r *redo) {
	now := f.Now()
	f.recordDue(s, now)
	f.deliver(s, delivery{redo: r}, now)
}

// redone lets the trip go on, and has its payment looked at again.
func (f *Firm) redone(s *step, r *redo) {
	if r.done.Swap(true) || r.forPayment {
		return
	}
	if s.closing == nil {
		s.trip.rebooked.Add(1)
	}
	if payment := s.trip.payment.Load(); payment != nil {
		f.deliverAgain(payment, &redo{token: r.token, forPayment: true})
	}
}
