package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/core"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/ledger/turns"
)

// A state is a core.State, and has the number of a v1.ClaimState.
type state core.State

const (
	claimed     = state(core.Claimed)
	inDoubt     = state(core.InDoubt)
	found       = state(core.Found)
	committed   = state(core.Committed)
	cancelling  = state(core.Cancelling)
	compensated = state(core.Compensated)
	void        = state(core.Void)
	stray       = state(core.Stray)
	duplicate   = state(core.Duplicate)
	amended     = state(core.Amended)
)

func (s state) holds() bool      { return core.State(s).Holds() }
func (s state) unresolved() bool { return core.State(s).Unresolved() }
func (s state) pending() bool    { return core.State(s).Pending() }
func (s state) String() string   { return core.State(s).String() }

// late claims turned up after they were voided, or stand although they should not.
func (s state) late() bool { return s == stray || s == duplicate }

// open claims wait for their attempt, their provider or a person.
func (s state) open() bool { return s.pending() || s == duplicate }

// flags are what a claim remembers besides its state. They are stored. loose.go has those from bit 32 on.
type flags uint64

const (
	flagWatched   flags = 1 << iota // VOID on the word of ABSENT, with rechecks to come.
	flagKept                        // The provider will never undo it.
	flagCommitted                   // Its attempt's Commit landed.
	_
	_
	flagCommitRefused // The history already shows its attempt's refused Commit.
	flagUnread        // Its tool has not been given the token,
	flagRead          // or has, for good.
	flagFuture        // No check may repeat its call: it was once seen stamped in the future, or it was observed.
	_                 // storesTimes
	flagCancelDropped // A cancellation of it was given up, by a person or because no worker had a cancel function.
	flagPending       // Its provider has accepted the call, and its result is still to come,
	flagConfirmed     // or has reported that it is final,
	flagEnded         // or that it has ended,
	flagUndoFailed    // or that its cancellation has failed.
	_                 // Each blank is a bit of stored_ends.go or evidence.go.
	flagCancelOnLoss  // It is to be cancelled once an effect that it needs has gone.
	flagDisputed      // A part of its chain of amendments was reported as ended.
	_
	flagChanged   // It is AMENDED, to another amount or intent.
	_             // See origin.go.
	_             // storesBlamed
	flagEndListed // The list of effects has its compensation.

	// The bits between are evidence.
	flagFeeAwaited    flags = 1 << 28 // It was cancelled or has ended, and no fee is on record for that.
	flagPartFailed    flags = 1 << 52 // A stated follow-up of its sale has failed, and has not been made anew.
	flagRefundUnclear flags = 1 << 53 // It is a charge whose price rests on refunds that are in doubt.
	flagNeedsNet      flags = 1 << 54 // Its caller has taken off refunds that the ledger cannot take off the next charge.
	flagLapsed        flags = 1 << 55 // It is a hold that was reported as ended while its capture was under way.
	flagOvertaken     flags = 1 << 63 // It is disputed because a call of a lost history may have taken its place.
	flagStarted       flags = 1 << 62 // Its tool is running, or was when its attempt ended, and has not read the token.
)

// These bits of a moved fact's flags say which optional fields it has.
const storesTimes, storesBlamed, storesByHand flags = 1 << 9, 1 << 21, 1 << 29

func (f flags) has(flag flags) bool { return f&flag != 0 }

// terms are the part of a claim that its grant fixes.
type terms struct {
	token token
	// Format 1 stored the kind or subject in a form that Normalize changes. This is worked out, not stored.
	oldSpelling      bool
	fence            uint64
	slot             // As stored and shown. Compare heldSlot, or a retry would miss an old spelling.
	provider, budget string
	trace            requests.TraceID
	// From level 2 on, a grant also keeps how its intent was spelled, and its provider's setting.
	spelled, needsToken bool
	spelling            uint32
	seq                 uint32 // Of its request.
	toolID
	stated *stated // Nil for most.
}

// A status is the part of a claim that changes.
type status struct {
	state   state
	want    want
	ends    ends
	origin  origin
	entered bool // Its latest fact is from level 5 or later. See entries.go.
	evidence
	flags       flags
	amount      int64
	receipt     offset // The fact that carries it.
	commitSeq   uint64
	commitEpoch uint64
	cancelledBy offset   // The attempt that began to cancel it.
	movedMs     int64    // When the state last changed, or an effect became unfounded or disputed.
	waitedMs    uint64   // In doubt, as leaders have measured on their monotonic clocks.
	workerLagMs uint64   // How much earlier its worker's clock put the grant.
	blamed      offset   // The attempt that left it unfounded, while that step must deal with it.
	byHand      offset   // Its latest manual finding. See byhand.go.
	rare        *details // Nil for most.
}

type claim struct {
	at   offset // Its grant, by which facts refer to it.
	last offset // Its latest fact.
	terms
	status
	text      string // See tokenText.
	stepName  string
	epoch     uint64
	claimedMs int64

	// Set only while the claim is resident.
	step, canceller *step
	spillState
}

// initClaim takes the terms from a granted fact that was read from the history.
func (t *taskState) initClaim(c *claim, f *fact, stepName string, epoch uint64) *claim {
	c.at, c.last, c.terms, c.stepName, c.epoch, c.claimedMs = f.at, f.at, f.terms, stepName, epoch, f.ms
	c.status = status{state: claimed, amount: f.status.amount, rare: f.status.rare, movedMs: f.ms}
	t.keepNames(c)
	if t.version == 1 {
		c.oldSpelling = naming.Normalize(c.kind) != c.kind || naming.Normalize(c.subject) != c.subject
	}
	return c
}

// tokenText is made when first needed, which on a follower is never.
func (c *claim) tokenText() string {
	if c.text == "" {
		text := c.token.Text()
		c.text = string(text[:])
	}
	return c.text
}

// active claims may have work ahead of them, and never leave memory.
func (c *claim) active() bool { return c.listed() || c.flags.has(flagWatched|flagPending|flagUntold) }

// listed claims are those that GetTask shows.
func (c *claim) listed() bool { return c.open() || c.hasLooseEnd() }

func (c *claim) madeBy(a *v1.Attempt) bool { return c.epoch == a.Epoch && c.stepName == a.Step }

// concerns reports whether a resident claim is the step's own, or one that it began to cancel.
func (c *claim) concerns(s *step) bool { return c.step == s || c.canceller == s }

func byAge(a, b *claim) int { return cmp.Compare(a.at, b.at) }

// A step that is done keeps only its name, its last epoch, its result and its links.
type step struct {
	name    string
	epoch   uint64 // The highest that was issued.
	first   offset // Its first attempt, or the one that reopened it. See order.
	began   offset // The live attempt, if there is one.
	result  offset // The fact that finished the step, if one has.
	last    offset // Its latest change, if that came after it was loaded.
	leaseMs uint32
	// requiresNothing spares a large task a read of the store at each Finish. It is false after a load from a summary.
	requiresNothing bool
	rank            uint64 // The highest that was granted.
	signed          signedAttempt

	attemptIDs []uint64   // Hashed. One for each epoch.
	decisions  []decision // By key.
	claims     []stepClaim
	seqs       []highestSeq // Of the live attempt, by series.
	repeats    []repeat     // Of the live attempt.

	links   *links      // Nil for most.
	turns   *turns.Book // Likewise.
	book    *callBook   // Likewise.
	noticed *noticed    // Nil until the task has a change log.

	decisionBytes int
	owed          int // Claims that the latest attempt has yet to account for.
	residency

	// Most steps have one attempt, one decision and one claim, and so need no other memory.
	firstAttemptID [1]uint64
	firstDecision  [1]decision
	firstClaim     [1]stepClaim
}

// residency is the part of a step that is about its being in memory, and so outlasts its finish.
type residency struct {
	// These count the resident claims that concern the step: all of them, and those in some states.
	referrers, pending, unresolved int

	big *bigStep // Nil for most.
	spillState
}

// newStep is for a step that is about to begin, and then gets a name that it may keep.
func (t *taskState) newStep(name string) *step {
	if s := &t.room.step; s.epoch == 0 {
		return s.init(name)
	}
	return new(step).init(name)
}

func (s *step) init(name string) *step {
	s.name = name
	s.attemptIDs, s.decisions, s.claims = s.firstAttemptID[:0], s.firstDecision[:0], s.firstClaim[:0]
	return s
}

func (s *step) live() bool { return s.began != 0 }
func (s *step) done() bool { return s.result != 0 }

// runs reports whether epoch is the step's live attempt. s may be nil.
func (s *step) runs(epoch uint64) bool { return s != nil && s.core().Runs(epoch) }

// issued reports whether epoch was ever an attempt at the step. s may be nil.
func (s *step) issued(epoch uint64) bool { return s != nil && epoch >= 1 && epoch <= s.epoch }

// finishedBy reports whether epoch finished the step. s may be nil.
func (s *step) finishedBy(epoch uint64) bool { return s != nil && s.done() && s.epoch == epoch }

// A stepClaim is what an unfinished step knows of a claim that it made, which is enough to
// judge most requests without the claim itself. A step lists them oldest first.
type stepClaim struct {
	at        offset
	resident  *claim // Nil if the claim is in the archive.
	kind      uint32 // Hashed.
	state     state
	accounted bool // By the step's latest attempt, which may have made it.
	passed    bool // A retry's loop has gone past it, or has gone past another to make it. See passed_by_loop.go.
}

// owed is the drift guard's test.
func (e *stepClaim) owed() bool { return e.state == committed && !e.accounted }

func (s *step) place(at offset) (int, bool) {
	return slices.BinarySearchFunc(s.claims, at, func(e stepClaim, at offset) int { return cmp.Compare(e.at, at) })
}

// entry returns nil if the step did not make the claim, or is done.
func (s *step) entry(at offset) *stepClaim {
	i, ok := s.place(at)
	if !ok {
		return nil
	}
	return &s.claims[i]
}

func (s *step) countOwed() {
	s.owed = 0
	for i := range s.claims {
		s.owed += count(s.claims[i].owed())
	}
}

// firstThat returns nil if nothing matches.
func firstThat[T any](list []*T, matches func(*T) bool) *T {
	if i := slices.IndexFunc(list, matches); i >= 0 {
		return list[i]
	}
	return nil
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
