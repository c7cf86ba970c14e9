package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// A finished step stands only while its effects do. Otherwise a retried job would be handed a
// cancelled booking as its result, and go on to pay for it.

// leavingEffects returns the effects that a finished step counts on, and that are being cancelled.
// It reads no store unless one is an amendment, since a waiting Begin asks after each change to the task.
func (t rulebook) leavingEffects(s *step) (leaving []*claim) {
	if s.links == nil || t.countActive(anyCancelling) == 0 {
		return nil
	}
	for _, counted := range s.linked(linkRelies) {
		for at := counted; at != 0; at = t.graph.amendmentOf(at) {
			// An amendment of an effect that had ended does not bring that back, however its own cancellation ends.
			if c := t.activeAt(at); c != nil && c.state == cancelling && (at == counted || t.baseOf(c).state == amended) {
				leaving = append(leaving, c)
			}
		}
	}
	return oldestOf(leaving, limits.MaxRefusalClaims)
}

// cancellerOf names the step that began to cancel a claim. It is empty if none has.
func (t *taskState) cancellerOf(c *claim) string {
	if c.cancelledBy == 0 {
		return ""
	}
	return t.stepNameOf(c.cancelledBy)
}

func (t *taskState) stepNameOf(attempt offset) string {
	if s := t.live.Get(attempt); s != nil {
		return s.name
	}
	var began fact
	t.readKind(attempt, factBegan, &began)
	return began.name
}

func (x *call) beginAtFinishedStep(s *step, r *v1.BeginRequest) *v1.Result {
	if leaving := x.leavingEffects(s); len(leaving) > 0 {
		x.waitable = true
		return x.refuse(v1.Reason_REASON_UNRESOLVED, leaving, "%s/%s finished, but %v; ask again once that has ended", x.key.Name, s.name, leaving[0])
	}
	undone := x.lostEffects(s)
	switch skipped := x.skippedByFinish(s, r.Approval); {
	case len(undone) == 0 && skipped != nil && r.Reopen != s.epoch:
		return x.refuseUndone(s, nil, "%s/%s finished without the call that this approval is for, %s; it runs again only if it is reopened",
			x.key.Name, s.name, termsInWords(skipped))
	case len(undone) == 0 && skipped == nil:
		x.notePreventedRerun(s, r)
		return x.beginResult(s, r)
	case r.Reopen == s.epoch:
		x.reopen(s, r)
		x.journalAlong(s, r.Decisions)
		return x.beginResult(s, r)
	}
	result := x.refuseUndone(s, undone, "%s/%s finished, but since then %v; its result no longer holds, and it runs again only if it is reopened",
		x.key.Name, s.name, undone[0])
	if refusal := result.GetError().GetRefusal(); refusal != nil {
		refusal.Result = x.payload(s.result)
	}
	return result
}

// reopen begins an attempt that inherits what still stands of the step. Its decisions are made anew.
func (x *call) reopen(s *step, r *v1.BeginRequest) {
	own := x.claimsOfFinished(s)
	earlier := x.attemptIDsOfFinished(s)
	x.grantAttempt(s, r)
	x.note(s.began, 0, &wire.Note{EarlierAttempts: earlier})
	for _, at := range own {
		if c := x.claimAt(at); c.state.holds() {
			x.recordLink(s, linkInherits, c)
		}
	}
}

// claimsOfFinished reads them from the history, oldest first, since a finished step keeps no list.
func (t rulebook) claimsOfFinished(s *step) (own []offset) {
	for at := range t.factsBeyond(s.result, true) {
		// A step that finished under format 1 has no links, so its search must go all the way.
		if at+reopenSearchBytes < s.result && t.version > 1 {
			break
		}
		t.env.visits++
		var f, began fact
		t.read(at, &f)
		if f.kind == factBegan && f.epoch == 1 && f.name == s.name {
			break
		}
		if f.kind != factGranted {
			continue
		}
		t.readKind(f.attempt, factBegan, &began)
		if began.name == s.name {
			own = append(own, at)
		}
	}
	own = append(own, t.earlyClaims(s)...)
	for c := range t.activeClaims(1<<stray|1<<duplicate, oldestFirst) { // One that had gone at the finish may have turned up since.
		if c.stepName == s.name {
			own = append(own, c.at)
		}
	}
	slices.Sort(own)
	return slices.Compact(own)
}

func (t rulebook) showStanding(gone []*claim) []*v1.Claim {
	return t.showList(t.standingInPlaceOf(gone), limits.MaxRefusalClaims, limits.MaxRefusalPayloadBytes)
}

// standingInPlaceOf lists the effects that may have taken the place of some that were cancelled.
func (t rulebook) standingInPlaceOf(gone []*claim) (standing []*claim) {
	var searched []slot
	for _, old := range gone[:min(len(gone), limits.MaxRefusalClaims)] {
		anyTime := old.heldSlot().atAnyTime()
		if len(standing) >= limits.MaxRefusalClaims || slices.Contains(searched, anyTime) {
			continue
		}
		searched = append(searched, anyTime)
		for _, c := range t.holders(&anyTime) {
			if c.state == committed && !hasClaim(standing, c) {
				standing = append(standing, c)
			}
		}
	}
	return standing[:min(len(standing), limits.MaxRefusalClaims)]
}

// succeededByOther reports whether a step other than s has cancelled an effect, or is doing so.
// That step alone may book what follows it, so two changes from one original leave one booking.
func (t rulebook) succeededByOther(c *claim, s *step) bool {
	gone := c.state == cancelling || c.state == compensated
	return gone && c.commitSeq != 0 && c.cancelledBy != 0 && t.cancellerOf(c) != s.name
}

// lostSuccessions returns the first effects that the step wanted to replace, and another has, if a claim of a slot may be their successor.
func (t rulebook) lostSuccessions(s *step, claimed *slot, dry *dryRun) (lost []*claim) {
	wanted := slices.Clip(dry.cancelled)
	for _, at := range s.linked(linkRival) {
		wanted = append(wanted, t.claimAt(at))
	}
	var onlyCancelled []string // Steps.
	for _, c := range wanted {
		if c.heldSlot().kind != claimed.kind || !t.succeededByOther(c, s) || len(lost) == limits.MaxRefusalClaims {
			continue
		}
		switch owner := t.cancellerOf(c); {
		case c.overlaps(new(claimed.atAnyTime())):
			lost = append(lost, c)
		case slices.Contains(onlyCancelled, owner):
		case t.finishedWithout(t.findStep(owner), claimed.kind):
			onlyCancelled = append(onlyCancelled, owner)
		default: // Each of the two steps may be putting another subject in its place.
			lost = append(lost, c)
		}
	}
	return lost
}

// finishedWithout reports whether a step has finished, and was granted no claim of a kind.
func (t rulebook) finishedWithout(s *step, kind string) bool {
	return s.done() && !slices.ContainsFunc(t.claimsOfFinished(s), func(at offset) bool {
		return t.claimAt(at).heldSlot().kind == kind
	})
}
