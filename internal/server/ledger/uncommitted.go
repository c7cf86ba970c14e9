package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/budgets"
)

// uncommittedMoney adds up the effects that are known to exist and were never committed, such as a DUPLICATE that
// turned up late. They have entries, but no place in the list of effects. It is not stored: those claims stay in memory.
type uncommittedMoney map[totalKey]uncommittedSum

type totalKey struct{ kind, budget, currency string }

type uncommittedSum struct {
	claims, unknown int
	paid, held      budgets.Sum
}

func (s *status) existsUncommitted() bool {
	return s.commitSeq == 0 && s.state.holds() && s.state != claimed && s.state != inDoubt
}

// staysInMemory is true of an active claim, and of an uncommitted duplicate that was written off.
func (c *claim) staysInMemory() bool { return c.active() || c.existsUncommitted() }

// recoverWrittenOff brings back into memory the uncommitted duplicates that 0.6.0 archived once they were written off.
// It reads the whole history, so later summaries note that this has been done.
func (t archivist) recoverWrittenOff() {
	if t.archive == nil || t.archive.keepsWrittenOff {
		return
	}
	defer t.env.chunks.Release() // These reads do not count against a page's.
	for at := offset(0); at < t.summarized(); {
		var f fact
		if at = t.read(at, &f); f.kind != factMoved || !f.status.writtenOffDuplicate() {
			continue
		}
		if c := t.claimAt(f.claim); c.step == nil && c.existsUncommitted() {
			t.keepClaim(c)
		}
	}
	t.archive.keepsWrittenOff = true
}

// trackUncommitted is a part of track.
func (t folder) trackUncommitted(c *claim, sign int) {
	if !c.existsUncommitted() {
		return
	}
	key := totalKey{c.heldSlot().kind, c.budget, c.currency()}
	sum := t.active.money[key]
	if sum.claims += sign; sum.claims == 0 {
		delete(t.active.money, key)
		return
	}
	if c.flags.has(flagAmountUnknown) {
		sum.unknown += sign
	} else {
		moved := t.movedBy(c, &c.status)
		sum.paid.Add(budgets.SumOf(int64(sign) * moved.paid))
		sum.held.Add(budgets.SumOf(int64(sign) * moved.held))
	}
	if t.active.money == nil {
		t.active.money = uncommittedMoney{}
	}
	t.active.money[key] = sum
}

func (m uncommittedMoney) show() (totals []*v1.Total) {
	for key, sum := range m { // AddTotal puts them in order.
		totals = AddTotal(totals, &v1.Total{
			Kind: key.kind, Budget: key.budget, Currency: key.currency,
			Amount: sum.paid.Signed(), Held: sum.held.Signed(), Unknown: uint32(sum.unknown),
		})
	}
	return totals
}
