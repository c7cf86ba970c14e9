package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"strings"

	"intentledger/internal/server/wire"
)

// A frame holds one envelope. Numbers are little-endian, and the CRC covers all that follows it.
//
//	+------------+-----------+----------+
//	| CRC-32C, 4 | length, 4 | envelope |
//	+------------+-----------+----------+
const (
	frameHeaderSize = 8

	// MaxEnvelopeSize bounds an encoded envelope. Send drops a larger one.
	MaxEnvelopeSize = 64 << 20

	// firstAllocation is all that a length can claim before its bytes arrive. After that a frame's
	// buffer is at most four times what has arrived.
	firstAllocation = 256 << 10

	// sharedFrameBytes is how much of others' bytes a small forwarded command may keep in memory.
	sharedFrameBytes = 2 << 10

	greeting          = "intentledger/2 "
	greetingOfFormat1 = "intentledger/1 "
	maxAddressSize    = 300
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errProtocol = errors.New("not intentledger's peer protocol")
)

func validAddress(addr string) bool {
	_, _, err := net.SplitHostPort(addr)
	return err == nil && len(addr) <= maxAddressSize && !strings.ContainsFunc(addr, func(r rune) bool { return r <= ' ' || r > '~' })
}

// readGreeting returns the sender's address. r's buffer bounds the line.
func readGreeting(r *bufio.Reader) (string, error) {
	line, err := r.ReadSlice('\n')
	if len(line) == 0 {
		return "", err
	}
	if strings.HasPrefix(string(line), greetingOfFormat1) {
		return "", fmt.Errorf("%w: that node runs the first release, which cannot work beside later ones; upgrade it too", errProtocol)
	}
	addr, ok := strings.CutPrefix(string(line), greeting)
	if addr = strings.TrimSuffix(addr, "\n"); err != nil || !ok || !validAddress(addr) {
		return "", fmt.Errorf("%w: a wrong first line (a client, another version, or TLS on one side only?)", errProtocol)
	}
	return addr, nil
}

// appendFrame encodes e, whose encoding has size bytes.
func appendFrame(b []byte, e *wire.Envelope, size int) []byte {
	start := len(b)
	if end := start + frameHeaderSize + size; end > cap(b) {
		// slices.Grow would clear megabytes in one step, and a collection would stop the whole node until then.
		b = append(make([]byte, 0, end+start), b...)
	}
	b = b[:start+frameHeaderSize+size]
	frame := b[start:]
	if n, err := e.MarshalToSizedBufferVT(frame[frameHeaderSize:]); err != nil || n != size {
		panic(fmt.Sprintf("transport: an envelope changed after Send: %d bytes became %d (%v)", size, n, err))
	}
	binary.LittleEndian.PutUint32(frame[4:], uint32(size))
	binary.LittleEndian.PutUint32(frame, crc32.Checksum(frame[4:], castagnoli))
	return b
}

// A frameReader turns a connection's bytes into envelopes.
type frameReader struct {
	deliver func(*wire.Envelope)
	header  [frameHeaderSize]byte
	filled  int // Of the header.
	body    []byte
}

// Held is how much it has of a frame.
func (r *frameReader) Held() int { return len(r.body) }

func (r *frameReader) inFrame() bool { return r.filled > 0 }

// Receive delivers each envelope that data completes.
func (r *frameReader) Receive(data []byte) error {
	for {
		n := copy(r.header[r.filled:], data)
		if r.filled, data = r.filled+n, data[n:]; r.filled < frameHeaderSize {
			return nil
		}
		length := binary.LittleEndian.Uint32(r.header[4:])
		if length > MaxEnvelopeSize {
			return fmt.Errorf("%w: a frame of %d bytes, past the limit of %d", errProtocol, length, MaxEnvelopeSize)
		}
		size := int(length)
		n = min(size-len(r.body), len(data))
		if need := len(r.body) + n; need > cap(r.body) {
			r.body = append(make([]byte, 0, min(size, max(firstAllocation, 4*need))), r.body...)
		}
		if r.body, data = append(r.body, data[:n]...), data[n:]; len(r.body) < size {
			return nil
		}
		e, err := decodeFrame(r.header[:], r.body)
		if err != nil {
			return err
		}
		r.filled, r.body = 0, nil
		r.deliver(e)
	}
}

// decodeFrame returns an envelope whose strings and bytes share body.
func decodeFrame(header, body []byte) (*wire.Envelope, error) {
	if crc32.Update(crc32.Checksum(header[4:], castagnoli), castagnoli, body) != binary.LittleEndian.Uint32(header) {
		return nil, fmt.Errorf("%w: a frame with a wrong checksum", errProtocol)
	}
	e, err := wire.DecodeEnvelope(body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errProtocol, err)
	}
	for _, f := range e.Forwards {
		if f.Command != nil && len(body) > 2*f.Command.SizeVT()+sharedFrameBytes {
			f.Command = detach(f.Command)
		}
	}
	return e, nil
}

// detach copies a forwarded command out of its frame. It may be parked for minutes, and would keep
// all the frame in memory. CloneVT would not do, since it shares strings.
func detach(c *wire.Command) *wire.Command {
	own := &wire.Command{}
	if err := own.UnmarshalVTUnsafe(wire.Encode(c)); err != nil {
		panic(err)
	}
	return own
}
