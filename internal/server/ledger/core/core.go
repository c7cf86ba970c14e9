// Package core holds the few rules on which promises 2, 3 and 5 of docs/promises.md rest: epochs, slots, the gate, and
// the moves of a claim. It knows nothing of retries, money, turns or storage, and imports none of them.
//
// The ledger's other rules decide what to record. Each Begin, Grant, Move and End then passes its Check here first.
// If every one has, then whatever those rules do:
//
//   - A step has at most one live attempt, and its epochs rise.
//   - Only a live attempt is granted a call, and only while the gate is open and nothing but its base holds the slot.
//   - An attempt that has ended commits nothing, and a provider's word commits nothing.
//   - No two COMMITTED claims overlap.
//   - A step finishes only once none of its claims is under way or unresolved.
//
// search_test.go checks that for every order of changes in a small task.
package core

import "fmt"

// An ID names a claim or an attempt within its task. 0 is none.
type ID uint64

// A Violation is a change that breaks a rule of the core. It shows a bug in the rules that proposed it.
type Violation struct {
	Rule  string
	Claim ID // The claim that was to move, or that is in the way. It may be 0.

	// These describe a Move.
	from, to State
	by       Mover
}

func (v *Violation) Error() string {
	if v.by == 0 {
		return v.Rule
	}
	return fmt.Sprintf("%v would take a claim from %v to %v, %s", v.by, v.from, v.to, v.Rule)
}
