package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"runtime"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func TestALengthAloneClaimsLittleMemory(t *testing.T) {
	input := binary.LittleEndian.AppendUint32(make([]byte, 4), MaxEnvelopeSize)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := readFrame(bytes.NewReader(append(input, make([]byte, 1000)...)))
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > MaxEnvelopeSize/16 {
		t.Errorf("error %v after %d bytes were allocated", err, spent)
	}
}

func TestNoFlippedOrCutFramePasses(t *testing.T) {
	frame := frameOf(envelope(1, 50))
	for bit := range 8 * len(frame) {
		flipped := bytes.Clone(frame)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, input := range [][]byte{flipped, frame[:bit/8]} {
			if _, err := readFrame(bytes.NewReader(input)); err == nil {
				t.Fatalf("%x passed", input)
			}
		}
	}
}

func FuzzGreeting(f *testing.F) {
	f.Add([]byte(hello))
	f.Fuzz(func(t *testing.T, input []byte) {
		addr, err := readGreeting(bufio.NewReaderSize(bytes.NewReader(input), 64))
		if err == nil && !bytes.HasPrefix(input, []byte(greeting+addr+"\n")) {
			t.Errorf("read %q", addr)
		}
	})
}

func FuzzFrame(f *testing.F) {
	f.Add(frameOf(envelope(1, 10))[4:])
	f.Fuzz(func(t *testing.T, rest []byte) {
		// With the right checksum, so that the input reaches the envelope's decoder.
		input := append(binary.LittleEndian.AppendUint32(nil, crc32.Checksum(rest, castagnoli)), rest...)
		e, err := readFrame(bytes.NewReader(input))
		if err != nil {
			return
		}
		if again, err := readFrame(bytes.NewReader(frameOf(e))); err != nil || again.SizeVT() != e.SizeVT() {
			t.Errorf("%v came back as %v, %v", e, again, err)
		}
	})
}

func TestASmallForwardDoesNotKeepItsFrame(t *testing.T) {
	forward := func(bytes int) *wire.Forward {
		begin := &v1.BeginRequest{Task: "trip", Step: strings.Repeat("s", bytes)}
		return &wire.Forward{Command: wire.ForOp("default", wire.OpOf(begin))}
	}
	frame := frameOf(&wire.Envelope{Forwards: []*wire.Forward{forward(5), forward(512 << 10)}})
	e, err := decodeFrame(frame[:frameHeaderSize], frame[frameHeaderSize:])
	must(t, err)
	clear(frame) // Whatever still points into it changes.
	if !e.Forwards[0].EqualVT(forward(5)) {
		t.Errorf("it became %v", e.Forwards[0])
	}
}

func TestFramesAreReadHoweverTheyAreCut(t *testing.T) {
	sent := []*wire.Envelope{envelope(1, 50), {}, envelope(2, 0)}
	input := slices.Concat(frameOf(sent[0]), frameOf(sent[1]), frameOf(sent[2]))
	for size := 1; size <= len(input); size++ {
		var got []*wire.Envelope
		r := frameReader{deliver: func(e *wire.Envelope) { got = append(got, e) }}
		for piece := range slices.Chunk(input, size) {
			must(t, r.Receive(piece))
		}
		if !slices.EqualFunc(got, sent, (*wire.Envelope).EqualVT) {
			t.Fatalf("in pieces of %d bytes: %v", size, got)
		}
	}
}
