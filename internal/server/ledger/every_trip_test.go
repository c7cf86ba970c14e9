package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

// In this part of the exhaustive check several steps share one payment. Each is a request that a right program could make.
// The judge adds up the providers' books, and asks the ledger only whether the task is listed.

// A request is a step of a trip. In its programs PAY is add or capture, as the payment allows, and RISE takes Ann's room to 450.
type request struct {
	first   string
	retry   string // If its retry chooses anew.
	givesUp bool   // It ends with a rollback.
	happens func(*world)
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

var pastsOfTrips = [][]*move{
	parseMoves("room book ritz 300 replace", "payment charge visa total replace"),
	parseMoves("room book ritz 300 replace", "payment charge visa total replace for=ann"),
	parseMoves("room book ritz 300 replace", "payment charge visa 300 replace"),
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

func tripsOf(steps int) (all [][]timedRequest) {
	if steps == 0 {
		return [][]timedRequest{nil}
	}
	for _, start := range tripsOf(steps - 1) {
		for _, r := range requestsOfTrips {
			for _, when := range []timing{inOneGo, beganFirst, diesAfterOne, diesAfterAll} {
				if when == inOneGo || r.happens == nil && !r.givesUp {
					all = append(all, append(slices.Clip(start), timedRequest{r, when}))
				}
			}
		}
	}
	return all
}

// A tripStep is a request that has run.
type tripStep struct {
	timedRequest
	name  string
	later []*move // What its retry runs.
	last  *worker
}

func TestExhaustiveTripOfSeveralStepsIsPaidRightOrListed(t *testing.T) {
	sweep(t, tripsOf(*everyCalls), func(trip []timedRequest, found *tally) {
		for _, past := range pastsOfTrips {
			w := newWorld(t, past)
			found.add(w.judgeTrip(w.runTrip(trip)), w)
		}
	})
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
			w.note(s.name + " again")
			s.last = w.attempt(s.name, s.later, failure{})
		}
	}
	return steps
}

// programOf fills a request in from the providers' books, as its author would from what stands.
func (w *world) programOf(text string) []*move {
	pay, rise := "add", int64(450)
	for _, sale := range w.sales {
		if sale.stands && sale.purpose == v1.Purpose_PURPOSE_HOLD {
			pay = "capture"
		} else if sale.stands && sale.subject == "ann" {
			rise -= sale.paid
		}
	}
	return parseMoves(strings.Split(strings.NewReplacer("PAY", pay, "RISE", fmt.Sprint(rise)).Replace(text), "; ")...)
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
	case w.listed():
		return outcome{right, "it is listed"}
	case heard:
		return outcome{right, "a caller has heard of a refusal"}
	case !callsOff && !slices.ContainsFunc(w.sales, func(sale *providerSale) bool { return sale.stands && sale.subject == "ann" }):
		return w.wrong("Ann has lost her room")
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
	var unpaid, goneGoodwill int64
	for _, part := range w.parts {
		switch {
		case part.failed, part.purpose == v1.Purpose_PURPOSE_HOLD, part.purpose == v1.Purpose_PURPOSE_RELEASE, part.what == "tip":
		case part.what == "goodwill":
			goneGoodwill += part.moved * int64(count(!part.sale.stands))
		case !part.sale.stands:
		case part.kind == "room":
			unpaid += part.moved
		default:
			unpaid -= part.moved
		}
	}
	return unpaid == goneGoodwill || unpaid == 0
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
