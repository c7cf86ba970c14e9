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
// numbers but single ones of type fixed64.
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
	unknownFields bool
}

// add also refuses what is malformed, some of which the generated decoder accepts: it lets
// the key of a map's entry run past the entry's end, so that every entry can copy the whole
// message.
func (c *census) add(data []byte, s shape) error {
	for len(data) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 || wireType == protowire.StartGroupType {
			return errMalformed
		}
		size := protowire.ConsumeFieldValue(number, wireType, data[tagSize:])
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
		case field.list:
			c.parts++
		}
	}
	return nil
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
