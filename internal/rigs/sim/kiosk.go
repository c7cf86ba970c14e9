package sim

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

const kioskName = "kiosk"

// kiosk is the fencing provider of the outings. The checks here know only its books, and what clients have heard.
type kiosk struct {
	*world
	tickets map[string]*ticket // by token
	sold    []*ticket
}

// A ticket is what became of a token.
type ticket struct {
	claim     *v1.Claim // nil if the token is declined or barred, for good
	cancelled bool
}

// sell is a call's arrival, and reports whether its effect exists.
func (k *kiosk) sell(c *v1.Claim) bool {
	return ensure(k.tickets, c.Token, func() *ticket {
		if !k.healed && k.chance(k.declines) {
			return &ticket{}
		}
		k.sold = append(k.sold, &ticket{claim: c})
		return k.sold[len(k.sold)-1]
	}).claim != nil
}

func (k *kiosk) standingFor(task string, intent *v1.Intent) (tokens []string) {
	for _, t := range k.sold {
		if !t.cancelled && t.claim.Task == task && (intent == nil || t.claim.Intent.EqualVT(intent)) {
			tokens = append(tokens, t.claim.Token)
		}
	}
	return tokens
}

func (k *kiosk) hasMade(task string, e *errand) bool { return len(k.standingFor(task, e.intent)) > 0 }

// work does the kiosk's chores until the office closes.
func (k *kiosk) work(a *actor) {
	for !a.closed {
		settle := &v1.SettleRequest{}
		for _, chore := range a.ask(&v1.PollChoresRequest{Provider: kioskName, WaitMs: 1500, HeedsSearchOnly: true}).GetPollChores().GetChores() {
			t := ensure(k.tickets, chore.Claim.Token, func() *ticket { return &ticket{} })
			f := &v1.Finding{Task: chore.Claim.Task, Token: chore.Claim.Token, ChoreId: chore.Id, Outcome: v1.Outcome_OUTCOME_EXISTS}
			if chore.Kind == v1.ChoreKind_CHORE_KIND_CANCEL {
				t.cancelled, f.Outcome = true, v1.Outcome_OUTCOME_CANCELLED
			} else if t.claim == nil {
				f.Outcome = v1.Outcome_OUTCOME_BARRED
			}
			settle.Findings = append(settle.Findings, f)
		}
		if a.sleep(a.around(10 * ms)); len(settle.Findings) > 0 {
			a.ask(settle)
		}
	}
}

// judgeTurn demands that a call is granted only after those before it were made, and not once its turn was known to have stopped.
func (o *outing) judgeTurn(grant *v1.ClaimResponse, e *errand, wasStopped bool, q *question) {
	o.count("outing: a call of a turn is granted")
	if wasStopped {
		o.fail(checkTurn, "%v is granted, though its turn had stopped before it was asked for", grant.Claim)
	}
	for _, earlier := range e.after {
		if !o.hasMade(o.task, earlier) {
			o.fail(checkTurn, "%v is granted before its turn's %s was made", grant.Claim, earlier.id())
		}
	}
	if q != nil {
		o.judgeApproved(grant, q)
	}
}

// judgeApproved demands that a charge is for the room that its person was shown.
func (o *outing) judgeApproved(grant *v1.ClaimResponse, q *question) {
	o.count("outing: a charge is approved")
	if slices.ContainsFunc(grant.Needs, func(room *v1.Claim) bool { return room.Token != q.room }) {
		o.fail(checkTurn, "%v is granted for %v, on an approval of %s", grant.Claim, grant.Needs, q.room)
	}
}

// judgeFinish demands that a step which has carried a paused charge on does not finish without it. q may be nil.
func (o *outing) judgeFinish(q *question) {
	if q != nil && !o.hasMade(o.task, payForOuting) {
		o.fail(checkTurn, "%s has finished on the turn %s, with no charge", o.task, q.id)
	}
}

// audit demands that what stands is as the kiosk has it, and that the outing has each of its six effects once.
func (o *outing) audit(a *actor) {
	const effects = 6
	var listed []string
	a.demand(healWithin, func() string {
		if n := len(o.standingFor(o.task, nil)); n != effects {
			return sprintf("the kiosk has %d effects for %s", n, o.task)
		}
		return ""
	})
	// One kind at a time, because the totals of several would be encoded in a random order.
	for _, kind := range []string{"seat", "deposit", "lodging", "mail", "payment"} {
		for _, e := range a.ask(&v1.GetStandingRequest{Task: o.task, Overlapping: &v1.Intent{Kind: kind}}).GetGetStanding().GetEffects() {
			listed = append(listed, e.Claim.Token)
		}
	}
	sold := o.standingFor(o.task, nil)
	if slices.Sort(listed); !slices.Equal(listed, slices.Sorted(slices.Values(sold))) {
		o.fail(checkTurn, "the kiosk has %v for %s, and the ledger %v", sold, o.task, listed)
	}
	o.count("outing: audited")
}
