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
func SplitExchange(data []byte, rest *v1.ExchangeRequest, each func(op []byte) error) (err error) {
	for len(data) > 0 && err == nil {
		number, body, after := nextField(data)
		if number == fieldOps {
			err = each(body)
		} else {
			err = rest.UnmarshalVT(data[:len(data)-len(after)])
		}
		data = after
	}
	return err
}

// DecodeOp gives an operation its own copy of its bytes. With one copy of its message, a single
// parked operation would hold all the others in memory, uncounted.
func DecodeOp(data []byte) (*v1.Op, error) { return DecodeInPlace(bytes.Clone(data)) }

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
