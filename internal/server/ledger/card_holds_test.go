package ledger_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

// A failure is that of the last part with its purpose. A late capture had been taken for never made.
var eventsOfAHold = []string{
	"capture 700", "capture 300 rest", "capture 200 pending", "refund 80", "add 90", "add -50", "release 0",
	"fail capture", "fail refund", "fail release", "fail add", "fail hold", "late 300", "late 250",
}

// A failure may take a card over its limit, since its money has moved already. A grant must not.
func TestExhaustiveCardCountsWhatAHoldHas(t *testing.T) {
	length := *everyCalls + 1
	sweepNumbers(t, int(math.Pow(float64(len(eventsOfAHold)), float64(length))), func(n int, found *tally) {
		trip, last := newCardTrip(t), map[string]string{"hold": "H"}
		trip.do("begin s a; claim s/1 H payment for=hold amount=900 accounts=card; commit s/1 H finish")
		for _, amount := range []int{300, 250} {
			trip.do("begin l%[1]d a; claim l%[1]d/1 L%[1]d payment for=capture key=%[1]d amount=%[1]d; expire l%[1]d/1; finding L%[1]d BARRED", amount)
		}
		isLate := false
		for i := range length {
			event, before := strings.Fields(eventsOfAHold[n%len(eventsOfAHold)]), trip.used[0]
			if n /= len(eventsOfAHold); event[0] == "fail" && last[event[1]] != "" {
				trip.do("report %s ENDED", last[event[1]])
			} else if event[0] == "late" {
				isLate = true
				trip.do("finding L%[1]s EXISTS; finding L%[1]s KEPT manual", event[1])
			} else if event[0] == "fail" || !trip.followUp(fmt.Sprint("P", i), event) {
				break
			} else if last[event[0]] = fmt.Sprint("P", i); trip.used[0] > max(before, cardLimit) {
				t.Errorf("a grant takes the card from %d to %d:\n%s", before, trip.used[0], strings.Join(trip.log, "\n"))
			}
			// A late capture cannot count for less than 0, so what was given back of it may still count.
			if has, back := trip.paidAndHeld(); trip.used[0] < has || trip.used[0] > has+back*int64(count(isLate)) {
				t.Errorf("the card counts %d of %d:\n%s", trip.used[0], has, strings.Join(trip.log, "\n"))
				return
			}
		}
		found.runs[outcome{right, "the card counts what is paid and held"}]++
	})
}

// followUp makes one in a step of its own, and reports whether it was granted.
func (trip *cardTrip) followUp(name string, event []string) bool {
	options := strings.Join(event[2:], " ")
	key := when(event[0] != "release", "key=%s", name)
	granted := trip.do("begin %[1]s a; claim %[1]s/1 %[1]s payment for=%s amount=%s %s %s", name, event[0], event[1], key, options).GetClaim().GetGranted()
	if granted {
		trip.do("commit %[1]s/1 %[1]s finish %s", name, options)
	}
	return granted
}

// paidAndHeld adds the entries up. A sale that has given back more than it took counts as having taken nothing.
func (trip *cardTrip) paidAndHeld() (sum, givenBack int64) {
	var paid, held int64
	for _, e := range trip.must(&v1.ListEntriesRequest{Task: key.Name, Limit: 1000}).GetListEntries().Entries {
		paid, held = paid+e.Paid, held+e.Held
		if e.Purpose == v1.Purpose_PURPOSE_REFUND || e.Purpose == v1.Purpose_PURPOSE_ADD {
			givenBack -= min(e.Paid, 0)
		}
	}
	return max(paid, 0) + held, givenBack
}
