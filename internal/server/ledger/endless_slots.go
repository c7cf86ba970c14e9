package ledger

import (
	"math"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A tombstone keeps its exclusive slots and can never give one back. Nights pass, but lockers and seats do not.
// So a task with its own retention period stays whole while it holds such a slot.

// mostSlotsLookedUp bounds the claims that one request reads to learn their slots' kinds. The other slots are judged by their numbers.
const mostSlotsLookedUp = 1024

// holdsEndlessSlot takes the units that the namespace has stated.
func (t *taskState) holdsEndlessSlot(units []*v1.KindUnit) bool {
	slots := slices.DeleteFunc(t.positions.inOrder(), func(p *position) bool { return !p.IsSlot() })
	if len(slots) == 0 {
		return false
	}
	stated := t.unitsBySlotAccount(units)
	return slices.ContainsFunc(slots, func(p *position) bool {
		if unit, known := stated[p.Account]; known {
			return unit == v1.SpanUnit_SPAN_UNIT_NO_TIME || p.To == math.MaxInt64
		}
		return !looksLikeTime(p.To)
	})
}

// unitsBySlotAccount goes by the claims, since a position has only a digest of its kind.
func (t *taskState) unitsBySlotAccount(units []*v1.KindUnit) map[string]v1.SpanUnit {
	stated := map[string]v1.SpanUnit{}
	for _, k := range units {
		for _, c := range t.firstHolders(new(slotOf(&v1.Intent{Kind: k.Kind})), mostSlotsLookedUp/len(units)) {
			stated[wire.SlotAccount(k.Kind, c.heldSlot().subject)] = k.Unit
		}
	}
	return stated
}

// looksLikeTime reports whether a span's end lies between 2000 and 2243 in some unit.
func looksLikeTime(end int64) bool {
	for _, ms := range msPerUnit {
		if day := end / (msPerUnit[v1.SpanUnit_SPAN_UNIT_DAYS] / ms); firstLikelyDay <= day && day <= lastLikelyDay {
			return true
		}
	}
	return false
}
