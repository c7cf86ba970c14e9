package audit

import (
	"fmt"
	"slices"
	"sync"
)

// Sharing says which tasks' bookings are paid with one card, and which are for one traveller. The zero value shares nothing.
type Sharing struct {
	Cards, TripsPerCard int // So many tasks in a row use one card. After the last card comes the first.
	Limit               int64
	TripsPerTraveller   int
}

// Card needs Cards above 0.
func (s Sharing) Card(task uint32) int { return int(task) / s.TripsPerCard % s.Cards }

// Traveller needs TripsPerTraveller above 0.
func (s Sharing) Traveller(task uint32) uint32 { return task / uint32(s.TripsPerTraveller) }

// sharedBooks follow the providers' records across tasks. They check each booking as it is made.
type sharedBooks struct {
	sync.Mutex
	standing map[[2]uint64]sharedBooking
	spent    map[int]int64 // by card
	holders  map[Night]holder
}

type sharedBooking struct {
	intent Intent
	amount int64
}

// A Night is one of a traveller's, or with no nights, one of their plain names.
type Night struct {
	Traveller uint32
	Intent
}

type holder struct{ task, bookings uint32 }

func (a *Auditor) share(task uint32, e *Event) {
	if a.opt.Cards+a.opt.TripsPerTraveller == 0 || e.What != Booked && e.What != Undone && e.What != Failed || e.Intent == Charge {
		return
	}
	books := &a.shared
	books.Lock()
	defer books.Unlock()
	b, stood := books.standing[e.bookingID()]
	switch {
	case e.What == Booked:
		b = sharedBooking{e.Intent, e.added()}
		books.standing[e.bookingID()] = b
		a.spend(task, b.amount, e)
		a.occupy(task, b.intent, e)
	case stood:
		delete(books.standing, e.bookingID())
		a.spend(task, -b.amount, e)
		a.occupy(task, b.intent, e)
	}
}

func (a *Auditor) spend(task uint32, amount int64, e *Event) {
	if a.opt.Cards == 0 {
		return
	}
	card := a.opt.Card(task)
	if a.shared.spent[card] += amount; e.What == Booked && amount > 0 && a.shared.spent[card] > a.opt.Limit {
		a.violate(OverLimit, a.opt.TaskName(task), fmt.Sprintf("card %d is at %d of %d", card, a.shared.spent[card], a.opt.Limit), a.opt.describe(e))
	}
}

func (a *Auditor) occupy(task uint32, booked Intent, e *Event) {
	for i := int64(0); i < max(booked.Nights, 1) && a.opt.TripsPerTraveller > 0; i++ {
		night := Night{a.opt.Traveller(task), Intent{booked.First + i, min(booked.Nights, 1)}}
		switch h, held := a.shared.holders[night]; {
		case held && h.task != task && e.What == Booked:
			a.violate(SharedOverlaps, a.opt.TaskName(task), fmt.Sprintf("%s has %v for the same traveller", a.opt.TaskName(h.task), night.Intent), a.opt.describe(e))
		case held && h.task != task:
		case e.What == Booked:
			a.shared.holders[night] = holder{task, h.bookings + 1}
		case h.bookings > 1:
			a.shared.holders[night] = holder{task, h.bookings - 1}
		default:
			delete(a.shared.holders, night)
		}
	}
}

// Accounts is a reading of the ledger's, taken when all work has stopped.
type Accounts struct {
	Used    []int64            // by card
	Holders map[Night][]uint32 // tasks, for some nights
	// InDoubt says that some claims are not settled. They count in the ledger, and may not be in the providers' books.
	InDoubt bool
}

// UnlikeBooks lists how the ledger's accounts differ from the providers' books.
func (a *Auditor) UnlikeBooks(ledger Accounts) (differences []string) {
	a.shared.Lock()
	defer a.shared.Unlock()
	for card, used := range ledger.Used {
		if spent := a.shared.spent[card]; used < spent || used > spent && !ledger.InDoubt {
			differences = append(differences, fmt.Sprintf("card %d has used %d, and the providers have %d", card, used, spent))
		}
	}
	for night, tasks := range ledger.Holders {
		if h, held := a.shared.holders[night]; held && !slices.Equal(tasks, []uint32{h.task}) || !held && len(tasks) > 0 && !ledger.InDoubt {
			differences = append(differences, fmt.Sprintf("tasks %v hold %v of traveller %d, and the providers have %+v", tasks, night.Intent, night.Traveller, h))
		}
	}
	return differences
}

// CloseAccounts gives the verdict on them, once.
func (a *Auditor) CloseAccounts(ledger Accounts) {
	for _, difference := range a.UnlikeBooks(ledger) {
		a.violate(WrongAccounts, "of any trip", difference)
	}
}
