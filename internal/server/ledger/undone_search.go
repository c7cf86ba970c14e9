package ledger

import "slices"

// An undoneSearch is the long search for the effects of a finished step that no longer stand. A step that was handed
// 400,000 mails has them read at its first redelivery, and not at the next.
type undoneSearch struct {
	finish offset   // The step's. It may be reopened, and finish again.
	next   offset   // The effects from this one on are still to be read.
	upTo   offset   // The facts before this have been looked at.
	undone []offset // In order.
}

// reliesOnMany holds only for a step that stays in memory.
func (t *taskState) reliesOnMany(s *step) bool {
	return len(s.linked(linkRelies)) > t.env.tuning().claimsPerPage()
}

// mayBeUndone returns effects that a finished step counts on, among which are the first that no longer stand.
func (t rulebook) mayBeUndone(s *step) []offset {
	if !t.reliesOnMany(s) {
		return s.linked(linkRelies)
	}
	t.searchUndone(s, noRation)
	return t.long.undone[s.name].undone
}

// searchUndone brings a finished step's search up to date, as far as a ration goes. It stops at more than a refusal can list.
func (t rulebook) searchUndone(s *step, left ration) (complete bool) {
	long := t.searchesSoFar()
	u := long.undone[s.name]
	if u == nil || u.finish != s.result {
		u = &undoneSearch{finish: s.result, upTo: t.history.End()}
		long.undone[s.name] = u
	}
	look := func(effect offset) {
		if left -= claimCost; t.undoerOf(s, t.claimAt(effect)) != nil {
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
		if enough := len(u.undone) >= claimsPerPiece; enough || left <= 0 {
			return enough
		}
		look(effect)
		u.next = effect + 1
	}
	return true
}
