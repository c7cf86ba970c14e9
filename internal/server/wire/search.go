package wire

import (
	"cmp"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// AddSpending adds to the total of a provider, a kind and a currency, in a list that it keeps in order.
func AddSpending(totals []*v1.Spending, more *v1.Spending) []*v1.Spending {
	i, there := slices.BinarySearchFunc(totals, [3]string{more.Provider, more.Kind, more.Currency}, func(t *v1.Spending, of [3]string) int {
		return cmp.Or(cmp.Compare(t.Provider, of[0]), cmp.Compare(t.Kind, of[1]), cmp.Compare(t.Currency, of[2]))
	})
	if !there {
		totals = slices.Insert(totals, i, &v1.Spending{Provider: strings.Clone(more.Provider), Kind: strings.Clone(more.Kind), Currency: strings.Clone(more.Currency)})
	}
	t := totals[i]
	t.Paid, t.Held, t.Refunded = t.Paid+more.Paid, t.Held+more.Held, t.Refunded+more.Refunded
	t.Pending += more.Pending
	t.Entries, t.DuplicatesPrevented = t.Entries+more.Entries, t.DuplicatesPrevented+more.DuplicatesPrevented
	return totals
}
