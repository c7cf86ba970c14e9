package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"
	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// importEffect records an effect that was made outside the ledger, as the one claim of an attempt
// that begins and ends in this write. So the step's next attempt inherits it like any other.
func (x *call) importEffect(r *v1.ImportRequest) *v1.Result {
	if requests.IsFollowUp(r.Terms.GetPurpose()) && !r.Observed {
		return x.importPart(r)
	}
	if x.closure != nil {
		return x.refuseClosed()
	}
	wanted := slotOf(r.Intent)
	k, ok := x.importToken(r, wanted)
	if !ok {
		return x.refuseBadToken()
	}
	known := x.findClaim(k)
	if x.answer && requests.AsksForVerdict(r) {
		x.verdict = x.verdictOnObserved(r, known)
	}
	switch observed := requests.AsksForVerdict(r); {
	case observed && known == nil:
		return x.importObserved(r, k)
	case observed && known.imported() && known.provider == r.Provider:
		return x.imported(known)
	case known != nil:
		return x.importKnownToken(known, r, wanted)
	}
	twin, same, searched := x.findTwin(r, wanted)
	if same {
		return x.onRecordAlready(twin, r)
	}
	base, refusal := x.baseOfImport(r)
	if base == nil && r.Follows != nil {
		return refusal
	}
	if b := x.budgets.Find(r.Budget); b != nil && !requests.SameCurrency(b.Currency, r.Terms.GetCurrency()) {
		return x.refuse(v1.Reason_REASON_CONFLICT, nil, "%s", otherCurrency(b, r.Terms.Currency))
	}
	holders := slices.DeleteFunc(x.holders(&wanted), func(c *claim) bool { return base != nil && c.at == base.at })
	if len(holders) > 0 {
		if c := holders[0]; x.verdict != "" || c.state == committed && r.Token == "" && x.isImportOf(c, r, wanted) {
			return x.onRecordAlready(c, r) // With no wait for the search of a big task.
		}
		x.disputeOvertaken(holders, r)
		cure := "if the effect changed that one, say what it amends or replaces"
		if holders[0].state == inDoubt {
			cure = "if that call was never made, settle it as barred, and " + cure
		}
		return x.refuse(v1.Reason_REASON_CONFLICT, holders, "the slot overlaps one that is held: %v; %s", holders[0], cure)
	}
	if !searched {
		return x.refuseUntilSearched()
	}
	if twin != nil {
		return x.refuseTwin(r, twin)
	}
	needs, unmet := x.needsOfImport(r, base)
	if unmet != nil && !r.Observed { // An observer's call has been made, and nobody is there to correct its import.
		return x.refuseUnmet(unmet)
	}
	stakes, answer, waits := x.stakesOfImport(r, base)
	if waits {
		return answer
	}
	s := x.findStep(r.Step)
	name := r.Step
	if r.Observed && s != nil && (s.live() || s.done() || !x.mayEnter(s)) {
		name, s = limits.DefaultImportStep, x.findStep(limits.DefaultImportStep)
	}
	switch {
	case s == nil:
		s = x.newStep(name)
	case s.live():
		return x.refuse(v1.Reason_REASON_BUSY, nil, "epoch %d of %s/%s is live; wait for it to end", s.epoch, x.key.Name, s.name)
	case s.done():
		return x.refuse(v1.Reason_REASON_CONFLICT, nil, "%s/%s is finished; import the effect under another step", x.key.Name, s.name)
	}
	return x.imported(x.recordImport(r, s, terms{token: k, slot: wanted, provider: r.Provider, budget: r.Budget}, stakes, base, needs))
}

// importKnownToken changes nothing. The claim may have been corrected since it had the import's receipt and amount.
func (x *call) importKnownToken(c *claim, r *v1.ImportRequest, wanted slot) *v1.Result {
	switch {
	case !c.isOnRecord():
	case x.isImportOf(c, r, wanted):
		return x.onRecordAlready(c, r)
	case !x.readSightings():
		return x.refuseUntilSearched()
	case x.wasSighted(c, r, wanted):
		return x.onRecordAlready(c, r)
	}
	return x.refuseKnownToken(c)
}

func (x *call) refuseKnownToken(c *claim) *v1.Result {
	return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{c}, "the ledger knows this token: %v; settle that claim instead", c)
}

func (x *call) refuseBadToken() *v1.Result {
	return x.errorf(connect.CodeInvalidArgument, "token must be %d of A-Z and 2-7; leave it out if the call carried none", taskstore.TokenLength)
}

func (x *call) refuseUntilSearched() *v1.Result {
	return x.errorf(connect.CodeUnavailable, "the history of %s is being searched for this effect; try again", x.key.Name)
}

// refuseTwin is for an import that may or may not be an effect that no longer stands.
func (x *call) refuseTwin(r *v1.ImportRequest, twin *claim) *v1.Result {
	remedy := "give it a receipt of its own, or a token"
	if r.Token != "" {
		remedy = "give it a receipt of its own, or none"
	}
	return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{twin}, "%v, and may be this very effect; if this is another, %s", twin, remedy)
}

// baseOfImport returns the effect that an import follows. That is nil if it names none, or is refused.
func (x *call) baseOfImport(r *v1.ImportRequest) (*claim, *v1.Result) {
	if r.Follows == nil {
		return nil, nil
	}
	base, amends := x.findClaimByText(r.Follows.Token), r.Follows.How == v1.Succession_SUCCESSION_AMEND
	var why string
	switch {
	case base == nil:
		return nil, x.unknownToken(r.Follows.Token)
	case x.successorOf(base) != nil:
		why = "claim " + x.heir(x.successorOf(base)).tokenText() + " has followed it already"
	case base.state != committed && (amends || base.state != compensated):
		why = "it does not stand"
	case amends && (base.provider != r.Provider || base.budget != r.Budget || base.heldSlot().kind != r.Intent.Kind):
		why = "an amendment must have its provider, its budget and its kind"
	case amends && x.whyNotAmend(base, r.Terms) != "":
		why = x.whyNotAmend(base, r.Terms)
	case amends && x.graph.amendments(base.at) >= limits.MaxAmendments:
		why = "it has been amended as often as is allowed"
	default:
		return base, nil
	}
	return nil, x.refuse(v1.Reason_REASON_CONFLICT, []*claim{base}, "%v, and cannot be followed: %s", base, why)
}

// beginsImport is for a began fact. Every Begin has a lease.
func (f *fact) beginsImport() bool { return f.leaseMs == 0 }

// grantImport begins the import's attempt, and records a grant that has its terms and its status. follows may be nil.
func (x *call) grantImport(r *v1.ImportRequest, s *step, granted *fact, follows *v1.Follows, needs importedNeeds) (*claim, inheritance) {
	granted.terms.fence, granted.terms.toolID = x.nextFence(), toolID{hashTool(r.Tool), r.ToolVariant}
	x.beginImport(s, granted.terms.token)
	granted.kind, granted.attempt, granted.payload = factGranted, s.began, r.Request
	x.record(granted, s, nil)
	c := s.claims[len(s.claims)-1].resident
	if follows != nil {
		x.relate(c.at, relationOf[follows.How], x.findClaimByText(follows.Token).at)
	}
	return c, x.recordNeeds(c, r.Needs, needs.bases, false)
}

// recordImport takes nil for base if the effect follows none.
func (x *call) recordImport(r *v1.ImportRequest, s *step, terms terms, stakes stakes, base *claim, needs importedNeeds) *claim {
	claimedFor := r.Amount
	if r.Observed && r.GetClaimedAmount() != 0 && base == nil && !r.AmountUnknown { // A protected retry will claim that.
		claimedFor = r.GetClaimedAmount()
	}
	granted := fact{terms: terms}
	granted.terms.stated, granted.status = x.termsOfImport(r, base, claimedFor)
	granted.terms.stated = withStakes(granted.terms.stated, stakes, claimedFor)
	c, inherited := x.grantImport(r, s, &granted, r.Follows, needs)
	if s.name == limits.DefaultImportStep && !x.bringsSale {
		x.note(0, c.at, &wire.Note{Unowned: true})
	}
	var f fact
	if exists := causeFinding + cause(v1.Outcome_OUTCOME_EXISTS); x.awaitsConfirmation(c, r.Pending) {
		f = x.move(c, inDoubt, exists) // As after the Commit of a pending swap.
	} else {
		f = x.commitment(s, c, r.Amount, exists)
	}
	f.attempt = 0
	inherited.giveTo(&f.status)
	x.learn(&f, c, r.Receipt, &r.Amount)
	f.status.flags, f.status.origin = f.status.flags|flagsOfImport(r), importedWhole
	x.giveImportedTerms(&f, c, r, needs)
	if r.RequestUnknown {
		f.status.origin = importedWithoutRequest
	}
	x.record(&f, nil, c)
	if base != nil && r.Follows.How != v1.Succession_SUCCESSION_AMEND && len(r.Needs) == 0 && x.tellsOfLostCall(r) {
		x.bookImportedChange(s, c, base)
	}
	x.followMoves() // The end lists the effect unless a charge wants it.
	x.end(s, causeImported, nil)
	return c
}

func flagsOfImport(r *v1.ImportRequest) (said flags) {
	if r.AmountUnknown {
		said |= flagAmountUnknown
	}
	if r.Pending {
		said |= flagPending
	}
	return said
}

// importToken derives a token that is left out from the effect and its base. It differs after a restore.
func (t rulebook) importToken(r *v1.ImportRequest, s slot) (token, bool) {
	if r.Token != "" {
		return taskstore.ParseToken(r.Token)
	}
	c := codec{}
	identity := terms{slot: s, provider: r.Provider}
	identity.code(&c)
	return t.hashClaim(&v1.Attempt{Step: r.Follows.GetToken()}, string(append(c.Buf, r.Receipt...))).Routed(t.key.Name), true
}

func (t rulebook) isImportOf(c *claim, r *v1.ImportRequest, s slot) bool {
	return c.heldSlot() == s && c.provider == r.Provider && (c.amount == r.Amount || r.AmountUnknown) && bytes.Equal(t.payload(c.receipt), r.Receipt)
}

// imported answers in the shape of a Resolve.
func (x *call) imported(c *claim) *v1.Result {
	if !x.answer {
		return nil
	}
	return &v1.Result{Response: &v1.Result_Resolve{Resolve: &v1.ResolveResponse{Claim: x.show(c)}}}
}

// RefuseSharedToken judges an import whose token a claim of another task has, unless that is nil. If
// the two may be one effect, it would be on record twice. If their receipts differ, the provider has
// two effects under one token, so this one is recorded too, and is listed for a person.
func RefuseSharedToken(r *v1.ImportRequest, other *v1.Claim) *v1.Error {
	if other == nil || len(r.Receipt) > 0 && len(other.Receipt) > 0 && !bytes.Equal(r.Receipt, other.Receipt) {
		return nil
	}
	return &v1.Error{
		Code:    uint32(connect.CodeFailedPrecondition),
		Message: fmt.Sprintf("CONFLICT: token %s is that of a claim of the task %s; settle that claim instead", other.Token, other.Task),
		Refusal: &v1.Refusal{Reason: v1.Reason_REASON_CONFLICT},
	}
}

// beginImport begins the attempt that makes an imported claim.
func (x *call) beginImport(s *step, made token) {
	handed := s.linked(linkRelies)
	note := slices.Concat(x.inputNote(s, nil), x.importsSightNote(s))
	x.record(&fact{kind: factBegan, name: s.name, epoch: x.nextEpoch(s), attemptID: xxhash.Sum64(made[:]), payload: note}, s, nil)
	for _, at := range handed { // The step's next attempt still counts on these.
		if s.entry(at) == nil {
			x.recordLinkTo(s, linkRelies, at)
		}
	}
}
