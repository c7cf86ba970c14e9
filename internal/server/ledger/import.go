package ledger

import (
	"bytes"

	"connectrpc.com/connect/v2"
	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
)

// importEffect records an effect that was made outside the ledger, as the one claim of an attempt
// that begins and ends in this write. So the step's next attempt inherits it like any other.
func (x *call) importEffect(r *v1.ImportRequest) *v1.Result {
	if x.closure != nil {
		return x.refuseClosed()
	}
	wanted := slotOf(r.Intent)
	k, ok := x.importToken(r, wanted)
	if !ok {
		return x.errorf(connect.CodeInvalidArgument, "token must be %d of A-Z and 2-7; leave it out if the call carried none", tokenLength)
	}
	if c := x.findClaim(k); c != nil {
		if c.commitSeq == 0 || !x.isImportOf(c, r, wanted) {
			return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{c}, "the ledger knows this token: %v; settle that claim instead", c)
		}
		return x.imported(c)
	}
	if holders := x.holders(&wanted); len(holders) > 0 {
		if c := holders[0]; c.state == committed && r.Token == "" && x.isImportOf(c, r, wanted) {
			return x.imported(c)
		}
		return x.refuse(v1.Reason_REASON_CONFLICT, holders, "the slot overlaps one that is held: %v", holders[0])
	}
	s := x.findStep(r.Step)
	switch {
	case s == nil:
		s = x.newStep(r.Step)
	case s.live():
		return x.refuse(v1.Reason_REASON_BUSY, nil, "epoch %d of %s/%s is live; wait for it to end", s.epoch, x.key.Name, s.name)
	case s.done():
		return x.refuse(v1.Reason_REASON_CONFLICT, nil, "%s/%s is finished; import the effect under another step", x.key.Name, s.name)
	}
	x.record(&fact{kind: factBegan, name: s.name, epoch: x.nextEpoch(s), attemptID: xxhash.Sum64(k[:])}, s, nil)
	x.record(&fact{
		kind: factGranted, attempt: s.began, payload: r.Request, status: status{amount: r.Amount},
		terms: terms{token: k, fence: x.nextFence(), slot: wanted, provider: r.Provider, budget: r.Budget},
	}, s, nil)
	c := s.claims[len(s.claims)-1].resident
	f := x.moveBy(s, c, committed, causeFinding+cause(v1.Outcome_OUTCOME_EXISTS))
	f.attempt, f.manual, f.actor, f.note = 0, true, x.actor, r.Note
	x.learn(&f, r.Receipt, nil)
	x.record(&f, nil, c)
	x.end(s, causeImported, nil)
	return x.imported(c)
}

// importToken derives a token that is left out from the effect, so that a repeat finds its claim.
func (t *Task) importToken(r *v1.ImportRequest, s slot) (token, bool) {
	if r.Token != "" {
		return parseToken(r.Token)
	}
	c := codec{}
	identity := terms{slot: s, provider: r.Provider}
	identity.code(&c)
	return t.routed(t.hashClaim(&v1.Attempt{}, string(append(c.buf, r.Receipt...)))), true
}

func (t *Task) isImportOf(c *claim, r *v1.ImportRequest, s slot) bool {
	return c.heldSlot() == s && c.provider == r.Provider && c.amount == r.Amount && bytes.Equal(t.payload(c.receipt), r.Receipt)
}

// imported answers in the shape of a Resolve.
func (x *call) imported(c *claim) *v1.Result {
	if !x.answer {
		return nil
	}
	return &v1.Result{Response: &v1.Result_Resolve{Resolve: &v1.ResolveResponse{Claim: x.show(c)}}}
}
