package wire

import (
	"reflect"

	v1 "intentledger/api/intentledger/v1"
)

// wrappers has, for each type of request, the generated struct that holds it in an Op.
var wrappers = func() map[reflect.Type]reflect.Type {
	byRequest := map[reflect.Type]reflect.Type{}
	op := &v1.Op{}
	fields := op.ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for i := range fields.Len() {
		op.ProtoReflect().Mutable(fields.Get(i))
		byRequest[reflect.TypeOf(op.Message())] = reflect.TypeOf(op.Request).Elem()
	}
	return byRequest
}()

// OpOf wraps a request of the Ledger service. Anything else gives an empty Op.
func OpOf(request any) *v1.Op {
	op := &v1.Op{}
	if wrapperType, ok := wrappers[reflect.TypeOf(request)]; ok {
		wrapper := reflect.New(wrapperType)
		wrapper.Elem().Field(0).Set(reflect.ValueOf(request))
		reflect.ValueOf(&op.Request).Elem().Set(wrapper)
	}
	return op
}
