package firm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"intentledger/client"
	"intentledger/internal/rigs/audit"
)

const (
	// travellerMark comes between a plain name and its traveller, in an intent's subject.
	travellerMark = "@"
	// The slots of so many trips are read at the end. Every booking is checked for an overlap as it is made.
	tripsWhoseSlotsAreRead = 2000
	// An account trails its tasks by milliseconds, or by a reminder after an election.
	accountsSettleWithin = 20 * time.Second
)

func (f *Firm) cardName(card int) string { return f.prefix + "card-" + strconv.Itoa(card) }

func (f *Firm) sharedIntent(traveller uint32, i audit.Intent) *client.Intent {
	intent := intentMessage(i)
	intent.Subject += travellerMark + f.prefix + strconv.Itoa(int(traveller))
	return intent
}

// share has a booking name its trip's card and traveller.
func (f *Firm) share(task uint32, booked audit.Intent, e *client.Effect) {
	if s := f.w.Sharing; s.Cards > 0 && booked != audit.Charge {
		e.Accounts = []string{f.cardName(s.Card(task))}
	}
	if s := f.w.Sharing; s.TripsPerTraveller > 0 && booked != audit.Charge {
		e.Intent, e.Exclusive = f.sharedIntent(s.Traveller(task), booked), true
	}
}

func isHeldByOther(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Holder != nil
}

func eachOf(n int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(32)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

func (f *Firm) openCards(ctx context.Context) error {
	return eachOf(f.w.Sharing.Cards, func(card int) error {
		_, err := f.others.SetAccount(ctx, f.cardName(card), client.AccountSettings{Limit: f.w.Sharing.Limit, Currency: currency})
		return err
	})
}

func (f *Firm) auditAccounts(ctx context.Context, inDoubt bool) error {
	for deadline := time.Now().Add(accountsSettleWithin); !f.Unprotected; time.Sleep(10 * drainPoll) {
		ledger, err := f.readAccounts(ctx)
		if err != nil {
			return fmt.Errorf("the accounts could not be read at the end: %w", err)
		}
		if ledger.InDoubt = inDoubt; len(f.audit.UnlikeBooks(ledger)) == 0 || time.Now().After(deadline) {
			f.audit.CloseAccounts(ledger)
			break
		}
	}
	return nil
}

func (f *Firm) readAccounts(ctx context.Context) (audit.Accounts, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*finalPatience)
	defer cancel()
	ledger := audit.Accounts{Used: make([]int64, f.w.Sharing.Cards), Holders: map[audit.Night][]uint32{}}
	err := eachOf(len(ledger.Used), func(card int) error {
		account, err := f.others.Account(ctx, f.cardName(card), time.Time{})
		ledger.Used[card] = account.GetUsed()
		return err
	})
	if err != nil {
		return ledger, err
	}
	var mu sync.Mutex
	nights := f.someNights()
	return ledger, eachOf(len(nights), func(i int) error {
		holders, err := f.others.Holders(ctx, f.sharedIntent(nights[i].Traveller, nights[i].Intent))
		var tasks []uint32
		for _, h := range holders {
			task, _ := f.taskNumber(h.Task)
			tasks = append(tasks, task)
		}
		mu.Lock()
		defer mu.Unlock()
		ledger.Holders[nights[i]] = slices.Compact(tasks)
		return err
	})
}

// someNights are the first that trips throughout the run have planned, whether or not they got them.
func (f *Firm) someNights() (nights []audit.Night) {
	trips := f.trips.Load()
	for n := uint32(0); n < trips && f.w.Sharing.TripsPerTraveller > 0; n += 1 + trips/tripsWhoseSlotsAreRead {
		if wants := slices.Concat(f.planner.Trip(n).Agents[0]...); len(wants) > 0 {
			first := audit.Intent{First: wants[0].Intent.First, Nights: min(wants[0].Intent.Nights, 1)}
			nights = append(nights, audit.Night{Traveller: f.w.Sharing.Traveller(f.sharedCount + n), Intent: first})
		}
	}
	return nights
}
