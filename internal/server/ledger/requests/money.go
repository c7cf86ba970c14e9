package requests

import (
	"cmp"
	"math"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// maxCurrencyBytes leaves room for a unit that is no ISO code, such as "air-miles".
const maxCurrencyBytes = 32

// currency returns one in the form that is stored and compared.
func (c *Checker) currency(field, text string) string {
	c.text(field, text, maxCurrencyBytes)
	return strings.ToLower(strings.TrimSpace(text))
}

// terms checks what a request states of its call, together with the call's amount.
func (c *Checker) terms(t *v1.Terms, amount int64) {
	if t.GetPurpose() != v1.Purpose_PURPOSE_ADD {
		c.amount("amount", amount)
	}
	if t == nil {
		return
	}
	t.Currency = c.currency("terms.currency", t.Currency)
	c.text("terms.key", t.Key, limits.MaxNameBytes)
	c.text("terms.step_key", t.GetStepKey(), limits.MaxNameBytes)
	c.text("terms.of", t.Of, limits.MaxNameBytes)
	if t.Purpose != v1.Purpose_PURPOSE_UNSPECIFIED {
		c.enum("terms.purpose", int32(t.Purpose), v1.Purpose_name)
	}
	switch {
	case t.Purpose == v1.Purpose_PURPOSE_CANCEL:
		c.fail("terms.purpose", "is CANCEL, which only entries have; cancel a sale with Resolve")
	case !IsFollowUp(t.Purpose) && t.Key+t.Of != "":
		c.fail("terms.key", "and terms.of go only with CAPTURE, RELEASE, ADD and REFUND; a sale is named by its intent")
	case t.Key == "" && (t.Purpose == v1.Purpose_PURPOSE_ADD || t.Purpose == v1.Purpose_PURPOSE_REFUND):
		c.fail("terms.key", "is needed with %s, such as the id of the return, so that one call is told from another", PurposeName(t.Purpose))
	case t.ReleasesRest && t.Purpose != v1.Purpose_PURPOSE_CAPTURE && t.Purpose != v1.Purpose_PURPOSE_ADD:
		c.fail("terms.releases_rest", "goes only with CAPTURE and ADD")
	case t.Purpose == v1.Purpose_PURPOSE_RELEASE && amount != 0:
		c.fail("amount", "does not go with RELEASE, which gives up all that is held")
	case amount == math.MinInt64:
		c.fail("amount", "is too low")
	}
}

func (c *Checker) claimTerms(r *v1.ClaimRequest) {
	c.terms(r.GetTerms(), r.GetAmount())
	switch purpose := r.GetTerms().GetPurpose(); {
	case r.GetTerms() != nil && r.Terms.StepKey != nil:
		c.fail("terms.step_key", "goes only with a report")
	case purpose == v1.Purpose_PURPOSE_UNSPECIFIED || r.Follows == nil:
	case IsFollowUp(purpose):
		c.fail("follows", "(amends, replaces or swaps) does not go with the purpose %s; name its sale with of", PurposeName(purpose))
	case Amends(r):
		c.fail("follows", "(amends) does not go with the purpose %s; to change a sale in place, state the purpose add, with of, a key and the change in price", PurposeName(purpose))
	}
}

func (c *Checker) reportTerms(r *v1.ReportRequest) {
	c.terms(r.GetTerms(), r.GetAmount())
	switch t := r.GetTerms(); {
	case t == nil:
	case !IsFollowUp(t.Purpose):
		c.fail("terms.purpose", "must be CAPTURE, RELEASE, ADD or REFUND in a report; import a sale that was made outside")
	case t.Key == "":
		c.fail("terms.key", "is needed in a report: give the provider's id of the call")
	case t.StepKey != nil && *t.StepKey == "" && (t.Purpose == v1.Purpose_PURPOSE_ADD || t.Purpose == v1.Purpose_PURPOSE_REFUND):
		c.fail("terms.step_key", "is empty, but a step gives every %s a key", PurposeName(t.Purpose))
	case r.Outcome == v1.Report_REPORT_UNDO_FAILED:
		c.fail("outcome", "must be CONFIRMED or ENDED with terms")
	}
}

func (c *Checker) importTerms(r *v1.ImportRequest) {
	purpose := r.Terms.GetPurpose()
	if IsFollowUp(purpose) && AsksForVerdict(r) {
		c.claimTerms(ClaimFor(r))
		c.amount("amount", AmountSent(r))
		return
	}
	c.amount("claimed_amount", r.GetClaimedAmount())
	c.amount("sent_amount", r.GetSentAmount())
	if !IsFollowUp(purpose) || r.Observed {
		c.terms(r.Terms, r.Amount)
		if IsFollowUp(purpose) || purpose != v1.Purpose_PURPOSE_UNSPECIFIED && r.Follows.GetHow() == v1.Succession_SUCCESSION_AMEND {
			c.fail("terms.purpose", "must be that of a sale, which amends nothing; record a follow-up with Report")
		}
		return
	}
	asReport := &v1.ReportRequest{Terms: r.Terms, Amount: &r.Amount}
	if purpose == v1.Purpose_PURPOSE_RELEASE {
		c.amount("amount", r.Amount)
		asReport.Amount = nil
	}
	c.reportTerms(asReport)
	c.name("terms.of", r.Terms.Of)
	if r.Follows != nil || r.Pending && purpose == v1.Purpose_PURPOSE_RELEASE {
		c.fail("terms.purpose", "is that of a follow-up, which has no follows, and is not pending if it is a release")
	}
}

func mixesCurrencies(a, b *v1.ClaimRequest) bool {
	return a.Budget != "" && a.Budget == b.Budget && !SameCurrency(a.Terms.GetCurrency(), b.Terms.GetCurrency())
}

func (c *Checker) ListEntries(r *v1.ListEntriesRequest) {
	c.name("task", r.GetTask())
	if c.ok() {
		r.Limit = min(cmp.Or(r.Limit, limits.DefaultListLimit), limits.MaxListLimit)
	}
}

func (c *Checker) outsideSale(r *v1.ClaimRequest) {
	sale := r.GetOutsideSale()
	if sale == nil || !c.ok() {
		return
	}
	c.payload("outside_sale.receipt", sale.Receipt)
	c.unixMs("outside_sale.made_at_ms", sale.MadeAtMs)
	switch {
	case r.Terms.GetPurpose() != v1.Purpose_PURPOSE_REFUND || r.Terms.Of != "":
		c.fail("outside_sale", "goes only with a refund, in place of terms.of")
	case r.Terms.Currency == "":
		c.fail("terms.currency", "is needed with outside_sale")
	case sale.Amount <= 0:
		c.fail("outside_sale.amount", "must be what was paid, and above 0")
	case len(sale.Receipt) == 0:
		c.fail("outside_sale.receipt", "is needed: give the provider's id of the sale")
	}
}
