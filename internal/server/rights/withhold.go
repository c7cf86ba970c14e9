package rights

import (
	"reflect"
	"sync"

	"google.golang.org/protobuf/proto"

	v1 "intentledger/api/intentledger/v1"
)

// Withheld returns an answer without the payloads that a key may not see. It finds claims and events wherever
// they are, so a new kind of answer is covered. A test fails if an answer gets a payload anywhere else.
// It writes to no part of the answer, which others may be reading, and copies only the messages that must differ.
//
// A step's decisions and result are not withheld from its own attempts, since the ledger lets no key into a step
// whose payloads it may not see.
func Withheld[M proto.Message](key *v1.Key, answer M) M {
	if !SeesAll(key.Scope) {
		if cut := withheld(key, reflect.ValueOf(answer)); cut.IsValid() {
			return cut.Interface().(M)
		}
	}
	return answer
}

// withheld returns the zero Value if all of v may be shown.
func withheld(key *v1.Key, v reflect.Value) (cut reflect.Value) {
	switch {
	case v.IsNil():
	case v.Kind() == reflect.Interface: // A oneof.
		return withheld(key, v.Elem())
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			if item := withheld(key, v.Index(i)); item.IsValid() {
				if !cut.IsValid() {
					cut = reflect.AppendSlice(reflect.Zero(v.Type()), v)
				}
				cut.Index(i).Set(item)
			}
		}
	default:
		return withheldFromMessage(key, v)
	}
	return cut
}

func withheldFromMessage(key *v1.Key, v reflect.Value) (cut reflect.Value) {
	switch m := v.Interface().(type) {
	case *v1.Claim:
		if len(m.Request)+len(m.Receipt)+len(m.Amended) > 0 && !Sees(key.Scope, m.Provider) {
			cut = shallowCopy(v)
			m = cut.Interface().(*v1.Claim)
			m.Request, m.Receipt, m.Amended, m.PayloadsLeftOut = nil, nil, nil, true
		}
		return cut
	case *v1.Event:
		if len(m.Payload) > 0 && !seesPayloadOf(key, m) {
			cut = shallowCopy(v)
			m = cut.Interface().(*v1.Event)
			m.Payload, m.PayloadWithheld = nil, true
		}
	}
	for _, i := range nestedFields(v.Type()) {
		if field := withheld(key, v.Elem().Field(i)); field.IsValid() {
			if !cut.IsValid() {
				cut = shallowCopy(v)
			}
			cut.Elem().Field(i).Set(field)
		}
	}
	return cut
}

// seesPayloadOf shows a decision or a step's result only to the key that wrote it. Either may quote any provider.
func seesPayloadOf(key *v1.Key, e *v1.Event) bool {
	if e.Claim != nil {
		return Sees(key.Scope, e.Claim.Provider)
	}
	return e.Actor == key.Name
}

// shallowCopy shares the payloads, which a clone would copy.
func shallowCopy(message reflect.Value) reflect.Value {
	copied := reflect.New(message.Type().Elem())
	for i := range copied.Elem().NumField() {
		if field := copied.Elem().Field(i); field.CanSet() {
			field.Set(message.Elem().Field(i))
		}
	}
	return copied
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
