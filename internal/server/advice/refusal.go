package advice

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

const mendUnfounded = "Cancel it, amend it, or keep it and name what it is for now."

var headlines = map[v1.Reason]string{
	v1.Reason_REASON_BUSY:       "Not done: another run is working on this step. Leave it to that run.",
	v1.Reason_REASON_UNRESOLVED: "The outcome of the actions below is not known yet. Do not try an alternative; try again later.",
	v1.Reason_REASON_DRIFT:      "Not done: an earlier run already did what is below. Keep or cancel each, then ask again if need be.",
	v1.Reason_REASON_KEPT:       "Not cancelled: the provider will not undo what is below. Plan around it.",
	v1.Reason_REASON_CLOSED:     "This task has been closed. Do nothing more for it.",
	v1.Reason_REASON_UNFOUNDED:  "Not finished: what is below was for something that has now gone. " + mendUnfounded,
	v1.Reason_REASON_WITHHELD:   "Not done: another action of this turn was refused. Deal with that first, then ask again if need be.",
	v1.Reason_REASON_STALE:      "Not done: what is below has changed since you last looked. Check that your plan still fits, then ask again.",
}

// None is given as a refusal's advice by a rule that has found a mistake in the program. No model can mend that, so Complete leaves the advice empty.
const None = "-"

// Complete adds the advice to an error that is a refusal, and summaries to its first claims. The advice
// stays empty if the refusal is not a model's to handle, as when the attempt is fenced.
func Complete(failure *v1.Error, mayPass bool) {
	r := failure.GetRefusal()
	if r == nil {
		return
	}
	r.MayPass = r.MayPass || mayPass
	headline := cmp.Or(r.Advice, headlineOf(r, failure.Message)) // The rule may have given its own.
	if headline == "" || headline == None {
		r.Advice = ""
		return
	}
	text := appendSummaries(append(make([]byte, 0, 2*usualBytes), headline...), bullet, r.Claims)
	text = appendRest(text, len(r.Claims))
	for _, intent := range firstFew(r.Missing) {
		text = appendIntent(append(text, bullet...), intent)
	}
	text = appendRest(text, len(r.Missing))
	r.Advice = conclude(appendSummaries(text, "\nThis stands now: ", r.Standing), r.Cancelled)
}

// Kept is for a caller who is handed another effect than it asked for.
func Kept(c *v1.Claim) string {
	return conclude([]byte("Not done as asked: this need is already met in another way, below, and that is kept."+bullet+Summarize(c).Summary), nil)
}

// Declined is for a call that had no effect. cancelled, which may be nil, had made room for it.
func Declined(cancelled *v1.Claim) string {
	return conclude([]byte("Not done: the provider did not carry it out. It is safe to try again, here or elsewhere."), cancelled)
}

// appendSummaries also gives the first few claims their summaries.
func appendSummaries(text []byte, label string, claims []*v1.Claim) []byte {
	for _, c := range firstFew(claims) {
		text = append(append(text, label...), Summarize(c).Summary...)
	}
	return text
}

func conclude(text []byte, cancelled *v1.Claim) string {
	if cancelled != nil && Summarize(cancelled).State == v1.ClaimState_CLAIM_STATE_COMPENSATED {
		text = append(append(text, "\nThis was cancelled to make room, and no longer stands: "...), cancelled.Summary...)
	}
	if bytes.Contains(text, []byte("<data>")) {
		text = append(text, "\n"+dataNotice...)
	}
	return string(text)
}

func headlineOf(r *v1.Refusal, message string) string {
	switch r.Reason {
	case v1.Reason_REASON_DIFFERS:
		if slices.ContainsFunc(r.Claims, (*v1.Claim).GetUnfounded) {
			return "Not done: what is below already stands, but something that it was for has gone. " + mendUnfounded
		}
		return "Not done: this need is already met in another way, below. Keep that, or cancel it and ask again."
	case v1.Reason_REASON_OVER_BUDGET:
		return "Not done: it is over the budget. Choose something cheaper, or cancel something else. " + asData(message)
	case v1.Reason_REASON_PROVIDER_DOWN:
		return fmt.Sprintf("Not done: its provider has been failing, so nothing was sent. Use another, or ask again in %d s, or tell the user.", (r.RetryAfterMs+999)/1000)
	case v1.Reason_REASON_UNDONE:
		if anyIn(r.Claims, committed, found) {
			return "Not done: what is below comes from a later request, or may have failed in part. Ask the user before changing it."
		}
		return "This was done once, but what is below has since been cancelled or changed. Ask the user before doing it again."
	case v1.Reason_REASON_CONFLICT:
		return conflictHeadline(r.Claims)
	case v1.Reason_REASON_UNMET:
		return unmetHeadline(r, message)
	}
	return headlines[r.Reason]
}

func conflictHeadline(claims []*v1.Claim) string {
	switch {
	case anyIn(claims, cancelling, compensated, amended):
		return "Not done: another request has already changed what is below. Do not book again; tell the user."
	case slices.ContainsFunc(claims, (*v1.Claim).GetDisputed):
		return "Not done: part of what is below may have failed, and a person must look at it. Tell the user."
	case slices.ContainsFunc(claims, (*v1.Claim).GetPending):
		return "Not done: it conflicts with what is below, which its provider has yet to confirm. Try again later."
	}
	return "Not done: it conflicts with what is below. Ask only for what that leaves open, or cancel it first."
}

func unmetHeadline(r *v1.Refusal, message string) string {
	switch {
	case len(r.Missing) > 0:
		return "Not finished: this is still to be done:"
	case len(r.Claims) == 0: // The message names the kind.
		return "Not done: something else must be done first. " + asData(message)
	case slices.ContainsFunc(r.Claims, (*v1.Claim).GetPending), anyIn(r.Claims, claimed, inDoubt, found):
		return "Not done: it needs what is below, which is not confirmed yet. Try again later."
	case slices.ContainsFunc(r.Claims, (*v1.Claim).GetDisputed):
		return "Not done: it needs what is below, part of which may have failed. Tell the user."
	}
	return "Not done: it needs what is below, which no longer stands. Name what stands now, or book that first."
}

const (
	claimed     = v1.ClaimState_CLAIM_STATE_CLAIMED
	inDoubt     = v1.ClaimState_CLAIM_STATE_IN_DOUBT
	found       = v1.ClaimState_CLAIM_STATE_FOUND
	committed   = v1.ClaimState_CLAIM_STATE_COMMITTED
	cancelling  = v1.ClaimState_CLAIM_STATE_CANCELLING
	compensated = v1.ClaimState_CLAIM_STATE_COMPENSATED
	stray       = v1.ClaimState_CLAIM_STATE_STRAY
	duplicate   = v1.ClaimState_CLAIM_STATE_DUPLICATE
	amended     = v1.ClaimState_CLAIM_STATE_AMENDED
)

func anyIn(claims []*v1.Claim, states ...v1.ClaimState) bool {
	return len(inStates(claims, states...)) > 0
}

func inStates(claims []*v1.Claim, states ...v1.ClaimState) (chosen []*v1.Claim) {
	for _, c := range claims {
		if slices.Contains(states, c.State) {
			chosen = append(chosen, c)
		}
	}
	return chosen
}
