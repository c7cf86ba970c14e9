package ledger

import (
	"cmp"
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// A provider with no check cannot say whether a call in doubt was made. By default a person must, and callers hear that at once.
// Its owner may order instead that such a call counts as made. The record then says so, and by whose order. See journal/plain-effects.md.
// An order settles whether a call arrived, and never whether it left. See journal/unsent-calls.md.

// flagNoCheck says that a worker has no way to ask about a claim in doubt. It is stored from level 7 on.
const flagNoCheck flags = 1 << 56

// causeAssumed has the number of its v1.Cause. The move's payload says whose order it was.
const causeAssumed = cause(v1.Cause_CAUSE_ASSUMED)

func (s *status) assumed() bool { return s.rare != nil && s.rare.assumedBy != "" }

// settingsOf is nil for a provider that has none.
func (t rulebook) settingsOf(provider string) *v1.SetProviderRequest {
	if t.env.Settings == nil {
		return nil
	}
	return t.env.Settings(t.key.Namespace, provider)
}

// isPlain reports whether a claim has nothing to do with money, and changes no other effect.
func (t rulebook) isPlain(c *claim) bool {
	priced := c.amount != 0 || c.flags.has(flagAmountUnknown) || c.budget != "" || c.currency() != "" || len(c.stakes().limits()) > 0
	return !priced && c.purpose() == unstated && c.heldSlot().kind != paymentKind && t.graph.at(c.at).follows == 0
}

// hasLeft reports whether the log shows that a claim's call was started, and nothing that its caller has said since speaks against it.
// A grant alone shows nothing: its worker may never have heard of it.
func (c *claim) hasLeft() bool {
	return c.failure == unsure || c.failure == noFailure && c.flags.has(flagStarted|flagRead)
}

// assumeIfOrdered adopts a claim in doubt, so that it shuts no gate. A close resolves its own. After a restore, the providers'
// statements come first. caller is nil unless the claim's attempt goes on.
func (x *call) assumeIfOrdered(c *claim, caller *step) {
	if c.state != inDoubt || x.env.Level < wire.StatedLevel || x.env.Held {
		return
	}
	order := x.settingsOf(c.provider)
	if order.GetIfUnknown() != v1.IfUnknown_IF_UNKNOWN_ASSUME_DONE || !x.isPlain(c) || c.imported() || c.flags.has(flagPending) || c.mayBeUnsent() {
		return
	}
	if !c.hasLeft() {
		x.leaveToPerson(c)
		return
	}
	f, by := x.move(c, found, causeAssumed), cmp.Or(order.OrderedBy, "an operator")
	f.status.flags &^= flagUnread
	f.status.editDetails(func(d *details) { d.assumedBy = by })
	f.payload = fmt.Appendf(nil, "assumed done, by the order of %s in version %d of the settings of %s", by, order.Version, c.provider)
	if x.record(&f, nil, c); x.closure == nil {
		f = x.commitment(caller, c, 0, causeAssumed)
		f.payload = []byte("adopted by that order")
		x.record(&f, nil, c)
	}
}

// assumeOldDoubts is for an attempt that is about to begin. They are from a restore, or from before the order.
func (x *call) assumeOldDoubts() {
	if x.nextActive(anyInDoubt, oldestFirst.Start(), oldestFirst) == nil {
		return
	}
	for _, c := range take(x.activeClaims(anyInDoubt, oldestFirst), limits.MaxRefusalClaims) {
		x.assumeIfOrdered(c, nil)
	}
	if len(x.moved) > 0 {
		x.followMoves()
	}
}

// hearNoCheck takes a worker's word that it cannot ask about a claim.
func (x *call) hearNoCheck(c *claim) {
	if x.assumeIfOrdered(c, nil); c.state == inDoubt && !c.flags.has(flagPending) && x.env.Level >= wire.StatedLevel {
		x.leaveToPerson(c)
	}
	x.followMoves()
}

// leaveToPerson is for a claim in doubt that no check will ask about. So none can be repeating its call, and its caller's decline is the last word.
func (x *call) leaveToPerson(c *claim) {
	if c.failure == declined && !x.env.Held {
		f := x.move(c, void, causeFail)
		x.record(&f, nil, c)
	} else {
		x.setFlags(c, c.flags|flagNoCheck)
	}
}

// hearLateFailure takes the first Fail of a claim's own attempt, once the ledger has moved the claim without it.
func (x *call) hearLateFailure(c *claim, said failure) {
	if said == declined && c.assumed() {
		x.takeAssumptionBack(c)
		return
	}
	if said == unsure || x.env.Level < wire.EvidenceLevel {
		return
	}
	f := x.move(c, c.state, causeNoted)
	f.status.failure = said
	mayAwaitPerson := c.flags.has(flagNoCheck) || c.flags.has(flagRead) && x.onlyMarksShowUnsent(c.provider)
	switch {
	case c.assumed() && c.stands():
		f.status.flags |= flagContradicted
		f.cause, f.payload = causeListed, []byte("its caller said late that the call may not have been made")
	case c.state != inDoubt || c.flags.has(flagPending):
		return
	case said == declined && (c.needsToken || !mayAwaitPerson):
		return // Its check decides.
	}
	if x.record(&f, nil, c); c.state == inDoubt && c.flags.has(flagNoCheck) {
		x.leaveToPerson(c)
	}
	x.unwind()
}

// endAssumption is for word from a claim's provider, its caller or a person that the call was made.
func (x *call) endAssumption(c *claim) {
	if c.assumed() {
		f := x.move(c, c.state, causeListed)
		f.status.editDetails(func(d *details) { d.assumedBy = "" })
		f.payload = []byte("word came that the call was made, so it is no longer assumed")
		x.record(&f, nil, c)
	}
}

// takeAssumptionBack is for a late decline by a claim's own attempt. No check has repeated the call, so it is known to be unsent.
func (x *call) takeAssumptionBack(c *claim) {
	if c.assumed() && c.stands() {
		x.endAtProvider(c, func(c *claim, to state) fact {
			f := x.move(c, to, causeAssumed)
			f.status.editDetails(func(d *details) { d.assumedBy = "" })
			f.payload = []byte("its caller said late that the call was not made")
			return f
		})
		x.unwind()
	}
}

// awaitsPerson reports whether a refusal is over a claim that no wait is likely to settle.
func awaitsPerson(result *v1.Result) bool {
	return slices.ContainsFunc(result.GetError().GetRefusal().GetClaims(), (*v1.Claim).GetNoCheck)
}

// mayAwaitPerson looks at a task's oldest claims in doubt.
func (t rulebook) mayAwaitPerson() bool {
	return slices.ContainsFunc(take(t.activeClaims(anyInDoubt, oldestFirst), limits.MaxRefusalClaims), func(c *claim) bool { return c.flags.has(flagNoCheck) })
}
