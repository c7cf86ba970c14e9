package ledger_test

import (
	"fmt"
	"maps"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// A shop is the hotel and the bank of books_test.go. It does what each grant's part says, and keeps books of its own.
type shop struct {
	*moneyTrip
	sales   []*shopSale
	calls   map[string]*shopCall // By the id of the claim, or of a refund by hand.
	barred  map[string]bool
	reports []string // Still to be delivered, as scenarios' lines.
	stays   int      // Counts the times that the guest did without a payment. Refunds end there.
}

type shopSale struct {
	id, kind string
	money
	wasPaid, cancelled bool
	stay               int
	cancels            []int64 // The fee of each, or -1 if it has failed.
	beforeCancel       money
}

type shopCall struct {
	sale    *shopSale
	purpose v1.Purpose
	amount  int64
	key     string
	failed  bool
	byHand  bool
}

// take makes a call, unless it has been made, or must be declined.
func (s *shop) take(c *v1.Claim) {
	id, part := s.ids[c.Token], c.Part
	if s.barred[id] || s.calls[id] != nil {
		return
	}
	sale := &shopSale{id: id, kind: c.Intent.Kind}
	if first := s.calls[s.ids[part.Sale]]; first != nil {
		sale = first.sale
	} else if sale.stay = s.stays; c.Refunded == 0 && c.Follows == nil && sale.kind != "room" && s.wasCalledOff() {
		s.stays++
		sale.stay++
	}
	next := sale.plus(part.Amount, 0)
	switch part.Purpose {
	case v1.Purpose_PURPOSE_HOLD:
		next = money{held: part.Amount}
	case v1.Purpose_PURPOSE_CAPTURE:
		next.held -= part.Amount
	case v1.Purpose_PURPOSE_RELEASE:
		next = money{paid: sale.paid}
	case v1.Purpose_PURPOSE_REFUND:
		next = sale.plus(-part.Amount, 0)
	}
	if next.paid < 0 || next.held < 0 || sale.cancelled {
		return
	}
	if part.ReleasesRest {
		next.held = 0
	}
	if sale.money, sale.wasPaid = next, sale.wasPaid || next.paid > 0; sale.id == id {
		s.sales = append(s.sales, sale)
	}
	s.seen[shortName(part.Purpose)]++
	for _, earlier := range s.calls {
		s.seen["refunded anew"] += count(earlier.failed && earlier.key == part.Key)
	}
	s.calls[id] = &shopCall{sale: sale, purpose: part.Purpose, amount: part.Amount, key: part.Key}
	if s.chance(40) {
		s.report("report %s CONFIRMED receipt=%[1]s amount=%d", id, max(part.Amount, -part.Amount))
	}
}

// wasCalledOff reports whether a job has begun to cancel the trip.
func (s *shop) wasCalledOff() bool {
	return slices.ContainsFunc(s.log, func(line string) bool { return line[:6] == "cancel" })
}

func (s *shop) report(format string, args ...any) {
	s.reports = append(s.reports, fmt.Sprintf(format, args...))
}

// deliver sends any one report. A webhook that is told to come back does so.
func (s *shop) deliver(troubled bool) {
	if len(s.reports) == 0 {
		return
	}
	i := s.IntN(len(s.reports))
	refusal := s.do("%s", s.reports[i]).GetError().GetRefusal()
	if refusal.GetReason() != v1.Reason_REASON_UNRESOLVED && (!troubled || s.chance(70)) {
		s.reports = slices.Delete(s.reports, i, i+1)
	}
}

func (s *shop) chores() []*v1.Claim {
	return slices.DeleteFunc(s.getTask().Open, func(c *v1.Claim) bool {
		abandoned := c.State == v1.ClaimState_CLAIM_STATE_FOUND && len(s.jobs)+len(s.workers) == 0
		return !abandoned && c.State != v1.ClaimState_CLAIM_STATE_IN_DOUBT && c.State != v1.ClaimState_CLAIM_STATE_CANCELLING && c.State != v1.ClaimState_CLAIM_STATE_STRAY
	})
}

func (s *shop) doChore() {
	chores := s.chores()
	if len(chores) == 0 {
		return
	}
	c := chores[s.IntN(len(chores))]
	switch id := s.ids[c.Token]; {
	case c.State == v1.ClaimState_CLAIM_STATE_FOUND: // No retry is coming, so a person keeps it.
		s.do("finding %s KEPT manual note=kept", id)
		s.sawPerson = true
	case c.State != v1.ClaimState_CLAIM_STATE_IN_DOUBT:
		s.do("finding %s CANCELLED covers-all amount=%d", id, s.cancelSale(c))
	case s.calls[id] != nil:
		s.do("finding %s EXISTS receipt=%[1]s", id)
	default:
		s.barred[id] = true
		s.do("finding %s BARRED", id)
	}
}

// cancelSale returns the fee. A repeat under the same key gets the old answer, even if that cancellation has failed since.
func (s *shop) cancelSale(c *v1.Claim) int64 {
	sale := s.calls[s.ids[c.Part.Sale]].sale
	if try := int(c.Part.FailedCancels); try < len(sale.cancels) {
		return max(sale.cancels[try], 0)
	}
	fee := min(int64(5*count(s.chance(20))), sale.paid)
	s.seen["cancel"]++
	s.seen["cancelled again"] += count(len(sale.cancels) > 0)
	sale.beforeCancel, sale.money, sale.cancelled, sale.cancels = sale.money, money{paid: fee}, true, append(sale.cancels, fee)
	return fee
}

// surprise has the bank do something unasked.
func (s *shop) surprise() {
	ids := slices.Sorted(maps.Keys(s.calls))
	if len(ids) == 0 {
		return
	}
	id := ids[s.IntN(len(ids))]
	switch call, sale := s.calls[id], s.calls[id].sale; {
	case sale.kind == "room" || call.failed:
	case call.purpose == v1.Purpose_PURPOSE_REFUND:
		s.seen["failed refund"]++
		call.failed, sale.money, sale.beforeCancel = true, sale.plus(call.amount, 0), sale.beforeCancel.plus(call.amount, 0)
		if call.byHand {
			s.report("report %s ENDED for=refund key=%s amount=%d as=%[2]s", sale.id, id, call.amount)
			return
		}
		s.report("report %s ENDED", id)
		s.jobs = append(s.jobs, &moneyJob{step: s.newName("again"), calls: []string{fmt.Sprintf("payment for=refund key=%s amount=%d", call.key, call.amount)}})
	case sale.cancelled && sale.beforeCancel.held == 0 && len(sale.cancels) == 1 && s.chance(30):
		s.seen["failed cancel"]++
		sale.money, sale.cancelled, sale.cancels[0] = sale.beforeCancel, false, -1
		s.report("report %s UNDO_FAILED", sale.id)
		s.jobs = append(s.jobs, &moneyJob{step: s.newName("drop"), calls: []string{"cancel payment"}})
	case sale.cancelled:
	case sale.held > 0 && s.chance(50):
		s.seen["lapse"]++
		sale.held, sale.cancelled = 0, !sale.wasPaid
		s.report("report %s ENDED", sale.id)
	case sale.paid > 100 && s.chance(30):
		s.seen["refund by hand"]++
		id := s.newName("hand")
		sale.paid -= 7
		s.calls[id] = &shopCall{sale: sale, purpose: v1.Purpose_PURPOSE_REFUND, amount: 7, key: id, byHand: true}
		s.report("report %s CONFIRMED for=refund key=%s amount=7 as=%[2]s", sale.id, id)
	}
}

// checkKeys holds even for a task that is listed: no refund or addition is made twice.
func (s *shop) checkKeys() string {
	made := map[string]bool{}
	for _, call := range s.calls {
		name := fmt.Sprint(call.key, " in stay ", call.sale.stay)
		if call.purpose == v1.Purpose_PURPOSE_ADD {
			name = call.key + " on " + call.sale.id
		}
		if call.key != "" && !call.failed && made[name] {
			return "the bank has made this twice: " + name
		}
		made[name] = made[name] || !call.failed
	}
	return ""
}
