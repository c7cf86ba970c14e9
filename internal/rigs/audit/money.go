package audit

import (
	"iter"
	"maps"
	"slices"
)

// added is what a booking put in its provider's books.
func (e *Event) added() int64 { return e.Amount - e.Follows.Was }

// Balance adds up what stands in the providers' books after a task's events. What is only held is not charged.
func Balance(events iter.Seq[*Event]) (booked, charged int64) {
	standing := map[[2]uint64]Event{}
	for e := range events {
		switch e.What {
		case Booked:
			standing[e.bookingID()] = *e
		case Undone, Failed:
			delete(standing, e.bookingID())
		}
	}
	for _, e := range standing {
		if e.Intent == Charge {
			charged += e.added() - e.Money.Held
		} else {
			booked += e.added()
		}
	}
	return booked, charged
}

// checkMoney finds a paid trip whose charges differ from its bookings less its refund, or that still has money
// held, though the ledger lists nothing of it that waits for a person.
func (j *judge) checkMoney(open map[Token]OpenClaim, parked map[Step]bool) {
	if !j.paid {
		return
	}
	j.tally.PaidTrips++
	booked, charged := Balance(j.task.diary.events())
	forPerson := slices.ContainsFunc(slices.Collect(maps.Values(open)), func(o OpenClaim) bool { return o.ForPerson })
	var held, refunded int64
	for _, b := range j.bookings {
		if b.standing() {
			held += b.money.Held
		}
		if b.money.Refund && !b.late { // It stays with the customer, even if its charge is replaced.
			refunded -= b.amount
		}
	}
	switch {
	case max(booked-refunded, 0) == charged && held == 0:
	case forPerson || len(parked) > 0:
		j.tally.ListedTrips++
	default:
		j.find(WrongMoney, slices.Collect(maps.Keys(j.steps)), "bookings of %d stand, and charges of %d; %d was refunded, and %d is held", booked, charged, refunded, held)
	}
}

// checkRefunds finds a second refund. All of a trip's refunds have one key.
func (j *judge) checkRefunds() {
	var first *booking
	for _, b := range j.bookings {
		switch {
		case !b.money.Refund || b.late:
		case first == nil:
			first = b
		default:
			j.find(Duplicates, stepsOf(b.claim, first.claim), "%s refunds what %s had refunded", j.name(b), j.name(first))
		}
	}
}

// checkEntries finds a provider whose own books differ from the sum of the ledger's entries, unless the ledger
// says that a claim there is not settled.
func (j *judge) checkEntries(f *Final, open map[Token]OpenClaim) {
	if f == nil || f.Entries == nil {
		return
	}
	type balance struct{ paid, held int64 }
	books, entries := make([]balance, len(j.opt.Providers)), make([]balance, len(j.opt.Providers))
	for _, b := range j.bookings {
		if b.standing() {
			books[b.provider].paid += b.amount - b.money.Held
			books[b.provider].held += b.money.Held
		}
	}
	for _, e := range f.Entries {
		entries[e.Provider].paid += e.Paid
		entries[e.Provider].held += e.Held
	}
	for _, o := range open {
		if o.State != Committed && o.State != Compensated {
			entries[o.Provider] = books[o.Provider]
		}
	}
	for i, own := range books {
		if own != entries[i] {
			j.find(WrongEntries, slices.Collect(maps.Keys(j.steps)), "%s has %d paid and %d held, and its entries add up to %d and %d",
				j.opt.Providers[i].Name, own.paid, own.held, entries[i].paid, entries[i].held)
		}
	}
}

func (t *Tally) countPurpose(b *booking) {
	switch {
	case b.money.Refund:
		t.Refunds++
	case b.money.Held > 0:
		t.Holds++
	case b.money.Held < 0 && b.amount == 0:
		t.Captures++
	}
}
