package format1

import (
	"crypto/sha256"
	"encoding/base32"
	"math"
	"math/big"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// A token is 100 bits, followed by four zero bits.
type token [13]byte

func (k token) text() string { return base32.StdEncoding.EncodeToString(k[:])[:20] }

func (x *ruling) mint(a *v1.Attempt, claimID string) token {
	var w writer
	for _, name := range []string{x.cluster, x.name.namespace, x.name.name, a.Step, claimID} {
		w.text(name)
	}
	w.uint(a.Epoch)
	hash := sha256.Sum256(w.data)
	k := token(hash[:])
	k[len(k)-1] &= 0xf0
	return k
}

// slotOf takes an intent as it was logged, and so normalized already.
func slotOf(in *v1.Intent) slot {
	if in.GetSpan() == nil {
		return slot{kind: in.GetKind(), subject: in.GetSubject(), from: math.MinInt64, to: math.MaxInt64}
	}
	return slot{kind: in.Kind, subject: in.Subject, spanned: true, from: in.Span.From, to: in.Span.To}
}

// holders returns, in no order, the claims that hold a slot which overlaps the wanted one.
func (t *task) holders(wanted slot) (holders []*claim) {
	collect := func(claims []*claim) {
		for _, c := range claims {
			if c.slot.from < wanted.to && wanted.from < c.slot.to && c.state.holds() {
				holders = append(holders, c)
			}
		}
	}
	subjects := t.bySubject[wanted.kind]
	if wanted.subject == "" {
		for _, claims := range subjects {
			collect(claims)
		}
	} else {
		collect(subjects[wanted.subject])
		collect(subjects[""])
	}
	return holders
}

func (x *ruling) claim(r *v1.ClaimRequest) {
	s := x.running(r.Attempt)
	if s == nil {
		return
	}
	k, wanted := x.mint(r.Attempt, r.ClaimId), slotOf(r.Intent)
	holders := x.holders(wanted)
	repeated := x.byToken[k.text()] != nil
	if repeated || x.gated(s, holders) {
		return
	}
	for _, c := range holders {
		if c.state == committed && c.slot == wanted {
			x.accountFor(s, c)
		}
	}
	drifts := slices.ContainsFunc(s.claims, func(c *claim) bool { return c.owed() && c.slot.kind == wanted.kind })
	if len(holders) > 0 || drifts || !x.affords(r.Budget, r.Amount) || !s.hasRoomFor(r.Decisions, true) {
		return
	}
	for _, d := range r.Decisions {
		x.journal(s, d, true)
	}
	x.grant(s, k, wanted, r)
}

func (t *task) gated(s *step, holders []*claim) bool {
	if !t.stepGate {
		return len(t.unresolved) > 0
	}
	return s.concerns(state.unresolved) || slices.ContainsFunc(holders, func(c *claim) bool { return c.state.unresolved() })
}

func (t *task) affords(budget string, amount int64) bool {
	if budget == "" {
		return true
	}
	limit, isSet := t.limits[budget]
	return isSet && t.budget(budget).used.Cmp(big.NewInt(limit-amount)) <= 0
}

func (x *ruling) grant(s *step, k token, wanted slot, r *v1.ClaimRequest) {
	w := x.newFact(factGranted)
	w.ref(s.began)
	w.fixed(k[:])
	w.uint(uint64(len(x.claims)) + 1) // The fence.
	w.text(wanted.kind)
	w.text(wanted.subject)
	w.bool(wanted.spanned)
	if wanted.spanned {
		w.int(wanted.from)
		w.uint(uint64(wanted.to - wanted.from))
	}
	w.text(r.Provider)
	w.text(r.Budget)
	w.int(r.Amount)
	x.record(w, r.Request)
}
