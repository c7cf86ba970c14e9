package wire

import (
	"cmp"
	"reflect"

	v1 "intentledger/api/intentledger/v1"
)

// Message returns the request that the command wraps. It is nil for an upkeep, which no client sends.
func (x *Review) Message() any {
	switch x.GetKind().(type) {
	case nil, *Review_Upkeep:
		return nil
	}
	return reflect.ValueOf(x.Kind).Elem().Field(0).Interface()
}

// Task names the one task that the command concerns. It is empty for a list of waiting claims.
func (x *Review) Task() string { return cmp.Or(x.GetUpkeep(), v1.TaskOf(x.Message())) }

// ForReview wraps a command of the Review service.
func ForReview(namespace string, r *Review) *Command {
	return &Command{Namespace: namespace, Kind: &Command_Review{Review: r}}
}

// Request returns a client's request, if the command is an Op or a Review, or else nil.
func (x *Command) Request() any {
	if op := x.GetOp(); op != nil {
		return op.Message()
	}
	return x.GetReview().Message()
}
