package client

import (
	"bytes"
	"context"
	"io"

	"connectrpc.com/connect/v2"
)

// codec is binary protobuf through the generated vtprotobuf methods.
type codec struct{}

func (codec) Name() string { return connect.CodecNameProto }

func (codec) MarshalWrite(_ context.Context, dst io.Writer, msg any) error {
	data, err := msg.(interface{ MarshalVT() ([]byte, error) }).MarshalVT()
	if err == nil {
		_, err = dst.Write(data)
	}
	return err
}

func (codec) UnmarshalRead(_ context.Context, src io.Reader, msg any) error {
	buf, ok := src.(*bytes.Buffer)
	if !ok {
		buf = new(bytes.Buffer)
		if _, err := buf.ReadFrom(src); err != nil {
			return err
		}
	}
	return msg.(interface{ UnmarshalVT([]byte) error }).UnmarshalVT(buf.Bytes())
}
