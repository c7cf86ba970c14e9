package sim

import (
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
)

// A complaint is a task that refunds a sale from outside the ledger, and then mails some people. The post has no check, so its
// doubts are assumed, and a retry may leave its mails out. The shop, which refunds, is a fencing provider.

const (
	postName, shopName = "post", "shop"
	// Only this billion of seeds has complaints.
	firstSeedWithComplaints = 51_000_000_000
	salePrice, refundAmount = 100, 30
)

func hasComplaints(seed uint64) bool { return seed/1e9 == firstSeedWithComplaints/1e9 }

type complaint struct {
	task    string
	refunds int
	mails   map[string]int // by person
	shop    map[string]*berth
	// By token: the ledger may have been told that the call has started, and the provider has acted on it.
	started, sent map[string]bool
}

// settingsOfPost is for the model. They never change, and every partition has them before the first claim.
func (m *model) settingsOfPost(namespace, provider string) *v1.SetProviderRequest {
	if provider != postName {
		return nil
	}
	return m.history.dir.Settings(chores.Provider{Namespace: namespace, Name: provider})
}

func (a *actor) handleComplaints() {
	a.ask(&v1.SetProviderRequest{Name: shopName, ChoreTimeoutMs: 600})
	a.ask(&v1.SetProviderRequest{
		Name: postName, NothingToUndo: true, IfUnknown: v1.IfUnknown_IF_UNKNOWN_ASSUME_DONE, IfLeftOut: v1.IfLeftOut_IF_LEFT_OUT_KEEP,
	})
	shop := &ferry{world: a.world, berths: map[string]*berth{}}
	a.spawn("worker "+shopName, func(a *actor) { shop.check(a, shopName, a.ask) })
	for range 3 {
		a.employ("support", func(a *actor) {
			for !a.healed {
				c := &complaint{task: a.unique("complaint"), mails: map[string]int{}, shop: shop.berths, started: map[string]bool{}, sent: map[string]bool{}}
				c.audit(a, c.handle(a))
			}
		})
	}
}

// handle delivers the step until it is done, and returns the people whom it was then to mail. The list changes between deliveries.
func (c *complaint) handle(a *actor) (people []string) {
	people = []string{"ann", "bob", "cat"}
	for ; ; a.sleep(a.around(200 * ms)) {
		began := a.ask(&v1.BeginRequest{Task: c.task, Step: "support", AttemptId: a.unique("a"), LeaseMs: 1500, Takeover: true}).GetBegin()
		if began.GetAttempt() == nil {
			continue
		}
		if a.chance(0.3) {
			people[a.IntN(len(people))] = a.unique("person")
		}
		slices.Reverse(people)
		mailed := func(person string) bool { return c.mail(a, began.Attempt, person) }
		if c.mail(a, began.Attempt, "early"); c.refund(a, began.Attempt) && every(people, mailed) && a.ask(&v1.FinishRequest{Attempt: began.Attempt}).GetFinish() != nil {
			return people
		}
	}
}

func every[T any](items []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !holds(item) })
}

// call reports whether the attempt has its effect. act reports whether the provider took the call.
func (c *complaint) call(a *actor, r *v1.ClaimRequest, act func(token string) bool) bool {
	r.ClaimId, r.IfDiffers, r.Request = a.unique("c"), v1.IfDiffers_IF_DIFFERS_REFUSE, []byte("as agreed")
	result := a.ask(r)
	for _, inTheWay := range result.GetError().GetRefusal().GetClaims() {
		if inTheWay.NoCheck {
			c.askPerson(a, inTheWay.Token)
		}
		a.ask(&v1.ResolveRequest{Attempt: r.Attempt, Token: inTheWay.Token, Resolution: v1.Resolution_RESOLUTION_ADOPT, Provisional: true, WaitMs: 500})
	}
	if answer := result.GetClaim(); !answer.GetGranted() {
		return answer != nil
	}
	token, stumbles := result.GetClaim().Claim.Token, func() bool { return !a.healed && a.chance(0.08) }
	if stumbles() {
		a.sleep(a.between(ms, 3*time.Second)) // It may have been fenced by then.
	}
	if stumbles() { // It dies, or never hears of its grant.
		return false
	}
	decline := &v1.FailRequest{Attempt: r.Attempt, Token: token, Declined: true}
	if result.GetClaim().Unread {
		if c.started[token] = true; a.ask(&v1.MarkRequest{Attempt: r.Attempt, Token: token, Read: true}).GetMark() == nil {
			a.ask(decline)
			return false
		}
	}
	send := func() bool { c.sent[token] = act(token); return c.sent[token] }
	switch {
	case stumbles(): // It dies before its call.
		return false
	case r.Provider == postName && stumbles(): // The call is redirected.
		if answer := a.ask(&v1.FailRequest{Attempt: r.Attempt, Token: token, NeverAssume: true}).GetFail(); answer != nil {
			c.started[token] = isListedAsTooLate(answer.Claim)
		}
		return false
	case stumbles(): // The call is lost on its way.
	case stumbles() || !send():
		a.ask(decline)
		return false
	case stumbles(): // It dies after its call.
		return false
	case !stumbles():
		return a.ask(&v1.CommitRequest{Attempt: r.Attempt, Token: token, Receipt: []byte("sent")}).GetCommit() != nil
	}
	c.started[token] = true
	return a.ask(&v1.FailRequest{Attempt: r.Attempt, Token: token}).GetFail().GetClaim().GetAssumed()
}

// isListedAsTooLate reports whether a call was assumed as its attempt ended, and listed once its caller's word against that came.
// The repeat of such a late Fail succeeds, as that of any Fail which has landed.
func isListedAsTooLate(c *v1.Claim) bool {
	return c.Assumed && c.CommitEpoch == 0 && slices.Contains(c.LooseEnds, v1.LooseEnd_LOOSE_END_CONTRADICTED)
}

// askPerson settles a mail by the post's books. The complaint's one worker has no call under way.
func (c *complaint) askPerson(a *actor, token string) {
	finding := &v1.Finding{Task: c.task, Token: token, Outcome: v1.Outcome_OUTCOME_BARRED, Manual: true, Note: "by the post's log"}
	if c.sent[token] {
		finding.Outcome, finding.Receipt = v1.Outcome_OUTCOME_EXISTS, []byte("sent")
	}
	a.count("complaint: a person was asked")
	a.ask(&v1.SettleRequest{Findings: []*v1.Finding{finding}})
}

func (c *complaint) refund(a *actor, attempt *v1.Attempt) bool {
	return c.call(a, &v1.ClaimRequest{
		Attempt: attempt, Intent: &v1.Intent{Kind: "payment"}, Provider: shopName, Amount: refundAmount,
		Terms:       &v1.Terms{Purpose: v1.Purpose_PURPOSE_REFUND, Key: "goodwill", Currency: "usd"},
		OutsideSale: &v1.OutsideSale{Receipt: []byte(c.task), Amount: salePrice},
	}, func(token string) bool {
		return ensure(c.shop, token, func() *berth {
			c.refunds++
			return &berth{sold: true}
		}).sold
	})
}

func (c *complaint) mail(a *actor, attempt *v1.Attempt, person string) bool {
	return c.call(a, &v1.ClaimRequest{
		Attempt: attempt, Intent: &v1.Intent{Kind: "mail", Subject: person}, Provider: postName,
		MarksStart: a.chance(0.8), // The others are from a client that does not.
		After:      []*v1.Need{{Intent: &v1.Intent{Kind: "payment"}, Key: "goodwill"}},
	}, func(string) bool {
		if c.mails[person]++; c.refunds == 0 {
			a.fail(checkPlain, "%s mails %s before its refund", c.task, person)
		}
		return true
	})
}

// audit holds the finished task to the providers' books.
func (c *complaint) audit(a *actor, people []string) {
	standing := func(kind string) []*v1.StandingEffect { // One kind at a time, since a map of totals has no order.
		return a.ask(&v1.GetStandingRequest{Task: c.task, Overlapping: &v1.Intent{Kind: kind}}).GetGetStanding().Effects
	}
	if sales := standing("payment"); c.refunds != 1 || len(sales) != 1 || sales[0].Claim.Amount != salePrice-refundAmount || sales[0].Claim.Assumed {
		a.fail(checkPlain, "%s has had %d refunds, and its sales are %v", c.task, c.refunds, sales)
	}
	epochs, mailed := map[uint64]bool{}, []string{}
	var leftOut *v1.Claim
	for _, e := range standing("mail") {
		claim, person := e.Claim, e.Claim.Intent.Subject
		switch {
		case c.mails[person] > 1, c.mails[person] == 0 && !claim.Assumed, claim.Assumed && len(claim.Receipt) > 0:
			a.fail(checkPlain, "%s got %d mails, and the record is %v", person, c.mails[person], claim)
		case claim.Assumed && !c.started[claim.Token]:
			a.fail(checkPlain, "%v is assumed, and nothing showed that its call had left", claim)
		case claim.Assumed:
			a.count(sprintf("complaint: an assumed mail came %d times", c.mails[person]))
		}
		epochs[claim.Epoch], mailed = true, append(mailed, person)
		if !slices.Contains(people, person) && person != "early" {
			leftOut = claim
		}
	}
	if !every(people, func(person string) bool { return slices.Contains(mailed, person) }) {
		a.fail(checkPlain, "%s is done for %v, and has mails for %v", c.task, people, mailed)
	}
	if leftOut != nil && len(epochs) > 1 {
		if a.count("complaint: a mail left out"); !slices.Contains(leftOut.LooseEnds, v1.LooseEnd_LOOSE_END_LEFT_OUT) {
			a.fail(checkPlain, "%v was left out beside another attempt's mail, and is not listed", leftOut)
		}
	}
	a.count("complaint: audited")
}
