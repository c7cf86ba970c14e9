package ledger

import (
	"math"

	"intentledger/internal/server/ledger/budgets"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// These are in nearly every file that stores something.
type (
	offset = history.Offset
	codec  = history.Codec
)

// formatVersion is in every task's first fact. Stored data must open in all later releases:
// a kind's fields and the numbers in this file never change. A new field needs a new kind, and
// a new kind needs a new level; see package release.
const formatVersion = statedVersion

// statedVersion stores facts as version 2 does. It says that the task began at level 7 or later, so that none of its money was guessed.
const statedVersion = 3

func formatAt(level uint32) uint64 {
	if level < wire.StatedLevel {
		return statedVersion - 1
	}
	return formatVersion
}

// mayHoldGuesses reports whether the task began before level 7. Its effects cannot be given their terms afterwards.
func (t rulebook) mayHoldGuesses() bool { return t.version < statedVersion }

// A history is a series of facts. Each is
//
//	kind: byte | time: int | the fields of its kind | payload: bytes
//
// with the types of package history. The time is in ms since the first fact, whose own is Unix time.
//
//	kind         fields                                                       payload
//	1 born       version: uint
//	2 set        version: uint, step gate: bool,
//	             budgets: list of (name: text, limit: int)
//	3 began      step: text, epoch: uint, hash of the attempt id: word64,
//	             lease ms: uint, rank: uint
//	4 ended      attempt: ref, cause: byte                                    result
//	5 decided    attempt: ref, epoch: uint, key: text                         value
//	6 granted    attempt: ref, token: 13 bytes, fence: uint, kind: text,      request
//	             subject: text, optional parts: byte,
//	             with partSpan: from: int, length: uint,
//	             with partTrace: trace id: 16 bytes,
//	             with partSpelling: hash of the spelling: word32,
//	             with partSeq: seq of the request: uint,
//	             with partTool: hash of the tool's name: word32,
//	             with partVariant: the tool's variant: word32,
//	             provider: text, budget: text, amount: int
//	7 moved      claim: ref, cause: byte, state: byte, flags: uint,           receipt
//	             amount: int, receipt: ref, commit seq: uint,
//	             commit epoch: uint, cancelled by: ref, ms in this state: int,
//	             with storesTimes: waited ms: uint, worker's lag ms: uint,
//	             with storesBlamed: blamed attempt: ref,
//	             with storesByHand: latest manual finding: ref, and if that is this
//	               fact, the one before: ref, hash of the finding: word64,
//	             then, by cause:
//	               a finding       fee: int, manual: bool, actor: text, note: text
//	               refused Commit  step: text, epoch: uint
//	               any other       attempt: ref
//	8 accounted  attempt: ref, claim: ref
//	9 sequenced  attempt: ref, claim: ref, seq of a Resolve: uint
//	10 closed    cancel: bool, retention ms: uint, actor: text, note: text
//	11 passed    the cancellation's cursor: uint, effects kept: uint
//	12 linked    attempt: ref, claim: ref, kind of link: byte
//	13 related   claim: ref, relation: byte, the other: ref
//	14 noted     attempt: ref, claim: ref                                     a wire.Note
//	15 marked    attempt: ref, claim: ref, seq of a Mark: uint
//	20 turn      attempt: ref                                                 a wire.TurnFact
//	21 account                                                                  a wire.AccountFact
//
// From level 5 on, kinds 2, 6 and 7 may also hold money: see fact_money.go. Any may name its key: see author.go.
//
// An attempt is named by its began fact, and a claim by its granted fact. A moved fact holds
// the claim's whole status, so its offset is all that the archive needs to store: for the
// claim as it is now, or for an effect as it was then.
type fact struct {
	at      offset // Not stored.
	kind    factKind
	ms      int64
	attempt offset
	claim   offset
	cause   cause
	by      author
	payload []byte
	isEvent bool // Of a note that is about to be written: the history shows it, so it needs an author.

	name      string // Of a step or a decision.
	epoch     uint64
	number    uint64 // A version, a rank, a seq or a retention period.
	attemptID uint64
	leaseMs   uint32
	stepGate  bool
	limits    []budgets.Limit
	terms     terms
	status    status

	entry       entry
	fee         int64
	manual      bool
	said        uint64 // The hash of a manual finding.
	actor, note string
	cancel      bool
	kept        uint64
	relation    relation
	other       offset
	link        linkKind
}

type factKind uint8

const (
	factBorn factKind = iota + 1
	factSet
	factBegan
	factEnded
	factDecided
	factGranted
	factMoved
	factAccounted
	factSequenced
	factClosed
	factPassed
	factLinked
	factRelated
	factNoted  // From level 2 on.
	factMarked // From level 3 on.
)

// A cause says why an attempt ended or a claim moved.
type cause uint8

const (
	causeFinished cause = iota + 1
	causeReleased
	causeExpired
	causeTakenOver
	causeCommit
	causeFail
	causeAdopt
	causeCancel
	causeRefusedCommit
	causeClosed
	_ // v1.Cause has this number for findings.
	causeHeld
	causeImported
	causeNoted // Bookkeeping, which is no event.
	causeReport
	causeBaseLost
	causeRebased
	causeSucceeded
	causeFenced
	causeNeedsGrew
	causeReleasedHold

	causeFinding cause = 32 // Plus the finding's v1.Outcome.
)

// code handles all of a fact but the payload's bytes, which a writer appends itself.
func (f *fact) code(c *codec) {
	if size := f.codeHead(c); c.Reading && size > 0 {
		f.payload = c.Take(size)
	}
}

// codeHead stops after the size of the payload, which it returns.
func (f *fact) codeHead(c *codec) uint64 {
	kind := uint8(f.kind) | statesMoney*uint8(count(f.statesMoney()))
	f.by.codeKind(c, &kind)
	f.kind = factKind(kind &^ statesMoney)
	if kind&statesMoney != 0 && f.kind != factSet && f.kind != factGranted {
		f.kind = factKind(kind) // It is refused below.
	}
	c.Int(&f.ms)
	switch f.kind {
	case factBorn:
		c.Uint(&f.number)
	case factSet:
		c.Uint(&f.number)
		c.Bool(&f.stepGate)
		for i := range history.List(c, &f.limits) {
			c.Alias(&f.limits[i].Name)
			c.Int(&f.limits[i].Amount)
			if kind&statesMoney != 0 {
				c.Text(&f.limits[i].Currency)
			}
		}
	case factBegan:
		c.Alias(&f.name)
		c.Uint(&f.epoch)
		c.Word64(&f.attemptID)
		history.Number(c, &f.leaseMs)
		c.Uint(&f.number)
	case factEnded:
		c.Ref(&f.attempt, f.at)
		c.Byte((*uint8)(&f.cause))
	case factDecided:
		c.Ref(&f.attempt, f.at)
		c.Uint(&f.epoch)
		c.Alias(&f.name)
	case factGranted:
		c.Ref(&f.attempt, f.at)
		f.terms.code(c)
		c.Int(&f.status.amount)
		if kind&statesMoney != 0 {
			f.codeStated(c)
		}
	case factMoved:
		f.codeMove(c)
	case factAccounted, factSequenced, factNoted, factMarked:
		c.Ref(&f.attempt, f.at)
		c.Ref(&f.claim, f.at)
		if f.kind == factSequenced || f.kind == factMarked {
			c.Uint(&f.number)
		}
	case factAccount:
	case factTurn:
		c.Ref(&f.attempt, f.at)
	case factLinked:
		c.Ref(&f.attempt, f.at)
		c.Ref(&f.claim, f.at)
		c.Byte((*uint8)(&f.link))
		if f.link > linkInherits {
			panic(history.Corrupt("the fact at %d is a link of the unknown kind %d", f.at, f.link))
		}
	case factRelated:
		c.Ref(&f.claim, f.at)
		c.Byte((*uint8)(&f.relation))
		c.Ref(&f.other, f.at)
		if f.relation < relNeeds || f.relation > relLost {
			panic(history.Corrupt("the fact at %d is a relation of the unknown kind %d", f.at, f.relation))
		}
	case factClosed:
		c.Bool(&f.cancel)
		c.Uint(&f.number)
		c.Alias(&f.actor)
		c.Alias(&f.note)
	case factPassed:
		c.Uint(&f.number)
		c.Uint(&f.kept)
	default:
		panic(history.Corrupt("the fact at %d is of the unknown kind %d", f.at, f.kind))
	}
	size := uint64(len(f.payload))
	c.Uint(&size)
	return size
}

func (f *fact) codeMove(c *codec) {
	s := &f.status
	c.Ref(&f.claim, f.at)
	c.Byte((*uint8)(&f.cause))
	form, hasDetails := f.codeState(c)
	// Format 1 stored a byte, which for its flags is the same as a uint.
	stored := s.flags | s.storedEnds() | s.bits() | originBits[s.origin]
	if s.waitedMs+s.workerLagMs > 0 {
		stored |= storesTimes
	}
	if s.blamed != 0 {
		stored |= storesBlamed
	}
	if s.byHand != 0 {
		stored |= storesByHand
	}
	history.Number(c, &stored)
	s.flags, s.evidence = stored&^(storesTimes|storesBlamed|storesByHand|evidenceBits), evidenceIn(stored)
	s.takeStoredEnds()
	s.takeStoredOrigin()
	c.Int(&s.amount)
	c.Ref(&s.receipt, f.at)
	c.Uint(&s.commitSeq)
	c.Uint(&s.commitEpoch)
	c.Ref(&s.cancelledBy, f.at)
	age := f.ms - s.movedMs
	c.Int(&age)
	s.movedMs = f.ms - age
	if stored.has(storesTimes) {
		c.Uint(&s.waitedMs)
		c.Uint(&s.workerLagMs)
	}
	if stored.has(storesBlamed) {
		c.Ref(&s.blamed, f.at)
	}
	if stored.has(storesByHand) {
		c.Ref(&s.byHand, f.at)
		if s.byHand == f.at {
			c.Ref(&f.other, f.at)
			c.Word64(&f.said)
		}
	}
	switch {
	case f.cause >= causeFinding:
		c.Int(&f.fee)
		c.Bool(&f.manual)
		c.Alias(&f.actor)
		c.Alias(&f.note)
	case f.cause == causeRefusedCommit:
		c.Alias(&f.name)
		c.Uint(&f.epoch)
	default:
		c.Ref(&f.attempt, f.at)
	}
	if hasDetails {
		s.codeDetails(c, f.at)
	}
	f.codeEntry(c, form)
}

func (s *state) code(c *codec) {
	c.Byte((*uint8)(s))
	s.check()
}

func (s *state) check() {
	if *s < claimed || *s > amended {
		panic(history.Corrupt("a claim is in the unknown state %d", uint8(*s)))
	}
}

// The optional parts of a grant. Format 1 stored a bool here, which reads as partSpan.
const (
	partSpan = 1 << iota
	partTrace
	partSpelled // This and the rest are from level 2 on. It and partNeedsToken have no bytes.
	partSpelling
	partNeedsToken
	partSeq
	partTool    // From level 3 on.
	partVariant // From level 4 on. It is the byte's last bit.
)

func (t *terms) code(c *codec) {
	c.Fixed(t.token[:])
	c.Uint(&t.fence)
	c.Alias(&t.kind)
	c.Alias(&t.subject)
	parts := uint8(partSpan*count(t.spanned) | partTrace*count(t.trace != requests.TraceID{}))
	parts |= uint8(partSpelled*count(t.spelled) | partSpelling*count(t.spelling != 0) | partNeedsToken*count(t.needsToken) | partSeq*count(t.seq != 0))
	parts |= uint8(partTool*count(t.tool != 0) | partVariant*count(t.variant != 0))
	c.Byte(&parts)
	t.spanned = parts&partSpan != 0
	if t.spanned {
		length := t.length()
		c.Int(&t.from)
		c.Uint(&length)
		t.to = t.from + int64(length)
	} else {
		t.from, t.to = math.MinInt64, math.MaxInt64
	}
	if parts&partTrace != 0 {
		c.Fixed(t.trace[:])
	}
	t.spelled, t.needsToken = parts&partSpelled != 0, parts&partNeedsToken != 0
	if parts&partSpelling != 0 {
		c.Word32(&t.spelling)
	}
	if parts&partSeq != 0 {
		history.Number(c, &t.seq)
	}
	if parts&partTool != 0 {
		c.Word32(&t.tool)
	}
	if parts&partVariant != 0 {
		c.Word32(&t.variant)
	}
	c.Alias(&t.provider)
	c.Alias(&t.budget)
}
