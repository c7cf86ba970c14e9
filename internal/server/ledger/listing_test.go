package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

var (
	firstListing = flag.Uint64("listing.first", 0, "the first seed of TestStoredListingsAreThoseThatTheRulesWorkOut")
	listingSeeds = flag.Uint64("listing.seeds", 3000, "how many seeds it runs")
)

// A claim stores its loose ends, and each move must find the claims whose ends it changes. This test makes stated calls
// in any order, and after each works all the ends out anew.
func TestStoredListingsAreThoseThatTheRulesWorkOut(t *testing.T) {
	t.Parallel()
	failures := 0
	for seed := *firstListing; seed < *firstListing+*listingSeeds && failures < 8; seed++ {
		dice := rand.New(rand.NewPCG(seed, 43))
		events := randomEvents(dice)
		if playEvents(t, events) == "" {
			events = withFailedUndos(dice, events)
		}
		if playEvents(t, events) == "" {
			continue
		}
		for i := len(events) - 1; i >= 0; i-- {
			if fewer := slices.Delete(slices.Clone(events), i, i+1); playEvents(t, fewer) != "" {
				events = fewer
			}
		}
		failures++
		t.Errorf("seed %d: the listing of %s is out of date after\n%s", seed, playEvents(t, events), strings.Join(events, "\n"))
	}
}

// randomEvents returns lines of a scenario. STEP stands for a step that does nothing else.
func randomEvents(dice *rand.Rand) (events []string) {
	oneOf := func(choices ...string) string { return choices[dice.IntN(len(choices))] }
	bookings, payments := []string{"none"}, []string{"none"}
	recent := func(ids []string) string { return oneOf(ids[max(len(ids)-3, 0):]...) }
	for i := range 24 {
		id, price := fmt.Sprint("c", i), oneOf("100", "200", "300")
		needs := oneOf("", "needs=@room", "needs=@room", "needs=@flight", "needs=@room,@flight", "needs="+recent(bookings))
		booking := oneOf("room span=1:3", "room span=1:3", "room span=3:5", "flight")
		payment := oneOf("payment subject=ann", "payment subject=ann", "payment subject=bob")
		followUp := oneOf("for=refund amount=50", "for=add amount=100", "for=add amount=-50") + " key=" + id
		either, differs := recent([][]string{bookings, payments}[dice.IntN(2)]), oneOf("if=swap", "if=replace")
		var words []string
		switch draw := dice.IntN(100); {
		case draw < 30:
			words = []string{"claim STEP", id, booking, oneOf("for=book amount="+price+" "+differs, "for=book amount="+price+" "+differs, followUp)}
			bookings = append(bookings, id)
		case draw < 70:
			sale := oneOf("for=charge", "for=charge", "for=hold") + " amount=" + price + " " + differs
			words = []string{"claim STEP", id, payment, needs, oneOf(sale, sale, sale, followUp, "for=capture amount=100", "for=release")}
			payments = append(payments, id)
		default:
			words = []string{oneOf("cancel STEP "+either, "report "+either+" ENDED", "adopt STEP "+recent(payments)+" rebase "+needs,
				"finding "+either+" KEPT manual note="+id, "finding "+recent(bookings)+" EXISTS manual note=n corrects=r receipt=r amount="+price)}
		}
		events = append(events, strings.Join(words, " "))
	}
	return events
}

// withFailedUndos adds two reports that a cancellation has failed.
func withFailedUndos(dice *rand.Rand, events []string) []string {
	for range 2 {
		i := dice.IntN(len(events))
		events = slices.Insert(events, i, fmt.Sprintf("report c%d UNDO_FAILED", dice.IntN(i+1)))
	}
	return events
}

// playEvents returns the first claim whose listing is out of date, or nothing.
func playEvents(t *testing.T, events []string) string {
	trip := newMoneyTrip(t, 1, nil)
	cancelAll := func() {
		for _, c := range trip.getTask().Open {
			if c.State == v1.ClaimState_CLAIM_STATE_CANCELLING {
				trip.do("finding %s CANCELLED covers-all", trip.ids[c.Token])
			}
		}
	}
	for i, event := range events {
		line := strings.Replace(event, "STEP", fmt.Sprintf("s%d/1", i), 1)
		trip.do("begin s%d a", i)
		trip.do("%s", line)
		cancelAll()
		if trip.do("%s", line).GetClaim().GetGranted() {
			trip.do("commit s%d/1 %s receipt=r", i, strings.Fields(line)[2])
			cancelAll()
		}
		trip.do("finish s%d/1 leave-unfounded", i)
		if token := trip.OutdatedListing(); token != "" {
			return fmt.Sprint(trip.ids[token], trip.Claim(token).LooseEnds)
		}
	}
	return ""
}
