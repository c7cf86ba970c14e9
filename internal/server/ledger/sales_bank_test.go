package ledger_test

import (
	"fmt"
	"maps"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// The bank of sales_test.go is its hotel and its airline too. It knows only the calls that it gets, and a cancel returns only what it is told.
type bank struct {
	*salesTrip
	sales    []*bankSale
	calls    []*bankCall
	events   []string // Still to be delivered, as scenarios' lines.
	faults   int      // In percent.
	hadFault bool
	idScheme int // Ids of their own, numbers for each kind of call, or one id for all of a hold.
	numbers  map[string]int
}

var rates = map[string]int64{"usd": 1, "jpy": 100}

type bankSale struct {
	id, kind, currency string
	money
	calls          []*bankCall
	gone, holdDead bool
}

type bankCall struct {
	id, receipt, purpose, key string
	sale                      *bankSale
	amount                    int64
	extra                     int64 // What it has charged beyond the bookings.
	moved                     money
	nights                    string // If it sets them.
	pending, failed, byHand   bool
}

func nightsOf(c *v1.Claim) string {
	return when(c.Intent.Span != nil, "%d:%d", c.Intent.Span.GetFrom(), c.Intent.Span.GetTo())
}

func (s *bankSale) nights() string {
	for _, call := range slices.Backward(s.calls) {
		if call.nights != "" && !call.failed {
			return call.nights
		}
	}
	return ""
}

func (b *bank) callOf(id string) *bankCall {
	if i := slices.IndexFunc(b.calls, func(call *bankCall) bool { return call.id == id }); i >= 0 {
		return b.calls[i]
	}
	return nil
}

func (b *bank) standing(kind string) []*bankSale {
	return slices.DeleteFunc(slices.Clone(b.sales), func(s *bankSale) bool { return s.kind != kind || s.gone })
}

// take makes a granted call. It returns nil if it declines.
func (b *bank) take(c *v1.Claim) *bankCall {
	part := c.Part
	call := &bankCall{id: b.ids[c.Token], purpose: shortName(part.Purpose), key: part.Key, amount: part.Amount, moved: money{paid: part.Amount}}
	sale := &bankSale{id: call.id, kind: c.Intent.Kind, currency: part.Currency}
	if first := b.callOf(b.ids[part.Sale]); first != nil {
		sale = first.sale
	}
	switch call.sale = sale; call.purpose {
	case "hold":
		call.moved = money{held: part.Amount}
	case "capture":
		if call.moved.held = -part.Amount; part.ReleasesRest {
			call.moved.held = -max(sale.held, part.Amount)
		}
	case "release":
		call.moved, sale.holdDead = money{held: -sale.held}, true
	case "refund":
		call.moved.paid = -part.Amount
	case "add":
		call.extra = max(part.Amount, 0) * int64(count(sale.kind == "payment"))
	}
	if sale.gone || call.moved.paid < min(-sale.paid, 0) || sale.held+call.moved.held < 0 {
		return nil
	}
	if sale.id == call.id {
		b.sales = append(b.sales, sale)
	}
	if sale.id == call.id || sale.kind == "room" {
		call.nights = nightsOf(c)
	}
	call.pending = call.purpose != "book" && call.purpose != "hold" && call.purpose != "release" && b.chance(20)
	b.book(call)
	return call
}

// book enters a call, and sends the event that a provider's dashboard has for each move of money.
func (b *bank) book(call *bankCall) {
	sale, word := call.sale, call.purpose
	if call.moved.paid < 0 {
		word = "refund"
	}
	switch b.numbers[word]++; {
	case b.idScheme == 1:
		call.receipt = fmt.Sprint(b.numbers[word])
	case b.idScheme == 2 && (word == "capture" || word == "release"):
		call.receipt = sale.calls[0].receipt
	default:
		call.receipt = "r-" + call.id
	}
	sale.money, sale.calls, b.calls = sale.plus(call.moved.paid, call.moved.held), append(sale.calls, call), append(b.calls, call)
	if sale.kind == "payment" && sale.id != call.id && (call.byHand || !call.pending && b.chance(40)) {
		b.send("report %s CONFIRMED for=%s key=%s%s", sale.id, word, call.receipt, when(word != "release", " amount=%d", max(call.amount, -call.amount)))
	}
}

func (b *bank) send(format string, args ...any) {
	b.events = append(b.events, fmt.Sprintf(format, args...))
}

// act comes between any two requests of the agency.
func (b *bank) act() {
	if len(b.calls) > 0 && b.chance(b.faults) {
		b.surprise(b.calls[len(b.calls)-1-b.IntN(min(len(b.calls), 5))])
	}
	if len(b.events) > 0 && b.chance(25) {
		b.deliver(b.IntN(len(b.events)), b.chance(30))
	}
}

func (b *bank) surprise(call *bankCall) {
	fault, sale := "", call.sale
	switch {
	case call.failed || sale.kind != "payment" && (call.purpose != "add" || sale.gone):
	case call.pending && (call.purpose == "charge" || call.extra > 0) && b.chance(50):
		more := 3 * rates[sale.currency]
		fault, call.pending, call.amount, call.extra, call.moved.paid, sale.paid = "dearer", false, call.amount+more, call.extra+more, call.moved.paid+more, sale.paid+more
		b.send("report %s CONFIRMED amount=%d", call.id, call.amount)
	case call.purpose == "capture" && sale.gone && !call.pending:
	case call.purpose == "capture" || call.purpose == "add" || call.purpose == "refund":
		if fault = "failed " + call.purpose; sale.kind == "room" {
			fault = "failed move"
		}
		call.failed, sale.money = true, sale.plus(-call.moved.paid, -call.moved.held*int64(count(!sale.holdDead && !sale.gone)))
		if call.byHand {
			b.send("report %s ENDED for=refund key=%s amount=%d", sale.id, call.receipt, call.amount)
		} else if !call.pending || b.chance(50) {
			b.send("report %s ENDED", call.id)
		}
	case sale.gone:
	case sale.held > 0:
		fault, sale.held, sale.holdDead = "lapse", 0, true
		b.send("report %s ENDED", sale.id)
	case sale.paid > 100*rates[sale.currency] && b.agency.statesNeeds:
		id, amount := fmt.Sprint("hand", len(b.calls)), 7*rates[sale.currency]
		fault = "by hand"
		b.book(&bankCall{id: id, purpose: "refund", key: id, sale: sale, amount: amount, moved: money{paid: -amount}, byHand: true})
	}
	if fault != "" {
		b.seen[fault]++
		b.hadFault, b.log = true, append(b.log, "# "+fault+": "+call.id)
	}
}

// deliver sends one event. A webhook that is told to come back does so.
func (b *bank) deliver(i int, twice bool) {
	if b.do("%s", b.events[i]).GetError().GetRefusal().GetReason() != v1.Reason_REASON_UNRESOLVED && !twice {
		b.events = slices.Delete(b.events, i, i+1)
	}
}

// doChores does what a leader would hand out, and reports whether there was any.
func (b *bank) doChores() (any bool) {
	for _, id := range slices.Sorted(maps.Keys(b.chores)) {
		switch view, call := b.chores[id], b.callOf(id); {
		case view.State == v1.ClaimState_CLAIM_STATE_CANCELLING:
			b.cancel(id)
		case view.State == v1.ClaimState_CLAIM_STATE_IN_DOUBT, view.Pending && view.State != v1.ClaimState_CLAIM_STATE_FOUND:
			b.seen["checked when gone"] += count(view.State == v1.ClaimState_CLAIM_STATE_COMPENSATED)
			if call.pending = false; call.failed {
				b.do("finding %s ENDED", id)
			} else {
				b.do("finding %s EXISTS receipt=%s amount=%d", id, call.receipt, max(call.amount, -call.amount))
			}
		default:
			continue
		}
		any = true
	}
	return any
}

func (b *bank) cancel(id string) {
	part := b.Claim(b.token(id)).Part
	sale := b.callOf(b.ids[part.Sale]).sale
	returned := min(part.Paid, max(sale.paid, 0))
	if sale.kind != "payment" {
		returned = sale.paid
	}
	sale.money, sale.gone = money{paid: sale.paid - returned}, true
	if sale.kind == "payment" && returned > 0 && b.chance(30) {
		b.send("report %s CONFIRMED for=refund key=cancel-%[1]s amount=%d", sale.id, returned)
	}
	b.act()
	b.do("finding %s CANCELLED covers-all", id)
}

func (b *bank) comeToRest() bool {
	b.faults = 0
	for range 20 {
		for i := range slices.Backward(b.events) {
			b.deliver(i, false)
		}
		if !b.doChores() && len(b.events) == 0 {
			return true
		}
	}
	return false
}
