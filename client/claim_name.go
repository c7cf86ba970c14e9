package client

import (
	"crypto/rand"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// A claimName is what all copies of a claim share. The id outlives refusals, so that a late copy of a refused
// request is a mere repeat. The notes stay with it, since any copy may be the one that is granted.
type claimName struct {
	id    string
	notes []*v1.Decision
}

// An amendment tells equal amendments from others.
type amendment struct {
	base, provider, request string
	amount                  int64
}

func amendmentOf(e *Effect) amendment {
	return amendment{e.Amends, e.Provider, string(e.Request), e.Amount}
}

// nameClaim gives an amendment the name of an equal one that went unanswered. The ledger may have taken that
// one for the repeat of an earlier attempt's amendment, and under a new id would grant this one as a second.
func (a *Attempt) nameClaim(e *Effect) (name claimName, reused bool) {
	if e.Amends != "" {
		if earlier, unheard := a.tokens.unheard.LoadAndDelete(amendmentOf(e)); unheard {
			return earlier.(claimName), true
		}
	}
	return claimName{rand.Text(), a.unsentNotes()}, false
}

func (a *Attempt) noteUnheard(e *Effect, name claimName) {
	if e.Amends != "" {
		a.tokens.unheard.Store(amendmentOf(e), name)
	}
}

// usedUp reports whether a claim was refused because its id's grant has been given back.
func usedUp(err error) bool {
	return slices.ContainsFunc(InTheWay(err), func(c *Claim) bool { return c.State == void })
}
