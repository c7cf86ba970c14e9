// Package anyrequest draws seeded random requests of every kind, valid and not. It goes by the messages' descriptors, so
// a new field is drawn too. It learns tokens, attempts and views from answers, so that most requests get past the checks.
package anyrequest

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A Source is for one goroutine.
type Source struct {
	*rand.Rand
	mark    []byte
	heard   map[string][]protoreflect.Value   // By topicOf.
	chances map[protoreflect.FullName]float64 // That an optional field is set. Each seed favours others.
	wild    bool                              // The present request may break any limit.
}

// Providers are those that most requests name.
var Providers = []string{"air", "bank"}

// New returns a source of requests about one task. Its large payloads repeat mark.
func New(seed uint64, task, mark string) *Source {
	s := &Source{Rand: rand.New(rand.NewPCG(seed, 0)), mark: []byte(mark), heard: map[string][]protoreflect.Value{}, chances: map[protoreflect.FullName]float64{}}
	for topic, words := range map[string][]string{
		"task": {task}, "provider": Providers, "step": {"book", "pay", "change", "mail"}, "kind": {"seat", "room", "payment"},
		"subject": {"ann", "O'Neill", "O’Neill"}, "budget": {"trip"}, "currency": {"usd", "usd", "eur"}, "account": {"card"},
		"name": {"air", "bank", "card"}, "key": {"k1", "k2"}, "id": {"c1", "c2", "c3"}, "view": {"0"}, "trace_id": {strings.Repeat("ab", 16)},
	} {
		for _, word := range words {
			s.heard["string "+topic] = append(s.heard["string "+topic], protoreflect.ValueOfString(word))
		}
	}
	return s
}

// needed fields are set in all but wild requests.
var needed = strings.Fields(`task step attempt attempts attempt_id claim_id request_id intent kind provider token decision key id
	calls claims call turn end resolution outcome how findings name note chore_id from to`)

// sameAs names the answers' fields from which a request's takes its values.
var sameAs = map[protoreflect.Name]protoreflect.Name{
	"seen": "view", "resumes": "view", "cancel": "token", "keep": "token", "of": "token", "cancelled": "token", "in_the_way": "token",
	"approval": "turn", "resumes_turn": "turn", "call": "id", "chore_id": "id", "working": "id", "next_cursor": "cursor",
	"accounts": "account", "reopen": "finish", "settings_version": "version",
}

func topicOf(field protoreflect.FieldDescriptor) string {
	if field.Message() != nil {
		return string(field.Message().Name())
	}
	return fmt.Sprint(field.Kind(), " ", cmp.Or(sameAs[field.Name()], field.Name()))
}

var learned = []string{"Attempt", "Intent", "string token", "string view", "string turn", "string id", "string cursor", "uint64 finish", "uint64 version"}

// Hear learns from an answer.
func (s *Source) Hear(answer proto.Message) {
	_ = protorange.Options{Stable: true}.Range(proto.Clone(answer).ProtoReflect(), func(path protopath.Values) error {
		last := path.Index(-1)
		if field := last.Step.FieldDescriptor(); field != nil && !field.IsList() && slices.Contains(learned, topicOf(field)) {
			s.heard[topicOf(field)] = append(s.heard[topicOf(field)], last.Value)
		}
		return nil
	}, nil)
}

// Fill draws the fields of an empty request.
func (s *Source) Fill(request proto.Message) {
	s.wild = s.IntN(10) == 0
	s.fill(request.ProtoReflect(), 0)
}

// OneOf picks one of the choices.
func OneOf[T any](s *Source, choices ...T) T { return choices[s.IntN(len(choices))] }

func (s *Source) goesWild() bool { return s.wild && s.IntN(5) == 0 }

func (s *Source) sets(field protoreflect.FieldDescriptor) bool {
	name := string(field.Name())
	switch {
	case strings.Contains(name, "addr"): // No node may be told of an address that is not the test's.
		return false
	case slices.Contains(needed, name) && (topicOf(field) != "TurnRef" || name == "call"), field.FullName() == "intentledger.v1.TurnCall.claim":
		return s.IntN(50) > 0 && !s.goesWild()
	}
	if _, drawn := s.chances[field.FullName()]; !drawn {
		s.chances[field.FullName()] = OneOf(s, 0, 0, 0.03, 0.1, 0.5)
	}
	return s.Float64() < s.chances[field.FullName()] || name == "takeover" || s.goesWild()
}

func (s *Source) fill(m protoreflect.Message, depth int) {
	fields := m.Descriptor().Fields()
	if m.Descriptor().Name() == "Need" && !s.wild {
		field := fields.Get(s.IntN(fields.Len()))
		m.Set(field, s.value(field, m.NewField(field), depth))
		return
	}
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case depth > 5 || !s.sets(field):
		case field.IsMap():
			entries := m.Mutable(field).Map()
			key := s.value(field.MapKey(), protoreflect.Value{}, depth)
			if field.MapKey().Kind() == protoreflect.StringKind && !s.goesWild() {
				key = s.heard["string budget"][0]
			}
			entries.Set(key.MapKey(), s.value(field.MapValue(), entries.NewValue(), depth))
		case field.IsList():
			s.fillList(m.Mutable(field).List(), field, depth)
		default:
			m.Set(field, s.value(field, m.NewField(field), depth))
		}
	}
}

// The server changes its path, or refuses, at these lengths of a list, a name and a payload.
var (
	listThresholds    = []int{8, 32, 64, 100, 256, 1000}
	nameThresholds    = []int{1, 64, 256}
	payloadThresholds = []int{1 << 10, 1 << 10, 4 << 10, 16 << 10, 16 << 10, 32 << 10, 64 << 10, 256 << 10, 1 << 20}
)

func (s *Source) fillList(list protoreflect.List, field protoreflect.FieldDescriptor, depth int) {
	n := 1 + s.IntN(3)
	if depth == 0 && s.IntN(40) == 0 {
		n, depth = OneOf(s, listThresholds...)+s.IntN(2), 3
	}
	for range n {
		list.Append(s.value(field, list.NewElement(), depth))
	}
}

// value fills empty if the field holds messages.
func (s *Source) value(field protoreflect.FieldDescriptor, empty protoreflect.Value, depth int) protoreflect.Value {
	if known := s.heard[topicOf(field)]; len(known) > 0 && !s.goesWild() && (topicOf(field) != "Intent" || s.IntN(2) == 0) {
		one := OneOf(s, known[max(0, len(known)-OneOf(s, 1, 4, 4, len(known))):]...)
		if field.Message() != nil {
			return protoreflect.ValueOf(proto.Clone(one.Message().Interface()).ProtoReflect())
		}
		return one
	}
	switch field.Kind() {
	case protoreflect.MessageKind:
		s.fill(empty.Message(), depth+1)
		return empty
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(true)
	case protoreflect.EnumKind:
		if s.goesWild() {
			return protoreflect.ValueOfEnum(OneOf[protoreflect.EnumNumber](s, -1, 0, 99))
		}
		values := field.Enum().Values()
		return protoreflect.ValueOfEnum(values.Get(1 + s.IntN(values.Len()-1)).Number())
	case protoreflect.StringKind:
		return protoreflect.ValueOf(s.text())
	case protoreflect.BytesKind:
		return protoreflect.ValueOf(s.payload(depth))
	case protoreflect.Int64Kind, protoreflect.Sint64Kind:
		return protoreflect.ValueOf(s.number(field))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOf(uint64(s.number(field)))
	case protoreflect.Int32Kind, protoreflect.Sint32Kind:
		return protoreflect.ValueOf(int32(s.number(field)))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOf(uint32(s.number(field)))
	default:
		panic("anyrequest: no values for " + field.FullName())
	}
}

func (s *Source) text() string {
	if s.goesWild() {
		return OneOf(s, strings.Repeat("n", OneOf(s, nameThresholds...)+s.IntN(3)-1), " ", "a\x00b", "ﷺ", "1.2,3", "AAAAAAAAAAAAAAAAAAAA")
	}
	return fmt.Sprint(s.IntN(200))
}

func (s *Source) payload(depth int) []byte {
	if depth > 2 || s.IntN(20) > 0 {
		return []byte(OneOf(s, `{"n":1}`, `{"n": 1.0}`, `[true]`, `"`+string(s.mark)+`"`))
	}
	size := OneOf(s, payloadThresholds...) + OneOf(s, 0, 1, -s.IntN(200)) // Some thresholds count the fields around it.
	return bytes.Repeat(s.mark, size/len(s.mark)+1)[:size]
}

func (s *Source) number(field protoreflect.FieldDescriptor) int64 {
	switch {
	case s.goesWild():
		return OneOf[int64](s, -1, 0, math.MaxInt32, math.MaxUint32, 1<<53, math.MaxInt64, math.MinInt64)
	case field.Name() == "from":
		return s.Int64N(4)
	case field.Name() == "to":
		return 4 + s.Int64N(3)
	}
	return OneOf(s, 0, 1, 2, 3, 50, 100, s.Int64N(200))
}
