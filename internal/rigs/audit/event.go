package audit

import (
	"bytes"
	"fmt"
	"time"
)

// Token is what a provider call carries.
type Token [20]byte

// TokenOf converts a slot token.
func TokenOf(s string) (t Token) {
	copy(t[:], s)
	return t
}

func (t Token) String() string { return string(bytes.TrimRight(t[:], "\x00")) }

// MarshalText writes the token in a history.
func (t Token) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// Step names one agent's step in one trip.
type Step struct{ Trip, Agent, Index uint32 }

func (s Step) String() string { return fmt.Sprintf("t%d-a%d-s%d", s.Trip, s.Agent, s.Index) }

// Intent is a run of nights from First or, with no nights, the plain name numbered First.
type Intent struct {
	First  int64 `json:"first"`
	Nights int64 `json:"nights"`
}

// Charge is the intent of a trip's one payment. Every other intent is a booking's.
var Charge = Intent{First: -1}

func (i Intent) String() string {
	if i == Charge {
		return "the charge"
	}
	if i.Nights == 0 {
		return fmt.Sprintf("item %d", i.First)
	}
	return fmt.Sprintf("nights %d to %d", i.First, i.First+i.Nights-1)
}

// Overlaps is true if the two cannot both be booked.
func (i Intent) Overlaps(j Intent) bool {
	if i.Nights == 0 || j.Nights == 0 {
		return i == j
	}
	return i.First < j.First+j.Nights && j.First < i.First+i.Nights
}

// What is the kind of an event.
type What uint8

// Each kind is listed with the fields that it uses besides At.
const (
	// What the workload did to a step: Step and Epoch.
	Due     What = iota // its first delivery, or one after a pending effect failed; Intent: Charge for a payment
	Crashed             // the attempt sends nothing more
	Paused
	Woke
	Wanted    // by a retry: Provider, Intent, Amount
	Parked    // Token: the claim that it waits behind
	Unfounded // the attempt may not finish until it has put the charge right
	Relied    // Intent: the step is done, and its caller counts on that

	// A request to the ledger, first sent at Since and over at At: Step, Epoch and Outcome.
	// One that returned a claim has its Token, State and Seq.
	Begin
	Reopen // beside a Begin that would reopen the finish of Epoch
	Claim  // a grant: Provider, Intent, Amount
	Commit
	Adopt
	Cancel
	Finish
	Inherited // a claim that came with Begin
	Saw       // a claim in any other answer; with no Epoch, a worker's
	read      // Seq: the length of the list

	// From a provider's own records: Provider.
	Booked    // Token, Booking, Intent, Amount, Sum, Zombie, Pending, Follows, Money
	Undone    // Booking
	Confirmed // Token, Booking: a pending effect is final
	Failed    // Token, Booking: a pending effect has ended
	Missed    // Token: a check did not find it
	Called    // Step, Epoch, Token, Outcome: what the caller was told
)

var whatNames = [...]string{
	"due", "crashed", "paused", "woke", "wanted", "parked", "unfounded", "relied",
	"begin", "reopen", "claim", "commit", "adopt", "cancel", "finish", "inherited", "saw", "read",
	"booked", "undone", "confirmed", "failed", "missed", "called",
}

func (w What) String() string { return whatNames[w] }

// Outcome is how a request ended.
type Outcome uint8

// The outcomes.
const (
	OK      Outcome = iota
	Unknown         // it may have landed, or may yet
	Fenced
	Refused
	Done // Begin only: the step is already finished
)

func (o Outcome) String() string { return [...]string{"ok", "unknown", "fenced", "refused", "done"}[o] }

// State is what the ledger told a client about a claim.
type State uint8

// The states, in the order of the API's ClaimState.
const (
	NoState State = iota
	Claimed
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

func (s State) String() string {
	return [...]string{"", "claimed", "in doubt", "found", "committed", "cancelling", "compensated", "void", "stray", "duplicate", "amended"}[s]
}

// MarshalText writes the state in a history.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// Follows is what an order says of the effect whose place it takes. It is zero for a plain order.
type Follows struct {
	Base Token `json:"base"`
	// An amendment changes its base in place, so its provider books only its Amount less Was.
	// Otherwise the order is a swap.
	Amends bool  `json:"amends,omitzero"`
	Was    int64 `json:"was,omitzero"`
}

// Money is how a call that states its purpose moved money. It is zero for any other, all of whose amount is paid.
type Money struct {
	Held   int64 `json:"held,omitzero"` // the part of what it added that is only held; a capture's is below 0
	Refund bool  `json:"refund,omitzero"`
}

// Event is one thing that a client sent and saw, or that a provider did. All times come
// from one monotonic clock: Since is read before a request leaves, At after its answer.
type Event struct {
	What      What
	Outcome   Outcome
	State     State
	Zombie    bool // the call came from an attempt that had woken from a pause
	Pending   bool
	Follows   Follows
	Money     Money
	Since, At time.Duration
	Step      Step
	Epoch     uint64
	Token     Token
	Seq       uint64 // the claim's place in the task's list, as its answer gave it
	Provider  int
	Intent    Intent
	Amount    int64
	Booking   uint64 // the provider's id
	Sum       uint64 // a hash of all that a read must show of the effect
}

// Entry is one item of a task's list of effects.
type Entry struct {
	Token Token `json:"token"`
	// A compensation has neither Epoch nor Sum.
	Compensation bool   `json:"compensation,omitzero"`
	Epoch        uint64 `json:"epoch,omitzero"` // of the attempt that committed
	Sum          uint64 `json:"sum,omitzero,string"`
	// GaveWay is Amended or Cancelling in the entry before a successor's commit, which has neither too.
	GaveWay State `json:"gave_way,omitzero"`
	// Assumed is the intent of a commit whose record says that nobody knows whether its call was made. It has no Sum.
	Assumed Intent `json:"assumed,omitzero"`
}

func (e Entry) assumed() bool { return e.Assumed != Intent{} }

func (e Entry) commit() bool { return !e.Compensation && e.GaveWay == NoState }

// OpenClaim is a claim that the ledger says it has not settled.
type OpenClaim struct {
	Token    Token `json:"token"`
	Step     Step  `json:"step"`
	State    State `json:"state"`
	Provider int   `json:"provider"`
	// ForPerson: it is listed as a duplicate, unfounded or disputed.
	ForPerson bool `json:"for_person,omitzero"`
}

// Final is a reading of a task, taken when all work has stopped.
type Final struct {
	Since, At time.Duration
	List      []Entry
	Open      []OpenClaim // needed only for a task with a parked step, a payment or a change
	// Entries are the ledger's moves of money. They are nil unless they were read.
	Entries []MoneyEntry
}

// MoneyEntry is one move of money, as the ledger has it.
type MoneyEntry struct {
	Token    Token `json:"token"`
	Provider int   `json:"provider"`
	Paid     int64 `json:"paid"`
	Held     int64 `json:"held"`
}
