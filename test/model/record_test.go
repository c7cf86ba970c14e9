package model

import (
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

const (
	claimed     = v1.ClaimState_CLAIM_STATE_CLAIMED
	inDoubt     = v1.ClaimState_CLAIM_STATE_IN_DOUBT
	found       = v1.ClaimState_CLAIM_STATE_FOUND
	committed   = v1.ClaimState_CLAIM_STATE_COMMITTED
	cancelling  = v1.ClaimState_CLAIM_STATE_CANCELLING
	compensated = v1.ClaimState_CLAIM_STATE_COMPENSATED
	void        = v1.ClaimState_CLAIM_STATE_VOID
	stray       = v1.ClaimState_CLAIM_STATE_STRAY
	duplicate   = v1.ClaimState_CLAIM_STATE_DUPLICATE
	amended     = v1.ClaimState_CLAIM_STATE_AMENDED

	replace = v1.Succession_SUCCESSION_REPLACE
	swap    = v1.Succession_SUCCESSION_SWAP
	amend   = v1.Succession_SUCCESSION_AMEND
)

// A record is all that the model knows of the task.
type record struct {
	level  uint32
	log    []any           // Every request so far.
	tokens []string        // As the ledger spelled them, by claim number.
	views  map[string]view // By the ledger's spelling.
	tally  map[string]int  // How often each rare branch ran.

	triesTurn   bool // It is a fork, on which a turn is being made.
	clock       int  // Ticks with each request.
	steps       map[string]*step
	claims      []*claim
	everChanged []*change            // Superseded ones too.
	changes     []*change            // The latest of each effect.
	settings    []*v1.SetTaskRequest // Each version.
	fees        map[string]int64
	commits     []*claim // In their order.
	closed      *v1.CloseTaskRequest
	toCancel    []*claim // The commits that a close has yet to come to.
}

type step struct {
	name         string
	calls        []answeredCall
	rank         int // The clock at its first Begin, or its last reopening.
	input        string
	attempts     []*attempt
	live         *attempt
	finishedAt   int
	finishedWith []*claim        // What it counted on and stood then. Only the check of the law reads it.
	counts       map[*claim]bool // Whether it counts on an effect. An amendment with no entry goes by its base.
	handedAt     map[*claim]int  // When it was first handed another step's effect, or kept it, by that one's first part.
	rivalries    []*claim        // Effects that it asked to cancel after another step had.
}

type attempt struct {
	step        *step
	id          string
	epoch       uint64
	imports     bool // It is an import's.
	beganAt     int
	granted     map[string]*claim // By claim id.
	repeats     map[string]*claim // The parts that it was handed as repeats, by claim id.
	accounted   map[*claim]bool   // For the drift guard.
	repeated    map[*claim]bool   // Or kept.
	keptUnasked map[*claim]bool   // And not repeated since.
	atOdds      map[*claim]bool
	keptBy      map[string]bool // The claim ids that kept the effect which they would have replaced.
	seq         map[*claim]uint64

	refused         map[string]uint64 // By claim id: the highest seq that was refused for good.
	stuck           bool              // It was refused over what it inherits, as its retries may be.
	refusedAsUndone bool              // So its caller will drop the request.
}

// The fields that end in At are readings of the clock, and 0 until then.
type claim struct {
	n     int // Its place among the claims.
	by    *attempt
	asked *v1.ClaimRequest
	base  *claim
	how   v1.Succession

	state, stateBefore v1.ClaimState
	amount             int64
	claimedAt          int
	goneAt             int
	amendedTo          *v1.Intent    // The slot of the amendment that altered it.
	unfoundedAt        int           // When it last became so, or lost a base.
	wasUnfounded       bool          // After the last request.
	basesGone          int           // The same.
	finishedOnBy       int           // The rank of the latest other step that has finished on it.
	answeredAt         int           // When it stopped being CLAIMED.
	refund             int64         // What this amendment gave back, while its needs stood.
	refunded           int64         // That, and all the refunds before it.
	countRefund        func()        // Works both out, for an amendment.
	repricings         map[int]int64 // By the clock: what a failed part changed its effect's amount by.
	fittedAt           int           // When its bases were last named, if that was not at its grant.
	hadAltered         bool          // It changed its base's amount, until it failed.
	unclearFall        bool          // Its base was above the price of its needs.
	leftBehind         bool          // It had gone when its finished step was reopened.
	committedAt        int
	imported           bool
	hasReceipt         bool // Only a Commit or an import gives one.
	failed, declined   bool // A Fail has landed.
	landed             bool // Its own Commit has landed.
	unread, read       bool
	amountUnknown      bool
	pending, final     bool
	committedPending   bool
	confirmed          bool // By a report.
	ended, disputed    bool
	cancelDropped      bool // A close has stopped its cancellation.
	kept               bool // Its provider has answered KEPT.

	needs []*v1.Need
	bases []*claim

	keptBefore  *attempt // It had accounted for the effect when that was amended, and so inherits no amendment.
	canceller   *attempt
	swappedBy   *step
	rise        int64    // How much dearer its replacement is.
	makesRoom   bool     // It was cancelled for a replacement that is still to come.
	withdrawnBy *attempt // The latest of its canceller's attempts to ask for it to go, if it has needs.
	wanted      bool     // It has gone, and nobody has chosen to do without it.
	leftAt      int      // When it began to go.
	before      *claim   // In its lineage.
	cancelledAt int
	loose       map[v1.LooseEnd]bool
	notes       []string // Of the people whose findings were recorded.
	feeIsKnown  bool
	stoppedOnIt []*step
	diedWith    *step
	diedAt      int // When it was last listed as STEP_DIED.
	settledAt   int // By a person, or by a step that does without it.
}

func newRecord(level uint32, tally map[string]int) *record {
	return &record{level: level, views: map[string]view{}, tally: tally, steps: map[string]*step{}, fees: map[string]int64{}}
}

// fork returns a record with the same past, on which requests can be tried out.
func (m *record) fork() *record {
	twin := newRecord(m.level, map[string]int{})
	twin.tokens, twin.views = slices.Clone(m.tokens), m.views
	for _, request := range m.log {
		twin.predict(request)
	}
	return twin
}

// predict answers a request, and records what it does.
func (m *record) predict(request any) answer {
	m.clock++
	a := m.judge(request)
	m.unwind()
	m.forgetReplaced()
	m.listOrphanedShares()
	m.dateUnfounded()
	m.dateAnswers()
	switch r := request.(type) { // A fork must not fork again for these.
	case *v1.CheckTurnRequest:
		request = a.logged
	case *v1.ClaimAllRequest:
		if request = a.logged; !a.refused() {
			request = grantedGroup(r.Claims)
		}
	}
	m.log = append(m.log, request)
	return a
}

func (m *record) judge(request any) answer {
	switch request.(type) {
	case *v1.SetTaskRequest, *v1.BeginRequest, *v1.ImportRequest:
		if m.closed != nil {
			return m.refuse("CLOSED", "a late request")
		}
	}
	switch r := request.(type) {
	case *v1.SetTaskRequest:
		return m.setTask(r)
	case *v1.BeginRequest:
		return m.begin(r)
	case *v1.FinishRequest:
		return m.finish(r)
	case *v1.ReleaseRequest:
		return m.release(r.Attempt, false)
	case *wire.Expiry:
		m.release(r.Attempt, true)
	case *v1.ClaimRequest:
		return m.claim(&plea{ClaimRequest: r})
	case *v1.ClaimAllRequest:
		return m.claimAll(r)
	case refusedGroup:
		m.refuseGroup(r)
	case judgedTurn:
	case grantedGroup:
		return m.grantGroup(r)
	case *v1.CheckTurnRequest:
		return m.checkTurn(r)
	case *v1.MarkRequest:
		return m.mark(r)
	case *v1.CommitRequest:
		return m.commit(r)
	case *v1.FailRequest:
		return m.fail(r)
	case *v1.ResolveRequest:
		return m.resolve(r)
	case *v1.ReportRequest:
		return m.report(r)
	case *wire.Settlement:
		m.settle(r)
	case *v1.ImportRequest:
		return m.importEffect(r)
	case *v1.CloseTaskRequest:
		return m.closeTask(r)
	}
	return answer{text: "ok"}
}

func (m *record) saw(branch string) { m.tally[branch]++ }

func (m *record) token(c *claim) string { return m.tokens[c.n] }

func (m *record) byToken(token string) *claim {
	if n := slices.Index(m.tokens, token); n >= 0 {
		return m.claims[n]
	}
	return nil
}

func (m *record) where(wanted func(*claim) bool) []*claim { return filter(m.claims, wanted) }

// filling returns the COMMITTED effect in exactly a slot, as a list.
func (m *record) filling(intent *v1.Intent) []*claim {
	return m.where(func(c *claim) bool { return c.in(committed) && c.intent().EqualVT(intent) })
}

func filter[T any](list []T, wanted func(T) bool) (kept []T) {
	for _, item := range list {
		if wanted(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

func (c *claim) String() string { return fmt.Sprint("c", c.n) }

func (c *claim) in(states ...v1.ClaimState) bool { return slices.Contains(states, c.state) }
func (c *claim) intent() *v1.Intent              { return c.asked.Intent }
func (c *claim) wasCommitted() bool              { return c.committedAt != 0 }
func (c *claim) holds() bool                     { return !c.in(void, compensated, amended) }
func (c *claim) unresolved() bool                { return c.in(inDoubt, found, cancelling, stray) }

func (c *claim) blocks(intent *v1.Intent) bool {
	return c.holds() && overlap(c.intent(), intent)
}

func (c *claim) concerns(s *step) bool {
	return c.by.step == s || c.canceller != nil && c.canceller.step == s
}

// original returns the first part of an amended effect.
func (c *claim) original() *claim {
	if c.how == amend {
		return c.base.original()
	}
	return c
}

// amendment returns the claim that made c AMENDED.
func (m *record) amendment(c *claim) *claim {
	return m.where(func(o *claim) bool { return o.base == c && o.how == amend && o.wasCommitted() })[0]
}

// latest returns the last part of an amended effect.
func (m *record) latest(c *claim) *claim {
	for c.in(amended) {
		c = m.amendment(c)
	}
	return c
}

func sameSubject(a, b *v1.Intent) bool {
	return a.Kind == b.Kind && (a.Subject == "" || b.Subject == "" || a.Subject == b.Subject)
}

func overlap(a, b *v1.Intent) bool {
	return sameSubject(a, b) && (a.Span == nil || b.Span == nil || a.Span.From < b.Span.To && b.Span.From < a.Span.To)
}
