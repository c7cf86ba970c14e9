package mcpproxy

import (
	"slices"

	"intentledger/internal/tools/rules"
)

// The ledger refuses a call whose money it would have to guess at. A model cannot mend that, so
// the file that would make such a call is refused at the start.

func (c *Config) validateStatedMoney(m *rules.Mistakes) {
	for _, name := range rules.Sorted(c.Tools) {
		switch t, key := c.Tools[name], "tools."+name; {
		case t.IsFollowUp(): // It has its sale's currency and needs.
		case t.Amends != nil:
			c.validateAmendedMoney(m, key, t)
		default:
			c.validateSale(m, key, t)
		}
	}
}

func (c *Config) validateSale(m *rules.Mistakes, key string, t *tool) {
	t.ValidateSale(m, key, c.Currencies)
	if !t.Pays() {
		return
	}
	for _, name := range rules.Sorted(c.Tools) {
		booking := c.Tools[name]
		isPaidFor := slices.ContainsFunc(t.Needs, func(need rules.Slot) bool { return rules.SameName(need.Kind, booking.Kind) })
		m.Add(isPaidFor && booking.Purpose == "" && booking.Amends == nil && booking.LacksCurrency(c.Currencies), "tools."+name+".currency",
			"is needed, since %s pays for it", key)
	}
}

// validateAmendedMoney lets amends change only a stated booking, or an effect with no money.
func (c *Config) validateAmendedMoney(m *rules.Mistakes, key string, t *tool) {
	if c.isPayment(t.Kind) {
		m.Add(true, key+".amends", `cannot change a payment; give "purpose": "refund" or "add", with of, key and the call's own amount`)
		return
	}
	for _, name := range rules.Sorted(c.Tools) {
		first := c.Tools[name]
		isChanged := first.Amends == nil && first.Provider == t.Provider && rules.SameName(first.Kind, t.Kind)
		hasMoney := first.Amount != nil || t.statedAmount() != nil || t.Charged != nil
		m.Add(isChanged && hasMoney && first.Purpose == "", "tools."+name+".purpose", `must be "book", since %s amends it and it has a price`, key)
	}
}
