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
	disputed       = v1.LooseEnd_LOOSE_END_DISPUTED
)

func (m *record) looseEnds(c *claim) []v1.LooseEnd {
	has := maps.Clone(c.loose)
	has[unfounded] = m.unfounded(c)
	has[amountUnknown] = c.amountUnknown && c.in(committed)
	has[cancelRefused] = has[cancelRefused] && c.holds()
	has[disputed] = c.disputed
	if has[lost] && c.needs != nil {
		has[lost], has[unpaid] = false, true
	}
	return filter(slices.Sorted(maps.Keys(has)), func(end v1.LooseEnd) bool { return has[end] })
}

func (m *record) anyNeedStands(c *claim) bool {
	return slices.ContainsFunc(m.needsOf(c), func(need *v1.Need) bool {
		return slices.ContainsFunc(m.namedBy(need), func(b *claim) bool { return b.holds() && (need.Intent != nil || !b.in(duplicate)) }) || m.where(func(b *claim) bool {
			return need.Intent != nil && b.loose[lost] && !b.ended && overlap(b.intent(), need.Intent)
		}) != nil
	})
}

// dropMootCharges stops listing the lost charges for which nothing is left to pay.
func (m *record) dropMootCharges() {
	for _, c := range m.where(func(c *claim) bool { return c.loose[lost] && c.needs != nil && !m.anyNeedStands(c) }) {
		delete(c.loose, lost)
		c.moot = c.withdrawnBy != nil && c.withdrawnBy.step.finishedAt < c.cancelledAt || c.makesRoom
	}
}

// listDeath lists what a step has done. If its caller was told, that is only what the caller could not know.
func (m *record) listDeath(s *step, died bool) {
	for _, c := range m.claims {
		made := c.by.step == s && c.in(inDoubt, found, committed)
		cancelled := c.in(cancelling, compensated) && slices.ContainsFunc(m.changes, func(ch *change) bool {
			return ch.effect == c && ch.isByStep(s) && ch.at > s.rank
		})
		if died && (made || cancelled) || made && c.in(inDoubt, found) {
			c.loose[stepDied], c.diedWith = true, s
		}
	}
}

// mendLosses takes off the list what a new effect makes up for.
func (m *record) mendLosses(effect *claim) {
	names := func(need *v1.Need) bool { return need.Intent != nil && overlap(need.Intent, effect.intent()) }
	for _, c := range m.where(func(c *claim) bool { return c.moot && c.in(compensated) && slices.ContainsFunc(m.needsOf(c), names) }) {
		c.moot, c.loose[lost] = false, true
	}
	for _, c := range m.where(func(c *claim) bool { return c == effect.base || overlap(c.intent(), effect.intent()) }) {
		delete(c.loose, lost)
	}
}
