package ledger

import "slices"

// An undoneSearch is the long search for the effects that a step counts on, and that no longer stand. A step that was handed
// 400,000 mails has them read at its first redelivery, and not at the next.
type undoneSearch struct {
	epoch  uint64   // The step's,
	finish offset   // and its finish or 0. The search begins again if either changes.
	next   offset   // The effects from this one on are still to be read.
	upTo   offset   // The facts before this have been looked at.
	undone []offset // In order.
}

// reliesOnMany holds only for a step that stays in memory.
func (t *taskState) reliesOnMany(s *step) bool {
	return len(s.linked(linkRelies)) > t.env.tuning().claimsPerPage()
}

// mayBeUndone returns effects that a step counts on, in order. Among them are all that are undone, or the first if the step has finished.
func (t rulebook) mayBeUndone(s *step) []offset {
	if !t.reliesOnMany(s) {
		return s.linked(linkRelies)
	}
	t.searchUndone(s, noRation)
	return t.long.undone[s.name].undone
}

func (t rulebook) isUndone(s *step, effect *claim) bool {
	if s.done() {
		return t.undoerOf(s, effect) != nil
	}
	return t.wentByOther(s, effect)
}

// searchUndone brings a step's search up to date, as far as a ration goes. A finished step's stops at more than a refusal can list.
func (t rulebook) searchUndone(s *step, left ration) (complete bool) {
	long := t.searchesSoFar()
	u := long.undone[s.name]
	if u == nil || u.epoch != s.epoch || u.finish != s.result {
		u = &undoneSearch{epoch: s.epoch, finish: s.result, upTo: t.history.End()}
		long.undone[s.name] = u
	}
	look := func(effect offset) {
		if left -= claimCost; t.isUndone(s, t.claimAt(effect)) {
			u.undone = withOffset(u.undone, effect)
		} else {
			u.undone = withoutOffset(u.undone, effect)
		}
	}
	caughtUp := t.catchUp(&u.upTo, &left, func(part offset) {
		if part < u.next && s.hasLink(linkRelies, part) {
			look(part)
		}
	})
	if !caughtUp {
		return false
	}
	relied := s.linked(linkRelies)
	read, _ := slices.BinarySearch(relied, u.next)
	for _, effect := range relied[read:] {
		if enough := s.done() && len(u.undone) >= claimsPerPiece; enough || left <= 0 {
			return enough
		}
		look(effect)
		u.next = effect + 1
	}
	return true
}
