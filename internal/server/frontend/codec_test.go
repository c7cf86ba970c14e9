package frontend

import (
	"bytes"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "intentledger/api/intentledger/v1"
)

func TestMessageOfTooManyPartsIsRefusedUndecoded(t *testing.T) {
	const n = maxMessageParts + 1
	wrap := func(op *v1.Op) *v1.ExchangeRequest { return &v1.ExchangeRequest{Ops: []*v1.Op{op}} }
	for name, message := range map[string]*v1.ExchangeRequest{
		"ops":     {Ops: make([]*v1.Op, n)},
		"packed":  {Abandon: make([]uint64, n)},
		"nested":  wrap(&v1.Op{Request: &v1.Op_Settle{Settle: &v1.SettleRequest{Findings: make([]*v1.Finding, n)}}}),
		"strings": wrap(&v1.Op{Request: &v1.Op_PollChores{PollChores: &v1.PollChoresRequest{Working: make([]string, n)}}}),
	} {
		for codec, data := range map[connect.Codec][]byte{binaryCodec{}: must(proto.Marshal(message)), newJSONCodec(): must(protojson.Marshal(message))} {
			var got v1.ExchangeRequest
			err := codec.UnmarshalRead(t.Context(), bytes.NewBuffer(data), &got)
			if err == nil || !strings.Contains(err.Error(), "limit") || got.SizeVT() > 0 {
				t.Errorf("%s in %s: %v, and %d bytes were decoded", name, codec.Name(), err, got.SizeVT())
			}
		}
	}
}

func TestPayloadsAndPunctuationInStringsAreNoParts(t *testing.T) {
	message := &v1.CommitRequest{Token: strings.Repeat(`\",{`, maxMessageParts), Receipt: bytes.Repeat([]byte{0x0a, 0}, maxMessageParts)}
	for codec, data := range map[connect.Codec][]byte{binaryCodec{}: must(proto.Marshal(message)), newJSONCodec(): must(protojson.Marshal(message))} {
		var got v1.CommitRequest
		if err := codec.UnmarshalRead(t.Context(), bytes.NewBuffer(data), &got); err != nil || !got.EqualVT(message) {
			t.Errorf("%s: %v", codec.Name(), err)
		}
	}
}

// overlappingKeys is a SetTask whose map entries each claim the rest of the message as
// their key. The generated decoder believes them, so its memory grows with the square.
func overlappingKeys(entries int, keyType protowire.Type) (data []byte) {
	data = protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), []byte("task"))
	for range entries {
		entry := protowire.AppendVarint(protowire.AppendTag(nil, 1, keyType), uint64(len(data)))
		data = append(protowire.AppendBytes(protowire.AppendTag(nil, 2, protowire.BytesType), entry), data...)
	}
	return data
}

func TestMapEntryThatOverrunsItselfIsRefused(t *testing.T) {
	for _, keyType := range []protowire.Type{protowire.BytesType, protowire.VarintType} {
		var got v1.SetTaskRequest
		data := overlappingKeys(10_000, keyType)
		if err := (binaryCodec{}).UnmarshalRead(t.Context(), bytes.NewBuffer(data), &got); err == nil || len(got.Budgets) > 0 {
			t.Errorf("%d bytes became %d: %v", len(data), got.SizeVT(), err)
		}
	}
}

func TestUnknownBinaryFieldsAreDropped(t *testing.T) {
	sent := fuzzSeed.CloneVT()
	sent.Ops[0].GetClaim().Intent.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 99, protowire.BytesType), "newer"))
	var got v1.ExchangeRequest
	if err := (binaryCodec{}).UnmarshalRead(t.Context(), bytes.NewBuffer(must(sent.MarshalVT())), &got); err != nil || !got.EqualVT(fuzzSeed) {
		t.Fatalf("got %v, %v", &got, err)
	}
}

// decodedParts counts what the counters must not underestimate.
func decodedParts(m protoreflect.Message) (parts int) {
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.IsMap():
			parts += value.Map().Len()
		case field.IsList():
			parts += value.List().Len()
			for i := 0; field.Message() != nil && i < value.List().Len(); i++ {
				parts += decodedParts(value.List().Get(i).Message())
			}
		case field.Message() != nil:
			parts += 1 + decodedParts(value.Message())
		}
		return true
	})
	return parts
}

var fuzzSeed = &v1.ExchangeRequest{Abandon: []uint64{1, 300}, Ops: []*v1.Op{
	claim(1, 5), commit(2, 3),
	{Request: &v1.Op_SetTask{SetTask: &v1.SetTaskRequest{Task: "t", Budgets: map[string]int64{"a": 1, "b": 2}}}},
	{Request: &v1.Op_PollChores{PollChores: &v1.PollChoresRequest{Provider: "p", Working: []string{"a", "b"}}}},
}}

func FuzzBinaryParts(f *testing.F) {
	f.Add(must(fuzzSeed.MarshalVT()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var m v1.ExchangeRequest
		var found census
		if found.add(data, shapeOf(m.ProtoReflect().Descriptor())) != nil {
			return
		}
		_ = m.UnmarshalVT(data) // What it built before an error took memory too.
		if built := decodedParts(m.ProtoReflect()); built > found.parts {
			t.Fatalf("counted %d parts, and the decoder built %d", found.parts, built)
		}
		// A negative enum grows from 5 bytes to 10, and a map's entry gains its defaults.
		if size := m.SizeVT(); size > 3*len(data) {
			t.Fatalf("%d bytes became %d", len(data), size)
		}
	})
}

func FuzzJSONParts(f *testing.F) {
	f.Add(must(protojson.Marshal(fuzzSeed)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var m v1.ExchangeRequest
		_ = protojson.Unmarshal(data, &m)
		// The first element of a list of scalars, or of a map, has no comma of its own.
		if counted, built := jsonParts(data), decodedParts(m.ProtoReflect()); built > 2*counted {
			t.Fatalf("counted %d parts, and the decoder built %d", counted, built)
		}
	})
}

func FuzzMeasureFieldAgreesWithTheLibrary(f *testing.F) {
	for _, seed := range []string{"", "\x08", "\x08\x01", "\x0a\x01a", "\x0a\x02a", "\x00\x00", "\x0d\x01", "\x0b\x0c", "\x80\x01\x01"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		number, wireType, tagSize, size := measureField(data)
		wantNumber, wantType, want := protowire.ConsumeField(data)
		if malformed := want < 0 || wantType == protowire.StartGroupType; malformed != (size < 0) {
			t.Fatalf("got a size of %d, and the library %d", size, want)
		}
		if size >= 0 && (number != wantNumber || wireType != wantType || tagSize+size != want) {
			t.Fatalf("got field %d of type %d in %d bytes, want %d, %d and %d", number, wireType, tagSize+size, wantNumber, wantType, want)
		}
	})
}
