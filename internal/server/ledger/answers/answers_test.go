package answers

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "intentledger/api/intentledger/v1"
)

// fill sets every field that is no list or map, so that a field which is added later is tested too.
func fill(m protoreflect.Message, depth int) {
	m.SetUnknown(protoreflect.RawFields{0xf8, 0x7f, 1})
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		switch f := fields.Get(i); {
		case f.IsList() || f.IsMap() || f.ContainingOneof() != nil && !f.ContainingOneof().IsSynthetic():
		case f.Message() != nil && depth > 0:
			fill(m.Mutable(f).Message(), depth-1)
		case f.Kind() == protoreflect.StringKind:
			m.Set(f, protoreflect.ValueOfString("another caller's"))
		case f.Kind() == protoreflect.BytesKind:
			m.Set(f, protoreflect.ValueOfBytes([]byte("another caller's")))
		case f.Kind() == protoreflect.BoolKind:
			m.Set(f, protoreflect.ValueOfBool(true))
		case f.Kind() == protoreflect.Int64Kind:
			m.Set(f, protoreflect.ValueOfInt64(7))
		case f.Kind() == protoreflect.Uint64Kind:
			m.Set(f, protoreflect.ValueOfUint64(7))
		}
	}
}

func TestNothingOfARecycledResultShowsInTheNext(t *testing.T) {
	for _, pool := range []*Pool[v1.Result]{Begins, Decides, Claims, Commits, Finishes, Resolves} {
		empty := pool.Get().CloneVT()
		for range 100 {
			result := pool.Get()
			clean := result.EqualVT(empty) && Attempts.Get().SizeVT() == 0 && Decisions.Get().SizeVT() == 0 && Spans.Get().SizeVT() == 0
			if claim := ShownClaims.Get(); !clean || !proto.Equal(claim, NewClaim()) {
				t.Fatalf("after a result like %v, the pools give %v and %v", empty, result, claim)
			}
			m := result.ProtoReflect()
			fill(m, 0)
			fill(m.Mutable(m.WhichOneof(m.Descriptor().Oneofs().ByName("response"))).Message(), 3)
			Recycle(result)
			if poisons && result.GetError() == nil {
				t.Fatalf("the race build leaves %v readable", result)
			}
		}
	}
}

func TestAnyResultMayBeRecycled(t *testing.T) {
	refusal := &v1.Result{Response: &v1.Result_Error{Error: &v1.Error{Message: "no"}}}
	bare := &v1.Result{Response: &v1.Result_Claim{Claim: &v1.ClaimResponse{Claim: &v1.Claim{}}}}
	for _, result := range []*v1.Result{nil, {}, {Response: &v1.Result_Commit{}}, bare, refusal} {
		Recycle(result)
	}
	if refusal.GetError().Message != "no" || ShownClaims.Get().Intent == nil {
		t.Error("a refusal was changed, or a claim without an intent was kept")
	}
}
