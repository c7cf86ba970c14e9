package audit_test

import (
	"testing"

	"intentledger/internal/rigs/audit"
)

var stay = nights(1, 3)

// order has air act on a claim. e gives its intent, its amount and what it follows.
func (s *scene) order(token string, e audit.Event) {
	s.claim(token, air)
	e.What, e.Booking, e.Sum = audit.Booked, sum(token), sum(token)
	s.add(token, e)
}

func (s *scene) charge(token string, amount int64) {
	s.add("", audit.Event{What: audit.Due, Intent: audit.Charge})
	s.order(token, audit.Event{Intent: audit.Charge, Amount: amount})
	s.commit(audit.Commit, token)
}

func (s *scene) giveWay(token string, how audit.State) {
	s.list = append(s.list, audit.Entry{Token: audit.TokenOf(token), GaveWay: how})
}

func (s *scene) amend(token, base string, intent audit.Intent, was, amount int64) {
	s.order(token, audit.Event{Intent: intent, Amount: amount, Follows: audit.Follows{Base: audit.TokenOf(base), Amends: true, Was: was}})
	s.giveWay(base, audit.Amended)
	s.commit(audit.Commit, token)
}

func (s *scene) orderSwapOfA(token string, pending bool) {
	s.order(token, audit.Event{Intent: stay, Amount: 150, Pending: pending, Follows: audit.Follows{Base: audit.TokenOf("A")}})
}

// swapA commits B in A's place, and leaves A to be cancelled.
func (s *scene) swapA(pending bool) {
	s.orderSwapOfA("B", pending)
	s.giveWay("A", audit.Cancelling)
	s.commit(audit.Commit, "B")
}

func (s *scene) atProvider(what audit.What, token string) {
	s.add(token, audit.Event{What: what, Booking: sum(token)})
}

func (s *scene) listEnd(token string) {
	s.list = append(s.list, audit.Entry{Token: audit.TokenOf(token), Compensation: true})
}

// failA commits a pending A and finishes, and then its provider fails it.
func (s *scene) failA() {
	s.order("A", audit.Event{Intent: stay, Amount: 100, Pending: true})
	s.commit(audit.Commit, "A")
	s.finish()
	s.atProvider(audit.Failed, "A")
}

// reopen overrides the finish of epoch 1.
func (s *scene) reopen() {
	s.add("", audit.Event{What: audit.Begin, Outcome: audit.Done})
	s.add("", audit.Event{What: audit.Reopen})
	s.begin(2)
}

// followUp makes a part of the payment, and has the ledger enter it rightly.
func (s *scene) followUp(token, base string, was, total int64, money audit.Money) {
	s.order(token, audit.Event{Intent: audit.Charge, Amount: total, Money: money, Follows: audit.Follows{Base: audit.TokenOf(base), Amends: true, Was: was}})
	s.giveWay(base, audit.Amended)
	s.commit(audit.Commit, token)
	s.entries = append(s.entries, audit.MoneyEntry{Provider: air, Paid: total - was - money.Held, Held: money.Held})
}

// holdAndCapture books A for 100, holds 150 as H, and captures 100 as C.
func (s *scene) holdAndCapture() {
	s.effect("A", stay)
	s.add("", audit.Event{What: audit.Due, Intent: audit.Charge})
	s.order("H", audit.Event{Intent: audit.Charge, Amount: 150, Money: audit.Money{Held: 150}})
	s.commit(audit.Commit, "H")
	s.entries = []audit.MoneyEntry{{Provider: air, Paid: 100}, {Provider: air, Held: 150}}
	s.followUp("C", "H", 150, 150, audit.Money{Held: -100})
}

// payAndRefund goes on to release the rest as L, and to refund 20 as F.
func (s *scene) payAndRefund() {
	s.holdAndCapture()
	s.followUp("L", "C", 150, 100, audit.Money{Held: -50})
	s.followUp("F", "L", 100, 80, audit.Money{Refund: true})
}

var tripScenes = map[string]verdict{
	"hold, capture, release and refund": {play: func(s *scene) {
		s.payAndRefund()
		s.finish()
	}},
	"a hold whose rest stays held": {want: counts{audit.WrongMoney: 1}, play: func(s *scene) {
		s.holdAndCapture()
		s.finish()
	}},
	"a refund that is made twice": {want: counts{audit.Duplicates: 1}, play: func(s *scene) {
		s.payAndRefund()
		s.followUp("G", "F", 80, 60, audit.Money{Refund: true})
		s.finish()
	}},
	"a refund that is charged again": {want: counts{audit.WrongMoney: 1}, play: func(s *scene) {
		s.payAndRefund()
		s.followUp("G", "F", 80, 100, audit.Money{})
		s.finish()
	}},
	"a refund with no entry": {want: counts{audit.WrongEntries: 1}, play: func(s *scene) {
		s.payAndRefund()
		s.entries = s.entries[:len(s.entries)-1]
		s.finish()
	}},
	"a capture that is entered as still held": {want: counts{audit.WrongEntries: 1}, play: func(s *scene) {
		s.payAndRefund()
		s.entries[2].Held = 0
		s.finish()
	}},
	"book, pay, swap and put the charge right": {budget: 250, play: func(s *scene) {
		s.effect("A", stay)
		s.charge("P", 100)
		s.swapA(false)
		s.atProvider(audit.Undone, "A")
		s.listEnd("A")
		s.amend("Q", "P", audit.Charge, 100, 150)
		s.finish()
	}},
	"a base outlives its swap, which is cancelled later": {want: counts{audit.Duplicates: 1}, play: func(s *scene) {
		s.effect("A", stay)
		s.swapA(false)
		s.add("B", audit.Event{What: audit.Cancel, Outcome: audit.Refused})
		s.atProvider(audit.Undone, "B")
		s.listEnd("B")
		s.finish()
	}},
	"a charge that stays as it was": {want: counts{audit.WrongMoney: 1}, play: func(s *scene) {
		s.effect("A", stay)
		s.charge("P", 100)
		s.amend("B", "A", stay, 100, 60)
		s.finish()
	}},
	"the same, openly listed": {play: func(s *scene) {
		s.effect("A", stay)
		s.charge("P", 100)
		s.amend("B", "A", stay, 100, 60)
		s.finish()
		s.open = []audit.OpenClaim{{Token: audit.TokenOf("P"), State: audit.Committed, ForPerson: true}}
	}},
	"a payment that charges nothing": {want: counts{audit.WrongMoney: 1}, play: func(s *scene) {
		s.effect("A", stay)
		s.add("", audit.Event{What: audit.Due, Intent: audit.Charge})
		s.finish()
	}},
	"a swap whose old booking stays": {want: counts{audit.Duplicates: 1}, play: func(s *scene) {
		s.effect("A", stay)
		s.swapA(false)
		s.finish()
	}},
	"two swaps of one booking": {want: counts{audit.Duplicates: 1}, play: func(s *scene) {
		s.effect("A", stay)
		s.orderSwapOfA("C", false)
		s.swapA(false)
		s.atProvider(audit.Undone, "C")
		s.atProvider(audit.Undone, "A")
		s.listEnd("A")
		s.finish()
	}},
	"a swap that gives the room up for a pending one": {want: counts{audit.Lost: 1}, play: func(s *scene) {
		s.effect("A", stay)
		s.swapA(true)
		s.atProvider(audit.Undone, "A")
		s.listEnd("A")
		s.atProvider(audit.Confirmed, "B")
		s.finish()
	}},
	"a swap that cancels before its commit": {want: counts{audit.Lost: 1}, play: func(s *scene) {
		s.effect("A", stay)
		s.orderSwapOfA("B", false)
		s.atProvider(audit.Undone, "A")
		s.giveWay("A", audit.Cancelling)
		s.commit(audit.Commit, "B")
		s.finish()
	}},
	"a swap that is listed beside its base": {want: counts{audit.NonlinearizableReads: 1}, play: func(s *scene) {
		s.effect("A", stay)
		s.orderSwapOfA("B", false)
		s.commit(audit.Commit, "B")
		s.atProvider(audit.Undone, "A")
		s.listEnd("A")
		s.finish()
	}},
	"an effect that gives way to a stranger": {want: counts{audit.NonlinearizableReads: 1}, play: func(s *scene) {
		s.effect("A", stay)
		s.giveWay("A", audit.Amended)
		s.effect("B", nights(9, 3))
		s.finish()
	}},
	"a read of half an amendment": {want: counts{audit.NonlinearizableReads: 1}, play: func(s *scene) {
		s.effect("A", stay)
		since := s.tick()
		s.amend("B", "A", stay, 100, 60)
		s.Read(s.task, since, s.tick(), s.list[:2])
		s.finish()
	}},
	"an amendment over the budget": {budget: 120, want: counts{audit.Overspend: 1}, play: func(s *scene) {
		s.effect("A", stay)
		s.amend("B", "A", stay, 100, 120)
		s.amend("C", "B", stay, 120, 121)
		s.finish()
	}},
	"an amendment that is made twice": {want: counts{audit.Duplicates: 1, audit.Strays: 1}, play: func(s *scene) {
		s.effect("A", stay)
		s.order("C", audit.Event{Intent: stay, Amount: 60, Follows: audit.Follows{Base: audit.TokenOf("A"), Amends: true, Was: 100}})
		s.amend("B", "A", stay, 100, 60)
		s.finish()
	}},
	"a cancellation that misses the original": {want: counts{audit.Strays: 1}, play: func(s *scene) {
		s.effect("A", stay)
		s.amend("B", "A", stay, 100, 60)
		s.add("B", audit.Event{What: audit.Cancel, Outcome: audit.Refused})
		s.atProvider(audit.Undone, "B")
		s.listEnd("B")
		s.finish()
	}},
	"a failure, and its step reopened": {play: func(s *scene) {
		s.failA()
		s.listEnd("A")
		s.reopen()
		s.effect("B", stay)
		s.finish()
	}},
	"a failure that the ledger misses": {want: counts{audit.Lost: 1}, play: (*scene).failA},
	"an end that no provider reported": {want: counts{audit.NonlinearizableReads: 1, audit.Strays: 1}, play: func(s *scene) {
		s.order("A", audit.Event{Intent: stay, Amount: 100, Pending: true})
		s.commit(audit.Commit, "A")
		s.listEnd("A")
		s.finish()
	}},
	"a reopened step that never finishes": {want: counts{audit.UnfinishedSteps: 1}, play: func(s *scene) {
		s.failA()
		s.listEnd("A")
		s.reopen()
	}},
	"a step that runs a third time after one reopening": {want: counts{audit.Lost: 1, audit.FencedCommitsAccepted: 1}, play: func(s *scene) {
		s.failA()
		s.listEnd("A")
		s.reopen()
		s.finish()
		s.begin(3)
	}},
}

func TestEachViolationInAWholeTripIsCaught(t *testing.T) { judgeAll(t, tripScenes) }

func TestAPendingEffectKeepsItsTaskWhole(t *testing.T) {
	s := start(options(), 0)
	s.order("A", audit.Event{Intent: stay, Amount: 100, Pending: true})
	s.commit(audit.Commit, "A")
	s.finish()
	s.End(0)
	s.atProvider(audit.Failed, "A")
	s.listEnd("A")
	s.Close(0, s.final())
	if result := s.Result(); !result.Clean() || result.Ended != 1 {
		t.Errorf("%+v", result)
	}
}
