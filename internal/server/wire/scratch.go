package wire

import (
	"cmp"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	v1 "intentledger/api/intentledger/v1"
)

// The field numbers of the kinds of Op for which a Scratch has room.
const fieldBegin, fieldDecide, fieldFinish, fieldClaim, fieldCommit, fieldMark = 2, 4, 5, 7, 8, 19

// Those of a claim's intent and decisions, and of an intent's span.
const fieldIntent, fieldDecisions, fieldSpan = 3, 8, 3

// fieldLastDecisions is that of a Finish's decisions.
const fieldLastDecisions = 100

// A Scratch is room for one decoded operation at a time. It stays in the processor's cache, and
// makes no garbage.
//
// The generated decoder allocates each nested message by itself, but fills in those that it finds in
// place. So the parts of the operations that make up a step are laid out first. The only difference
// that shows is that an attempt, an intent or a Decide's decision that is absent comes out empty.
type Scratch struct {
	commandParts
	op        v1.Op
	attempt   v1.Attempt
	intent    v1.Intent
	span      v1.Span
	decision  v1.Decision
	decisions [1]*v1.Decision

	beginKind v1.Op_Begin
	begin     v1.BeginRequest

	decideKind v1.Op_Decide
	decide     v1.DecideRequest

	finishKind v1.Op_Finish
	finish     v1.FinishRequest

	claimKind v1.Op_Claim
	claim     v1.ClaimRequest

	commitKind v1.Op_Commit
	commit     v1.CommitRequest

	markKind v1.Op_Mark
	mark     v1.MarkRequest
}

var scratches = sync.Pool{New: func() any { return new(Scratch) }}

// NewScratch returns a spare one, or else a new one. It need never be freed.
func NewScratch() *Scratch { return scratches.Get().(*Scratch) }

// Free ends the use of a Scratch, and of all that it has decoded.
func (s *Scratch) Free() { scratches.Put(s) }

// Decode returns an operation that points into data, and is valid until the next Decode.
func (s *Scratch) Decode(data []byte) (*v1.Op, error) {
	s.op = v1.Op{}
	for rest := data; len(rest) > 0; {
		kind, body, after := nextField(rest)
		if s.op.Request == nil {
			s.layOut(kind)
		}
		var err error
		switch {
		case kind == fieldClaim && s.op.GetClaim() == &s.claim:
			err = s.decodeClaim(body)
		case kind == fieldFinish && s.op.GetFinish() == &s.finish:
			err = decodeAround(body, fieldLastDecisions, s.finish.UnmarshalVTUnsafe, s.addLastDecision)
		default:
			err = s.op.UnmarshalVTUnsafe(rest[:len(rest)-len(after)])
		}
		if err != nil {
			return nil, err
		}
		rest = after
	}
	return &s.op, nil
}

// decodeClaim finds room for a claim's span and its first decision, which cannot be laid out unseen:
// an empty one of these is not the same as none. The generated decoder does all else.
func (s *Scratch) decodeClaim(data []byte) error {
	for rest := data; len(rest) > 0; {
		number, body, after := nextField(rest)
		switch {
		case number == fieldIntent && s.intent.Span == nil && hasField(body, fieldSpan):
			s.span = v1.Span{}
			s.intent.Span = &s.span
		case number == fieldDecisions && len(s.claim.Decisions) == 0:
			s.decision = v1.Decision{}
			s.claim.Decisions = append(s.claim.Decisions, &s.decision)
			if err := cmp.Or(s.claim.UnmarshalVTUnsafe(data[:len(data)-len(rest)]), s.decision.UnmarshalVTUnsafe(body)); err != nil {
				return err
			}
			data = after
		}
		rest = after
	}
	return s.claim.UnmarshalVTUnsafe(data)
}

// addLastDecision has room for the first decision of a Finish.
func (s *Scratch) addLastDecision(data []byte) error {
	decision := &s.decision
	if len(s.finish.Decisions) > 0 {
		decision = new(v1.Decision)
	}
	*decision = v1.Decision{}
	s.finish.Decisions = append(s.finish.Decisions, decision)
	return decision.UnmarshalVTUnsafe(data)
}

func hasField(data []byte, wanted protowire.Number) bool {
	var number protowire.Number
	for len(data) > 0 && number != wanted {
		number, _, data = nextField(data)
	}
	return number == wanted
}

// Holds reports whether an operation is the one that was decoded last.
func (s *Scratch) Holds(op *v1.Op) bool { return op == &s.op }

// Wrap is ForOp. The command is valid until the next Wrap.
func (s *Scratch) Wrap(namespace string, op *v1.Op) *Command { return s.wrap(namespace, op) }

func (s *Scratch) layOut(kind protowire.Number) {
	switch kind {
	case fieldBegin:
		s.begin = v1.BeginRequest{}
		s.op.Request, s.beginKind.Begin = &s.beginKind, &s.begin
	case fieldDecide:
		s.attempt, s.decision = v1.Attempt{}, v1.Decision{}
		s.decide = v1.DecideRequest{Attempt: &s.attempt, Decision: &s.decision}
		s.op.Request, s.decideKind.Decide = &s.decideKind, &s.decide
	case fieldFinish:
		s.attempt = v1.Attempt{}
		s.finish = v1.FinishRequest{Attempt: &s.attempt, Decisions: s.decisions[:0]}
		s.op.Request, s.finishKind.Finish = &s.finishKind, &s.finish
	case fieldClaim:
		s.attempt, s.intent = v1.Attempt{}, v1.Intent{}
		s.claim = v1.ClaimRequest{Attempt: &s.attempt, Intent: &s.intent, Decisions: s.decisions[:0]}
		s.op.Request, s.claimKind.Claim = &s.claimKind, &s.claim
	case fieldCommit:
		s.attempt = v1.Attempt{}
		s.commit = v1.CommitRequest{Attempt: &s.attempt}
		s.op.Request, s.commitKind.Commit = &s.commitKind, &s.commit
	case fieldMark:
		s.attempt = v1.Attempt{}
		s.mark = v1.MarkRequest{Attempt: &s.attempt}
		s.op.Request, s.markKind.Mark = &s.markKind, &s.mark
	}
}

// FitsScratch reports whether an operation is of a kind for which a Scratch has room.
func FitsScratch(op *v1.Op) bool {
	switch op.Request.(type) {
	case *v1.Op_Begin, *v1.Op_Decide, *v1.Op_Finish, *v1.Op_Claim, *v1.Op_Commit, *v1.Op_Mark:
		return true
	}
	return false
}

// WillFitScratch is FitsScratch for an encoded operation. Of several kinds in one, the last counts.
func WillFitScratch(data []byte) (fits bool) {
	for len(data) > 0 {
		var kind protowire.Number
		kind, _, data = nextField(data)
		switch kind {
		case 0:
		case fieldBegin, fieldDecide, fieldFinish, fieldClaim, fieldCommit, fieldMark:
			fits = true
		default:
			fits = false
		}
	}
	return fits
}
