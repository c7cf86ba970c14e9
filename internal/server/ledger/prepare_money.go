package ledger

import (
	"cmp"
	"math"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// maxCurrencyBytes leaves room for a unit that is no ISO code, such as "air-miles".
const maxCurrencyBytes = 32

// currency returns one in the form that is stored and compared.
func (c *checker) currency(field, text string) string {
	c.text(field, text, maxCurrencyBytes)
	return strings.ToLower(strings.TrimSpace(text))
}

// terms checks what a request states of its call, together with the call's amount.
func (c *checker) terms(t *v1.Terms, amount int64) {
	if t.GetPurpose() != v1.Purpose_PURPOSE_ADD {
		c.amount("amount", amount)
	}
	if t == nil {
		return
	}
	t.Currency = c.currency("terms.currency", t.Currency)
	c.text("terms.key", t.Key, MaxNameBytes)
	c.text("terms.step_key", t.GetStepKey(), MaxNameBytes)
	c.text("terms.of", t.Of, MaxNameBytes)
	if t.Purpose != unstated {
		c.enum("terms.purpose", int32(t.Purpose), v1.Purpose_name)
	}
	switch {
	case t.Purpose == purposeCancel:
		c.fail("terms.purpose", "is CANCEL, which only entries have; cancel a sale with Resolve")
	case !isFollowUp(t.Purpose) && t.Key+t.Of != "":
		c.fail("terms.key", "and terms.of go only with CAPTURE, RELEASE, ADD and REFUND; a sale is named by its intent")
	case t.Key == "" && (t.Purpose == purposeAdd || t.Purpose == purposeRefund):
		c.fail("terms.key", "is needed with %s, such as the id of the return, so that one call is told from another", nameOf(t.Purpose))
	case t.ReleasesRest && t.Purpose != purposeCapture && t.Purpose != purposeAdd:
		c.fail("terms.releases_rest", "goes only with CAPTURE and ADD")
	case t.Purpose == purposeRelease && amount != 0:
		c.fail("amount", "does not go with RELEASE, which gives up all that is held")
	case amount == math.MinInt64:
		c.fail("amount", "is too low")
	}
}

func (c *checker) claimTerms(r *v1.ClaimRequest) {
	c.terms(r.GetTerms(), r.GetAmount())
	switch purpose := r.GetTerms().GetPurpose(); {
	case r.GetTerms() != nil && r.Terms.StepKey != nil:
		c.fail("terms.step_key", "goes only with a report")
	case purpose == unstated || r.Follows == nil:
	case isFollowUp(purpose):
		c.fail("follows", "(amends, replaces or swaps) does not go with the purpose %s; name its sale with of", nameOf(purpose))
	case amends(r):
		c.fail("follows", "(amends) does not go with the purpose %s; to change a sale in place, state the purpose add, with of, a key and the change in price", nameOf(purpose))
	}
}

func (c *checker) reportTerms(r *v1.ReportRequest) {
	c.terms(r.GetTerms(), r.GetAmount())
	switch t := r.GetTerms(); {
	case t == nil:
	case !isFollowUp(t.Purpose):
		c.fail("terms.purpose", "must be CAPTURE, RELEASE, ADD or REFUND in a report; import a sale that was made outside")
	case t.Key == "":
		c.fail("terms.key", "is needed in a report: give the provider's id of the call")
	case t.StepKey != nil && *t.StepKey == "" && (t.Purpose == purposeAdd || t.Purpose == purposeRefund):
		c.fail("terms.step_key", "is empty, but a step gives every %s a key", nameOf(t.Purpose))
	case r.Outcome == v1.Report_REPORT_UNDO_FAILED:
		c.fail("outcome", "must be CONFIRMED or ENDED with terms")
	}
}

func (c *checker) importTerms(r *v1.ImportRequest) {
	purpose := r.Terms.GetPurpose()
	if isFollowUp(purpose) && asksForVerdict(r) {
		c.claimTerms(claimFor(r))
		c.amount("amount", amountSent(r))
		return
	}
	c.amount("claimed_amount", r.GetClaimedAmount())
	c.amount("sent_amount", r.GetSentAmount())
	if !isFollowUp(purpose) || r.Observed {
		c.terms(r.Terms, r.Amount)
		if isFollowUp(purpose) || purpose != unstated && r.Follows.GetHow() == v1.Succession_SUCCESSION_AMEND {
			c.fail("terms.purpose", "must be that of a sale, which amends nothing; record a follow-up with Report")
		}
		return
	}
	asReport := &v1.ReportRequest{Terms: r.Terms, Amount: &r.Amount}
	if purpose == purposeRelease {
		c.amount("amount", r.Amount)
		asReport.Amount = nil
	}
	c.reportTerms(asReport)
	c.name("terms.of", r.Terms.Of)
	if r.Follows != nil || r.Pending && purpose == purposeRelease {
		c.fail("terms.purpose", "is that of a follow-up, which has no follows, and is not pending if it is a release")
	}
}

func mixesCurrencies(a, b *v1.ClaimRequest) bool {
	return a.Budget != "" && a.Budget == b.Budget && !sameCurrency(a.Terms.GetCurrency(), b.Terms.GetCurrency())
}

func (c *checker) listEntries(r *v1.ListEntriesRequest) {
	c.name("task", r.GetTask())
	if c.ok() {
		r.Limit = min(cmp.Or(r.Limit, DefaultListLimit), MaxListLimit)
	}
}
