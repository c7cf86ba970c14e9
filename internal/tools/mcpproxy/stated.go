package mcpproxy

import "slices"

// The ledger refuses a call whose money it would have to guess at. A model cannot mend that, so
// the file that would make such a call is refused at the start.

func (c *Config) validateStatedMoney(m *mistakes) {
	for _, name := range sorted(c.Tools) {
		switch t, key := c.Tools[name], "tools."+name; {
		case t.isFollowUp(): // It has its sale's currency and needs.
		case t.Amends != nil:
			c.validateAmendedMoney(m, key, t)
		default:
			c.validateSale(m, key, t)
		}
	}
}

func (c *Config) validateSale(m *mistakes, key string, t *tool) {
	if currency := c.Currencies[t.Budget]; t.Purpose != "" && t.Currency == nil && currency != "" {
		t.Currency = template{{text: currency}} // The ledger does not have the budget yet at a task's first call.
	}
	looksLikeCharge := sameName(t.Kind, paymentKind) || t.Amount != nil && t.Needs != nil
	m.add(t.Purpose == "" && looksLikeCharge, key+".purpose",
		`is needed for a payment, or an amount with needs: "charge" takes money, "hold" sets it aside, and "book" has a price that another call pays`)
	m.add(t.Purpose != "" && c.lacksCurrency(t), key+".currency", `is needed with an amount and a purpose, such as "eur", unless currencies names its budget's`)
	if !t.pays() {
		return
	}
	for _, name := range sorted(c.Tools) {
		booking := c.Tools[name]
		isPaidFor := slices.ContainsFunc(t.Needs, func(need slot) bool { return sameName(need.Kind, booking.Kind) })
		m.add(isPaidFor && booking.Purpose == "" && booking.Amends == nil && c.lacksCurrency(booking), "tools."+name+".currency",
			"is needed, since %s pays for it", key)
	}
}

func (c *Config) lacksCurrency(t *tool) bool {
	return t.Amount != nil && t.Currency == nil && c.Currencies[t.Budget] == ""
}

// validateAmendedMoney lets amends change only a stated booking, or an effect with no money.
func (c *Config) validateAmendedMoney(m *mistakes, key string, t *tool) {
	if c.isPayment(t.Kind) {
		m.add(true, key+".amends", `cannot change a payment; give "purpose": "refund" or "add", with of, key and the call's own amount`)
		return
	}
	for _, name := range sorted(c.Tools) {
		first := c.Tools[name]
		isChanged := first.Amends == nil && first.Provider == t.Provider && sameName(first.Kind, t.Kind)
		hasMoney := first.Amount != nil || t.statedAmount() != nil || t.Charged != nil
		m.add(isChanged && hasMoney && first.Purpose == "", "tools."+name+".purpose", `must be "book", since %s amends it and it has a price`, key)
	}
}
