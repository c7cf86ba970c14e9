package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/budgets"
	"intentledger/internal/server/ledger/compact"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/wire"
)

// factAccount is stored from level 5 on. Its payload is a wire.AccountFact.
const factAccount factKind = 21

// An AccountListener hears what new facts mean for accounts. It may call no method of the task.
type AccountListener interface {
	// PositionMoved gives what a task held at a place before a fact, and holds now. At a slot each is 0 or 1.
	PositionMoved(task Key, place Place, before, after int64)
	// AccountSet gives an account's new settings.
	AccountSet(namespace string, settings *v1.SetAccountRequest)
	// PeriodsBegan gives the starts of periods that an account's settings have gained.
	PeriodsBegan(namespace, account string, starts []*wire.PeriodStart)
}

// positions are what a task holds at accounts: its claims' counts, their fees, and its reserves. A tombstone keeps them.
type positions struct {
	at       compact.Table[Place, position]
	reserves []*wire.Reserve // See reserves.go.
	released bool
	moved    []*position // By the last fact.
}

type position struct {
	Place
	sum    budgets.Sum
	before int64 // While it is among the moved.
}

func (p *position) held() int64 {
	if p.IsSlot() {
		return min(p.sum.Shown(), 1)
	}
	return p.sum.Shown()
}

// edit returns a position that the present fact is about to change.
func (ps *positions) edit(place Place) *position {
	p := ps.at.Get(place)
	if p == nil {
		p = &position{Place: place}
		ps.at.Add(place, p)
	}
	if !slices.Contains(ps.moved, p) {
		p.before, ps.moved = p.held(), append(ps.moved, p)
	}
	return p
}

func (t folder) addToPosition(place Place, amount int64) {
	if t.positions == nil {
		t.positions = &positions{}
	}
	if amount != 0 && !t.positions.released {
		t.positions.edit(place).sum.Add(budgets.SumOf(amount))
	}
}

// chargeAccounts is charge for a claim's accounts.
func (t folder) chargeAccounts(c *claim, sign int) {
	for i, s := range c.stakes() {
		t.addToPosition(s.Place, int64(sign)*t.countAtStake(c, i))
	}
}

// chargeFeeToAccounts counts a fee in the first period of its sale.
func (t folder) chargeFeeToAccounts(c *claim, fee int64) {
	for i, s := range c.stakes() {
		if c.stakes().opens(i) {
			t.addToPosition(s.Place, fee)
		}
	}
}

// beginFact forgets what the last fact moved. It is safe on nil.
func (ps *positions) beginFact() {
	if ps == nil {
		return
	}
	for _, p := range ps.moved {
		if p.sum == (budgets.Sum{}) {
			ps.at.Remove(p.Place)
		}
	}
	ps.moved = ps.moved[:0]
}

// emptyFirst is the first edit of a fact. With 0 it empties all.
func (ps *positions) emptyFirst(most int) {
	if ps.moved = ps.inOrder(); most > 0 && most < len(ps.moved) {
		ps.moved = ps.moved[:most]
	}
	for _, p := range ps.moved {
		p.before, p.sum = p.held(), budgets.Sum{}
	}
}

func decodeAccountFact(f *fact) *wire.AccountFact {
	told := &wire.AccountFact{}
	if err := told.UnmarshalVT(f.payload); err != nil {
		panic(history.Corrupt("the fact at %d is malformed: %v", f.at, err))
	}
	return told
}

func (x *call) recordAccountFact(told *wire.AccountFact) {
	x.record(&fact{kind: factAccount, payload: wire.Encode(told)}, nil, nil)
}

func (t folder) foldAccountFact(f *fact) {
	switch told := decodeAccountFact(f); {
	case told.Reserve != nil:
		t.foldReserve(told.Reserve)
	case told.Released && t.positions != nil:
		t.positions.emptyFirst(int(told.MostReleased))
		t.positions.released = true
	}
}

// tellAccounts follows the fold of a new fact.
func (t folder) tellAccounts(f *fact) {
	listener := t.env.Accounts.Listener
	if t.positions == nil && f.kind != factAccount || listener == nil {
		return
	}
	if namespace, isAccount := namespaceOfAccount(t.key); isAccount {
		if told := decodeAccountFact(f); told.Settings != nil {
			listener.AccountSet(namespace, told.Settings)
		} else {
			listener.PeriodsBegan(namespace, t.key.Name, told.Starts)
		}
		return
	}
	for _, p := range t.positions.moved {
		if p.held() != p.before {
			listener.PositionMoved(t.key, p.Place, p.before, p.held())
		}
	}
}

// releasedPerCommand bounds the entry that tells accounts of a release. With the longest names a position takes 300 bytes of it.
const releasedPerCommand = 20_000

// releaseAccounts is part of a close. It reports whether it has released all.
func (x *call) releaseAccounts() (all bool) {
	if x.positions == nil {
		return true
	}
	told, held := &wire.AccountFact{Released: true, Actor: x.actor}, len(x.positions.inOrder())
	if held > releasedPerCommand && x.env.Level >= wire.EvidenceLevel {
		told.MostReleased = releasedPerCommand
	}
	if held > 0 || !x.positions.released {
		x.recordAccountFact(told)
	}
	return told.MostReleased == 0
}

// inOrder leaves out those that hold nothing. It is safe on nil.
func (ps *positions) inOrder() []*position {
	if ps == nil {
		return nil
	}
	list := slices.SortedFunc(ps.at.Values(), func(a, b *position) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	return slices.DeleteFunc(list, func(p *position) bool { return p.sum == budgets.Sum{} })
}

// weight is roughly their bytes of memory. It is safe on nil.
func (ps *positions) weight() int {
	if ps == nil {
		return 0
	}
	return 100 + 150*(ps.at.Len()+len(ps.reserves))
}

// positionsTag begins them in a summary or a tombstone.
const positionsTag = 0xe1

// codePositions stores nothing for a task that has never named an account. What it reads takes the
// place of any that the task has, as a fact would.
func (t *totals) codePositions(c *codec) {
	stored := c.Reading && len(c.Buf) > 0 && c.Buf[0] == positionsTag
	if !stored && (c.Reading || t.positions == nil) {
		return
	}
	t.positions = cmp.Or(t.positions, &positions{})
	ps, list := t.positions, t.positions.inOrder()
	if c.Reading {
		ps.emptyFirst(0)
	}
	c.Byte(new(uint8(positionsTag)))
	c.Bool(&ps.released)
	for _, p := range history.List(c, &list) {
		p = cmp.Or(p, &position{})
		p.Code(c)
		if p.sum.Code(c); !c.Reading {
			continue
		}
		if ps.at.Add(p.Place, p) {
			ps.moved = append(ps.moved, p)
		} else {
			ps.at.Get(p.Place).sum = p.sum
		}
	}
	ps.codeReserves(c)
}

// HeldAt is the task's position at a place.
func (t *Task) HeldAt(place Place) int64 {
	t.enter()
	defer t.leave()
	if t.positions == nil || t.positions.at.Get(place) == nil {
		return 0
	}
	return t.positions.at.Get(place).held()
}

// HolderOf returns the state of the claim by which the task holds an exclusive slot, or UNSPECIFIED if it does not
// hold that. A slot that is only kept for a replacement counts as CLAIMED.
func (t *Task) HolderOf(place Place) v1.ClaimState {
	t.enter()
	defer t.leave()
	if t.positions == nil || t.positions.at.Get(place) == nil {
		return v1.ClaimState_CLAIM_STATE_UNSPECIFIED
	}
	// Settled claims may have left memory. They are what is left of the count.
	left, unsettled := t.positions.at.Get(place).sum.Shown(), state(0)
	for _, r := range t.positions.reserves {
		if placeOf(r) == place {
			left, unsettled = left-r.Extra, claimed
		}
	}
	for c := range t.activeClaims(anyClaimed|anyUnresolved, oldestFirst) {
		if t.countAt(c, place) > 0 {
			left, unsettled = left-1, c.state
		}
	}
	if left > 0 {
		return v1.ClaimState_CLAIM_STATE_COMMITTED
	}
	return v1.ClaimState(unsettled)
}
