package wire

import (
	"cmp"
	"reflect"
	"slices"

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

// Task names the one task or account that the command concerns. It is empty for a list of waiting claims.
func (x *Review) Task() string { return cmp.Or(x.GetUpkeep(), v1.TaskOf(x.Message()), x.AccountName()) }

// ReadsWaitingClaims reports whether the command lists or counts them.
func (x *Review) ReadsWaitingClaims() bool { return x.GetWaiting() != nil || x.GetBacklogs() != nil }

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

// Compare orders two places. Nil is the first.
func (x *NamePlace) Compare(y *NamePlace) int {
	return cmp.Or(cmp.Compare(x.GetOffset(), y.GetOffset()), cmp.Compare(x.GetNamespace(), y.GetNamespace()), cmp.Compare(x.GetName(), y.GetName()))
}

// EndBy makes the page end before a place, unless it ends sooner.
func (x *NamePage) EndBy(next *NamePlace) {
	if x.Next == nil || next.Compare(x.Next) < 0 {
		x.Next = next
	}
}

// Trim puts the page's tasks in order, and leaves at most limit of them, each once and none beyond its end.
func (x *NamePage) Trim(limit int) {
	slices.SortFunc(x.Tasks, (*NamePlace).Compare)
	x.Tasks = slices.CompactFunc(x.Tasks, (*NamePlace).EqualVT)
	if len(x.Tasks) > limit {
		x.EndBy(x.Tasks[limit])
	}
	if x.Next != nil {
		end, _ := slices.BinarySearchFunc(x.Tasks, x.Next, (*NamePlace).Compare)
		x.Tasks = x.Tasks[:end]
	}
}

// SafeToRepeat reports whether a client may be told to try another node, although the command may have landed.
// Administration may not be.
func (x *Command) SafeToRepeat() bool { return x.GetOp() != nil || x.GetReview() != nil }
