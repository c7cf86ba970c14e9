package requests

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// These check the requests by which effects depend on each other, go together, and are reported on.

func (c *Checker) needs(field string, needs []*v1.Need) {
	each(c, field, needs, limits.MaxNeeds, func(need *v1.Need) {
		switch c.text(".key", need.GetKey(), limits.MaxNameBytes); {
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

func (c *Checker) ClaimAll(r *v1.ClaimAllRequest) {
	if len(r.GetClaims()) == 0 {
		c.fail("claims", "is empty")
	}
	c.count("claims", len(r.GetClaims()), limits.MaxGroupClaims)
	for i := 0; i < len(r.GetClaims()) && c.ok(); i++ {
		c.Claim(r.Claims[i])
		if c.ok() {
			c.member(r.Claims[i], r.Claims[:i])
		}
		if !c.ok() {
			c.problem = fmt.Sprintf("claims[%d].%s", i, c.problem)
		}
	}
}

func (c *Checker) member(r *v1.ClaimRequest, earlier []*v1.ClaimRequest) {
	overlaps := func(other *v1.ClaimRequest) bool { return Overlap(other.Intent, r.Intent) }
	switch {
	case r.Follows != nil || r.Dry != nil:
		c.fail("follows", "and dry are not for the claims of a group")
	case FollowsUp(r):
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

func (c *Checker) Report(r *v1.ReportRequest) {
	c.name("token", r.GetToken())
	c.enum("outcome", int32(r.GetOutcome()), v1.Report_name)
	c.payload("receipt", r.GetReceipt())
	c.reportTerms(r)
	c.text("task", r.GetTask(), limits.MaxNameBytes)
}

func (c *Checker) view(field, text string) {
	if text == "" {
		return
	}
	if !isViews(text) {
		c.fail(field, "is not a view that the ledger gave")
	}
}

func (c *Checker) requires(intents []*v1.Intent) {
	each(c, "requires", intents, limits.MaxRequires, func(intent *v1.Intent) { c.intent(": ", intent) })
}

func (c *Checker) callOutcome(outcome *v1.CallOutcome) {
	c.enum(".end", int32(outcome.GetEnd()), v1.CallEnd_name)
	if outcome.GetEnd() == v1.CallEnd_CALL_END_FAILED {
		c.intent(".", outcome.Intent)
	}
	c.text(".token", outcome.GetToken(), limits.MaxNameBytes)
	c.text(".terms.key", outcome.GetTerms().GetKey(), limits.MaxNameBytes)
	each(c, ".in_the_way", outcome.GetInTheWay(), limits.MaxRefusalClaims, func(token string) { c.name("", token) })
}

// spellingOf hashes a kind and a subject as they were sent. It is never 0, which stands for the folded spelling.
func spellingOf(kind, subject string) uint32 {
	return uint32(xxhash.Sum64String(kind+"\x00"+subject)) | 1
}

func (c *Checker) GetStanding(r *v1.GetStandingRequest) {
	c.name("task", r.GetTask())
	if r.GetPreview() != nil {
		c.call(r.Preview)
	}
	if r.GetOverlapping() != nil {
		c.intent("overlapping.", r.Overlapping)
	}
}
