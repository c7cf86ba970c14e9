package wayfarer

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"intentledger/internal/audit"
	"intentledger/internal/wayfarer/workload"
)

// adoption is a step that claimed one hotel, crashed, wanted another, and adopted the first.
type adoption struct{ claimed, booked, crashed, wanted, found, adopted, finished audit.Event }

// findAdoption returns the story of the step that was granted claim, if it went that way.
func findAdoption(events []audit.Event, claim audit.Event) (a adoption, ok bool) {
	ok = true
	find := func(what audit.What, match func(audit.Event) bool) audit.Event {
		i := slices.IndexFunc(events, func(e audit.Event) bool { return e.What == what && e.Outcome == audit.OK && match(e) })
		if i < 0 {
			ok = false
			return audit.Event{}
		}
		return events[i]
	}
	sameClaim := func(e audit.Event) bool { return e.Token == claim.Token }
	byRetry := func(e audit.Event) bool { return e.Step == claim.Step && e.Epoch == claim.Epoch+1 }
	a.claimed, a.booked = claim, find(audit.Booked, sameClaim)
	a.crashed = find(audit.Crashed, func(e audit.Event) bool { return e.Step == claim.Step && e.Epoch == claim.Epoch && e.At > a.booked.At })
	a.wanted = find(audit.Wanted, func(e audit.Event) bool {
		return byRetry(e) && e.Intent == claim.Intent && e.Provider != claim.Provider
	})
	a.found = find(audit.Saw, func(e audit.Event) bool { return sameClaim(e) && e.State == audit.Found })
	a.adopted = find(audit.Adopt, func(e audit.Event) bool { return sameClaim(e) && byRetry(e) })
	a.finished = find(audit.Finish, byRetry)
	return a, ok && len(bookingsOf(events, claim.Intent)) == 1
}

func bookingsOf(events []audit.Event, intent audit.Intent) []audit.Event {
	return slices.DeleteFunc(slices.Clone(events), func(e audit.Event) bool { return e.What != audit.Booked || !e.Intent.Overlaps(intent) })
}

// tellStory picks a trip that the ledger saved, and that was booked twice without it.
func tellStory(out io.Writer, w *workload.Workload, without, with map[string][]audit.Event) error {
	for _, task := range slices.Sorted(maps.Keys(with)) {
		for _, e := range with[task] {
			if e.What != audit.Claim {
				continue
			}
			twice := bookingsOf(without[task], e.Intent)
			if a, ok := findAdoption(with[task], e); ok && len(twice) == 2 {
				name := func(e audit.Event) string { return w.Providers[e.Provider].Name }
				fmt.Fprintf(out, "\nOne trip from that run, %s:\n", task)
				a.tell(out, name)
				fmt.Fprintf(out, "Without the ledger, the same trip paid for both %s ($%d) and %s ($%d).\n",
					name(twice[0]), twice[0].Amount, name(twice[1]), twice[1].Amount)
				return nil
			}
		}
	}
	return errors.New("no retry in this run adopted the hotel that its predecessor had booked")
}

func (a *adoption) tell(out io.Writer, name func(audit.Event) string) {
	type line struct {
		audit.Event
		text string
	}
	first, second, epoch := name(a.claimed), name(a.wanted), a.claimed.Epoch
	lines := []line{
		{a.claimed, fmt.Sprintf("attempt %d claimed %s at %s, under token %s", epoch, a.claimed.Intent, first, a.claimed.Token)},
		{a.booked, fmt.Sprintf("%s booked them, for $%d", first, a.booked.Amount)},
		{a.crashed, fmt.Sprintf("attempt %d crashed before it could commit", epoch)},
		{a.wanted, fmt.Sprintf("attempt %d, the retry, wanted the same nights at %s", epoch+1, second)},
		{a.found, fmt.Sprintf("the ledger had the token checked, and found the booking at %s", first)},
		{a.adopted, fmt.Sprintf("attempt %d adopted it", epoch+1)},
		{a.finished, fmt.Sprintf("the step finished with one room, and no call to %s", second)},
	}
	slices.SortStableFunc(lines, func(x, y line) int { return int(x.At - y.At) })
	for _, l := range lines {
		fmt.Fprintf(out, "  %6.3f s  %s\n", l.At.Seconds(), l.text)
	}
}
