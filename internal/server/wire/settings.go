package wire

import (
	"fmt"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// Weakenings says in words what the ledger could do under a provider's next settings that it cannot under
// the current ones. The settings that it does not look at only pace the chores.
func Weakenings(current, next *v1.SetProviderRequest) (words []string) {
	if shortens(next.LateCallBoundMs, current.LateCallBoundMs) { // "Not found" would void a claim sooner.
		words = append(words, fmt.Sprintf("go from %s to %s", boundWords(current), boundWords(next)))
	}
	if current.NeedsToken && !next.NeedsToken { // A check would make a call that its tool never sent.
		words = append(words, "clear needs_token")
	}
	if !current.KeysPerItem && next.KeysPerItem { // A check would repeat one item of a batch.
		words = append(words, "set keys_per_item")
	}
	if current.IfUnknown < next.IfUnknown { // A call that was never made would count as made.
		words = append(words, "set if_unknown")
	}
	if current.IfLeftOut < next.IfLeftOut { // A retry could send what it has sent under another name.
		words = append(words, "set if_left_out")
	}
	if len(rulesDropped(current, next)) > 0 {
		words = append(words, "drop an account rule")
	}
	return words
}

// Weakens reports whether there are any Weakenings.
func Weakens(current, next *v1.SetProviderRequest) bool { return len(Weakenings(current, next)) > 0 }

// StricterOf returns a copy of current, with each setting of Weakenings at the stricter of its two values.
func StricterOf(current, other *v1.SetProviderRequest) *v1.SetProviderRequest {
	stricter := current.CloneVT()
	if shortens(current.LateCallBoundMs, other.LateCallBoundMs) {
		stricter.LateCallBoundMs = other.LateCallBoundMs
	}
	stricter.NeedsToken = current.NeedsToken || other.NeedsToken
	stricter.KeysPerItem = current.KeysPerItem && other.KeysPerItem
	stricter.IfUnknown, stricter.IfLeftOut = min(current.IfUnknown, other.IfUnknown), min(current.IfLeftOut, other.IfLeftOut)
	if stricter.IfUnknown != current.IfUnknown {
		stricter.OrderedBy = ""
	}
	stricter.AccountRules = append(stricter.AccountRules, rulesDropped(other, current)...)
	return stricter
}

// shortens takes nil for no bound, which is the longest.
func shortens(asked, current *uint32) bool {
	return asked != nil && (current == nil || *asked < *current)
}

func boundWords(s *v1.SetProviderRequest) string {
	if s.LateCallBoundMs == nil {
		return "no late-call bound"
	}
	return fmt.Sprint("a late-call bound of ", time.Duration(*s.LateCallBoundMs)*time.Millisecond)
}
