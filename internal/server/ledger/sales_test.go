package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

var (
	firstSales = flag.Uint64("sales.first", 0, "the first seed of TestSalesAgreeWithTheBank")
	salesSeeds = flag.Uint64("sales.seeds", 3000, "how many seeds it runs")
)

// An agency books a trip, and then refunds, drops, moves, splits, merges and replaces, in two currencies. Any call may be pending, fail late or
// turn out dearer, and events come early, late, twice and with shared ids. The bank's books are the judge. For fresh seeds:
//
//	go test ./internal/server/ledger -run SalesAgree -sales.first 1000000 -sales.seeds 100000
func TestSalesAgreeWithTheBank(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	reportShortestFailures(t, *firstSales, *salesSeeds, func(seed uint64) (string, []string) {
		trip := newSalesTrip(t, seed, seen)
		problem := trip.run()
		return problem, trip.log
	})
	t.Log(seen)
	for _, wanted := range []string{"compared", "priced", "faultless", "handed a key", "advised net", "overdrawn", "failed refund", "failed capture", "failed add",
		"failed move", "dearer", "by hand", "lapse", "checked when gone", "split", "other currency"} {
		if seen[wanted] == 0 && *salesSeeds >= 3000 && !t.Failed() {
			t.Errorf("no trip had this: %s", wanted)
		}
	}
}

func TestSalesThatOnceDisagreedWithTheBank(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1005688, 1019342, 2008480, 2061065, 3010149, 3015556, 3016961, 3037154, 3057766, 3076508, 3085972, 3088340, 5000267} {
		trip := newSalesTrip(t, seed, map[string]int{})
		if problem := trip.run(); problem != "" {
			t.Errorf("seed %d: %s\n%s", seed, problem, strings.Join(trip.log, "\n"))
		}
	}
}

// reportShortestFailures plays some seeds. Each returns its problem, if any, and its transcript.
func reportShortestFailures(t *testing.T, first, seeds uint64, play func(seed uint64) (string, []string)) {
	var failures []string
	for seed := first; seed < first+seeds && len(failures) < 100; seed++ {
		if problem, log := play(seed); problem != "" {
			failures = append(failures, fmt.Sprintf("seed %d: %s\n%s", seed, problem, strings.Join(log, "\n")))
		}
	}
	for _, failure := range failures {
		t.Log(strings.SplitN(failure, "\n", 2)[0])
	}
	slices.SortStableFunc(failures, func(a, b string) int { return len(a) - len(b) })
	for _, failure := range failures[:min(len(failures), 3)] {
		t.Errorf("one of %d failures, %s", len(failures), failure)
	}
}

// A salesTrip is one task, with its agency and its providers.
type salesTrip struct {
	*rand.Rand
	*script
	seen    map[string]int
	log     []string
	reloads bool
	chores  map[string]ledger.ClaimView // What a leader would have heard of each claim, by its id.
	bank    bank
	agency  agency
}

func newSalesTrip(t *testing.T, seed uint64, seen map[string]int) *salesTrip {
	trip := &salesTrip{Rand: rand.New(rand.NewPCG(seed, 58)), seen: seen, reloads: seed%16 == 0, chores: map[string]ledger.ClaimView{}}
	var tuning *ledger.Tuning
	if trip.reloads {
		tuning = eager
	}
	trip.script = newScript(newReplica(t, tuning))
	trip.bank = bank{salesTrip: trip, faults: []int{0, 3, 12}[seed%3], idScheme: trip.IntN(3), numbers: map[string]int{}}
	trip.agency = agency{salesTrip: trip, currency: "usd", statesNeeds: trip.chance(80), onLoss: trip.chance(25), promised: map[string]int64{}}
	return trip
}

func (trip *salesTrip) chance(percent int) bool { return trip.IntN(100) < percent }

func (trip *salesTrip) oneOf(choices ...string) string { return choices[trip.IntN(len(choices))] }

// do plays a line of a scenario.
func (trip *salesTrip) do(format string, args ...any) *v1.Result {
	line := fmt.Sprintf(format, args...)
	w := words(strings.Fields(line))
	if trip.reloads {
		trip.reopen()
	}
	result := trip.script.run(trip.request(w)).CloneVT()
	trip.nameGrant(w, result.GetClaim())
	for _, e := range trip.heard.take() {
		if token := e.claim.Token; token != "" {
			if trip.ids[token] == "" {
				id := fmt.Sprint("x", len(trip.ids))
				trip.tokens[id], trip.ids[token] = token, id
			}
			trip.chores[trip.ids[token]] = e.claim
		}
	}
	trip.log = append(trip.log, line+" => "+trip.describe(result))
	return result
}

func (trip *salesTrip) run() (problem string) {
	trip.agency.book()
	for range 1 + trip.IntN(6) {
		trip.agency.anyJob()
	}
	for range 8 {
		trip.bank.act()
	}
	if !trip.bank.comeToRest() {
		return "the providers' events and chores do not come to an end"
	}
	listed := trip.getTask().Open
	if problem = trip.checkKeys() + trip.checkBooks(listed) + trip.checkNights(); problem != "" {
		return problem
	}
	if !trip.bank.hadFault && trip.agency.statesNeeds && !trip.agency.ambiguous {
		if trip.seen["faultless"]++; len(listed) > 0 || trip.agency.refused != "" {
			return fmt.Sprintf("a trip with no fault is refused (%s) or %s", trip.agency.refused, trip.line(words{"listed"}))
		}
	}
	if len(listed) > 0 {
		return ""
	}
	return trip.checkPrice()
}

func (trip *salesTrip) checkKeys() string {
	paid := map[string]bool{}
	for _, call := range trip.bank.calls {
		if call.purpose == "refund" && !call.failed {
			if paid[call.key] {
				return "the bank has refunded this twice: " + call.key
			}
			paid[call.key] = true
		}
	}
	return ""
}

// checkBooks spares only a sale whose own listing says that its amount is in doubt.
func (trip *salesTrip) checkBooks(listed []*v1.Claim) string {
	inDoubt := func(end v1.LooseEnd) bool {
		return end == v1.LooseEnd_LOOSE_END_CANCEL_UNPROVEN || end == v1.LooseEnd_LOOSE_END_CONTRADICTED || end == v1.LooseEnd_LOOSE_END_DISPUTED
	}
	entries := trip.entries()
	for _, sale := range trip.bank.sales {
		if slices.ContainsFunc(listed, func(c *v1.Claim) bool {
			return trip.ids[c.Part.Sale] == sale.id && slices.ContainsFunc(c.LooseEnds, inDoubt)
		}) {
			continue
		}
		var entered money
		for _, e := range entries {
			if trip.ids[e.Sale] == sale.id && e.Currency == sale.currency {
				entered = entered.plus(e.Paid, e.Held)
			}
		}
		trip.seen["overdrawn"] += count(sale.paid < 0)
		if trip.seen["compared"]++; entered != sale.money {
			return fmt.Sprintf("the entries of %s add up to %v, and its provider has %v", sale.id, entered, sale.money)
		}
	}
	return ""
}

func (trip *salesTrip) checkNights() string {
	for _, effect := range trip.must(&v1.GetStandingRequest{Task: key.Name}).GetGetStanding().Effects {
		c := effect.Claim
		if has := trip.bank.callOf(trip.ids[c.Part.Sale]).sale.nights(); c.Intent.Kind == "room" && nightsOf(c) != has {
			return fmt.Sprintf("the ledger has the nights %s, and the hotel %s", nightsOf(c), has)
		}
	}
	return ""
}

// checkPrice is for a trip with nothing listed. The customer pays for what stands, less every goodwill refund that was promised.
func (trip *salesTrip) checkPrice() string {
	if len(trip.bank.standing("room")) == 0 || trip.agency.leftHalfDone || !trip.agency.statesNeeds && trip.agency.refused != "" {
		return ""
	}
	var paid int64
	owed := trip.agency.invoices()
	for _, amount := range trip.agency.promised {
		owed -= amount
	}
	for _, call := range trip.bank.calls {
		if call.failed {
			continue
		}
		if call.byHand {
			owed -= call.amount / rates[call.sale.currency]
		}
		if !call.sale.gone {
			owed += call.extra / rates[call.sale.currency]
		}
	}
	for _, sale := range trip.bank.sales {
		if sale.kind == "payment" {
			paid += sale.paid / rates[sale.currency]
		}
	}
	if trip.seen["priced"]++; paid != owed {
		return fmt.Sprintf("nothing is listed, and the customer has paid %d, not %d", paid, owed)
	}
	return ""
}
