package audit

import (
	"iter"
	"maps"
	"slices"
)

// added is what a booking put in its provider's books.
func (e *Event) added() int64 { return e.Amount - e.Follows.Was }

// Balance adds up what stands in the providers' books after a task's events.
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
			charged += e.added()
		} else {
			booked += e.added()
		}
	}
	return booked, charged
}

// checkMoney finds a paid trip whose charges differ from its bookings, though the ledger lists
// nothing of it that waits for a person.
func (j *judge) checkMoney(open map[Token]OpenClaim, parked map[Step]bool) {
	if !j.paid {
		return
	}
	j.tally.PaidTrips++
	booked, charged := Balance(j.task.diary.events())
	forPerson := slices.ContainsFunc(slices.Collect(maps.Values(open)), func(o OpenClaim) bool { return o.ForPerson })
	switch {
	case booked == charged:
	case forPerson || len(parked) > 0:
		j.tally.ListedTrips++
	default:
		j.find(WrongMoney, slices.Collect(maps.Keys(j.steps)), "bookings of %d stand, and charges of %d", booked, charged)
	}
}
