package ledger

import (
	"slices"

	"connectrpc.com/connect/v2"
	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/rights"
	"intentledger/internal/server/wire"
)

// What a task adds to package rights, for a key that has a scope: the providers of tokens, and who may enter a step.
//
// A step's decisions and result can quote any request or receipt that its attempts have seen. So an attempt's began
// fact keeps its key's sight: the providers that the key sees, unless it sees all. Another key enters the step only
// if it sees all of those too. A hotel agent therefore cannot read, fence or finish the step that pays.

// denial is nil if the sender's scope allows a command. The front door has judged all that needs no task.
func (x *call) denial(cmd *wire.Command) *v1.Result {
	request := cmd.Request()
	if settlement := cmd.GetSettlement(); settlement != nil {
		request = &v1.SettleRequest{Findings: []*v1.Finding{settlement.Finding}}
	}
	if denied := rights.CheckInTask(x.scope, request, x.providerOf); denied != nil {
		return wire.Failed(denied)
	}
	if s := x.stepEnteredBy(cmd.GetOp()); s != nil && !x.mayEnter(s) {
		return wire.Errorf(connect.CodePermissionDenied, "%s/%s was begun by a key that sees other providers, and this key may only %s; "+
			"give each kind of agent its own steps, or retry this one with the key that began it", x.key.Name, s.name, rights.Words(x.scope))
	}
	return nil
}

func (t rulebook) providerOf(token string) string {
	if c := t.findClaimByText(token); c != nil {
		return c.provider
	}
	return ""
}

// stepEnteredBy is nil for a new step, and for an attempt that has ended, which must hear that it is fenced.
func (t rulebook) stepEnteredBy(op *v1.Op) *step {
	if begin := op.GetBegin(); begin != nil {
		return t.findStep(begin.Step)
	}
	if s := t.steps.Get(op.Attempt().GetStep()); s.runs(op.Attempt().GetEpoch()) {
		return s
	}
	return nil
}

// mayEnter lets a key that has been narrowed go on with its own steps.
func (x *call) mayEnter(s *step) bool {
	if rights.SeesAll(x.scope) || s.live() && s.signed.keyID == x.keyID {
		return true
	}
	keyID, sight := x.latestSight(s)
	return keyID != 0 && keyID == x.keyID || covers(sightOf(x.scope), sight)
}

// latestSight returns the key of a step's latest attempt, and its sight. A nil sight is that of all providers.
func (t rulebook) latestSight(s *step) (keyID uint32, sight *wire.Sight) {
	at := t.latestNoted(s)
	if s.epoch == 0 {
		return 0, &wire.Sight{}
	}
	if at == 0 {
		return 0, nil
	}
	var began fact
	var note wire.Note
	t.readKind(at, factBegan, &began)
	decodeNote(&began, &note)
	if began.beginsImport() { // That gives its key no way into the step.
		return 0, note.Sight
	}
	return began.by.keyID, note.Sight
}

func sightOf(scope *v1.Scope) *wire.Sight {
	sight := &wire.Sight{}
	for _, provider := range rights.Seen(scope) {
		sight.Providers = append(sight.Providers, uint32(xxhash.Sum64String(provider)))
	}
	return sight
}

func covers(own, other *wire.Sight) bool {
	return other != nil && !slices.ContainsFunc(other.Providers, func(provider uint32) bool { return !slices.Contains(own.Providers, provider) })
}

// sightNote is what the began fact of a Begin adds to its note. A step's sight never shrinks.
func (x *call) sightNote(s *step) []byte {
	if rights.SeesAll(x.scope) {
		return nil
	}
	_, sight := x.latestSight(s)
	if own := sightOf(x.scope); covers(own, sight) {
		sight = own
	}
	return encodeNote(&wire.Note{Sight: sight})
}

// importsSightNote leaves a step's sight as it was, so that an operator's import shuts no agent out of its own step.
func (x *call) importsSightNote(s *step) []byte {
	if x.keyID == 0 {
		return nil
	}
	_, sight := x.latestSight(s)
	return encodeNote(&wire.Note{Sight: sight})
}

// denialOfVerdict judges the effect that a claim would cancel or be handed, which its request need not name.
func (x *call) denialOfVerdict(v *claimVerdict) *v1.Error {
	switch {
	case x.scope == nil:
	case v.ruling == claimExists:
		return rights.CheckHanding(x.scope, v.claim.provider)
	case x.scope.MustUseBudget && v.ruling == claimGranted && v.addsWithoutBudget():
		return wire.Errorf(connect.CodePermissionDenied, "this key must use a budget, and the sale that it would add to has none").GetError()
	case v.leaving() != nil:
		return rights.CheckBase(x.scope, v.base.provider)
	}
	return nil
}

// withhold is for a result that is encoded before the front door sees it.
func (x *call) withhold(result *v1.Result) {
	if x.scope != nil && result != nil {
		result.Response = rights.Withheld(&v1.Key{Scope: x.scope}, result).Response
	}
}
