package ledger

import "slices"

// A step may make a million claims. If it were read from the archive for each late request, or stored
// whole after each change, one such step would stall its node. So a big step stays in memory, its list
// of claims is stored in pages, and the drift guard has an index.
type bigStep struct {
	pageSize int
	// For each page in the store, whether it is as in memory.
	stored []bool

	// These are nil until the drift guard needs them, and again at each new attempt.
	owedOfKind map[uint32]owedRun
	owedOfAny  *owedRun
}

// An owedRun is how many entries of a step's list are owed, and a place before which none is.
type owedRun struct{ count, from int }

func (r *owedRun) track(place, sign int) {
	if r.count == 0 || place < r.from {
		r.from = place
	}
	r.count += sign
}

// claimsPerPage makes a page about the size of a chunk.
func (t *Tuning) claimsPerPage() int { return max(t.ChunkBytes/16, 1) }

// staysResident reports whether a step is loaded with its task, and is never evicted.
func (t *taskState) staysResident(s *step) bool {
	return s.live() || len(s.claims)+len(s.decisions)+s.links.len() > t.env.tuning().claimsPerPage()
}

func (t *taskState) makeBig(s *step) *bigStep {
	if s.big == nil {
		s.big = &bigStep{pageSize: t.env.tuning().claimsPerPage()}
	}
	return s.big
}

// addEntry and setEntry are the only ways to change what is stored of a step's claims.
func (s *step) addEntry(e stepClaim) {
	s.claims = append(s.claims, e)
	s.trackOwed(len(s.claims)-1, +1)
}

func (s *step) setEntry(place int, state state, accounted bool) {
	s.trackOwed(place, -1)
	s.claims[place].state, s.claims[place].accounted = state, accounted
	s.trackOwed(place, +1)
	if big := s.big; big != nil && place/big.pageSize < len(big.stored) {
		big.stored[place/big.pageSize] = false
	}
}

func (s *step) trackOwed(place, sign int) {
	if !s.claims[place].owed() {
		return
	}
	s.owed += sign
	if s.big != nil && s.big.owedOfAny != nil {
		s.big.trackOwed(s.claims[place].kind, place, sign)
	}
}

func (b *bigStep) trackOwed(kind uint32, place, sign int) {
	run := b.owedOfKind[kind]
	run.track(place, sign)
	b.owedOfKind[kind] = run
	b.owedOfAny.track(place, sign)
}

// oweAll is for a new attempt, which has accounted for nothing.
func (s *step) oweAll() {
	mayBeTwice := slices.ContainsFunc(s.claims, func(e stepClaim) bool { return e.passed && !e.accounted && e.state.holds() })
	for i := range s.claims {
		s.claims[i].accounted, s.claims[i].passed = false, s.claims[i].passed && mayBeTwice
	}
	s.countOwed()
	s.big.reset()
}

// reset is for a step whose whole list has changed. b may be nil.
func (b *bigStep) reset() {
	if b != nil {
		clear(b.stored)
		b.owedOfKind, b.owedOfAny = nil, nil
	}
}

// owedRun returns that of a kind, or of all kinds if it is empty. For a small step the count may be too high.
func (t rulebook) owedRun(s *step, kind string) owedRun {
	if len(s.claims) <= t.env.tuning().claimsPerPage() {
		return owedRun{count: s.owed}
	}
	big := t.makeBig(s)
	if big.owedOfAny == nil {
		big.indexOwed(s.claims)
	}
	hash, run := kindHash(kind), *big.owedOfAny
	if kind != "" {
		run = big.owedOfKind[hash]
	}
	if run.count == 0 {
		return run
	}
	// What has been accounted for since is skipped once, and not by each request.
	run.from += slices.IndexFunc(s.claims[run.from:], func(e stepClaim) bool { return e.owed() && (kind == "" || e.kind == hash) })
	if kind == "" {
		*big.owedOfAny = run
	} else {
		big.owedOfKind[hash] = run
	}
	return run
}

func (b *bigStep) indexOwed(claims []stepClaim) {
	b.owedOfKind, b.owedOfAny = map[uint32]owedRun{}, &owedRun{}
	for place := range claims {
		if claims[place].owed() {
			b.trackOwed(claims[place].kind, place, +1)
		}
	}
}
