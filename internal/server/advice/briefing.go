package advice

import (
	"cmp"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// The SDKs journal their own notes under this prefix.
const sdkDecisionPrefix = "intentledger/"

// Brief adds the briefing to the answer to a Begin. It tells of the decisions that earlier attempts
// made, the inherited and the cancelled claims, and the effects that have ended or changed meanwhile.
func Brief(r *v1.BeginResponse, changed []*v1.Claim) {
	decisions := slices.DeleteFunc(slices.Clone(r.Decisions), func(d *v1.Decision) bool {
		return d.Epoch == r.Attempt.Epoch || strings.HasPrefix(d.Key, sdkDecisionPrefix)
	})
	slices.SortFunc(decisions, func(a, b *v1.Decision) int { return cmp.Compare(a.Key, b.Key) })
	standing := inStates(r.Inherited, committed, found, duplicate)
	// A claim of the step's own that it is cancelling is both inherited and cancelled.
	leaving := inStates(r.Inherited, cancelling, stray)
	for _, c := range inStates(r.Cancelled, cancelling) {
		if c.Step != r.Attempt.Step {
			leaving = append(leaving, c)
		}
	}
	const opening = "An earlier run of this step left the following. " + dataNotice
	text := appendDecisions(append(make([]byte, 0, 2*usualBytes), opening...), decisions)
	text = appendSection(text, "These stand. Do not repeat them; keep each, or cancel it before you choose otherwise:", standing, nil)
	text = appendSection(text, "These may or may not have happened. Do not try an alternative until that is known:", inStates(r.Inherited, claimed, inDoubt), nil)
	text = appendSection(text, "These are being cancelled. Do not count on them:", leaving, nil)
	text = appendSection(text, "It cancelled these. Do not cancel others in their place:", inStates(r.Cancelled, compensated), nil)
	text = appendSection(text, "These have changed since you last looked. Do not count on them:", changed, stateWords)
	if len(text) == len(opening) {
		return
	}
	r.Briefing = string(text)
	for _, c := range firstFew(standing) {
		r.Briefed = append(r.Briefed, c.Token)
	}
}

// appendSection takes nil for states if its heading says what state the claims are in.
func appendSection(text []byte, heading string, claims []*v1.Claim, states map[v1.ClaimState]string) []byte {
	if len(claims) == 0 {
		return text
	}
	text = append(append(text, '\n'), heading...)
	for _, c := range firstFew(claims) {
		text = appendClaim(append(text, bullet...), c, states[c.State])
	}
	return appendRest(text, len(claims))
}

func appendDecisions(text []byte, decisions []*v1.Decision) []byte {
	if len(decisions) == 0 {
		return text
	}
	text = append(text, "\nIt decided:"...)
	for _, d := range firstFew(decisions) {
		text = appendData(appendData(text, bullet, d.Key), ": ", d.Value)
		if len(d.Value) == 0 {
			text = appendData(text, ": ", "null")
		}
	}
	return appendRest(text, len(decisions))
}
