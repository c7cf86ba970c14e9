package history_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"intentledger/internal/server/ledger/history"
)

type record struct {
	count   uint64
	amount  int64
	done    bool
	hash    uint64
	name    string
	earlier history.Offset
	sizes   []uint32
	added   uint64
}

const recordAt, addedTag = 1000, 0xfd

func (r *record) code(c *history.Codec) {
	c.Uint(&r.count)
	c.Int(&r.amount)
	c.Bool(&r.done)
	c.Word64(&r.hash)
	c.Text(&r.name)
	c.Ref(&r.earlier, recordAt)
	for i := range history.List(c, &r.sizes) {
		history.Number(c, &r.sizes[i])
	}
	history.Optional(c, addedTag, &r.added)
}

func corruption(do func()) (found bool) {
	defer func() {
		err, _ := recover().(error)
		found = errors.Is(err, history.ErrCorrupt)
	}()
	do()
	return false
}

func TestARecordIsStoredAsDocumentedAndReadsBack(t *testing.T) {
	for stored, want := range map[string]record{
		"\xac\x02\x05\x01\x07\x00\x00\x00\x00\x00\x00\x00\x02ab\x0b\x02\x01\x02\xfd\x09": {300, -3, true, 7, "ab", 990, []uint32{1, 2}, 9},
		"\x00\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01" + string(make([]byte, 12)):        {amount: math.MinInt64},
	} {
		var out history.Codec
		var got record
		want.code(&out)
		got.code(new(history.Decoder([]byte(stored))))
		if string(out.Buf) != stored || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v is stored as %q, and %q reads as %+v", want, out.Buf, stored, got)
		}
	}
}

func TestARecordThatIsCutShortIsCorrupt(t *testing.T) {
	var out history.Codec
	(&record{300, -3, true, 7, "ab", 990, []uint32{1, 2}, 0}).code(&out)
	for size := range out.Buf {
		if !corruption(func() { new(record).code(new(history.Decoder(out.Buf[:size]))) }) {
			t.Errorf("the first %d bytes pass for a record", size)
		}
	}
}

// A stored history is a Buffer with its chunks.
type stored struct {
	history.Buffer
	chunks []history.Block
}

func (s *stored) save(chunkBytes int) {
	for s.Saved() < s.End() {
		at := s.Saved()
		s.chunks = append(s.chunks, history.Block{At: at, Data: slices.Concat(s.NextChunk(nil, chunkBytes)...)})
	}
}

func (s *stored) chunkAt(at history.Offset) (last history.Block) {
	for _, chunk := range s.chunks {
		if chunk.At <= at {
			last = chunk
		}
	}
	return last
}

func TestEveryFactReadsBackWholeHoweverItIsSavedAndTrimmed(t *testing.T) {
	for seed := range uint64(50) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var s stored
		var chunks history.Chunks
		var facts []history.Block
		chunkBytes := 1 + rng.IntN(5000)
		for i := range 300 {
			fact := history.Block{At: s.End(), Data: bytes.Repeat([]byte{byte(i)}, 1+rng.IntN(700))}
			s.Append(fact.Data[:1], fact.Data[1:], chunkBytes)
			facts = append(facts, fact)
			switch rng.IntN(10) {
			case 0:
				s.save(chunkBytes)
			case 1:
				s.Trim(rng.IntN(3000), func(history.Block) bool { return rng.IntN(4) == 0 })
			}
			want := facts[rng.IntN(len(facts))]
			b, resident := s.BlockAt(want.At)
			if !resident {
				b = chunks.At(1, want.At, func() history.Block { return s.chunkAt(want.At) })
			}
			if !bytes.HasPrefix(b.Data[want.At-b.At:], want.Data) || !resident && s.Whole() {
				t.Fatalf("seed %d: the fact at %d is wrong, or is missing from a whole history", seed, want.At)
			}
			chunks.Release()
		}
		s.save(chunkBytes)
		s.Trim(0, func(history.Block) bool { return false })
		if s.Resident() != 0 {
			t.Fatalf("seed %d: %d bytes stay", seed, s.Resident())
		}
	}
}

func TestAChunkIsKeptOnlyForItsOwner(t *testing.T) {
	var chunks history.Chunks
	readBy := func(owner history.Owner) (data byte, reads int) {
		chunks.Reads = 0
		b := chunks.At(owner, 0, func() history.Block { return history.Block{Data: []byte{byte(owner)}} })
		return b.Data[0], chunks.Reads
	}
	for i, owner := range []history.Owner{1, 2, 1, 2} {
		if data, reads := readBy(owner); data != byte(owner) || (reads == 1) != (i < 2) {
			t.Errorf("call %d gets the chunk of owner %d, in %d reads", i, data, reads)
		}
	}
	if !corruption(func() { chunks.At(3, 5, func() history.Block { return history.Block{} }) }) {
		t.Error("a missing chunk is not corruption")
	}
}
