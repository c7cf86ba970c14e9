package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "intentledger/api/intentledger/v1"
)

// An earlier attempt may have died in the middle of a change. This file lets its retry run the same
// code from the top, and keeps the retry from finishing with the change half done.

// replacingPrefix and the token of an effect are the key of a decision, which every SDK journals before it
// has that effect cancelled to make room. The value is the intent of the replacement.
const replacingPrefix = sdkDecisionPrefix + "replacing/"

// A replacement is one that an earlier attempt began, and that this one has yet to ask for or give up.
type replacement struct {
	base   string
	intent *Intent
}

func replacementsIn(decisions []*v1.Decision) (begun []replacement) {
	for _, d := range decisions {
		if base, ok := strings.CutPrefix(d.Key, replacingPrefix); ok {
			intent := new(Intent)
			_ = protojson.Unmarshal(d.Value, intent) // An empty intent is met by nothing, which is the safe side.
			begun = append(begun, replacement{base, intent})
		}
	}
	return begun
}

func (a *Attempt) journalReplacement(ctx context.Context, base string, intent *Intent) error {
	value, err := protojson.Marshal(intent)
	if err != nil {
		return invalidf("the intent: %v", err)
	}
	_, err = a.decide(ctx, &v1.Decision{Key: replacingPrefix + base, Value: value}, true)
	return err
}

// takeUp leaves to the caller the replacements that match, since it knows of them and will hear how they end.
func (a *Attempt) takeUp(matches func(replacement) bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.replacements = slices.DeleteFunc(a.replacements, matches)
}

func (a *Attempt) forgottenReplacements() []replacement {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.replacements)
}

// checkReplacement returns ErrUnmet if the old effect has gone, the new one was never made, and nothing else fills its slot.
func (a *Attempt) checkReplacement(ctx context.Context, r replacement, standing []*Claim) error {
	if slices.ContainsFunc(standing, func(c *Claim) bool { return c.Token == r.base || overlap(c.Intent, r.intent) }) {
		return nil
	}
	commits, err := a.commitsByToken(ctx)
	if err != nil {
		return err
	}
	for _, c := range commits {
		if c.Claim.GetFollows().GetToken() == r.base {
			return nil
		}
	}
	why := "an earlier attempt cancelled %s to make room for %s, which was never made; perform that, or cancel the old token to do without"
	return &unmetRequirement{r.intent, fmt.Sprintf(why, r.base, describeIntent(r.intent))}
}

// sinceAmended returns the effect that an earlier attempt made by this very call and then amended, or nil.
// The ledger would compare the call with the amendment that holds the slot now, and find that it differs.
func (a *Attempt) sinceAmended(ctx context.Context, e *Effect) (*Claim, error) {
	if e.AgainstLatest {
		return nil, nil
	}
	for _, latest := range a.inheritedAmendments(e.Intent.GetKind()) {
		commits, err := a.commitsByToken(ctx)
		if err != nil {
			return nil, err
		}
		for c := commits[amendedToken(latest)]; c.GetClaim().GetStep() == a.ref.Step; c = commits[amendedToken(c.Claim)] {
			if madeBy(c, e) {
				return c.Claim, nil
			}
		}
	}
	return nil, nil
}

// repeatsItsBase reports whether the effect that e follows is this very change, as an earlier attempt made it.
// A retry that looks up what stands finds that change. To follow it would refund twice, or cancel a room and book it again.
func (a *Attempt) repeatsItsBase(e *Effect) bool {
	follows := e.follows()
	if follows == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.ContainsFunc(a.tokens.inherited, func(in inheritance) bool {
		base := in.claim
		isChange := base.Token == follows.Token && base.Follows != nil && in.stands() && !base.Unfounded
		return isChange && base.Amount == e.Amount && sameCall(base, e)
	})
}

func (a *Attempt) inheritedAmendments(kind string) (standing []*Claim) {
	if len(a.earlier) == 0 {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, in := range a.tokens.inherited {
		if in.stands() && amendedToken(in.claim) != "" && foldName(in.claim.Intent.GetKind()) == foldName(kind) {
			standing = append(standing, in.claim)
		}
	}
	return standing
}

// commitsByToken reads the task's log once. What earlier attempts did is all in it by then.
func (a *Attempt) commitsByToken(ctx context.Context) (map[string]*v1.Effect, error) {
	if commits := a.commits.Load(); commits != nil {
		return *commits, nil
	}
	log, err := a.client.Effects(ctx, a.ref.Task, 0)
	if err != nil {
		return nil, err
	}
	commits := map[string]*v1.Effect{}
	for _, entry := range log {
		if entry.Claim.State == committed {
			commits[entry.Claim.Token] = entry
		}
	}
	a.commits.Store(&commits)
	return commits, nil
}

// amendedToken is empty unless the claim is an amendment.
func amendedToken(c *Claim) string {
	if c.GetFollows().GetHow() != amending {
		return ""
	}
	return c.Follows.Token
}

func madeBy(entry *v1.Effect, e *Effect) bool {
	claimed := entry.Claim.Amount
	if entry.ClaimedAmount != nil {
		claimed = *entry.ClaimedAmount
	}
	return claimed == e.Amount && amendedToken(entry.Claim) == e.Amends && sameCall(entry.Claim, e)
}

func sameCall(c *Claim, e *Effect) bool {
	return c.Provider == e.Provider && bytes.Equal(c.Request, e.Request) && sameSlot(c.Intent, e.Intent)
}
