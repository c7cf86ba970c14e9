package ledger

import (
	"bytes"
	"crypto/sha256"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// Two shops each number their orders from 1, and so both name a task order-4471. The second must not be told "paid" with the
// first one's receipt. So a step keeps a hash of its job's input, in the fact of the attempt that gives it its order.

// inputHashBytes leave no chance that two jobs' inputs are taken for one.
const inputHashBytes = 16

// hashInput is nil for no input. It is stored, so the plain form of JSON must not change.
func (t rulebook) hashInput(input []byte) []byte {
	if len(input) == 0 {
		return nil
	}
	value := t.env.requests.of(input, nil)
	if !value.ok {
		value.digest = sha256.Sum256(input)
	}
	return value.digest[:inputHashBytes]
}

// inputOf returns the hash that a step keeps, or nil. s may be nil.
func (t rulebook) inputOf(s *step) []byte {
	if s == nil || s.order() == 0 {
		return nil
	}
	var began fact
	var note wire.Note
	t.readKind(s.order(), factBegan, &began)
	decodeNote(&began, &note)
	return note.Input
}

// inputDiffers reports whether a Begin is for another job than the one that first began its step.
func (t rulebook) inputDiffers(s *step, r *v1.BeginRequest) bool {
	if len(r.Input) == 0 {
		return false
	}
	kept := t.inputOf(s)
	return len(kept) > 0 && !bytes.Equal(kept, t.hashInput(r.Input))
}

// inputNote is what a began fact adds to its note. It is empty for most. An attempt that reopens a step takes its input over.
func (t rulebook) inputNote(s *step, r *v1.BeginRequest) []byte {
	if s.epoch != 0 && r.Reopen == 0 {
		return nil
	}
	input := t.inputOf(s)
	if len(input) == 0 {
		input = t.hashInput(r.Input)
	}
	if len(input) == 0 || t.env.Level < wire.MoneyLevel {
		return nil
	}
	return encodeNote(&wire.Note{Input: input})
}

func (x *call) refuseInput(s *step) *v1.Result {
	return x.refuse(v1.Reason_REASON_CONFLICT, nil, "%s/%s first began with another input, so this is another job; give it a task or a step of its own, "+
		"such as one with the shop's name in it", x.key.Name, s.name)
}
