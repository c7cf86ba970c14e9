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
	if digest, ok := t.env.requests.Digest(input, nil); ok {
		return digest[:inputHashBytes]
	}
	return hashBytes(input)
}

// hashRequest is stored too. It is equal for two requests that samePayload takes for one.
func (t rulebook) hashRequest(r *v1.ClaimRequest) []byte {
	if digest, ok := t.env.requests.Digest(r.Request, r.Decimals); ok {
		return digest[:inputHashBytes]
	}
	return hashBytes(r.Request)
}

func hashBytes(input []byte) []byte {
	digest := sha256.Sum256(input)
	return digest[:inputHashBytes]
}

// inputOf returns the hash that a step keeps, or nil. s may be nil. An import has no input, so
// a step that began with one has each attempt pass the hash on to the next.
func (t rulebook) inputOf(s *step) (hash []byte, isPassedOn bool) {
	if s == nil || s.order() == 0 {
		return nil, false
	}
	var began fact
	t.readKind(s.order(), factBegan, &began)
	if isPassedOn = began.beginsImport(); isPassedOn && t.latestNoted(s) != 0 {
		t.readKind(t.latestNoted(s), factBegan, &began)
	}
	var note wire.Note
	decodeNote(&began, &note)
	return note.Input, isPassedOn
}

// inputDiffers reports whether a Begin is for another job than the one that first began its step.
func (t rulebook) inputDiffers(s *step, r *v1.BeginRequest) bool {
	if len(r.Input) == 0 {
		return false
	}
	kept, _ := t.inputOf(s)
	return len(kept) > 0 && !bytes.Equal(kept, t.hashInput(r.Input)) && !bytes.Equal(kept, hashBytes(r.Input))
}

// inputNote is what a began fact adds to its note. It is empty for most. An attempt that reopens a step takes its input over.
// r is nil for an import.
func (t rulebook) inputNote(s *step, r *v1.BeginRequest) []byte {
	input, isPassedOn := t.inputOf(s)
	if s.epoch != 0 && r.GetReopen() == 0 && !isPassedOn {
		return nil
	}
	if len(input) == 0 {
		input = t.hashInput(r.GetInput())
	}
	if len(input) == 0 {
		return nil
	}
	return encodeNote(&wire.Note{Input: input})
}

func (x *call) refuseInput(s *step) *v1.Result {
	return x.refuse(v1.Reason_REASON_CONFLICT, nil, "%s/%s first began with another input, so this is another job; give it a task or a step of its own, "+
		"such as one with the shop's name in it", x.key.Name, s.name)
}
