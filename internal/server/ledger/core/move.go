package core

// A Mover is on whose word a claim moves. They are bits, so that the table can name several.
type Mover uint8

// The movers.
const (
	Caller   Mover = 1 << iota // The attempt that was granted the claim tells how its call ended.
	Attempt                    // Any attempt adopts or cancels it.
	Provider                   // A check, a report, or a Commit that came too late.
	Person                     // A finding by hand.
	Ledger                     // The ledger itself: an attempt has ended, a successor has come, the task is closed.
	Import                     // The request that has just brought in a call which was made outside.
)

var moverNames = map[Mover]string{
	Caller: "its caller", Attempt: "an attempt", Provider: "a provider's word", Person: "a person", Ledger: "the ledger", Import: "an import",
}

func (m Mover) String() string { return moverNames[m] }

// word is what a provider says, or a person who has looked there.
const word = Provider | Person

// moves says who may take a claim from one state to another. No other move is made, and AMENDED is final.
var moves = [Amended + 1][Amended + 1]Mover{
	Claimed: {
		Committed:   Caller | Import,
		InDoubt:     Caller | Ledger | Import,
		Void:        Caller | Ledger, // It was declined, or no call was made.
		Found:       Caller | Ledger, // Its provider had confirmed it.
		Compensated: word,            // It has ended at its provider.
		Duplicate:   Import,          // It was observed beside another.
	},
	InDoubt: {
		Committed:   Caller,
		Found:       word | Ledger, // The ledger assumes it, by its owner's order.
		Void:        word | Import,
		Compensated: word,
	},
	Found: {
		Committed:   Caller | Attempt | Person | Ledger,
		Cancelling:  Attempt | Ledger,
		Compensated: word,
	},
	Committed: {
		Cancelling:  Attempt | Ledger,
		Amended:     Ledger,
		Compensated: word,
		Duplicate:   Provider, // A cancellation that was refused had gone out, and has failed.
	},
	Cancelling: {
		Compensated: word | Ledger,
		Committed:   word | Ledger, // The cancellation was refused or given up, so the claim is what it was,
		Found:       word | Ledger,
		Duplicate:   word | Ledger, // unless another may have its slot.
	},
	Void: { // Its effect has turned up after all.
		Stray:     word,
		Found:     word,
		Duplicate: word,
	},
	Compensated: { // Its cancellation has failed, or a person has overruled its end.
		Duplicate: word,
		Stray:     Person,
		Found:     Person,
	},
	Stray: {
		Compensated: word,
		Duplicate:   word,
	},
	Duplicate: {
		Cancelling:  Attempt,
		Compensated: word,
	},
}

// A Move takes a claim to a state, or changes something else about it.
type Move struct {
	Claim Claim // As it is before.
	To    State
	Seq   uint64 // Its place in the order of commits afterwards, or 0.
	By    Mover
	// Live says that the mover's attempt is live, and for a Caller that it is the claim's own.
	Live    bool
	Holders []Claim // At least those that overlap the claim's slot, if the move Commits.
}

// Commits reports whether the claim is to be COMMITTED, and was not.
func (m *Move) Commits() bool { return m.To == Committed && m.Claim.State != Committed }

// Check returns nil if the claim may move so.
func (m *Move) Check() *Violation {
	var rule string
	switch c := &m.Claim; {
	case m.To == c.State:
		return nil
	case max(c.State, m.To) > Amended || moves[c.State][m.To]&m.By == 0:
		rule = "which the table of moves does not allow"
	case m.By&(Caller|Attempt|Import) != 0 && !m.Live:
		rule = "after its attempt has ended"
	case m.Commits() && m.Seq == 0:
		rule = "with no place in the order of commits"
	case m.Commits() && c.firstIn(m.Holders, func(o *Claim) bool { return o.State == Committed }) != nil:
		rule = "in the slot of another effect"
	default:
		return nil
	}
	return &Violation{Rule: rule, Claim: m.Claim.ID, from: m.Claim.State, to: m.To, by: m.By}
}
