// Package provider simulates the airlines, hotels and card processors of a workload.
//
// A request is served on its caller's goroutine and cannot be taken back: a provider acts
// even if its caller has died.
package provider

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"intentledger/internal/rigs/wayfarer/dice"
	"intentledger/internal/rigs/wayfarer/workload"
)

// What a provider answers other than success.
var (
	ErrFailed  = errors.New("the provider answered with an error") // it may have acted, or may yet
	ErrBusy    = errors.New("the provider is busy")                // it did not act
	ErrBarred  = errors.New("the token is barred")                 // it did not act, and never will
	ErrInvalid = errors.New("invalid request")
)

// ID names an effect at its provider. It is never 0.
type ID uint64

// Effect is something that a provider did.
type Effect struct {
	ID      ID
	Receipt []byte // the ID, then random bytes up to the size that was asked for
	Status  Status
}

// Status is how far an effect had got when the provider answered.
type Status uint8

// The statuses.
const (
	Final   Status = iota
	Pending        // the call is only accepted
	Ended          // it was accepted, and then failed
)

// ReceiptID reads the effect's name from its receipt. It is 0 if there is none.
func ReceiptID(receipt []byte) ID {
	if len(receipt) < 8 {
		return 0
	}
	return ID(binary.LittleEndian.Uint64(receipt))
}

// Order is one call.
type Order struct {
	Token       string
	Account     uint32 // kept with the effect, for the report of its cancellation
	ResultBytes int
	// Acted runs if and when this very call makes an effect, before anyone else can
	// learn of it. It must not use the provider.
	Acted func(Effect)
	// Decided runs in the same way when a pending effect becomes Final or Ended. Without it, the
	// effect is final at once.
	Decided func(Effect)
}

// Provider is safe for concurrent use.
type Provider struct {
	workload.Provider
	cancelled func(account uint32, id ID)
	book      *book
	seats     chan struct{} // nil without a capacity; Go queues blocked senders in order

	calm                   atomic.Bool
	outages, pending       atomic.Int64
	calls, checks, cancels atomic.Int64
}

// New opens a provider. cancelled runs once for each effect that is undone, as Order.Acted does.
func New(spec workload.Provider, seed dice.Dice, cancelled func(account uint32, id ID)) *Provider {
	p := &Provider{Provider: spec, cancelled: cancelled, book: newBook(seed)}
	if spec.Capacity > 0 {
		p.seats = make(chan struct{}, spec.Capacity)
	}
	return p
}

// Calm ends the drawing of errors.
func (p *Provider) Calm() { p.calm.Store(true) }

// Outage fails the requests that arrive in the next d.
func (p *Provider) Outage(d time.Duration) {
	p.outages.Add(1)
	time.AfterFunc(d, func() { p.outages.Add(-1) })
}

// Pending counts the calls that may yet act, and the effects that may yet be decided.
func (p *Provider) Pending() int64 { return p.pending.Load() }

// Requests counts what has arrived, refused or not.
type Requests struct {
	Calls   int64 `json:"calls"`
	Checks  int64 `json:"checks"`
	Cancels int64 `json:"cancels"`
}

// Requests returns the counts so far.
func (p *Provider) Requests() Requests {
	return Requests{p.calls.Load(), p.checks.Load(), p.cancels.Load()}
}

// serve waits for a seat, and runs act halfway through the service time.
func (p *Provider) serve(service time.Duration, act func() error) (queued time.Duration, err error) {
	down := p.outages.Load() > 0
	if p.seats != nil {
		select {
		case p.seats <- struct{}{}:
		default:
			if p.Refuse {
				return 0, ErrBusy
			}
			arrived := time.Now()
			p.seats <- struct{}{}
			queued = time.Since(arrived)
		}
		defer func() { <-p.seats }()
	}
	end := time.Now().Add(service)
	time.Sleep(service / 2)
	if err = ErrFailed; !down {
		err = act()
	}
	time.Sleep(time.Until(end))
	return queued, err
}

type fate int

const (
	succeeds fate = iota
	failsBefore
	failsAfter
	delayed
)

func (p *Provider) drawFate(luck *dice.Dice) fate {
	switch roll := luck.Float(); {
	case p.calm.Load():
	case roll < p.FailBefore:
		return failsBefore
	case roll < p.FailBefore+p.FailAfter:
		return failsAfter
	case roll < p.FailBefore+p.FailAfter+p.Delay:
		return delayed
	}
	return succeeds
}

// Place makes a call. luck fixes its service time and whether it fails. queued is the time
// that it stood in line.
func (p *Provider) Place(o Order, luck dice.Dice) (effect Effect, queued time.Duration, err error) {
	p.calls.Add(1)
	p.pending.Add(1)
	defer p.pending.Add(-1)
	service, lag, delay := p.Call.Draw(&luck), p.Lag.Draw(&luck), p.DelayFor.Draw(&luck)
	queued, err = p.serve(service, func() (err error) {
		switch p.drawFate(&luck) {
		case succeeds:
			effect, err = p.act(&o, lag, luck)
			return err
		case failsAfter:
			_, _ = p.act(&o, lag, luck)
		case delayed:
			p.pending.Add(1)
			time.AfterFunc(delay, func() {
				_, _ = p.act(&o, lag, luck)
				p.pending.Add(-1)
			})
		}
		return ErrFailed
	})
	return effect, queued, err
}

// act makes a call's effect, which may be pending at first.
func (p *Provider) act(o *Order, lag time.Duration, luck dice.Dice) (Effect, error) {
	status := Final
	if o.Decided != nil && !p.calm.Load() && luck.Chance(p.PendingChance) {
		status = Pending
	}
	effect, made, err := p.book.add(o, lag, p.Kind == workload.Idempotent, status)
	if made && status == Pending {
		p.decideLater(effect.ID, o.Decided, luck)
	}
	return effect, err
}

func (p *Provider) decideLater(id ID, decided func(Effect), luck dice.Dice) {
	result := Final
	if luck.Chance(p.PendingFails) {
		result = Ended
	}
	p.pending.Add(1)
	time.AfterFunc(p.PendingFor.Draw(&luck), func() {
		p.book.decide(id, result, decided)
		p.pending.Add(-1)
	})
}

// Find checks tokens, and returns the effects of each, oldest first, cancelled or not. A
// fencing provider has barred the tokens for which it returns none.
func (p *Provider) Find(tokens []string, luck dice.Dice) ([][]Effect, error) {
	if p.Kind != workload.Fencing && p.Kind != workload.Lookup {
		return nil, fmt.Errorf("%w: %s is %s, and has no checks", ErrInvalid, p.Name, p.Kind)
	}
	if len(tokens) > p.Batch {
		return nil, fmt.Errorf("%w: %d tokens in a check, and %s takes %d", ErrInvalid, len(tokens), p.Name, p.Batch)
	}
	p.checks.Add(1)
	var found [][]Effect
	_, err := p.serve(p.Check.Draw(&luck), func() error {
		for _, token := range tokens {
			found = append(found, p.book.find(token, p.Kind == workload.Fencing))
		}
		return nil
	})
	return found, err
}

// Cancel undoes an effect. It is safe to repeat.
func (p *Provider) Cancel(id ID, luck dice.Dice) error {
	p.cancels.Add(1)
	_, err := p.serve(p.Call.Draw(&luck), func() error {
		fate := p.drawFate(&luck)
		if fate == failsBefore {
			return ErrFailed
		}
		if !p.book.cancel(id, p.cancelled) {
			return fmt.Errorf("%w: %s has no effect %d", ErrInvalid, p.Name, id)
		}
		if fate == failsAfter {
			return ErrFailed
		}
		return nil
	})
	return err
}
