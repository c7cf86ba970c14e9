package ledger

import (
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/wire"
)

// From level 5 on, a fact says which API key caused it. A key's id is the first four bytes of its hash, so it needs no
// table, and means the same after a restore. Two spare bits of the fact's kind say where the id is:
//
//	namesKey       it follows the kind, as a word32
//	byAttemptsKey  it is in the began fact of the fact's attempt
//	neither        the ledger acted by itself, or the cluster has no keys
//
// So an ordinary step stores four more bytes, however many facts it has.
const namesKey, byAttemptsKey = 0x40, 0x20

// An author is who caused a fact.
type author struct {
	keyID     uint32
	asAttempt bool
}

// codeKind codes a fact's first byte, and the key that may follow it.
func (a *author) codeKind(c *codec, kind *uint8) {
	stored := *kind | uint8(namesKey*count(a.keyID != 0)|byAttemptsKey*count(a.asAttempt))
	c.Byte(&stored)
	if stored&namesKey != 0 {
		c.Word32(&a.keyID)
	}
	*kind, a.asAttempt = stored&^(namesKey|byAttemptsKey), stored&byAttemptsKey != 0
}

// takeSender notes who sent the command.
func (x *call) takeSender(cmd *wire.Command) {
	x.actor, x.scope = cmd.Actor, cmd.Scope
	x.keyID = cmd.KeyId
}

// authorOf names nobody for a fact that is only bookkeeping, or for the fencing that a restore leaves to the task's next command.
func (x *call) authorOf(f *fact) author {
	if x.keyID == 0 || !f.mayBeEvent() || f.cause == causeHeld {
		return author{}
	}
	if f.storesAttempt() {
		if s := x.live.Get(f.attempt); s != nil && s.signed.keyID == x.keyID {
			return author{asAttempt: true}
		}
	}
	return author{keyID: x.keyID}
}

func (f *fact) mayBeEvent() bool {
	switch f.kind {
	case factSequenced, factPassed, factLinked, factMarked:
		return false
	case factNoted:
		return f.isEvent
	case factRelated:
		return relationWords[f.relation] != ""
	}
	return f.cause != causeNoted
}

func (f *fact) storesAttempt() bool {
	return f.attempt != 0 && f.cause < causeFinding && f.cause != causeRefusedCommit
}

// keyOf returns the id of the key that caused a fact, or 0.
func (t *factLog) keyOf(f *fact) uint32 {
	if !f.by.asAttempt {
		return f.by.keyID
	}
	var began fact
	t.readKind(f.attempt, factBegan, &began)
	return began.by.keyID
}

// A signedAttempt is the latest attempt of an unfinished step, if a key began it or its fact has a note.
type signedAttempt struct {
	began offset
	keyID uint32
}

func signedAttemptOf(began *fact) signedAttempt {
	if began.by.keyID == 0 && len(began.payload) == 0 {
		return signedAttempt{}
	}
	return signedAttempt{began.at, began.by.keyID}
}

// BegunBy returns the id of the key that began a step's live attempt, or 0. It reads no store.
func (t *Task) BegunBy(step string) uint32 {
	t.enter()
	defer t.leave()
	if s := t.steps.Get(step); s != nil {
		return s.signed.keyID
	}
	return 0
}

// latestNoted returns a step's latest attempt. It may be 0 if that has neither a key nor a note.
func (t rulebook) latestNoted(s *step) offset {
	if !s.done() {
		return s.signed.began
	}
	var ended fact
	t.readKind(s.result, factEnded, &ended)
	return ended.attempt
}

// signedTag begins it in a step's record.
const signedTag = 0xe8

func (a *signedAttempt) code(c *codec) {
	if history.Optional(c, signedTag, &a.began); a.began != 0 {
		c.Word32(&a.keyID)
	}
}
