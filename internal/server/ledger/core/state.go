package core

import "strconv"

// A State is that of a claim. The numbers are stored, and are those of the API's ClaimState.
type State uint8

// docs/protocol.md says what each means.
const (
	Claimed State = iota + 1
	InDoubt
	Found
	Committed
	Cancelling
	Compensated
	Void
	Stray
	Duplicate
	Amended
)

var stateNames = [...]string{"UNSPECIFIED", "CLAIMED", "IN_DOUBT", "FOUND", "COMMITTED", "CANCELLING", "COMPENSATED", "VOID", "STRAY", "DUPLICATE", "AMENDED"}

func (s State) String() string {
	if s > Amended {
		return strconv.Itoa(int(s))
	}
	return stateNames[s]
}

// Holds reports whether a claim in this state holds its slot and its amount.
func (s State) Holds() bool { return s != Void && s != Compensated && s != Amended }

// Unresolved claims shut the gate.
func (s State) Unresolved() bool { return s == InDoubt || s == Found || s == Cancelling || s == Stray }

// Pending claims keep their steps from finishing.
func (s State) Pending() bool { return s == Claimed || s.Unresolved() }
