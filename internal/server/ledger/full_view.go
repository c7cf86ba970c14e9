package ledger

import (
	"cmp"
	"slices"

	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
)

// A view that outgrows its text must forget something. It forgets what its caller has seen, never that
// something is unseen. So the worst that follows is a needless STALE.

// keptKnown is what is left of a full view. The rest is room for two refusals.
const keptKnown = requests.MaxKnown - 2*limits.MaxRefusalClaims

// shortened returns a view that fits its text, and shows no more than the given one.
func (t rulebook) shortened(v view) view {
	if len(v.known) <= requests.MaxKnown {
		return v
	}
	known := slices.Insert(v.known, 0, v.position)
	return view{max(v.position, t.seenUpTo(v)), known[len(known)-keptKnown:]}
}

// afterRefusal is shortened for a refusal that showed so many claims. A caller who has more to be shown
// than a view holds would be refused for ever. It has been told to read the task again, so it moves to the present.
func (t rulebook) afterRefusal(v view, shown int) view {
	if len(v.known) > requests.MaxKnown && shown == limits.MaxRefusalClaims {
		return view{position: t.history.End()}
	}
	return t.shortened(v)
}

// maxEffectsRead bounds the search for what a view lacks. A view that is further behind stays where it
// is, and so does any while a call is open.
const maxEffectsRead = 4 * requests.MaxKnown

// seenUpTo returns a position before every effect and change that a view lacks, and before their attempts.
func (t rulebook) seenUpTo(v view) offset {
	end, known := t.history.End(), slices.Sorted(slices.Values(v.known))
	lacks := func(at offset) bool { _, found := slices.BinarySearch(known, at); return !found }
	unlessKnown := func(at, attempt offset) {
		t.env.visits++
		if lacks(at) && attempt != v.position && lacks(attempt) {
			end = min(end, cmp.Or(attempt, at)-1)
		}
	}
	var changes []*change
	if t.changeLog != nil {
		changes = since(t.changeLog.all, v.position)
	}
	facts := t.effectsAfter(t.lastEffect-min(t.lastEffect, maxEffectsRead), maxEffectsRead)
	older, _ := slices.BinarySearch(facts, v.position)
	if len(facts)-older == maxEffectsRead || len(changes) > maxEffectsRead || t.active.uncommitted > 0 {
		return v.position
	}
	for _, ch := range changes {
		unlessKnown(ch.at, ch.attempt)
	}
	for _, at := range facts[older:] {
		if c := t.claimAsOf(at); c.state == committed {
			unlessKnown(c.at, t.attemptOf(c.at))
		}
	}
	return end
}
