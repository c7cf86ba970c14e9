package wire

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// SlotAccount names the account of the exclusive slots of a kind and a subject, both normalized. It is stored.
func SlotAccount(kind, subject string) string {
	digest := sha256.Sum256(append(append(append(make([]byte, 0, 128), kind...), 0xff), subject...))
	return base64.RawURLEncoding.EncodeToString(digest[:15])
}

// AccountName is that of the one account that the command concerns, or empty.
func (x *Review) AccountName() string {
	if slots := x.GetSlots(); slots != nil {
		return SlotAccount(slots.Kind, slots.Subject)
	}
	return x.GetSetAccount().GetName() + x.GetAccount().GetName()
}

// rulesDropped returns the account rules of current that next lacks.
func rulesDropped(current, next *v1.SetProviderRequest) []*v1.AccountRule {
	return slices.DeleteFunc(slices.Clone(current.AccountRules), func(rule *v1.AccountRule) bool {
		return slices.ContainsFunc(next.AccountRules, rule.EqualVT)
	})
}
