package ledger_test

import (
	"cmp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// sharedLimit is that of a world's card, and of its budget.
const sharedLimit = 800

// limits stands in for the accounts of the exhaustive check: a card, and exclusive slots in which another task has a call that never ends.
type limitBooks struct {
	used   int64
	budget int64 // As last set.
}

func (*limitBooks) AccountSet(string, *v1.SetAccountRequest) {}

func (*limitBooks) PeriodsBegan(string, string, []*wire.PeriodStart) {}

func (l *limitBooks) PositionMoved(_ ledger.Key, place ledger.Place, before, after int64) {
	if !place.IsSlot() {
		l.used += after - before
	}
}

func (l *limitBooks) refusal(asks []ledger.Ask) *wire.AccountNo {
	used := l.used
	for i, ask := range asks {
		if ask.IsSlot() {
			return &wire.AccountNo{Ask: uint32(i), Because: wire.NoBecause_NO_BECAUSE_TAKEN, Holder: &v1.SlotHolder{Task: "other"}}
		}
		for _, freed := range ask.Freed {
			used -= freed.Amount
		}
		if used += ask.Amount; used > sharedLimit {
			return &wire.AccountNo{Ask: uint32(i), Because: wire.NoBecause_NO_BECAUSE_FULL, Account: &v1.Account{}}
		}
	}
	return nil
}

// runAmongLimits judges a request again once the accounts have answered, as a partition does.
func (w *world) runAmongLimits(request any) *v1.Result {
	cmd := command(w.tb, request)
	for w.env.Accounts.Answer = nil; ; {
		outcome := w.Apply(cmd, w.nowMs, true)
		if outcome.Asks == nil {
			return outcome.Result
		}
		if w.env.Accounts.Answer = (&ledger.AccountAnswer{Asks: outcome.Asks}); !w.isLenient() {
			w.env.Accounts.Answer.No = w.limits.refusal(outcome.Asks)
		}
	}
}

// setBudget raises the budget while the world is lenient. It sets none until a call has one.
func (w *world) setBudget(m *move) {
	if limit := int64(sharedLimit * (1 + 100*count(w.isLenient()))); (m.budget || w.limits.budget != 0) && limit != w.limits.budget {
		w.limits.budget = limit
		w.must(&v1.SetTaskRequest{Task: key.Name, SettingsVersion: w.getTask().SettingsVersion, Budgets: map[string]int64{"trip": limit}})
	}
}

func onCard(m *move) bool { return m.card }

func inBudget(m *move) bool { return m.budget }

// sumOn adds up what has been paid for the sales that count at a limit.
func (w *world) sumOn(counts func(*move) bool) (sum int64) {
	for _, sale := range w.sales {
		sum += sale.paid * int64(count(counts(sale.move)))
	}
	return sum
}

// checkLimits follows a call that a provider has carried out.
func (w *world) checkLimits(m *move) {
	if w.relents == nil && (m.exclusive || w.sumOn(onCard) > sharedLimit || w.sumOn(inBudget) > sharedLimit) {
		w.lie = cmp.Or(w.lie, "a call passes a limit")
	}
}
