package firm

import (
	"cmp"
	"context"
	"slices"
	"time"

	"intentledger/client"
	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/plan"
)

// billPoll is how often a closing step looks again at a trip that is not ready for it.
const billPoll = 100 * time.Millisecond

// bill is what stands of a trip, as a closing step has read it.
type bill struct {
	bookings []*client.Claim // in the order of their intents
	total    int64
	charge   *client.Claim // or nil
}

func billOf(standing []*client.Claim) (b bill) {
	for _, c := range standing {
		if intentOf(c.Intent) == audit.Charge {
			b.charge = c
		} else {
			b.bookings, b.total = append(b.bookings, c), b.total+c.Amount
		}
	}
	slices.SortStableFunc(b.bookings, func(x, y *client.Claim) int { return cmp.Compare(intentOf(x.Intent).First, intentOf(y.Intent).First) })
	return b
}

func (b bill) needs() (needs []*client.Need) {
	for _, c := range b.bookings {
		needs = append(needs, client.NeedToken(c.Token))
	}
	return needs
}

// readBill waits while the orchestrator has a booking step running again. The ledger cannot know that
// a failed booking will be made anew, so a charge at that moment would leave it out.
//
// A change waits for pending bookings too, or the step of one that failed would undo the change. A
// payment leaves that to its needs.
func (a *attempt) readBill(ctx context.Context) (bill, error) {
	t := a.step.trip
	for {
		rebooked := t.rebooked.Load()
		standing, err := a.standing(ctx)
		if err != nil {
			return bill{}, err
		}
		b := billOf(standing)
		pending := !a.closing.Pays && slices.ContainsFunc(b.bookings, (*client.Claim).GetPending)
		if t.failed.Load() == rebooked && !pending {
			return b, nil
		}
		a.behind = a.f.parked.behind(t.task)
		if a.behind != "" {
			return bill{}, client.ErrParked
		}
		if a.f.stopped.Load() {
			return bill{}, client.ErrClosed
		}
		time.Sleep(billPoll)
	}
}

func (a *attempt) standing(ctx context.Context) (claims []*client.Claim, err error) {
	if a.f.Unprotected {
		return a.step.trip.itinerary.list(), nil
	}
	standing, err := a.worker.Standing(ctx, a.step.trip.task.name)
	if err != nil {
		return nil, err
	}
	for _, e := range standing.Effects {
		if stateOf(e.Claim) == audit.Committed { // The others are being cancelled.
			claims = append(claims, e.Claim)
		}
	}
	return claims, nil
}

// swapOf orders a booking in the place of one that stands.
func swapOf(base *client.Claim, w plan.Want) order {
	w.Intent = intentOf(base.Intent)
	return order{Want: w, follows: audit.Follows{Base: audit.TokenOf(base.Token)}}
}

// amendmentOf orders that an effect's total become w's amount.
func (f *Firm) amendmentOf(base *client.Claim, w plan.Want) order {
	o := swapOf(base, w)
	o.Provider = slices.Index(f.names, base.Provider)
	o.follows.Amends, o.follows.Was = true, base.Amount
	return o
}
