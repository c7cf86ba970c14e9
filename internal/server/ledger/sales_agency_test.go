package ledger_test

import (
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// The agency of sales_test.go runs one step at a time, and heeds refusals as an SDK does.
type agency struct {
	*salesTrip
	statesNeeds, onLoss bool
	currency            string
	promised            map[string]int64 // The goodwill refunds that it was told are done, in dollars.
	ambiguous           bool             // It has done something after which the ledger may ask it to price a charge.
	refused             string
	leftHalfDone        bool   // A job of several steps has stopped, which the ledger cannot know.
	attempt, view       string // attempt is empty once the step has given up.
	nets                bool
	takenOff            int64         // Of this step's charges.
	reprice             func() string // Set during a call whose amount is net.
	salesBefore         int           // How many the bank had when this step began.
	names               int
}

func (a *agency) newName(prefix string) string {
	a.names++
	return fmt.Sprint(prefix, a.names)
}

func (a *agency) step(calls func()) {
	name := a.newName("s")
	a.do("begin %s a", name)
	a.attempt, a.view, a.nets, a.takenOff = name+"/1", "", !a.statesNeeds, 0
	a.salesBefore = len(a.bank.sales)
	calls()
	a.ask("finish %s", "")
}

// ask repeats a request for as long as that can help. It returns nil once the step has given up.
func (a *agency) ask(verb, rest string) *v1.Result {
	for tries := 0; a.attempt != ""; tries++ {
		a.bank.act()
		a.names++
		result := a.do(verb+" %s seen=%s seq=%d", a.attempt, rest, a.view, a.names)
		switch refusal := result.GetError().GetRefusal(); {
		case result.GetError() == nil, strings.Contains(result.GetError().Message, "set net"):
			return result
		case refusal.GetReason() == v1.Reason_REASON_STALE && tries < 8:
			a.view = a.newName("v")
			a.views[a.view] = refusal.View
			if a.reprice != nil {
				rest = strings.Fields(rest)[0] + " " + a.reprice()
			}
		case (refusal.GetMayPass() || refusal.GetReason() == v1.Reason_REASON_UNRESOLVED) && tries < 8:
			a.bank.doChores()
			if c := refusal.Claims[0]; c.State == v1.ClaimState_CLAIM_STATE_FOUND {
				a.do("adopt %s %s", a.attempt, a.ids[c.Token])
			}
		default:
			a.giveUp(result.GetError().Message)
		}
	}
	return nil
}

func (a *agency) giveUp(why string) {
	a.do("expire %s", a.attempt)
	a.attempt, a.refused = "", why
}

// call makes a call unless it is handed one, and returns the ledger's answer.
func (a *agency) call(format string, args ...any) *v1.Result {
	line := fmt.Sprintf(format, args...)
	result := a.ask("claim %s", a.newName("c")+" "+line)
	if a.reprice = nil; !result.GetClaim().GetGranted() {
		return result
	}
	id := a.ids[result.GetClaim().Claim.Token]
	a.bank.act()
	made := a.bank.take(result.GetClaim().Claim)
	if made == nil {
		a.do("fail %s %s declined", a.attempt, id)
		a.giveUp("declined")
		return nil
	}
	pending := made.pending
	a.bank.act()
	switch failure := a.do("commit %s %s receipt=%s%s", a.attempt, id, made.receipt, when(pending, " pending")).GetError(); {
	case failure == nil:
	case failure.GetRefusal().GetReason() == v1.Reason_REASON_UNRESOLVED:
		a.bank.doChores()
		a.ask("adopt %s", id)
	default:
		a.giveUp(failure.Message)
		return nil
	}
	return result
}

// effects returns what the ledger shows as standing.
func (a *agency) effects(kind string) (claims []*v1.Claim) {
	for _, effect := range a.must(&v1.GetStandingRequest{Task: key.Name}).GetGetStanding().Effects {
		if effect.Claim.Intent.Kind == kind {
			claims = append(claims, effect.Claim.CloneVT())
		}
	}
	return claims
}

func (a *agency) cancel(kind string) {
	for _, c := range a.effects(kind) {
		a.ask("cancel %s", a.ids[c.Token])
	}
}

func (a *agency) invoices() (sum int64) {
	for _, booking := range append(a.bank.standing("room"), a.bank.standing("flight")...) {
		sum += booking.paid
	}
	return sum
}

func (a *agency) needs() string {
	return when(a.statesNeeds, " needs=@room%s", when(len(a.effects("flight")) > 0, ",@flight"))
}

// refunded is what the agency's own books have of goodwill, with what support has refunded by hand, in dollars.
// It leaves out the sales of this step: those stay, so their refunds are not taken back.
func (a *agency) refunded() (sum int64) {
	for _, call := range a.bank.calls {
		if !call.failed && (call.byHand || a.promised[call.key] > 0) && !slices.Contains(a.bank.sales[a.salesBefore:], call.sale) {
			sum += call.amount / rates[call.sale.currency]
		}
	}
	return sum
}

// take asks for money. It takes refunds off by itself only if it must, and then for the rest of the step.
func (a *agency) take(call string, price int64) {
	rate := rates[a.currency]
	var result *v1.Result
	if !a.nets {
		if result = a.call("%s amount=%d", call, price*rate); strings.Contains(result.GetError().GetMessage(), "amount is fixed") {
			a.seen["advised to price"]++
			needs := a.needs() + when(a.onLoss, " on-loss") // A capture that names needs does not inherit that from its hold.
			if result = a.call("%s%s amount=%d priced", call, needs, price*rate); result.GetClaim().GetClaim().GetPart().GetAmount() == price*rate {
				a.refused = "price it, although nothing comes off"
			}
		}
		if result.GetError() != nil {
			a.seen["advised net"]++
			if a.nets = true; !a.ambiguous {
				a.refused = "set net"
			}
		}
	}
	if a.nets {
		a.reprice = func() string { return fmt.Sprintf("%s amount=%d net", call, (price-a.refunded()+a.takenOff)*rate) }
		result = a.call("%s", a.reprice())
	}
	a.takenOff += price - result.GetClaim().GetClaim().GetPart().GetAmount()/rate
}

func (a *agency) pay(nights string, price int64) {
	payment := fmt.Sprintf("payment span=%s cur=%s", nights, a.currency)
	sale := fmt.Sprintf("%s request=%s if=%s%s%s", payment, a.newName("r"), a.oneOf("replace", "swap"), a.needs(), when(a.onLoss && a.statesNeeds, " on-loss"))
	if a.chance(60) {
		a.take(sale+" for=charge", price)
		return
	}
	if a.call("%s for=hold amount=%d", sale, (price+200)*rates[a.currency]).GetError() != nil {
		a.call("%s for=hold amount=%d net", sale, (price+200)*rates[a.currency])
	}
	rest := a.oneOf("", " rest")
	a.take(payment+" for=capture"+rest, price)
	if rest == "" && a.chance(50) {
		a.call("%s for=release", payment)
	}
}

func (a *agency) payAnew() {
	if len(a.bank.standing("room")) > 1 {
		a.bank.doChores()
	}
	split := a.chance(20)
	if payments := a.effects("payment"); split || len(payments) > 1 || a.chance(30) {
		a.cancel("payment")
	}
	if price := a.invoices(); split {
		a.seen["split"]++
		a.pay("1:3", price-150)
		a.pay("3:5", 150)
	} else {
		a.pay("1:5", price)
	}
}

func (a *agency) book() {
	a.step(func() {
		a.call("room span=10:13 for=book cur=usd amount=500")
		a.call("flight for=book cur=usd amount=200")
		a.pay("1:5", 700)
	})
}

func (a *agency) anyJob() {
	rooms := a.effects("room")
	if len(rooms) != 1 {
		return
	}
	switch room, draw := rooms[0], a.IntN(100); {
	case draw < 35:
		a.step(a.goodwill)
	case draw < 43:
		a.step(func() { a.followUp("3:5", "add", a.newName("bag"), 25) })
	case draw < 60:
		a.step(func() {
			a.call("room span=%s for=book cur=usd amount=%d request=%s if=%s", nightsOf(room), room.Amount+110, a.newName("r"), a.oneOf("replace", "swap"))
			a.payAnew()
		})
	case draw < 70:
		if a.chance(40) {
			a.seen["other currency"]++
			a.currency, a.ambiguous = a.oneOf("usd", "jpy"), true
		}
		a.step(a.payAnew)
	case draw < 82 && len(a.effects("flight")) > 0:
		a.dropFlight()
	case draw < 88:
		a.step(func() {
			span := room.Intent.Span
			a.call("room span=%d:%d for=add of=%s key=%s rest zero", span.From+1, span.To+1, a.ids[room.Token], a.newName("move"))
			a.payAnew()
		})
	case draw < 97:
		a.step(a.makeFailuresGood)
	default:
		a.step(func() { a.cancel("flight"); a.cancel("room"); a.cancel("payment") })
	}
}

// followUp takes an amount in dollars.
func (a *agency) followUp(nights, purpose, key string, amount int64) *v1.Result {
	return a.call("payment span=%s for=%s cur=%s key=%s amount=%d", nights, purpose, a.currency, key, amount*rates[a.currency])
}

func (a *agency) goodwill() {
	n := int64(1 + a.IntN(3))
	key := fmt.Sprint("return-", n, a.currency)
	if answer := a.followUp("3:5", "refund", key, 10*n+1).GetClaim(); answer != nil {
		a.promised[key] = 10*n + 1
		a.seen["handed a key"] += count(!answer.Granted)
	}
}

// dropFlight passes the fall in price on in any way, also those that the manual advises against.
func (a *agency) dropFlight() {
	plan := a.oneOf("cancel pay", "cancel add keep", "refund cancel keep", "cancel refund keep", "cancel keep, refund", "refund, cancel keep", "cancel keep, add")
	if a.onLoss || !a.statesNeeds {
		plan = "cancel pay"
	}
	acts := map[string]func(){
		"cancel": func() { a.cancel("flight") },
		"pay":    a.payAnew,
		"add":    func() { a.followUp("1:3", "add", "flight", -200) },
		"refund": func() { a.ambiguous = true; a.followUp("1:3", "refund", "flight", 200) },
		"keep": func() {
			for _, c := range a.effects("payment") {
				a.ask("adopt %s", a.ids[c.Token]+" rebase"+a.needs())
			}
		},
	}
	for calls := range strings.SplitSeq(plan, ",") {
		a.step(func() {
			for act := range strings.FieldsSeq(calls) {
				acts[act]()
			}
		})
		if a.attempt == "" {
			a.leftHalfDone = true
			return
		}
	}
}

// makeFailuresGood does what the listing of a failed part says.
func (a *agency) makeFailuresGood() {
	for _, call := range slices.Clone(a.bank.calls) {
		switch {
		case !call.failed || call.byHand || call.sale.kind != "payment" || call.sale.currency != a.currency:
		case a.promised[call.key] > 0:
			a.followUp("3:5", "refund", call.key, a.promised[call.key])
		case !call.sale.gone:
			answer := a.call("payment span=%s for=%s of=%s key=%s amount=%d net", call.sale.nights(), call.purpose, call.sale.id, call.key, call.amount)
			if answer.GetClaim() != nil && strings.HasPrefix(call.key, "return-") { // It had failed before the agency was told that it was done.
				a.promised[call.key] = call.amount / rates[a.currency]
			}
		}
	}
}
