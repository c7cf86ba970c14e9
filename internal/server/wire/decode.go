package wire

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	v1 "intentledger/api/intentledger/v1"
)

// fieldOps is the number of an ExchangeRequest's operations.
const fieldOps = 1

// SplitExchange gives each operation of an encoded ExchangeRequest to each, still encoded, and
// decodes the other fields into rest. It stops at the first error.
func SplitExchange(data []byte, rest *v1.ExchangeRequest, each func(op []byte) error) error {
	return decodeAround(data, fieldOps, rest.UnmarshalVT, each)
}

// decodeAround gives the body of each field with a number to own, and each other field, whole, to others.
func decodeAround(data []byte, number protowire.Number, others, own func([]byte) error) (err error) {
	for len(data) > 0 && err == nil {
		found, body, after := nextField(data)
		if found == number {
			err = own(body)
		} else {
			err = others(data[:len(data)-len(after)])
		}
		data = after
	}
	return err
}

// DecodeOp gives an operation its own copy of its bytes. With one copy of its message, a single
// parked operation would hold all the others in memory, uncounted.
func DecodeOp(data []byte) (*v1.Op, error) {
	if len(data) > len(pollParts{}.data) || onlyKind(data) != fieldPollChores {
		return DecodeInPlace(bytes.Clone(data))
	}
	p := new(pollParts)
	p.op.Request, p.kind.PollChores = &p.kind, &p.request
	return &p.op, p.op.UnmarshalVTUnsafe(append(p.data[:0], data...))
}

// fieldPollChores is the number of that kind of Op.
const fieldPollChores = 15

// pollParts take one allocation. Thousands of polls wait at a node, and each collection marks all their objects.
type pollParts struct {
	op      v1.Op
	kind    v1.Op_PollChores
	request v1.PollChoresRequest
	data    [48]byte
}

// onlyKind returns the number of an encoded operation's only field that has a length, or else 0.
func onlyKind(data []byte) (kind protowire.Number) {
	for len(data) > 0 {
		var number protowire.Number
		if number, _, data = nextField(data); number != 0 && kind != 0 {
			return 0
		}
		kind = max(kind, number)
	}
	return kind
}

// DecodeInPlace returns an operation that points into data.
func DecodeInPlace(data []byte) (*v1.Op, error) {
	op := &v1.Op{}
	return op, op.UnmarshalVTUnsafe(data)
}

// CopyOp returns an operation that shares no memory with op. CloneVT would share its strings.
func CopyOp(op *v1.Op) *v1.Op {
	copied := &v1.Op{}
	if err := copied.UnmarshalVTUnsafe(Encode(op)); err != nil {
		panic(err)
	}
	return copied
}

// DecodeExchange decodes each operation with DecodeOp.
func DecodeExchange(data []byte, m *v1.ExchangeRequest) error {
	return SplitExchange(data, m, func(encoded []byte) error {
		op, err := DecodeOp(encoded)
		m.Ops = append(m.Ops, op)
		return err
	})
}

// nextField returns the number and the body of a field that has a length. For any other the number
// is 0, and for a malformed one nothing is left either.
func nextField(data []byte) (number protowire.Number, body, rest []byte) {
	// Most fields have a tag and a length of one byte each.
	if len(data) >= 2 && data[0]&0x87 == byte(protowire.BytesType) && data[0] >= 8 && data[1] < 0x80 && 2+int(data[1]) <= len(data) {
		return protowire.Number(data[0] >> 3), data[2 : 2+data[1]], data[2+data[1]:]
	}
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
