package ledger

import (
	"slices"

	"intentledger/internal/server/ledger/budgets"
)

// From level 5 on, spare bits of a fact say that it holds money. Earlier releases refuse such a fact.
//
//	set      with statesMoney in its kind: each budget also has currency: text
//	granted  with statesMoney in its kind, after its fields: stated, details
//	moved    its state's byte is hasDetails: 1 bit, entryForm: 2 bits, state: 5 bits. After its fields come
//	         the details, if any, and with fullEntry: paid: int, held: int, part: ref, purpose: byte, source: byte,
//	         and unless its cause is a finding, fee: int
//
//	stated   purpose: byte, releases rest: bool, net: bool, asked: int, currency: text, key: text, refunds from: ref
//	details  own amount: int, held: int, opened: ref, reported id: uint, failed cancels: uint,
//	         and from level 6 on, with storesStrictDetails in that: overdrawn: int, events: text,
//	         returned: int, sent: int, stakes,
//	         and from level 7 on, with storesAssumedBy in that: assumed by: text
const statesMoney = 0x80

func (f *fact) statesMoney() bool {
	return f.kind == factGranted && f.terms.stated != nil ||
		f.kind == factSet && slices.ContainsFunc(f.limits, func(l budgets.Limit) bool { return l.Currency != "" })
}

func (f *fact) codeStated(c *codec) {
	if c.Reading {
		f.terms.stated = new(stated)
	}
	f.terms.stated.code(c, f.at)
	f.status.codeDetails(c, f.at)
}

func (s *status) codeDetails(c *codec, holder offset) {
	d := s.details()
	if d.code(c, holder); c.Reading {
		s.rare = new(d)
	}
}

func (f *fact) codeState(c *codec) (form entryForm, hasDetails bool) {
	var stored uint8
	if !c.Reading {
		stored = uint8(count(f.status.details() != details{}))<<7 | uint8(f.entryForm())<<5 | uint8(f.status.state)
	}
	c.Byte(&stored)
	f.status.state = state(stored & 0b11111)
	f.status.state.check()
	return entryForm(stored >> 5 & 0b11), stored>>7 != 0
}
