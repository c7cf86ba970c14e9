package frontend

import (
	"errors"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A message's parts are its nested messages and list elements. They are counted before it
// is decoded, because each takes far more memory than its encoding.

// A shape describes a kind of message, by field number. It spares the count reflection.
type shape []fieldShape

type fieldShape struct {
	known, list bool
	wireType    protowire.Type
	nested      shape // Not nil for a message or a map's entry.
}

var shapes sync.Map // By protoreflect.MessageDescriptor.

// shapeOf relies on the API having no recursive messages, and in requests no fixed-width
// numbers but single ones of type fixed32 or fixed64.
func shapeOf(kind protoreflect.MessageDescriptor) shape {
	if s, ok := shapes.Load(kind); ok {
		return s.(shape)
	}
	s := shape{}
	for i := range kind.Fields().Len() {
		field := kind.Fields().Get(i)
		f := fieldShape{known: true, list: field.IsList(), wireType: protowire.BytesType}
		switch field.Kind() {
		case protoreflect.MessageKind:
			f.nested = shapeOf(field.Message())
		case protoreflect.StringKind, protoreflect.BytesKind:
		case protoreflect.Fixed64Kind:
			f.wireType = protowire.Fixed64Type
		case protoreflect.Fixed32Kind:
			f.wireType = protowire.Fixed32Type
		default:
			f.wireType = protowire.VarintType
		}
		s = append(s, make(shape, max(0, int(field.Number())+1-len(s)))...)
		s[field.Number()] = f
	}
	shapes.Store(kind, s)
	return s
}

var errMalformed = errors.New("it is not the Protobuf encoding of this method's request")

// A census is what a binary message holds.
type census struct {
	parts         int
	outerMessages int // Those that are its own fields.
	unknownFields bool
}

// check counts a whole message, and refuses it if it is malformed or has too many parts.
func (c *census) check(data []byte, s shape) error {
	if err := c.add(data, s); err != nil {
		return err
	}
	if c.parts > maxMessageParts {
		return errTooManyParts
	}
	return nil
}

// CheckExchange refuses the messages for which a node would end a stream. A relay must not pass those on.
func CheckExchange(data []byte) error { return new(census).check(data, exchangeShape) }

// add also refuses what is malformed, some of which the generated decoder accepts: it lets
// the key of a map's entry run past the entry's end, so that every entry can copy the whole
// message.
func (c *census) add(data []byte, s shape) error {
	nested := 0
	for len(data) > 0 {
		number, wireType, tagSize, size := measureField(data)
		if size < 0 {
			return errMalformed
		}
		value := data[tagSize : tagSize+size]
		data = data[tagSize+size:]
		if int(number) >= len(s) || !s[number].known {
			c.unknownFields = true
			continue
		}
		switch field := &s[number]; {
		case field.list && field.wireType == protowire.VarintType && wireType == protowire.BytesType:
			for _, b := range value { // Packed: the last byte of each varint.
				c.parts += int(^b >> 7)
			}
			if value[size-1] >= 0x80 {
				return errMalformed
			}
		case wireType != field.wireType:
			return errMalformed
		case field.nested != nil:
			body, _ := protowire.ConsumeBytes(value)
			if err := c.add(body, field.nested); err != nil {
				return err
			}
			c.parts++
			nested++
		case field.list:
			c.parts++
		}
	}
	c.outerMessages = nested // The outermost call ends last.
	return nil
}

// measureField returns the sizes of a field's tag and value. The latter is negative if it is malformed.
func measureField(data []byte) (number protowire.Number, wireType protowire.Type, tagSize, size int) {
	// Most fields have a tag of one byte, and then a number or a length of one byte.
	if len(data) >= 2 && data[0] >= 8 && data[0]|data[1] < 0x80 {
		number, wireType = protowire.DecodeTag(uint64(data[0]))
		if wireType == protowire.VarintType {
			return number, wireType, 1, 1
		}
		if size = 1 + int(data[1]); wireType == protowire.BytesType && size < len(data) {
			return number, wireType, 1, size
		}
	}
	number, wireType, tagSize = protowire.ConsumeTag(data)
	if tagSize < 0 || wireType == protowire.StartGroupType {
		return 0, 0, 0, -1
	}
	return number, wireType, tagSize, protowire.ConsumeFieldValue(number, wireType, data[tagSize:])
}

// jsonParts counts the objects, and the commas between fields and elements. That is a
// little more than the parts, since JSON does not tell a map's entry from a plain field.
func jsonParts(data []byte) (parts int) {
	quoted := false
	for i := 0; i < len(data); i++ {
		switch c := data[i]; {
		case c == '"':
			quoted = !quoted
		case quoted && c == '\\':
			i++
		case !quoted && (c == '{' || c == ','):
			parts++
		}
	}
	return parts
}
