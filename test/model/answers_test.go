package model

import (
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// An answer is a reply in the form in which the model's and the ledger's are compared.
type answer struct {
	logged any // What a fork replays in place of a turn or a refused group.
	text   string
	named  []*claim // A refusal's claims. The model leaves it nil where the protocol does not say.
	view   *view
	effect *claim // What was granted or handed.
	part   *claim // The part of that which a repeat has made.
}

func say(format string, args ...any) answer { return answer{text: fmt.Sprintf(format, args...)} }

func (a answer) refused() bool { return a.text != "" && a.text[0] >= 'A' && a.text[0] <= 'Z' }

// refuse also counts the branch, under its reason and cause.
func (m *record) refuse(reason, cause string, named ...*claim) answer {
	m.saw(reason + ": " + cause)
	return answer{text: reason, named: named}
}

func (a answer) agreesWith(got answer) bool {
	return a.text == got.text && (a.named == nil || names(a.named) == names(got.named))
}

func (a answer) String() string { return a.text + " " + names(a.named) }

func names(claims []*claim) string {
	sorted := slices.SortedFunc(slices.Values(claims), func(a, b *claim) int { return a.n - b.n })
	return fmt.Sprint(slices.Compact(sorted))
}

func (m *record) known(claims []*v1.Claim) (list []*claim) {
	for _, c := range claims {
		list = append(list, m.byToken(c.Token))
	}
	return list
}

// read puts the ledger's reply to a request into the model's form.
func (m *record) read(request any, r *v1.Result) answer {
	switch request.(type) {
	case *wire.Expiry, *wire.Settlement:
		return say("ok")
	}
	switch {
	case r.GetError().GetRefusal() != nil:
		refusal := r.GetError().Refusal
		return answer{text: strings.TrimPrefix(refusal.Reason.String(), "REASON_"), named: m.known(refusal.Claims)}
	case r.GetError() != nil:
		return say("NOT_FOUND")
	case r.GetSetTask() != nil:
		return say("version %d", r.GetSetTask().SettingsVersion)
	case r.GetBegin().GetDone():
		return say("done")
	case r.GetBegin() != nil:
		return say("epoch %d inherits %s", r.GetBegin().Attempt.Epoch, names(m.known(r.GetBegin().Inherited)))
	case r.GetClaim() != nil:
		return say("%s", m.readClaim(r.GetClaim()))
	case r.GetClaimAll() != nil:
		var members []string
		for _, member := range r.GetClaimAll().Claims {
			members = append(members, m.readClaim(member))
		}
		return say("group %q", members)
	case r.GetCheckTurn() != nil:
		return say("passes %v", r.GetCheckTurn().Passes)
	case r.GetCommit().GetFinished():
		return say("finished")
	}
	return say("ok")
}

func (m *record) readClaim(r *v1.ClaimResponse) string {
	if r.Granted || r.Claim == nil {
		return "granted on " + names(m.known(r.Needs))
	}
	stands := r.Claim
	if r.AmendedTo != nil {
		stands = r.AmendedTo
	}
	return handedText(m.byToken(r.Claim.Token), m.byToken(stands.Token), r.Differs)
}

func handedText(part, stands *claim, differs bool) string {
	return fmt.Sprintf("handed %v, stands %v, differs %v", part, stands, differs)
}

// learnSpellings takes the only things that the model cannot predict: new tokens and views.
func (m *record) learnSpellings(want answer, r *v1.Result) {
	shown := []*v1.Claim{r.GetClaim().GetClaim(), r.GetResolve().GetClaim()}
	for _, member := range r.GetClaimAll().GetClaims() {
		shown = append(shown, member.Claim)
	}
	for _, c := range shown {
		if n := int(c.GetFence()) - 1; n >= 0 && n < len(m.tokens) && strings.HasPrefix(m.tokens[n], unspelled) {
			m.tokens[n] = c.Token
		}
	}
	if _, known := m.views[viewIn(r)]; !known && want.view != nil {
		m.views[viewIn(r)] = *want.view
	}
}

func viewIn(r *v1.Result) string {
	return r.GetBegin().GetView() + r.GetCheckTurn().GetView() + r.GetError().GetRefusal().GetView()
}
