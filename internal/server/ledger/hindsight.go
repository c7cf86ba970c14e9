package ledger

import v1 "intentledger/api/intentledger/v1"

// A hindsight shows claims as they were at the facts of one page of history, whatever has happened since.
type hindsight struct {
	presenter
	closedAt offset // Of the first close, once that has been sought.

	// moves has the moved facts of each claim that lie from searchedFrom up to searchedTo.
	moves                    map[offset][]offset
	searchedFrom, searchedTo offset
}

// showAt is showBare for a claim as a fact left it. A later close had not yet stopped checks from repeating its call.
func (t *hindsight) showAt(c *claim, at offset) *v1.Claim {
	shown := t.showBare(c)
	if t.calledOff(c) && at < t.firstClose() {
		shown.SearchOnly = c.flags.has(flagFuture) || shown.AmountUnknown && c.checkable()
	}
	return shown
}

// firstClose passes over those that only shortened the retention, even in the same millisecond.
func (t *hindsight) firstClose() offset {
	if t.closedAt != 0 {
		return t.closedAt
	}
	for at := range t.factsBeyond(0, true) {
		var f fact
		t.read(at, &f)
		if f.ms != t.closure.closedMs && t.closedAt != 0 {
			break
		}
		if f.ms == t.closure.closedMs && f.kind == factClosed {
			t.closedAt = at
		}
	}
	return t.closedAt
}

// claimOfFact is for a fact that names a claim, and does not hold its status.
func (t *hindsight) claimOfFact(f *fact) *claim {
	if last := t.claimAt(f.claim).last; last < f.at {
		return t.claimAsOf(max(last, f.claim))
	}
	if t.moves == nil {
		t.moves, t.searchedFrom, t.searchedTo = map[offset][]offset{}, f.at, f.at
	}
	for t.searchedTo < f.at {
		t.searchedTo = t.search(t.searchedTo)
	}
	latest, compared := f.claim, 0
	for at := range t.factsBeyond(t.searchedFrom, true) {
		for _, move := range t.moves[f.claim][compared:] {
			if compared++; move < f.at {
				latest = max(latest, move)
			}
		}
		if at <= latest {
			break
		}
		t.search(at)
		t.searchedFrom = at
	}
	return t.claimAsOf(latest)
}

func (t *hindsight) search(at offset) (next offset) {
	var f fact
	if next = t.read(at, &f); f.kind == factMoved {
		t.moves[f.claim] = append(t.moves[f.claim], at)
	}
	return next
}

// changesOpenTotal reports whether a fact gives another total to a follow-up that is unresolved. That moves no money, and so has no entry.
func (t *hindsight) changesOpenTotal(f *fact) bool {
	isOpen := f.kind == factMoved && (f.status.state == found || f.status.state == inDoubt)
	return isOpen && t.graph.amendedBy(f.claim) != 0 && t.claimOfFact(f).amount != f.status.amount
}
