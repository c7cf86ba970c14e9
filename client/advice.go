package client

import (
	"errors"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// test/conformance/advice.json holds every SDK to the same words.
const mendUnfounded = "Cancel it, amend it, or keep it and name what it is for now."

var headlines = map[v1.Reason]string{
	v1.Reason_REASON_BUSY:       "Not done: another run is working on this step. Leave it to that run.",
	v1.Reason_REASON_UNRESOLVED: "The outcome of the actions below is not known yet. Do not try an alternative; try again later.",
	v1.Reason_REASON_DRIFT:      "Not done: an earlier run already did what is below. Keep or cancel each, then ask again if need be.",
	v1.Reason_REASON_KEPT:       "Not cancelled: the provider will not undo what is below. Plan around it.",
	v1.Reason_REASON_CLOSED:     "This task has been closed. Do nothing more for it.",
	v1.Reason_REASON_UNDONE:     "This was done once, but what is below has since been cancelled. Ask the user before doing it again.",
	v1.Reason_REASON_UNFOUNDED:  "Not finished: what is below was for something that has now gone. " + mendUnfounded,
}

// Advice words a refusal for a model: what happened, and what to do next. It shows the start of the requests
// and receipts in the way. It is empty if the error is not a model's to handle, as when the attempt is fenced.
func Advice(err error) string {
	refusal, ok := errors.AsType[*Error](err)
	if !ok || errors.Is(err, ErrNotPerformed) { // That may wrap a refusal which its Call was given, about another effect.
		refusal = new(Error)
	}
	headline := headlineOf(err, refusal)
	if headline == "" {
		return ""
	}
	lines := append([]string{headline}, bullets(describeAll(refusal.Claims))...)
	standing := refusal.Standing
	if swap, ok := errors.AsType[*NotSwapped](err); ok {
		standing = []*Claim{swap.Made}
	}
	for _, line := range describeAll(standing[:min(len(standing), linesShown)]) {
		lines = append(lines, "This stands now: "+line)
	}
	if replacement, ok := errors.AsType[*NotReplaced](err); ok {
		lines = append(lines, "This was cancelled to make room, and no longer stands: "+describe(replacement.Cancelled))
	}
	text := strings.Join(lines, "\n")
	if strings.Contains(text, "<data>") {
		text += "\n" + dataNotice
	}
	return text
}

func headlineOf(err error, refusal *Error) string {
	_, swapped := errors.AsType[*NotSwapped](err)
	unmet, unfinished := errors.AsType[*unmetRequirement](err)
	switch {
	case errors.Is(err, ErrNotPerformed):
		return notPerformedHeadline(err)
	case unfinished:
		return "Not finished: this is still to be done: " + intentLine(unmet.intent)
	case swapped && errors.Is(err, ErrKept):
		return "The new one was made, but the provider will not undo the old one, so both stand. Tell the user."
	case swapped && errors.Is(err, ErrUnresolved):
		return "The new one was made, and the old one, below, is still being cancelled. Do not book again."
	case errors.Is(err, ErrParked):
		return "Nobody can tell yet whether the actions below happened. Do not try an alternative; tell the user."
	case errors.Is(err, ErrDiffers) && slices.ContainsFunc(refusal.Claims, (*Claim).GetUnfounded):
		return "Not done: what is below already stands, but something that it was for has gone. " + mendUnfounded
	case errors.Is(err, ErrDiffers):
		return "Not done: this need is already met in another way, below. Keep that, or cancel it and ask again."
	case errors.Is(err, ErrOverBudget):
		return "Not done: it is over the budget. Choose something cheaper, or cancel something else. " + asData(refusal.Message)
	case errors.Is(err, ErrConflict):
		return conflictHeadline(refusal.Claims)
	case errors.Is(err, ErrUnmet):
		return unmetHeadline(refusal)
	}
	return headlines[refusal.Reason]
}

func notPerformedHeadline(err error) string {
	const headline = "Not done: the provider did not carry it out. It is safe to try again, here or elsewhere."
	// Only a decline's words were written to be shown. Other errors may hold URLs or keys.
	if decline, ok := errors.AsType[*declineReason](err); ok {
		return headline + " Its reason: " + asData(decline.Error())
	}
	return headline
}

func conflictHeadline(claims []*Claim) string {
	switch {
	case anyIn(claims, cancelling, compensated, amended):
		return "Not done: another request has already changed what is below. Do not book again; tell the user."
	case slices.ContainsFunc(claims, (*Claim).GetPending):
		return "Not done: it conflicts with what is below, which its provider has yet to confirm. Try again later."
	}
	return "Not done: it conflicts with what is below. Ask only for what that leaves open, or cancel it first."
}

func unmetHeadline(refusal *Error) string {
	claims := refusal.Claims
	switch {
	case len(claims) == 0: // The ledger's message names the kind.
		return "Not done: something else must be done first. " + asData(refusal.Message)
	case slices.ContainsFunc(claims, (*Claim).GetPending), anyIn(claims, claimed, inDoubt, found):
		return "Not done: it needs what is below, which is not confirmed yet. Try again later."
	case slices.ContainsFunc(claims, (*Claim).GetDisputed):
		return "Not done: it needs what is below, part of which may have failed. Tell the user."
	}
	return "Not done: it needs what is below, which no longer stands. Name what stands now, or book that first."
}

func anyIn(claims []*Claim, states ...v1.ClaimState) bool {
	return slices.ContainsFunc(claims, func(c *Claim) bool { return slices.Contains(states, c.State) })
}

func describeAll(claims []*Claim) (lines []string) {
	for _, c := range claims {
		lines = append(lines, describe(c))
	}
	return lines
}

// describe is the briefing's line, with the state that a briefing gives in its headings.
func describe(c *Claim) string {
	state := strings.ToLower(strings.TrimPrefix(c.State.String(), "CLAIM_STATE_"))
	return claimLine(c, strings.ReplaceAll(state, "_", " "))
}
