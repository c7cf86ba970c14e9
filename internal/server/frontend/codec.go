package frontend

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"runtime"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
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
	if !ok { // gRPC's error status, or an answer of its reflection service.
		return connectproto.NewBinaryCodec().MarshalWrite(ctx, dst, msg)
	}
	buffer, size := dst.(*bytes.Buffer), m.SizeVT()
	reserve(buffer, size)
	_, err := buffer.Write(wire.Append(buffer.AvailableBuffer(), m, size))
	return err
}

// reserve is Grow, which would clear megabytes in one step. A collection would stop the whole node until then.
func reserve(buffer *bytes.Buffer, size int) {
	if buffer.Available() < size {
		*buffer = *bytes.NewBuffer(append(make([]byte, 0, buffer.Len()+size), buffer.Bytes()...))
	}
}

func (binaryCodec) UnmarshalRead(ctx context.Context, src io.Reader, msg any) error {
	m, ok := msg.(vtMessage)
	if !ok { // A request to gRPC's reflection service, which has no lists to count.
		return connectproto.NewBinaryCodec().UnmarshalRead(ctx, src, msg)
	}
	data := src.(*bytes.Buffer).Bytes()
	return inTurn(data, func() error { return decodeBinary(data, m) })
}

// decodeBinary keeps no part of data.
func decodeBinary(data []byte, m vtMessage) error {
	var found census
	if err := found.check(data, shapeOf(m.ProtoReflect().Descriptor())); err != nil {
		return err
	}
	unmarshal := m.UnmarshalVT
	if batch, ok := m.(*v1.ExchangeRequest); ok {
		unmarshal = func(data []byte) error { return wire.DecodeExchange(data, batch) }
	}
	if err := unmarshal(data); err != nil || !found.unknownFields {
		return err
	}
	// A newer client's fields must not reach the log: this version would ignore them, and a
	// newer replica would not.
	return protorange.Range(m.ProtoReflect(), func(path protopath.Values) error {
		if nested, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			nested.SetUnknown(nil)
		}
		return nil
	})
}

// jsonCodec refuses unknown fields: a misspelt "subject" would silently claim another slot.
type jsonCodec struct{ *connectproto.JSONCodec }

func newJSONCodec() jsonCodec { return jsonCodec{connectproto.NewJSONCodec()} }

// MarshalWrite makes room for payloads in base64. Growing to a large answer would copy it five times over.
func (c jsonCodec) MarshalWrite(ctx context.Context, dst io.Writer, msg any) error {
	if m, ok := msg.(vtMessage); ok {
		reserve(dst.(*bytes.Buffer), m.SizeVT()*3/2)
	}
	return c.JSONCodec.MarshalWrite(ctx, dst, msg)
}

func (jsonCodec) UnmarshalRead(_ context.Context, src io.Reader, msg any) error {
	data := bytes.TrimPrefix(src.(*bytes.Buffer).Bytes(), []byte("\ufeff"))
	if len(data) == 0 {
		return nil
	}
	if jsonParts(data) > maxMessageParts {
		return errTooManyParts
	}
	return inTurn(data, func() error {
		if err := protojson.Unmarshal(data, msg.(proto.Message)); err != nil {
			return fmt.Errorf("%.300s", err.Error()) // It quotes the offending value, however long.
		}
		return nil
	})
}

var errTooManyParts = fmt.Errorf("the message has more than the limit of %d nested messages and list elements", maxMessageParts)

// decoders bounds how many large messages are being expanded at once. On upgraded connections
// their socket.Set does that.
var decoders = make(chan struct{}, runtime.GOMAXPROCS(0))

func inTurn(data []byte, decode func() error) error {
	if len(data) > smallMessageBytes {
		decoders <- struct{}{}
		defer func() { <-decoders }()
	}
	return decode()
}
