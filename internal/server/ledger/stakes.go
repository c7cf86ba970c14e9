package ledger

import (
	"math"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// A Place is a part of an account at which tasks have positions: one span of a slot account, or one quarter of an
// hour of a limit. Every time zone's days begin on such a quarter, so a task need not know an account's calendar.
type Place struct {
	Account  string
	From, To int64 // For a limit, both are the quarter's number since 1970.
}

// QuarterMs is the length of a limit's Place.
const QuarterMs = 15 * 60_000

// IsSlot is false for a part of a limit.
func (p Place) IsSlot() bool { return p.From != p.To }

// Code handles the stored form.
func (p *Place) Code(c *history.Codec) {
	if p.Alias(c); c.Reading {
		p.Account = strings.Clone(p.Account)
	}
}

// Alias is Code for a place that may share the record's memory.
func (p *Place) Alias(c *history.Codec) {
	c.Alias(&p.Account)
	length := uint64(p.To - p.From)
	c.Int(&p.From)
	if length = taskstore.CodeLength(c, length); c.Reading {
		p.To = p.From + int64(length)
	}
}

// PlaceOfHolder returns the span that a holder has in a slot account.
func PlaceOfHolder(account string, h *v1.SlotHolder) Place {
	if h.From == nil {
		return Place{account, math.MinInt64, math.MaxInt64}
	}
	return Place{account, h.GetFrom(), h.GetTo()}
}

func quarterOf(account string, unixMs int64) Place {
	return Place{account, unixMs / QuarterMs, unixMs / QuarterMs}
}

// A stake says that a claim counts at a place. At a limit it covers a layer of the claim's amount, from above up to
// the account's next stake.
//
// A charge of 300 in January that is raised by 100 in February has two stakes: January above 0, and February above
// 300. After a refund of 150 its amount is 250, so February counts nothing and January 250.
type stake struct {
	Place
	above int64
}

// stakes are set at a claim's grant, and only restake and makeExclusive change them. Those of one account are together, lowest first.
type stakes []stake

func (list *stakes) code(c *codec) {
	for i := range history.List(c, (*[]stake)(list)) {
		(*list)[i].Code(c)
		c.Int(&(*list)[i].above)
	}
}

func (c *claim) stakes() stakes {
	if c.rare != nil && c.rare.stakes != nil {
		return *c.rare.stakes
	}
	return c.stakesAtGrant()
}

func (t *terms) stakesAtGrant() stakes {
	if t.stated == nil || t.stated.stakes == nil {
		return nil
	}
	return *t.stated.stakes
}

// withStakes adds them to a grant's stated terms, which may be nil.
func withStakes(call *stated, list stakes, amount int64) *stated {
	if len(list) == 0 {
		return call
	}
	if call == nil {
		call = &stated{asked: amount}
	}
	call.stakes = new(list)
	return call
}

// opens reports whether a stake is the lowest of a limit.
func (list stakes) opens(i int) bool {
	return !list[i].IsSlot() && (i == 0 || list[i-1].Account != list[i].Account)
}

func (list stakes) limits() (names []string) {
	for i := range list {
		if list.opens(i) {
			names = append(names, list[i].Account)
		}
	}
	return names
}

// exclusive reports whether they have a slot, which comes last.
func (list stakes) exclusive() bool { return len(list) > 0 && list[len(list)-1].IsSlot() }

// layer is how much of the money between two amounts falls to a stake. A slot counts 1.
func (list stakes) layer(i int, low, high int64) int64 {
	if list[i].IsSlot() {
		return 1
	}
	top := int64(math.MaxInt64)
	if i+1 < len(list) && !list[i+1].IsSlot() && !list.opens(i+1) {
		top = list[i+1].above
	}
	return max(min(high, top)-max(low, list[i].above), 0)
}

// countAtStake is what a claim counts for at one of its stakes. Over a limit's stakes that adds up to what it counts in a budget.
func (t *taskState) countAtStake(c *claim, i int) int64 {
	list, spentByBase := c.stakes(), int64(0)
	if !c.state.holds() || list[i].IsSlot() && !c.holdsSlot() {
		return 0
	}
	if c.commitSeq == 0 {
		spentByBase = t.graph.at(c.at).credit
	}
	return list.layer(i, spentByBase, c.amount)
}

// countAt is 0 for a nil claim.
func (t *taskState) countAt(c *claim, place Place) (sum int64) {
	if c == nil {
		return 0
	}
	for i, s := range c.stakes() {
		if s.Place == place {
			sum += t.countAtStake(c, i)
		}
	}
	return sum
}

// A staking is what a new claim's stakes are made from.
type staking struct {
	limits    []string
	exclusive bool
	slot      slot
	unixMs    int64
	// Up to the amount of the effect that it amends, or of what is kept for it, a claim counts in the periods of those. The rest is new money.
	amended *claim
	kept    []Ask
}

func (s *staking) stakes() stakes {
	list := make(stakes, 0, len(s.limits)+count(s.exclusive))
	for _, name := range s.limits {
		list = s.appendLimit(list, name)
	}
	if s.exclusive {
		list = append(list, stake{Place: Place{wire.SlotAccount(s.slot.kind, s.slot.subject), s.slot.from, s.slot.to}})
	}
	return list
}

func (s *staking) appendLimit(list stakes, name string) stakes {
	first, present := len(list), stake{Place: quarterOf(name, s.unixMs)}
	if base := s.amended; base != nil { // An account that only an amendment names counts only the increase.
		list, present.above = append(list, base.stakes().below(name, base.amount)...), base.amount
	}
	for _, kept := range s.kept {
		if kept.Account == name {
			list, present.above = append(list, stake{kept.Place, present.above}), plus(present.above, kept.Amount)
		}
	}
	if len(list) == first || list[len(list)-1].Place != present.Place {
		list = append(list, present)
	}
	return list
}

// below returns the stakes at a limit that cover the money up to an amount.
func (list stakes) below(name string, amount int64) stakes {
	return slices.DeleteFunc(slices.Clone(list), func(s stake) bool { return s.Account != name || s.IsSlot() || s.above >= amount })
}

func showStakes(shown *v1.Claim, c *claim) {
	if list := c.stakes(); list != nil {
		shown.Accounts, shown.Exclusive = list.limits(), list.exclusive()
		if c.purpose() == unstated && c.currency() == "" {
			shown.Part = nil
		}
	}
}
