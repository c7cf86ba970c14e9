package ledger_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

var (
	firstBooks = flag.Uint64("books.first", 0, "the first seed of TestEntriesMatchTheProvidersBooks")
	booksSeeds = flag.Uint64("books.seeds", 1500, "how many seeds it runs")
)

// Workers hold, capture, refund, change and cancel a trip, with crashes and redeliveries. Its providers keep books of their own, and send
// their reports late, twice and out of order. For fresh seeds:
//
//	go test ./internal/server/ledger -run ProvidersBooks -books.first 1000000 -books.seeds 100000
func TestEntriesMatchTheProvidersBooksOrTheTaskIsListed(t *testing.T) {
	t.Parallel()
	seen, failures := map[string]int{}, 0
	for seed := *firstBooks; seed < *firstBooks+*booksSeeds && failures < 3; seed++ {
		trip := newMoneyTrip(t, seed, seen)
		if problem := trip.run(); problem != "" {
			failures++
			t.Errorf("seed %d: %s\n%s", seed, problem, strings.Join(trip.log, "\n"))
		}
	}
	t.Log(seen)
	if *booksSeeds < 1000 {
		return
	}
	if seen["unlisted"] < seen["listed"] {
		t.Errorf("%d trips were listed, and only %d could be compared with the books", seen["listed"], seen["unlisted"])
	}
	for _, rare := range []string{"hold", "capture", "release", "add", "refund", "cancel", "handed a key", "crash", "zombie", "failed refund", "failed cancel",
		"cancelled again", "refund by hand", "lapse", "netted", "refunded anew"} {
		if seen[rare] == 0 {
			t.Errorf("no trip had this: %s", rare)
		}
	}
}

// A moneyTrip is one task, its workers and its providers.
type moneyTrip struct {
	*rand.Rand
	*script
	seen      map[string]int
	log       []string
	reloads   bool
	surprises int // In percent.
	sawPerson bool
	shop      shop
	jobs      []*moneyJob
	workers   []*moneyWorker
	listed    []*v1.Entry // As last read.
	names     int
}

func newMoneyTrip(t *testing.T, seed uint64, seen map[string]int) *moneyTrip {
	trip := &moneyTrip{Rand: rand.New(rand.NewPCG(seed, 44)), seen: seen, reloads: seed%8 == 0}
	var tuning *ledger.Tuning
	if trip.reloads {
		tuning = eager
	}
	trip.script = newScript(newReplica(t, tuning))
	trip.shop = shop{moneyTrip: trip, calls: map[string]*shopCall{}, barred: map[string]bool{}}
	trip.do("set card:100000 cur=usd")
	trip.surprises = []int{0, 30, 100}[seed%3]
	trip.planJobs()
	return trip
}

func (trip *moneyTrip) chance(percent int) bool { return trip.IntN(100) < percent }

func (trip *moneyTrip) newName(prefix string) string {
	trip.names++
	return fmt.Sprint(prefix, trip.names)
}

// do plays a line of a scenario.
func (trip *moneyTrip) do(format string, args ...any) *v1.Result {
	line := fmt.Sprintf(format, args...)
	w := words(strings.Fields(line))
	if trip.reloads {
		trip.reopen()
	}
	result := trip.script.run(trip.request(w))
	trip.nameGrant(w, result.GetClaim())
	if c := result.GetReport().GetClaim(); c != nil && trip.ids[c.Token] == "" {
		trip.nameReported(w, c)
	}
	trip.heard.take()
	trip.log = append(trip.log, line+" => "+trip.describe(result))
	return result
}

func (trip *moneyTrip) run() (problem string) {
	for turn := 0; problem == "" && (turn < 200 || trip.hasWork()); turn++ {
		if turn > 5000 {
			return "the trip does not come to an end"
		}
		troubled, surprises := turn < 200, trip.chance(trip.surprises)
		switch draw := trip.IntN(100); {
		case draw < 60:
			trip.work(troubled)
		case draw < 80:
			trip.shop.doChore()
		case draw < 97:
			trip.shop.deliver(troubled)
		case troubled && surprises:
			trip.shop.surprise()
		}
		if turn%16 == 0 {
			problem = trip.checkSums()
		}
	}
	if problem = trip.checkSums(); problem != "" {
		return problem
	}
	if len(trip.getTask().Open) > 0 || trip.sawPerson {
		trip.seen["listed"]++
		for _, c := range trip.getTask().Open {
			trip.seen[fmt.Sprint(c.LooseEnds)]++
		}
		return trip.shop.checkKeys()
	}
	trip.seen["unlisted"]++
	return trip.shop.checkKeys() + trip.checkBooks() + trip.checkPrice()
}

func (trip *moneyTrip) hasWork() bool {
	return len(trip.jobs)+len(trip.workers)+len(trip.shop.reports) > 0 || len(trip.shop.chores()) > 0
}

// checkSums holds the entries to what was read before, to the totals, and to the budget.
func (trip *moneyTrip) checkSums() string {
	entries := trip.entries()
	if len(entries) < len(trip.listed) || !slices.EqualFunc(trip.listed, entries[:len(trip.listed)], (*v1.Entry).EqualVT) {
		return fmt.Sprintf("the entries were %v, and are %v", trip.listed, entries)
	}
	trip.listed = nil
	bySale := map[string]money{}
	for _, e := range entries {
		trip.listed, bySale[e.Sale] = append(trip.listed, e.CloneVT()), bySale[e.Sale].plus(e.Paid, e.Held)
		if e.Currency != "usd" {
			return fmt.Sprintf("an entry has the wrong currency: %v", e)
		}
	}
	for _, c := range trip.getTask().Open {
		if c.CommitSeq == 0 && c.State != v1.ClaimState_CLAIM_STATE_CLAIMED && c.State != v1.ClaimState_CLAIM_STATE_IN_DOUBT {
			return "" // It may exist, and is in no total yet.
		}
	}
	standing := trip.must(&v1.GetStandingRequest{Task: key.Name}).GetGetStanding()
	var entered, totals money
	for _, sum := range bySale {
		entered = entered.plus(sum.paid, sum.held)
	}
	for _, total := range standing.TotalsByBudget {
		totals = totals.plus(total.Amount, total.Held)
	}
	for _, effect := range standing.Effects {
		if part := effect.Claim.Part; bySale[part.Sale] != (money{part.Paid, part.Held}) {
			return fmt.Sprintf("the entries of %s add up to %v, and it has %v", trip.ids[part.Sale], bySale[part.Sale], part)
		}
	}
	var fees int64
	for _, e := range trip.events(1000, false) {
		fees += e.Fee
	}
	if spent := trip.getTask().Budgets[0].Spent; entered != totals.plus(fees, 0) || spent != entered.paid+entered.held {
		return fmt.Sprintf("the entries add up to %v, the totals are %v with fees of %d, and the budget has spent %d", entered, totals, fees, spent)
	}
	return ""
}

func (trip *moneyTrip) checkBooks() string {
	entered, books := map[string]money{}, map[string]money{}
	for _, e := range trip.entries() {
		entered[trip.ids[e.Sale]] = entered[trip.ids[e.Sale]].plus(e.Paid, e.Held)
	}
	for _, sale := range trip.shop.sales {
		books[sale.id] = sale.money
	}
	for _, sums := range []map[string]money{entered, books} {
		maps.DeleteFunc(sums, func(_ string, m money) bool { return m == money{} })
	}
	if !maps.Equal(entered, books) {
		return fmt.Sprintf("nothing is listed, and the entries add up to %v, where the providers have %v", entered, books)
	}
	return ""
}

// checkPrice is for a trip that stands and is paid. The guest pays for the room and its sale's additions, less every refund.
func (trip *moneyTrip) checkPrice() string {
	var room, payment *shopSale
	var owed int64
	for _, sale := range trip.shop.sales {
		switch {
		case sale.cancelled:
		case sale.kind == "room":
			room = sale
		default:
			payment = sale
		}
	}
	if room == nil || payment == nil || !payment.wasPaid {
		return ""
	}
	for _, call := range trip.shop.calls {
		switch {
		case call.failed:
		case call.purpose == v1.Purpose_PURPOSE_REFUND && call.sale.stay == payment.stay:
			owed -= call.amount
		case call.purpose == v1.Purpose_PURPOSE_ADD && call.sale == payment:
			owed += call.amount
		}
	}
	if trip.seen["priced"]++; payment.paid != owed+room.paid {
		return fmt.Sprintf("nothing is listed, and the guest has paid %d, not %d", payment.paid, owed+room.paid)
	}
	return ""
}

type money struct{ paid, held int64 }

func (m money) plus(paid, held int64) money { return money{m.paid + paid, m.held + held} }
