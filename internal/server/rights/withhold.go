package rights

import (
	"reflect"
	"sync"

	"google.golang.org/protobuf/proto"

	v1 "intentledger/api/intentledger/v1"
)

// Withhold takes the payloads that a key may not see out of an answer that its caller has just made. It finds claims
// and events wherever they are, so a new kind of answer is covered. A test fails if an answer gets a payload anywhere else.
//
// A step's decisions and result are not withheld from its own attempts, since the ledger lets no key into a step
// whose payloads it may not see.
func Withhold(key *v1.Key, answer any) {
	if !SeesAll(key.Scope) {
		withhold(key, reflect.ValueOf(answer))
	}
}

// Withheld is Withhold for an answer that others may be reading. It writes only to a copy.
func Withheld[M proto.Message](key *v1.Key, answer M) M {
	if !SeesAll(key.Scope) {
		answer = proto.CloneOf(answer)
		withhold(key, reflect.ValueOf(answer))
	}
	return answer
}

func withhold(key *v1.Key, v reflect.Value) {
	switch {
	case v.IsNil():
	case v.Kind() == reflect.Interface: // A oneof.
		withhold(key, v.Elem())
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			withhold(key, v.Index(i))
		}
	case v.Type() == reflect.TypeFor[*v1.Claim]():
		withholdFromClaim(key, v.Interface().(*v1.Claim))
	case v.Type() == reflect.TypeFor[*v1.Event]():
		withholdFromEvent(key, v.Interface().(*v1.Event))
	default:
		for _, i := range nestedFields(v.Type()) {
			withhold(key, v.Elem().Field(i))
		}
	}
}

func withholdFromClaim(key *v1.Key, c *v1.Claim) {
	if len(c.Request)+len(c.Receipt)+len(c.Amended) > 0 && !Sees(key.Scope, c.Provider) {
		c.Request, c.Receipt, c.Amended, c.PayloadsLeftOut = nil, nil, nil, true
	}
}

// withholdFromEvent shows a decision or a step's result only to the key that wrote it. Either may quote any provider.
func withholdFromEvent(key *v1.Key, e *v1.Event) {
	shown := e.Actor == key.Name
	if e.Claim != nil {
		withholdFromClaim(key, e.Claim)
		shown = Sees(key.Scope, e.Claim.Provider)
	}
	if !shown && len(e.Payload) > 0 {
		e.Payload, e.PayloadWithheld = nil, true
	}
}

var nested sync.Map // Of []int, by the type of a message.

// nestedFields lists the fields of a message that can hold other messages.
func nestedFields(message reflect.Type) []int {
	if known, ok := nested.Load(message); ok {
		return known.([]int)
	}
	var fields []int
	for field := range message.Elem().Fields() {
		t := field.Type
		if t.Kind() == reflect.Slice {
			t = t.Elem()
		}
		if field.IsExported() && (t.Kind() == reflect.Interface || t.Kind() == reflect.Pointer && t.Elem().Kind() == reflect.Struct) {
			fields = append(fields, field.Index[0])
		}
	}
	nested.Store(message, fields)
	return fields
}
