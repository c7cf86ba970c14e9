package ledger_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

// In this part of the exhaustive check several steps share one payment. Each is a request that a right program could make.
// The judge adds up the providers' books, and asks the ledger only whether the task is listed.

// A request is a step of a trip. In its programs PAY is add or capture, as the payment allows. RISE takes Ann's room to 450,
// TAXED is that with its tax, and FALL takes it to 200.
// ROOMS is the price of all rooms with a barn of 90, and ALL has the flight in it too.
// A payment whose key begins with "taxed" is a tenth over its price.
type request struct {
	first   string
	retry   string // If its retry chooses anew.
	givesUp bool   // It ends with a rollback.
	happens func(*world)
}

// A tripMenu has the requests that trips are made of, and the pasts that they run after.
type tripMenu struct {
	requests []request
	pasts    [][]*move
}

var tripMenus = map[string]tripMenu{
	"shared": {requestsOfTrips, pastsOfTrips},
	"fixed":  {requestsWithFixedAmounts, pastsOfTrips[:3]},
	"taxed":  {requestsWithTax, [][]*move{parseMoves("room book ritz 300 replace", "payment charge taxed-visa 330 replace for=")}},
	"first":  {requestsThatPayFirst, [][]*move{nil}},
}

var requestsOfTrips = []request{
	{first: "room:bob book inn 210 refuse; payment PAY bob 210 refuse for=bob"},
	{first: "room:cy book loft 120 refuse; payment PAY cy 120 refuse for="},
	{first: "room:dan book barn 90 refuse; payment charge visa total replace"},
	{first: "room:eve book tent 60 keep_or_swap; payment PAY eve 60 refuse for=eve", retry: "room:eve book villa 700 keep_or_swap; payment PAY eve 700 refuse for=eve"},
	{first: "room book savoy 450 keep_or_swap; payment add rise RISE refuse for=ann"},
	{first: "room book savoy 450 keep_or_swap; payment add rise RISE refuse"},
	{first: "room book savoy 450 keep_or_swap"},
	{first: "room cancel-named"},
	{first: "payment refund goodwill 10 refuse for="},
	{first: "payment refund goodwill 20 refuse; payment add tip 7 refuse for=ann"},
	{first: "payment cancel-named; room cancel-named"},
	{first: "room:fay book hut 40 refuse; payment PAY fay 40 refuse for=fay; payment roll-back; room:fay roll-back", givesUp: true},
	{first: "room book savoy 450 keep_or_swap; room roll-back", givesUp: true},
	{first: "payment hold deposit 900 replace; payment release release 0 refuse rollback", givesUp: true},
	{happens: (*world).failLastRefund},
	{happens: (*world).endLastRoom},
}

var requestsWithFixedAmounts = []request{
	{first: "room:bob book inn 210 refuse; payment add bob 210 refuse"},
	{first: "room:cy book loft 120 refuse; payment add taxed-cy 132 refuse for=cy"},
	{first: "flight book jet 200 refuse; payment add jet 200 refuse"},
	{first: "room:dan book barn 90 refuse; payment charge amex ALL replace"},
	{first: "room:dan book barn 90 refuse; payment charge amex ROOMS replace for="},
	{first: "payment charge diners total replace"},
	{first: "room:eve book tent 60 refuse; payment add eve 60 refuse for=eve", retry: "room:eve book villa 700 refuse or-keeps; payment add eve 700 refuse for=eve"},
	{first: "room book savoy 450 keep_or_swap; payment add rise RISE refuse for="},
	{first: "room book motel 200 keep_or_swap; payment add fall FALL refuse"},
	{first: "room book savoy 450 keep_or_swap"},
	{first: "room:bob book inn 210 refuse"},
	{first: "payment add bob 210 refuse for=bob"},
	{happens: (*world).endLastRoom},
}

var requestsWithTax = []request{
	{first: "room book savoy 450 keep_or_swap; payment add taxed-rise TAXED refuse for=ann"},
	{first: "room book savoy 450 keep_or_swap; payment add taxed-upgrade TAXED refuse"},
	{first: "room book savoy 450 keep_or_swap; payment add rise RISE refuse for="},
	{first: "room:cy book loft 120 refuse; payment add taxed-cy 132 refuse for=cy"},
	{first: "payment charge diners total replace"},
	{first: "payment refund goodwill 10 refuse for="},
	{happens: (*world).endLastRoom},
}

var requestsThatPayFirst = []request{
	{first: "payment:ann charge visa 450 replace; room book savoy 450 keep_or_swap", retry: "payment:ann charge amex 900 replace; room book suite 900 keep_or_swap"},
	{first: "payment:ann charge visa 450 keep; room book savoy 450 keep_or_swap", retry: "payment:ann charge visa 900 keep; room book suite 900 keep_or_swap"},
	{first: "payment:ann charge visa 450 refuse; room book savoy 450 refuse", retry: "payment:ann charge visa 900 refuse or-keeps; room book suite 900 refuse or-keeps"},
	{first: "room book savoy 450 refuse; payment:ann charge visa 450 refuse", retry: "room book suite 900 refuse or-keeps; payment:ann charge visa 900 refuse or-keeps"},
	{first: "room book savoy 450 replace; payment:ann charge visa 450 keep", retry: "room book suite 900 replace; payment:ann charge visa 900 keep"},
	{first: "room book savoy 450 replace; payment:ann charge visa 450 keep for=ann", retry: "room book suite 900 replace; payment:ann charge visa 900 keep for=ann"},
}

var pastsOfTrips = [][]*move{
	parseMoves("room book ritz 300 replace", "payment charge visa total replace"),
	parseMoves("room book ritz 300 replace", "payment charge visa total replace for=ann"),
	parseMoves("room book ritz 300 replace", "payment charge fixed-visa 300 replace"),
	parseMoves("payment hold hold 5000 replace", "room book ritz 300 replace", "payment capture ann total refuse for=ann"),
}

// A timing says when a request's step runs. One that dies is retried after all others have run.
type timing string

const (
	inOneGo      timing = "in one go"
	beganFirst   timing = "began before the others"
	diesAfterOne timing = "dies after one call"
	diesAfterAll timing = "dies before its Finish"
)

type timedRequest struct {
	request
	timing
}

func (m tripMenu) timedRequests() (all []timedRequest) {
	for _, r := range m.requests {
		for _, when := range []timing{inOneGo, beganFirst, diesAfterOne, diesAfterAll} {
			if when == inOneGo || r.happens == nil && !r.givesUp {
				all = append(all, timedRequest{r, when})
			}
		}
	}
	return all
}

// tripNumbered takes each digit of a number for one step. The trips of four steps would not fit in memory.
func tripNumbered(n int, choices []timedRequest) []timedRequest {
	trip := make([]timedRequest, *everyCalls)
	for i := range trip {
		trip[i], n = choices[n%len(choices)], n/len(choices)
	}
	return trip
}

// A tripStep is a request that has run.
type tripStep struct {
	timedRequest
	name  string
	later []*move // What its retry runs.
	last  *worker
}

func TestExhaustiveTripOfSeveralStepsIsPaidRightOrListed(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(tripMenus)) {
		t.Run(name, func(t *testing.T) {
			choices := tripMenus[name].timedRequests()
			sweepNumbers(t, int(math.Pow(float64(len(choices)), float64(*everyCalls))), func(n int, found *tally) {
				for _, past := range tripMenus[name].pasts {
					w := newWorld(t, past)
					found.add(w.judgeTrip(w.runTrip(tripNumbered(n, choices))), w)
				}
			})
		})
	}
}

func (w *world) runTrip(trip []timedRequest) (steps []*tripStep) {
	for i, r := range trip {
		if r.timing == beganFirst {
			w.note(fmt.Sprint("s", i, " begins"))
			w.expire(w.ask(&v1.BeginRequest{Task: key.Name, Step: fmt.Sprint("s", i), AttemptId: "early"}).GetBegin().Attempt)
		}
	}
	for i, r := range trip {
		if r.happens != nil {
			r.happens(w)
			continue
		}
		s := &tripStep{timedRequest: r, name: fmt.Sprint("s", i)}
		program := w.programOf(r.first)
		if s.later = program; r.retry != "" {
			s.later = w.programOf(r.retry)
		}
		f := map[timing]failure{diesAfterOne: {1, dies}, diesAfterAll: {len(program), dies}}[r.timing]
		if r.givesUp {
			f = failure{len(program), raises}
		}
		w.note(s.name)
		s.last, steps = w.attempt(s.name, program, f), append(steps, s)
	}
	for _, s := range steps {
		if s.last.ended == dies {
			if strings.Contains(s.first, "amex") { // A total is added up anew. A difference is part of its job.
				s.later = w.programOf(s.first)
			}
			w.note(s.name + " again")
			s.last = w.attempt(s.name, s.later, failure{})
		}
	}
	return steps
}

// programOf fills a request in from the providers' books, as its author would from what stands.
func (w *world) programOf(text string) []*move {
	pay, ann, rooms, flights := "add", int64(0), int64(90), int64(0)
	for _, sale := range w.sales {
		switch {
		case !sale.stands:
		case sale.purpose == v1.Purpose_PURPOSE_HOLD:
			pay = "capture"
		case sale.kind == "room" && sale.subject == "ann":
			ann, rooms = sale.paid, rooms+sale.paid
		case sale.kind == "room" && sale.subject != "dan":
			rooms += sale.paid
		case sale.kind == "flight":
			flights += sale.paid
		}
	}
	words := strings.NewReplacer("PAY", pay, "RISE", fmt.Sprint(450-ann), "TAXED", fmt.Sprint((450-ann)*11/10), "FALL", fmt.Sprint(200-ann), "ROOMS", fmt.Sprint(rooms), "ALL", fmt.Sprint(rooms+flights))
	return parseMoves(strings.Split(words.Replace(text), "; ")...)
}

func (w *world) failLastRefund() {
	for _, part := range slices.Backward(w.parts) {
		if part.purpose == v1.Purpose_PURPOSE_REFUND && !part.failed && part.sale.stands {
			part.failed, part.sale.paid = true, part.sale.paid+part.moved
			part.sale.followUps = slices.DeleteFunc(part.sale.followUps, func(what string) bool { return what == part.what })
			w.note("the refund fails")
			w.report(part.token, v1.Report_REPORT_ENDED)
			return
		}
	}
}

func (w *world) endLastRoom() {
	for _, sale := range slices.Backward(w.sales) {
		if sale.kind == "room" && sale.stands {
			sale.stands, sale.paid = false, 0
			w.note(sale.what + " ends")
			w.report(sale.token, v1.Report_REPORT_ENDED)
			return
		}
	}
}

func (w *world) judgeTrip(steps []*tripStep) outcome {
	if w.lie != "" {
		return w.wrong(w.lie)
	}
	for _, step := range w.stepsThatPaid() {
		if lie := w.redeliver(step); lie != "" {
			return w.wrong(lie)
		}
	}
	heard, callsOff, onlyAdds := false, false, true
	for _, s := range steps {
		heard = heard || len(s.last.refusals) > 0 && !s.givesUp || s.last.ended == givesUp && !s.givesUp
		callsOff = callsOff || strings.Contains(s.first, "cancel-named")
		onlyAdds = onlyAdds && strings.Contains(s.first, "refuse; payment PAY") && !s.givesUp
	}
	switch {
	case onlyAdds && len(steps) > 0 && heard && !w.hasLostSomething():
		return w.wrong("a step that only adds to the payment is refused")
	case w.listed() && w.paysForRooms():
		return outcome{safe, "it is listed, and the rooms are paid for"}
	case w.listed():
		return outcome{right, "it is listed"}
	case heard && w.paysForRooms():
		return outcome{safe, "a caller has heard of a refusal, and the rooms are paid for"}
	case heard:
		return outcome{right, "a caller has heard of a refusal"}
	case !callsOff && !slices.ContainsFunc(w.sales, func(sale *providerSale) bool { return sale.stands && sale.kind == "room" && sale.subject == "ann" }):
		return w.wrong("Ann has lost her room")
	case w.leavesUnaskedRoomsUnpaid(steps):
		return outcome{right, "nobody has asked to pay for a room"}
	case !w.paysForRooms() && !cancelsPayment(steps):
		return w.wrong("the rooms cost more or less than is paid")
	}
	return outcome{right, "the rooms are paid for"}
}

func (w *world) hasLostSomething() bool {
	return slices.ContainsFunc(w.parts, func(part *providerPart) bool { return part.failed || !part.sale.stands })
}

// cancelsPayment reports whether a step has asked for that, and so chosen to leave rooms unpaid.
func cancelsPayment(steps []*tripStep) bool {
	return slices.ContainsFunc(steps, func(s *tripStep) bool { return strings.HasPrefix(s.first, "payment cancel-named") })
}

// paysForRooms allows for tips and for goodwill. A charge that states no needs passes no goodwill on to the next.
func (w *world) paysForRooms() bool {
	unpaid, goneGoodwill := w.unpaid()
	return unpaid == goneGoodwill || unpaid == 0
}

// leavesUnaskedRoomsUnpaid reports whether all that is open is the whole price of rooms which steps have booked without paying, and
// which the payment is not for. A charge with no needs is for the rooms that came before it.
func (w *world) leavesUnaskedRoomsUnpaid(steps []*tripStep) bool {
	var price int64
	for i, room := range w.sales {
		onlyBooks := func(s *tripStep) bool { return s.name == room.step && !strings.Contains(s.first, "payment") }
		isForIt := func(part *providerPart) bool {
			switch {
			case part.kind != "payment" || !part.sale.stands || part.moved == 0:
				return false
			case part.paysFor != nil:
				return part.paysFor.Intent.Subject == "" || part.paysFor.Intent.Subject == room.subject
			}
			return part.priced || part.what == room.subject || part.opensSale() && slices.Index(w.sales, part.sale) > i
		}
		if slices.ContainsFunc(steps, onlyBooks) && !slices.ContainsFunc(w.parts, isForIt) {
			price += room.paid
		}
	}
	unpaid, _ := w.unpaid()
	return price > 0 && unpaid == price
}

func (w *world) unpaid() (unpaid, goneGoodwill int64) {
	for _, part := range w.parts {
		switch {
		case part.failed, part.purpose == v1.Purpose_PURPOSE_HOLD, part.purpose == v1.Purpose_PURPOSE_RELEASE, part.what == "tip":
		case part.what == "goodwill":
			goneGoodwill += part.moved * int64(count(!part.sale.stands))
		case !part.sale.stands:
		case part.kind != "payment":
			unpaid += part.moved
		case strings.HasPrefix(part.what, "taxed"):
			unpaid -= part.moved * 10 / 11
		default:
			unpaid -= part.moved
		}
	}
	return unpaid, goneGoodwill
}

func (w *world) stepsThatPaid() (steps []string) {
	for _, part := range w.parts {
		if part.kind == "payment" && !slices.Contains(steps, part.step) {
			steps = append(steps, part.step)
		}
	}
	return steps
}

// redeliver is empty unless a step is told "done" of a payment that another has cancelled, or of a part that has failed.
func (w *world) redeliver(step string) string {
	if !w.done[step] || !w.ask(&v1.BeginRequest{Task: key.Name, Step: step, AttemptId: "again"}).GetBegin().GetDone() {
		return ""
	}
	var last *providerSale
	for _, part := range w.parts {
		if part.step != step || part.kind != "payment" {
			continue
		}
		madeAnew := func(other *providerPart) bool { return other.what == part.what && !other.failed }
		if last = part.sale; part.failed && !slices.ContainsFunc(w.parts, madeAnew) {
			return "a step is done, and its refund has failed"
		}
	}
	return when(!last.stands, "a step is done, and its payment has gone")
}
