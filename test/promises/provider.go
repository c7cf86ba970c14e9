package main

import (
	"context"
	"strings"
	"sync"
	"time"
)

// A provider's name is the run's name, a dot and its kind.
const (
	fencing    = "fencing"
	idempotent = "idempotent"
	lookup     = "lookup" // With lateCallBound, which zombies overstay.
	opaque     = "opaque" // With no bound: only a person's finding frees a slot.

	lateCallBound = 500 * time.Millisecond

	// The person who settles opaque claims looks only when a check comes, and those come at doubling intervals. The eighth would be after the run.
	lastCheckWithoutAPerson = 4
)

var providerKinds = []string{fencing, idempotent, lookup, opaque}

func kindOf(provider string) string { return provider[strings.LastIndex(provider, ".")+1:] }

func needsToken(provider string) bool {
	return kindOf(provider) == fencing || kindOf(provider) == idempotent
}

// A booking is what a provider knows of a token.
type booking struct {
	acted, barred, undone bool
	charge, checks        int
}

// providers are the outside world. What they do goes into the history.
type providers struct {
	client *client
	mu     sync.Mutex
	tasks  map[string]map[string]*booking // By task and token.
}

func receiptFor(token string) []byte { return []byte("receipt of " + token) }

// Tokens are random, so their letters can decide what a provider is like about each.
func surcharge(token string) int   { return int(token[0]) % 2 * 7 }
func cancelFee(token string) int   { return int(token[1]) % 2 * 3 }
func refundable(token string) bool { return token[2]%5 != 0 }

func (p *providers) with(c claim, do func(*booking)) booking {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tasks[c.Task] == nil {
		p.tasks[c.Task] = map[string]*booking{}
	}
	tokens := p.tasks[c.Task]
	if tokens[c.Token] == nil {
		tokens[c.Token] = &booking{}
	}
	do(tokens[c.Token])
	return *tokens[c.Token]
}

// call acts, unless the token is barred or used.
func (p *providers) call(c claim) booking {
	return p.with(c, func(b *booking) {
		if !b.acted && !b.barred {
			b.acted, b.charge = true, c.Amount+surcharge(c.Token)
			p.client.note(providerActed, c)
		}
	})
}

// bar makes sure that a call that has not acted never will.
func (p *providers) bar(c claim) booking {
	return p.with(c, func(b *booking) { b.barred = !b.acted })
}

func (p *providers) undo(c claim) {
	p.with(c, func(b *booking) {
		if b.acted && !b.undone {
			b.undone = true
			p.client.note(providerUndid, c)
		}
	})
}

// standing returns the tokens of a task's effects that have not been undone.
func (p *providers) standing(task string) (tokens []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for token, b := range p.tasks[task] {
		if b.acted && !b.undone {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

// do carries out a chore. Its finding is true at the moment when it is made.
func (p *providers) do(rng dice, job chore) finding {
	c := job.Claim
	f := finding{Task: c.Task, Token: c.Token, ChoreID: job.ID}
	if rng.chance(0.05) {
		f.Outcome = "OUTCOME_UNKNOWN"
		return f
	}
	if job.Kind == "CHORE_KIND_CANCEL" {
		if f.Outcome = kept; refundable(c.Token) {
			p.undo(c)
			f.Outcome, f.Amount = cancelled, cancelFee(c.Token)
		}
		return f
	}
	b := p.with(c, func(b *booking) { b.checks++ })
	switch kind := kindOf(c.Provider); {
	case kind == fencing:
		b = p.bar(c)
	case kind == idempotent:
		b = p.call(c)
	case kind == opaque && (rng.chance(0.7) || b.checks > lastCheckWithoutAPerson):
		b = p.bar(c)
		f.ChoreID, f.Manual, f.Note = "", true, "asked by telephone"
	}
	switch {
	case b.acted:
		f.Outcome, f.Receipt, f.Amount = exists, receiptFor(c.Token), b.charge
	case b.barred:
		f.Outcome = barred
	default:
		f.Outcome = absent
	}
	return f
}

// work does one provider's chores until ctx ends, and drops a few as a worker that died would.
func (p *providers) work(ctx context.Context, rng dice, name string) {
	for ctx.Err() == nil {
		poll := p.client.ask(ctx, "", "PollChores", request{Provider: name, WaitMs: 500})
		if poll.Outcome != ok {
			sleep(ctx, 100*time.Millisecond)
		}
		for _, job := range poll.Reply.Chores {
			if f := p.do(rng, job); !rng.chance(0.02) {
				p.client.askBadly(ctx, rng, f.Task, "Settle", request{Findings: []finding{f}})
			}
		}
	}
}
