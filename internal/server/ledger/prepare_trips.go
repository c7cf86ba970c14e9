package ledger

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
)

// These check the requests by which effects depend on each other, go together, and are reported on.

func (c *checker) needs(field string, needs []*v1.Need) {
	each(c, field, needs, MaxNeeds, func(need *v1.Need) {
		switch c.text(".key", need.GetKey(), MaxNameBytes); {
		case need.GetKey() != "" && (field != "after" || need.Intent == nil):
			c.fail(".key", "goes only in after, with an intent")
		case need.GetIntent() == nil:
			c.name(".token", need.GetToken())
		case need.Token != "":
			c.fail("", "has both a token and an intent")
		default:
			c.intent(".", need.Intent)
		}
	})
}

func (c *checker) claimAll(r *v1.ClaimAllRequest) {
	if len(r.GetClaims()) == 0 {
		c.fail("claims", "is empty")
	}
	c.count("claims", len(r.GetClaims()), MaxGroupClaims)
	for i := 0; i < len(r.GetClaims()) && c.ok(); i++ {
		c.claim(r.Claims[i])
		if c.ok() {
			c.member(r.Claims[i], r.Claims[:i])
		}
		if !c.ok() {
			c.problem = fmt.Sprintf("claims[%d].%s", i, c.problem)
		}
	}
}

func (c *checker) member(r *v1.ClaimRequest, earlier []*v1.ClaimRequest) {
	wanted := slotOf(r.Intent)
	overlaps := func(other *v1.ClaimRequest) bool { return new(slotOf(other.Intent)).overlaps(&wanted) }
	switch {
	case r.Follows != nil || r.Dry != nil:
		c.fail("follows", "and dry are not for the claims of a group")
	case followsUp(r):
		c.fail("terms.purpose", "must be BOOK, CHARGE or HOLD in a group")
	case len(earlier) == 0:
	case slices.ContainsFunc(earlier, func(other *v1.ClaimRequest) bool { return mixesCurrencies(r, other) }):
		c.fail("terms.currency", "is not that of an earlier claim of the group on the same budget")
	case !r.Attempt.EqualVT(earlier[0].Attempt):
		c.fail("attempt", "is not that of the group's first claim")
	case r.Provider != earlier[0].Provider:
		c.fail("provider", "is not that of the group's first claim")
	case slices.ContainsFunc(earlier, func(other *v1.ClaimRequest) bool { return other.ClaimId == r.ClaimId }):
		c.fail("claim_id", "is that of an earlier claim of the group")
	case slices.ContainsFunc(earlier, overlaps):
		c.fail("intent", "overlaps that of an earlier claim of the group")
	}
}

func (c *checker) report(r *v1.ReportRequest) {
	c.name("token", r.GetToken())
	c.enum("outcome", int32(r.GetOutcome()), v1.Report_name)
	c.payload("receipt", r.GetReceipt())
	c.reportTerms(r)
	c.text("task", r.GetTask(), MaxNameBytes)
}

func (c *checker) view(field, text string) {
	if text == "" {
		return
	}
	if !isViews(text) {
		c.fail(field, "is not a view that the ledger gave")
	}
}

func (c *checker) requires(intents []*v1.Intent) {
	each(c, "requires", intents, MaxRequires, func(intent *v1.Intent) { c.intent(": ", intent) })
}

func (c *checker) callOutcome(outcome *v1.CallOutcome) {
	c.enum(".end", int32(outcome.GetEnd()), v1.CallEnd_name)
	if outcome.GetEnd() == v1.CallEnd_CALL_END_FAILED {
		c.intent(".", outcome.Intent)
	}
	c.text(".token", outcome.GetToken(), MaxNameBytes)
	c.text(".terms.key", outcome.GetTerms().GetKey(), MaxNameBytes)
	each(c, ".in_the_way", outcome.GetInTheWay(), MaxRefusalClaims, func(token string) { c.name("", token) })
}

// spellingOf hashes a kind and a subject as they were sent. It is never 0, which stands for the folded spelling.
func spellingOf(kind, subject string) uint32 {
	return uint32(xxhash.Sum64String(kind+"\x00"+subject)) | 1
}

func (c *checker) getStanding(r *v1.GetStandingRequest) {
	c.name("task", r.GetTask())
	if r.GetPreview() != nil {
		c.call(r.Preview)
	}
	if r.GetOverlapping() != nil {
		c.intent("overlapping.", r.Overlapping)
	}
}
