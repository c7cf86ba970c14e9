package firm

import (
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/plan"
	"intentledger/internal/rigs/wayfarer/provider"
	"intentledger/internal/rigs/wayfarer/report"
	"intentledger/internal/rigs/wayfarer/workload"
)

// unprotected is the same stub without the ledger. Each call's idempotency key is a hash
// of its request, which helps only if a retry asks the same of a provider that honours keys.
type unprotected struct {
	*attempt
	made, gone []*client.Claim // the step's result
}

func (a *attempt) runUnprotected() {
	a.epoch = uint64(a.delivery.try + 1)
	a.longest = report.Wait{From: a.due, To: a.due}
	a.began()
	a.think(func() { a.end((&unprotected{attempt: a}).run()) })
}

func (u *unprotected) run() (done bool) {
	work := u.bookAll
	if u.closing != nil {
		work = u.closeTrip
	}
	return work() == nil && u.finishStep()
}

func (u *unprotected) finishStep() (done bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.crashed {
		return false
	}
	u.record(audit.Event{What: audit.Finish, Since: u.f.Now()})
	if u.f.wholeTrips {
		u.step.trip.itinerary.update(u.made, u.gone)
	}
	return true
}

func (u *unprotected) bookAll() error {
	if u.delivery.redo != nil {
		u.dropKnownWants()
	}
	for i := range u.wants {
		if err := u.send(&order{Want: u.wants[i]}, i); err != nil {
			return err
		}
	}
	return nil
}

// dropKnownWants leaves a step that runs again only what it has lost.
func (u *unprotected) dropKnownWants() {
	for _, c := range u.step.trip.itinerary.list() {
		u.wants = slices.DeleteFunc(u.wants, func(w plan.Want) bool { return intentOf(c.Intent).Overlaps(w.Intent) })
	}
}

func (u *unprotected) closeTrip() error {
	b, err := u.readBill(u)
	if err != nil || u.closing.Refund > 0 { // It makes no holds or refunds.
		return err
	}
	if u.closing.Change != plan.NoChange && len(b.bookings) > 0 {
		added, err := u.change(b.bookings[u.closing.Pick%len(b.bookings)])
		if err != nil {
			return err
		}
		b.total += added
	}
	charge := u.closing.Charge
	charge.Amount = b.total
	switch old := b.charge; {
	case old.GetAmount() == b.total, old == nil && !u.closing.Pays:
		return nil
	case old == nil:
	case u.closing.AmendsCharge && !old.Pending:
		return u.amend(old, charge, chargeSpot)
	default:
		u.cancel(old)
	}
	return u.send(&order{Want: charge}, chargeSpot)
}

// change returns what it has added to the trip's cost.
func (u *unprotected) change(base *client.Claim) (added int64, err error) {
	w := u.closing.Booking
	switch u.closing.Change {
	case plan.Amend:
		return w.Amount - base.Amount, u.amend(base, w, changeSpot)
	case plan.Swap:
		if err := u.send(new(swapOf(base, w)), changeSpot); err != nil {
			return 0, err
		}
		added = w.Amount
	}
	u.cancel(base)
	return added - base.Amount, nil
}

func (u *unprotected) amend(base *client.Claim, w plan.Want, index int) error {
	if err := u.send(new(u.f.amendmentOf(base, w)), index); err != nil {
		return err
	}
	u.made[len(u.made)-1].Amended = append(base.Amended, &v1.Amended{Receipt: base.Receipt})
	u.gone = append(u.gone, base)
	return nil
}

func (u *unprotected) cancel(c *client.Claim) {
	u.record(audit.Event{What: audit.Cancel, Since: u.f.Now(), Token: audit.TokenOf(c.Token)})
	for done := false; !done && !u.f.stopped.Load(); {
		done = u.f.undo(slices.Index(u.f.names, c.Provider), c) == nil
	}
	u.gone = append(u.gone, c)
}

// send repeats a call until it is answered.
func (u *unprotected) send(o *order, index int) error {
	request := u.f.request(u.step, o)
	key := u.keyOf(request)
	u.samples = append(u.samples, report.Sample{})
	sample := &u.samples[len(u.samples)-1]
	for at := (spot{want: index}); !u.f.stopped.Load(); at.call++ {
		effect, err := u.call(o.Provider, key, request, granted{}, at, sample)
		if errors.Is(err, client.ErrCrashed) {
			return err
		} else if err == nil {
			u.remember(o, key, effect)
			return u.pass(workload.AfterCommit, at)
		}
		u.backOff(at, err, sample)
	}
	return client.ErrClosed
}

func (u *unprotected) keyOf(request []byte) string {
	if u.delivery.redo != nil { // The old key would only be answered with the effect that failed.
		request = append(slices.Clip(request), u.delivery.redo.token...)
	}
	hash := sha256.Sum256(request)
	return base32.StdEncoding.EncodeToString(hash[:])[:len(audit.Token{})]
}

// remember stands for a commit.
func (u *unprotected) remember(o *order, key string, effect provider.Effect) {
	u.record(audit.Event{What: audit.Commit, Since: u.f.Now(), Token: audit.TokenOf(key)})
	u.f.counts.commits.Add(1)
	if u.f.wholeTrips { // Nothing else reads a step's result.
		u.made = append(u.made, &client.Claim{
			Token: key, Intent: intentMessage(o.Intent), Provider: u.f.names[o.Provider], Amount: o.Amount,
			Receipt: effect.Receipt, Pending: effect.Status == provider.Pending,
		})
	}
}
