package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// A vendor is the tours' provider. It fences, amends in place, answers late and sends webhooks.
// What it does goes into the history.
type vendor struct {
	name     string
	client   *client
	webhooks sync.WaitGroup

	mu    sync.Mutex
	deals map[string]*deal // By token.
}

// A deal is what a vendor knows of a token.
type deal struct {
	acted, pending bool
	ended, undone  bool
	amended        bool
	firm           bool
}

func (d *deal) stands() bool { return d.acted && !d.ended && !d.undone && !d.amended }

// sell acts, unless the token is barred or used, or it amends what is gone.
func (v *vendor) sell(ctx context.Context, c claim) deal {
	v.mu.Lock()
	defer v.mu.Unlock()
	if d := v.deals[c.Token]; d != nil {
		return *d
	}
	d, base := &deal{}, v.deals[c.Follows.Token]
	v.deals[c.Token] = d
	switch amends := c.Follows.How == amend; {
	case rand.N(10) == 0, amends && !base.stands():
		return *d
	case amends:
		base.amended, d.firm = true, base.firm
	default:
		d.pending, d.firm = rand.N(3) == 0, rand.N(10) == 0
		sold := c // The next lines change c.
		v.webhooks.Go(func() { v.followUp(ctx, sold, d) })
	}
	d.acted, c.Pending = true, d.pending
	v.client.note(providerActed, c)
	return *d
}

// followUp decides a pending deal, or lets a final one lapse. Its word may overtake the call's answer.
func (v *vendor) followUp(ctx context.Context, c claim, d *deal) {
	rng := newDice(rand.Uint64(), 0)
	sleep(ctx, rng.upTo(pick(rng, time.Millisecond, 500*time.Millisecond)))
	outcome := v.decide(rng, c, d)
	if outcome == "" {
		return
	}
	report := request{Token: c.Token, Outcome: outcome}
	if v.client.askBadly(ctx, rng, c.Task, "Report", report).Outcome == unknown {
		v.client.ask(ctx, c.Task, "Report", report)
	}
}

func (v *vendor) decide(rng dice, c claim, d *deal) (outcome string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case !d.stands():
	case d.pending && rng.chance(0.65):
		d.pending = false
		v.client.note(providerConfirmed, c)
		return reportConfirmed
	case d.pending || rng.chance(0.1):
		d.ended = true
		v.client.note(providerEnded, c)
		return reportEnded
	}
	return ""
}

func (v *vendor) do(job chore) finding {
	v.mu.Lock()
	defer v.mu.Unlock()
	c := job.Claim
	if v.deals[c.Token] == nil {
		v.deals[c.Token] = &deal{}
	}
	f := finding{Task: c.Task, Token: c.Token, ChoreID: job.ID}
	switch d := v.deals[c.Token]; {
	case !d.acted:
		f.Outcome = barred
	case d.ended:
		f.Outcome = "OUTCOME_ENDED"
	case job.Kind != "CHORE_KIND_CANCEL":
		f.Outcome, f.Receipt, f.Pending = exists, receiptFor(c.Token), d.pending
	case d.firm:
		f.Outcome = kept
	default:
		if !d.undone {
			v.client.note(providerUndid, c)
		}
		f.Outcome, d.undone = cancelled, true
	}
	return f
}

// work does the vendor's chores until ctx ends.
func (v *vendor) work(ctx context.Context, rng dice) {
	for ctx.Err() == nil {
		poll := v.client.ask(ctx, "", "PollChores", request{Provider: v.name, WaitMs: 500, HeedsSearchOnly: true})
		if poll.Outcome != ok {
			sleep(ctx, 100*time.Millisecond)
		}
		for _, job := range poll.Reply.Chores {
			v.client.askBadly(ctx, rng, job.Claim.Task, "Settle", request{Findings: []finding{v.do(job)}})
		}
	}
}
