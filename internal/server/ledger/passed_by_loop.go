package ledger

import (
	"slices"
	"sort"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A payroll pays "Rene Roy" and dies. Its retry states a loop, and pays "René Roy" while the first payout is owed. That may be
// one person, so both are marked until one attempt has accounted for both. A marked effect is listed if it is kept without being
// asked for, as an adapter does with all that its model has left out. See journal/loops.md.

// noteIfLoopGoesPast follows a grant.
func (x *call) noteIfLoopGoesPast(r *v1.ClaimRequest, v *claimVerdict) {
	if !r.InLoop || !v.passesOwed || v.base != nil || x.env.Level < wire.EvidenceLevel {
		return
	}
	s, kind := v.step, kindHash(v.slot.kind)
	p := x.toldApartFrom(s, v.claim)
	if slices.ContainsFunc(s.claims, func(e stepClaim) bool { return isPassed(&e, kind, p) }) {
		x.note(s.began, v.claim.at, &wire.Note{Passing: p})
	}
}

// toldApartFrom is for a payroll that paid Ann and was declined Bob. Its retry's payout to Bob is known to be another than Ann's.
// It returns the claims of the first attempt that had the grant's slot in vain. It looks at a step's first few declines.
func (t rulebook) toldApartFrom(s *step, granted *claim) *wire.Passing {
	held, searched := granted.heldSlot(), 0
	kind := kindHash(held.kind)
	for i := 0; i < len(s.claims) && s.claims[i].at < s.began && searched < callsSearched; i++ {
		if e := &s.claims[i]; e.state == void && e.kind == kind {
			if searched++; t.claimOf(e).heldSlot() == held {
				attempt := t.attemptOf(e.at)
				end := sort.Search(len(s.claims), func(j int) bool { return t.attemptOf(s.claims[j].at) > attempt })
				return &wire.Passing{ApartFrom: uint64(attempt), ApartTo: uint64(s.claims[end-1].at)}
			}
		}
	}
	return &wire.Passing{}
}

func isPassed(e *stepClaim, kind uint32, p *wire.Passing) bool {
	return e.owed() && e.kind == kind && (e.at < offset(p.ApartFrom) || e.at > offset(p.ApartTo))
}

func (t folder) foldPassing(f *fact, p *wire.Passing) {
	s := t.stepOf(f.attempt)
	kind := s.entry(f.claim).kind
	for i := range s.claims {
		if e := &s.claims[i]; !e.passed && (e.at == f.claim || isPassed(e, kind, p)) {
			e.passed = true
			s.setEntry(i, e.state, e.accounted) // So that its page is stored again.
		}
	}
	t.stepChanged(s, f.at)
}

// listIfPassedByLoop is for an owed effect that is about to be kept. Nothing is made twice unless marked effects of two attempts stand.
func (x *call) listIfPassedByLoop(s *step, e *stepClaim, c *claim) {
	if !e.passed || c.flags.has(flagLeftOut) {
		return
	}
	isMarked := func(other stepClaim) bool {
		return other.passed && other.kind == e.kind && other.state != void && other.state != compensated
	}
	first, last := slices.IndexFunc(s.claims, isMarked), len(s.claims)-1
	for !isMarked(s.claims[last]) {
		last--
	}
	if x.attemptOf(s.claims[first].at) != x.attemptOf(s.claims[last].at) {
		x.listAsLeftOut(c)
	}
}
