package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"runtime"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Both codecs rely on Connect handing them a *bytes.Buffer, which it reuses afterwards.

type vtMessage interface {
	proto.Message
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// binaryCodec is Protobuf without reflection.
type binaryCodec struct{}

func (binaryCodec) Name() string { return connect.CodecNameProto }

func (binaryCodec) MarshalWrite(ctx context.Context, dst io.Writer, msg any) error {
	m, ok := msg.(vtMessage)
	if !ok { // gRPC's error status.
		return connectproto.NewBinaryCodec().MarshalWrite(ctx, dst, msg)
	}
	buffer, size := dst.(*bytes.Buffer), m.SizeVT()
	buffer.Grow(size)
	data := buffer.AvailableBuffer()[:size]
	if _, err := m.MarshalToSizedBufferVT(data); err != nil {
		return err
	}
	_, err := buffer.Write(data)
	return err
}

// UnmarshalRead copies every field. Pointing into one copy of the message would be faster,
// but a single parked operation would then hold its whole batch in memory, uncounted.
func (binaryCodec) UnmarshalRead(_ context.Context, src io.Reader, msg any) error {
	m, data := msg.(vtMessage), src.(*bytes.Buffer).Bytes()
	return decode(data, func() int { return binaryParts(data, m.ProtoReflect().Descriptor()) }, m.UnmarshalVT)
}

// jsonCodec refuses unknown fields: a misspelt "subject" would silently claim another slot.
type jsonCodec struct{ *connectproto.JSONCodec }

func newJSONCodec() jsonCodec { return jsonCodec{connectproto.NewJSONCodec()} }

func (jsonCodec) UnmarshalRead(_ context.Context, src io.Reader, msg any) error {
	data := bytes.TrimPrefix(src.(*bytes.Buffer).Bytes(), []byte("\ufeff"))
	if len(data) == 0 {
		return nil
	}
	return decode(data, func() int { return jsonParts(data) }, func(data []byte) error {
		if err := protojson.Unmarshal(data, msg.(proto.Message)); err != nil {
			return fmt.Errorf("%.300s", err) // It quotes the offending value, however long.
		}
		return nil
	})
}

// decoders bounds how many large messages are being expanded at once.
var decoders = make(chan struct{}, runtime.GOMAXPROCS(0))

func decode(data []byte, parts func() int, unmarshal func([]byte) error) error {
	if len(data) > smallMessageBytes {
		decoders <- struct{}{}
		defer func() { <-decoders }()
	}
	if len(data) > maxMessageParts && parts() > maxMessageParts {
		return fmt.Errorf("the message has more than the limit of %d nested messages and list elements", maxMessageParts)
	}
	return unmarshal(data)
}

// binaryParts counts nested messages and list elements without allocating. It must not stop
// where the decoder, which is more lenient, would go on; so what it cannot parse counts as
// one part a byte.
func binaryParts(data []byte, kind protoreflect.MessageDescriptor) (parts int) {
	for len(data) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			break
		}
		size := protowire.ConsumeFieldValue(number, wireType, data[tagSize:])
		if size < 0 {
			break
		}
		value := data[tagSize : tagSize+size]
		data = data[tagSize+size:]
		switch field := kind.Fields().ByNumber(number); {
		case field == nil:
		case field.Message() != nil && wireType == protowire.BytesType:
			nested, _ := protowire.ConsumeBytes(value)
			parts += 1 + binaryParts(nested, field.Message())
		case field.IsPacked():
			for _, b := range value {
				parts += int(^b >> 7) // The last byte of each varint.
			}
		case field.IsList():
			parts++
		}
	}
	return parts + len(data)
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
