package model

import (
	"maps"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// Rule 7: the loose ends.

const (
	stepDied       = v1.LooseEnd_LOOSE_END_STEP_DIED
	lost           = v1.LooseEnd_LOOSE_END_LOST
	unfounded      = v1.LooseEnd_LOOSE_END_UNFOUNDED
	cancelRefused  = v1.LooseEnd_LOOSE_END_CANCEL_REFUSED
	unpaid         = v1.LooseEnd_LOOSE_END_UNPAID
	amountUnknown  = v1.LooseEnd_LOOSE_END_AMOUNT_UNKNOWN
	cancelUnproven = v1.LooseEnd_LOOSE_END_CANCEL_UNPROVEN
	contradicted   = v1.LooseEnd_LOOSE_END_CONTRADICTED
	refundUnclear  = v1.LooseEnd_LOOSE_END_REFUND_UNCLEAR
	disputed       = v1.LooseEnd_LOOSE_END_DISPUTED
)

func (m *record) looseEnds(c *claim) []v1.LooseEnd {
	has := maps.Clone(c.loose)
	has[unfounded] = m.unfounded(c)
	has[amountUnknown] = c.amountUnknown && c.in(committed)
	has[cancelRefused] = has[cancelRefused] && c.holds()
	has[refundUnclear] = has[refundUnclear] && c.in(committed)
	has[contradicted] = has[contradicted] && (c.ended || !c.in(void)) // An amendment that never happened takes nothing on.
	has[disputed] = c.disputed
	has[lost], has[unpaid] = m.isLost(c) && c.needs == nil, m.isLost(c) && c.needs != nil
	return filter(slices.Sorted(maps.Keys(has)), func(end v1.LooseEnd) bool { return has[end] })
}

// listDeath lists what a step has done. If its caller was told, that is only what the caller could not know.
func (m *record) listDeath(s *step, died bool) {
	for _, c := range m.claims {
		made := c.by.step == s && c.in(inDoubt, found, committed)
		cancelled := c.in(cancelling, compensated) && slices.ContainsFunc(m.changes, func(ch *change) bool {
			return ch.effect == c && ch.isByStep(s) && ch.at > s.rank
		})
		if died && (made || cancelled) || made && c.in(inDoubt, found) {
			m.listAsDied([]*claim{c}, s)
		}
	}
}
