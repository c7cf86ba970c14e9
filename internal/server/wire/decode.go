package wire

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	v1 "intentledger/api/intentledger/v1"
)

// The generated decoder allocates each nested message by itself, but fills in those that it finds
// in place. So the three operations of every effect are decoded into parts that are laid out first.
// The only difference that shows is that an attempt or an intent that is absent comes out empty.

// Field numbers: of an ExchangeRequest's operations, and of the kinds of Op.
const (
	fieldOps                            = 1
	fieldBegin, fieldClaim, fieldCommit = 2, 7, 8
)

type beginParts struct {
	op      v1.Op
	kind    v1.Op_Begin
	request v1.BeginRequest
}

type claimParts struct {
	op        v1.Op
	kind      v1.Op_Claim
	request   v1.ClaimRequest
	attempt   v1.Attempt
	intent    v1.Intent
	decisions [1]*v1.Decision
}

type commitParts struct {
	op      v1.Op
	kind    v1.Op_Commit
	request v1.CommitRequest
	attempt v1.Attempt
}

type commandParts struct {
	command Command
	kind    Command_Op
}

func (p *commandParts) wrap(op *v1.Op) *Command {
	p.command.Kind, p.kind.Op = &p.kind, op
	return &p.command
}

// layOut returns an Op into which to decode data, or nil if it is not of a usual kind.
func layOut(data []byte) *v1.Op {
	for len(data) > 0 {
		var number protowire.Number
		switch number, _, data = nextField(data); number {
		case fieldBegin:
			p := new(beginParts)
			p.op.Request, p.kind.Begin = &p.kind, &p.request
			return &p.op
		case fieldClaim:
			p := new(claimParts)
			p.op.Request, p.kind.Claim = &p.kind, &p.request
			p.request.Attempt, p.request.Intent, p.request.Decisions = &p.attempt, &p.intent, p.decisions[:0]
			return &p.op
		case fieldCommit:
			p := new(commitParts)
			p.op.Request, p.kind.Commit, p.request.Attempt = &p.kind, &p.request, &p.attempt
			return &p.op
		}
	}
	return nil
}

// nextField returns the number and the body of a field that has a length. For any other the number
// is 0, and for a malformed one nothing is left either.
func nextField(data []byte) (number protowire.Number, body, rest []byte) {
	number, kind, tagSize := protowire.ConsumeTag(data)
	if tagSize < 0 {
		return 0, nil, nil
	}
	body, size := protowire.ConsumeBytes(data[tagSize:])
	if kind != protowire.BytesType {
		number, body, size = 0, nil, protowire.ConsumeFieldValue(number, kind, data[tagSize:])
	}
	if size < 0 {
		return 0, nil, nil
	}
	return number, body, data[tagSize+size:]
}

// decodeList gives each element of one field to element, and every other field to other.
func decodeList(data []byte, field protowire.Number, element, other func([]byte) error) (err error) {
	for len(data) > 0 && err == nil {
		number, body, rest := nextField(data)
		if number == field {
			err = element(body)
		} else {
			err = other(data[:len(data)-len(rest)])
		}
		data = rest
	}
	return err
}

// DecodeExchange gives each operation its own copy of its bytes. With one copy of the message, a
// single parked operation would hold all the others in memory, uncounted.
func DecodeExchange(data []byte, m *v1.ExchangeRequest) error {
	return decodeList(data, fieldOps, func(body []byte) error {
		op := layOut(body)
		if op == nil {
			op = &v1.Op{}
		}
		m.Ops = append(m.Ops, op)
		return op.UnmarshalVTUnsafe(bytes.Clone(body))
	}, m.UnmarshalVT)
}
