package format1

import (
	"math/big"

	v1 "intentledger/api/intentledger/v1"
)

// A task is what the rules need to know of a history. Only fold changes it.
type task struct {
	end    uint64 // Of the history.
	bornMs int64

	settingsVersion uint64
	stepGate        bool
	limits          map[string]int64 // Of the budgets that are set.
	budgets         map[string]*budget

	steps      map[string]*step
	attempts   map[uint64]*step // By the fact that began each.
	claims     map[uint64]*claim
	byToken    map[string]*claim
	bySubject  map[string]map[string][]*claim // By kind, then by subject.
	unresolved map[*claim]bool
	effects    []effect

	closure *closure // Nil while the task is open.
	shrunk  bool     // Only a tombstone is left, and no command changes that.
}

func newTask() *task {
	return &task{
		budgets:    map[string]*budget{},
		steps:      map[string]*step{},
		attempts:   map[uint64]*step{},
		claims:     map[uint64]*claim{},
		byToken:    map[string]*claim{},
		bySubject:  map[string]map[string][]*claim{},
		unresolved: map[*claim]bool{},
	}
}

// A budget is what claims have drawn under one name, whether or not it has a limit now.
type budget struct {
	holders int
	used    big.Int // Reserved and spent, with fees. Actual amounts are recorded whatever their size.
}

func (t *task) budget(name string) *budget {
	if t.budgets[name] == nil {
		t.budgets[name] = &budget{}
	}
	return t.budgets[name]
}

func (b *budget) draw(amount int64) { b.used.Add(&b.used, big.NewInt(amount)) }

type step struct {
	name       string
	epoch      uint64 // The highest that was issued.
	began      uint64 // The fact that began the live attempt, or 0.
	done       bool
	rank       uint64          // The highest that was granted.
	attemptIDs map[uint64]bool // Hashed.

	decisions     map[string]decision
	decisionBytes int
	claims        []*claim          // Its own, oldest first.
	cancels       []*claim          // Those that it began to cancel.
	seqs          map[*claim]uint64 // The highest of the live attempt's Resolve requests.
}

type decision struct {
	at   uint64
	size int // Of its key and value.
}

// running returns the step of an attempt that is live, or nil.
func (t *task) running(a *v1.Attempt) *step {
	if s := t.steps[a.GetStep()]; s != nil && s.began != 0 && s.epoch == a.GetEpoch() {
		return s
	}
	return nil
}

type claim struct {
	at     uint64 // Its grant.
	step   *step
	epoch  uint64
	slot   slot
	budget string
	status
	accounted bool // By its step's latest attempt.
}

func (c *claim) madeBy(a *v1.Attempt) bool {
	return c.step.name == a.GetStep() && c.epoch == a.GetEpoch()
}

// owed is the drift guard's test.
func (c *claim) owed() bool { return c.state == committed && !c.accounted }

// A slot with no span runs from the lowest int64 to the highest.
type slot struct {
	kind, subject string
	spanned       bool
	from, to      int64
}

// A status is the part of a claim that changes. Each move records the whole of it.
type status struct {
	state       state
	flags       flags
	amount      int64
	receipt     uint64 // The fact that carries it.
	commitSeq   uint64
	commitEpoch uint64
	cancelledBy uint64 // The attempt that began to cancel it.
	movedMs     int64  // When the state last changed.
}

type state byte

const (
	claimed state = iota + 1
	inDoubt
	found
	committed
	cancelling
	compensated
	void
	stray
	duplicate
)

// holds reports whether a claim in this state holds its slot and its amount.
func (s state) holds() bool { return s != void && s != compensated }

func (s state) unresolved() bool { return s == inDoubt || s == found || s == cancelling || s == stray }

// pending claims keep their steps from finishing.
func (s state) pending() bool { return s == claimed || s.unresolved() }

type flags byte

const (
	flagWatched       flags = 1 << iota // VOID on the word of ABSENT, with rechecks to come.
	flagKept                            // The provider will never undo it.
	flagCommitted                       // Its attempt's Commit landed.
	flagFailed                          // Its attempt's Fail landed,
	flagDeclined                        // and said "declined".
	flagCommitRefused                   // The history already shows its attempt's refused Commit.
)

func (f flags) has(flag flags) bool { return f&flag != 0 }

// An effect is a commit, or the undoing of one.
type effect struct {
	claim  *claim
	undone bool
}

type closure struct {
	cancel      bool
	retentionMs uint64
	actor       string
	closedMs    int64
	changedMs   int64 // Of the latest fact. Retention counts from here.
	// The cancellation walks the effects backwards. Each commit after this seq is compensated or kept.
	cursor          uint64
	cancelled, kept uint64
}
