package ledger

import (
	"cmp"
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
	c.fail("terms", "are not supported by this build")
}

func (c *checker) listEntries(r *v1.ListEntriesRequest) {
	c.name("task", r.GetTask())
	if c.ok() {
		r.Limit = min(cmp.Or(r.Limit, DefaultListLimit), MaxListLimit)
	}
}
