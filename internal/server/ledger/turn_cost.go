package ledger

import (
	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// Each call of a turn can cost as much as a claim, and a leader judges them all without a break. So their sum has limits too.
const (
	// MaxTurnNeeds bounds the effects that a turn's calls need between them, all of which its answer shows.
	MaxTurnNeeds = limits.MaxListedClaims
	// Each of these takes a leader about a quarter of a second.
	maxTurnVisits, maxTurnReadBytes = 2_000_000, 256 << 20
)

// A turnCost is what a turn has taken so far.
type turnCost struct {
	env                 *Env
	visitsBefore, needs int
}

func (t rulebook) newTurnCost() turnCost { return turnCost{env: t.env, visitsBefore: t.env.visits} }

func (c turnCost) isPastLimits() bool {
	return c.needs > MaxTurnNeeds || c.env.visits-c.visitsBefore > maxTurnVisits || c.env.chunks.ReadBytes > maxTurnReadBytes
}

func (x *call) refuseCostlyTurn() *v1.Result {
	return x.errorf(connect.CodeInvalidArgument, "calls: between them they need over %d effects, or concern too much of the history of %s; send fewer in a turn",
		MaxTurnNeeds, x.key.Name)
}

// answerCallOfTurn is answerClaim, but reads no payloads of what the call needs.
func (x *call) answerCallOfTurn(c *turnCall) *v1.Result {
	v := &c.verdict
	if v.ruling != claimGranted {
		return x.answerClaim(c.request, v)
	}
	answer := &v1.ClaimResponse{Granted: true, Refunded: x.refundedFor(v.asJudged(c.request), v), Needs: x.showList(v.needs, limits.MaxNeeds, -1)}
	return &v1.Result{Response: &v1.Result_Claim{Claim: answer}}
}
