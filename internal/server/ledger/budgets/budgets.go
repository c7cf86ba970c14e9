// Package budgets keeps the accounts of one task's budgets. It knows nothing of claims.
package budgets

import (
	"cmp"
	"slices"
	"strings"

	"intentledger/internal/server/ledger/history"
)

// A Limit is one budget of a task's settings.
type Limit struct {
	Name     string
	Amount   int64
	Currency string // Empty until the settings or a claim name one.
}

// An Account is a budget, and what has been charged to it.
type Account struct {
	Limit
	Reserved, Spent Sum
	// A dropped budget comes back, hidden, if a VOID claim that named it turns STRAY. The
	// amount then counts again should the budget be set again.
	Hidden  bool
	Holders int // The claims that are charged to it.
}

// InUse reports whether the budget may not be dropped.
func (a *Account) InUse() bool { return a.Holders > 0 || a.Spent != Sum{} }

// Allows reports whether an amount would fit after another change, which may be less than nothing.
func (a *Account) Allows(amount int64, change Sum) bool {
	total := a.Reserved
	total.Add(change)
	total.Add(a.Spent)
	total.Add(SumOf(amount))
	return total.hi == 0 && total.lo <= uint64(a.Amount)
}

// Accounts are in the order of their names. They keep the names that they are given.
type Accounts []Account

func (list Accounts) search(name string) (int, bool) {
	return slices.BinarySearchFunc(list, name, func(a Account, name string) int { return strings.Compare(a.Name, name) })
}

// Find returns nil unless the settings have the budget.
func (list Accounts) Find(name string) *Account {
	if i, there := list.search(name); there && !list[i].Hidden {
		return &list[i]
	}
	return nil
}

// Open returns an account, which it adds as hidden if need be.
func (list *Accounts) Open(name string) *Account {
	i, there := list.search(name)
	if !there {
		*list = slices.Insert(*list, i, Account{Limit: Limit{Name: name}, Hidden: true})
	}
	return &(*list)[i]
}

// SetLimits replaces the settings. An account that they leave out stays, hidden, if it is in use.
func (list *Accounts) SetLimits(limits []Limit) {
	for i := range *list {
		(*list)[i].Hidden = true
	}
	for _, limit := range limits {
		a := list.Open(limit.Name)
		a.Amount, a.Currency, a.Hidden = limit.Amount, cmp.Or(limit.Currency, a.Currency), false
	}
	*list = slices.DeleteFunc(*list, func(a Account) bool { return a.Hidden && !a.InUse() })
}

// Meets reports whether a limit asks for no change to this one. One that names no currency leaves that as it is.
func (l Limit) Meets(asked Limit) bool {
	return l.Name == asked.Name && l.Amount == asked.Amount && (asked.Currency == "" || asked.Currency == l.Currency)
}

// Limits returns the settings.
func (list Accounts) Limits() (limits []Limit) {
	for _, a := range list {
		if !a.Hidden {
			limits = append(limits, a.Limit)
		}
	}
	return limits
}

const hidden, hasCurrency = 1, 2

// Code handles the stored form. The names that it reads share the record's memory.
func (list *Accounts) Code(c *history.Codec) {
	for i := range history.List(c, (*[]Account)(list)) {
		a := &(*list)[i]
		c.Alias(&a.Name)
		c.Int(&a.Amount)
		var marks uint8 // It was a bool before currencies.
		if a.Hidden {
			marks |= hidden
		}
		if a.Currency != "" {
			marks |= hasCurrency
		}
		c.Byte(&marks)
		if a.Hidden = marks&hidden != 0; marks&hasCurrency != 0 {
			c.Text(&a.Currency)
		}
		history.Number(c, &a.Holders)
		a.Reserved.Code(c)
		a.Spent.Code(c)
	}
}

// Code handles the stored form.
func (s *Sum) Code(c *history.Codec) {
	c.Uint(&s.hi)
	c.Uint(&s.lo)
}
