package ledger

import "math"

// An offset is a position in a task's history. It names the fact that starts there. 0 means
// none, since nothing refers to the first fact.
type offset uint64

// formatVersion is in every task's first fact. Stored data must open in all later releases:
// a kind's fields and the numbers in this file never change. A new field needs a new kind, and
// a new kind needs a new level; see package release.
const formatVersion = 2

// A history is a series of facts. Each is
//
//	kind: byte | time: int | the fields of its kind | payload: bytes
//
// with the types of codec.go. The time is in ms since the first fact, whose own is Unix time.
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
//	             provider: text, budget: text, amount: int
//	7 moved      claim: ref, cause: byte, state: byte, flags: uint,           receipt
//	             amount: int, receipt: ref, commit seq: uint,
//	             commit epoch: uint, cancelled by: ref, ms in this state: int,
//	             with flagTimes: waited ms: uint, worker's lag ms: uint,
//	             with flagBlamed: blamed attempt: ref,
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
	payload []byte

	name      string // Of a step or a decision.
	epoch     uint64
	number    uint64 // A version, a rank, a seq or a retention period.
	attemptID uint64
	leaseMs   uint32
	stepGate  bool
	limits    []limit
	terms     terms
	status    status

	fee         int64
	manual      bool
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

	causeFinding cause = 32 // Plus the finding's v1.Outcome.
)

// code handles all of a fact but the payload's bytes, which a writer appends itself.
func (f *fact) code(c *codec) {
	c.byte((*uint8)(&f.kind))
	c.int(&f.ms)
	switch f.kind {
	case factBorn:
		c.uint(&f.number)
	case factSet:
		c.uint(&f.number)
		c.bool(&f.stepGate)
		for i := range list(c, &f.limits) {
			c.alias(&f.limits[i].name)
			c.int(&f.limits[i].amount)
		}
	case factBegan:
		c.alias(&f.name)
		c.uint(&f.epoch)
		c.word64(&f.attemptID)
		number(c, &f.leaseMs)
		c.uint(&f.number)
	case factEnded:
		c.ref(&f.attempt, f.at)
		c.byte((*uint8)(&f.cause))
	case factDecided:
		c.ref(&f.attempt, f.at)
		c.uint(&f.epoch)
		c.alias(&f.name)
	case factGranted:
		c.ref(&f.attempt, f.at)
		f.terms.code(c)
		c.int(&f.status.amount)
	case factMoved:
		f.codeMove(c)
	case factAccounted, factSequenced:
		c.ref(&f.attempt, f.at)
		c.ref(&f.claim, f.at)
		if f.kind == factSequenced {
			c.uint(&f.number)
		}
	case factLinked:
		c.ref(&f.attempt, f.at)
		c.ref(&f.claim, f.at)
		c.byte((*uint8)(&f.link))
		if f.link > linkInherits {
			panic(corrupt("the fact at %d is a link of the unknown kind %d", f.at, f.link))
		}
	case factRelated:
		c.ref(&f.claim, f.at)
		c.byte((*uint8)(&f.relation))
		c.ref(&f.other, f.at)
		if f.relation < relNeeds || f.relation > relLost {
			panic(corrupt("the fact at %d is a relation of the unknown kind %d", f.at, f.relation))
		}
	case factClosed:
		c.bool(&f.cancel)
		c.uint(&f.number)
		c.alias(&f.actor)
		c.alias(&f.note)
	case factPassed:
		c.uint(&f.number)
		c.uint(&f.kept)
	default:
		panic(corrupt("the fact at %d is of the unknown kind %d", f.at, f.kind))
	}
	size := uint64(len(f.payload))
	c.uint(&size)
	if c.reading && size > 0 {
		f.payload = c.take(size)
	}
}

func (f *fact) codeMove(c *codec) {
	s := &f.status
	c.ref(&f.claim, f.at)
	c.byte((*uint8)(&f.cause))
	s.state.code(c)
	// Format 1 stored a byte, which for its flags is the same as a uint.
	stored := s.flags
	if s.waitedMs+s.workerLagMs > 0 {
		stored |= flagTimes
	}
	if s.blamed != 0 {
		stored |= flagBlamed
	}
	number(c, &stored)
	s.flags = stored &^ (flagTimes | flagBlamed)
	c.int(&s.amount)
	c.ref(&s.receipt, f.at)
	c.uint(&s.commitSeq)
	c.uint(&s.commitEpoch)
	c.ref(&s.cancelledBy, f.at)
	age := f.ms - s.movedMs
	c.int(&age)
	s.movedMs = f.ms - age
	if stored.has(flagTimes) {
		c.uint(&s.waitedMs)
		c.uint(&s.workerLagMs)
	}
	if stored.has(flagBlamed) {
		c.ref(&s.blamed, f.at)
	}
	switch {
	case f.cause >= causeFinding:
		c.int(&f.fee)
		c.bool(&f.manual)
		c.alias(&f.actor)
		c.alias(&f.note)
	case f.cause == causeRefusedCommit:
		c.alias(&f.name)
		c.uint(&f.epoch)
	default:
		c.ref(&f.attempt, f.at)
	}
}

func (s *state) code(c *codec) {
	c.byte((*uint8)(s))
	if *s < claimed || *s > amended {
		panic(corrupt("a claim is in the unknown state %d", uint8(*s)))
	}
}

// The optional parts of a grant. Format 1 stored a bool here, which reads as partSpan.
const (
	partSpan = 1 << iota
	partTrace
)

func (t *terms) code(c *codec) {
	c.fixed(t.token[:])
	c.uint(&t.fence)
	c.alias(&t.kind)
	c.alias(&t.subject)
	parts := uint8(partSpan*count(t.spanned) | partTrace*count(t.trace != traceID{}))
	c.byte(&parts)
	if parts > partSpan|partTrace {
		panic(corrupt("a grant has the unknown parts %d", parts))
	}
	t.spanned = parts&partSpan != 0
	if t.spanned {
		length := t.length()
		c.int(&t.from)
		c.uint(&length)
		t.to = t.from + int64(length)
	} else {
		t.from, t.to = math.MinInt64, math.MaxInt64
	}
	if parts&partTrace != 0 {
		c.fixed(t.trace[:])
	}
	c.alias(&t.provider)
	c.alias(&t.budget)
}
