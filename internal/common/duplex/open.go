package duplex

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"connectrpc.com/connect/v2"
)

const (
	// HeaderBytes come before each message: flags, and its length in four bytes, big-endian.
	HeaderBytes = 5
	flagLast    = 2
	// maxIdleBytes bounds the buffer that is kept between messages.
	maxIdleBytes = 1 << 20
)

// ErrNotUpgraded is any answer but 101. It comes from a proxy that passes no upgrades, or whose node is down.
var ErrNotUpgraded = errors.New("the connection was not upgraded")

// Stream is a client's end. One goroutine may send while another receives.
type Stream struct {
	conn    io.Writer
	in      *bufio.Reader
	message []byte
}

// Open starts the streaming procedure at url. do must use HTTP/1.1, and it is for the caller to
// close the connection.
func Open(ctx context.Context, do func(*http.Request) (*http.Response, error), url string) (*Stream, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err != nil {
		return nil, err
	}
	req.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {Protocol}, "Content-Type": {ContentType}}
	res, err := do(req)
	if err != nil {
		return nil, err
	}
	conn, upgraded := res.Body.(io.ReadWriter)
	if !upgraded {
		_ = res.Body.Close()
		return nil, fmt.Errorf("%w: it answered %q", ErrNotUpgraded, res.Status)
	}
	return &Stream{conn: conn, in: bufio.NewReaderSize(conn, bufferBytes)}, nil
}

// Seal fills in the header of a frame, whose message follows HeaderBytes of room, and returns it.
func Seal(frame []byte) []byte {
	frame[0] = 0
	binary.BigEndian.PutUint32(frame[1:], uint32(len(frame)-HeaderBytes))
	return frame
}

// Send seals a frame and writes it.
func (s *Stream) Send(frame []byte) error {
	_, err := s.conn.Write(Seal(frame))
	return err
}

// Receive returns the next message, which is valid until the next call. The error with which the
// server ends the stream is a *connect.Error.
func (s *Stream) Receive() ([]byte, error) {
	if cap(s.message) > maxIdleBytes {
		s.message = nil
	}
	header, err := s.in.Peek(HeaderBytes)
	if err != nil {
		return nil, err
	}
	flags, size := header[0], int(binary.BigEndian.Uint32(header[1:]))
	_, _ = s.in.Discard(HeaderBytes)
	if cap(s.message) < size {
		s.message = make([]byte, size) // slices.Grow would clear it first, which can outlast a client's patience.
	}
	s.message = s.message[:size]
	if _, err := io.ReadFull(s.in, s.message); err != nil {
		return nil, err
	}
	if flags&flagLast == 0 {
		return s.message, nil
	}
	var last struct {
		Error struct {
			Code    connect.Code
			Message string
		}
	}
	if err := json.Unmarshal(s.message, &last); err != nil {
		return nil, fmt.Errorf("the stream's last message: %w", err)
	}
	if last.Error.Code == 0 {
		return nil, io.EOF
	}
	return nil, connect.NewError(last.Error.Code, last.Error.Message)
}
