package ledger

import (
	"fmt"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/server/wire"
)

// Two file systems may spell café with one character or with two, and each spelling would name a task that pays. So a new name
// must be in NFC. A name is never normalized: its bytes choose its partition, and a stored task would be hidden from its retry.

// An older or imported task may have another name. Its NFC form is then reserved, by a closed task that says what to send.
// If a task has that form already and has made a call, it is listed instead.

// spellingActor is who closes such a task.
const spellingActor = "its other spelling"

// ReserveComposedName returns the command that reserves the NFC form of a task's name. It is nil if the name is in NFC.
func ReserveComposedName(task Key) *wire.Command {
	if naming.IsComposed(task.Name) {
		return nil
	}
	return wire.ForReview(task.Namespace, &wire.Review{Kind: &wire.Review_Upkeep{Upkeep: naming.ComposedForm(task.Name)}, OtherSpelling: task.Name})
}

func (x *call) reserveName(otherSpelling string) *v1.Result {
	if x.env.Level < wire.StatedLevel { // The sender may have heard of the rise first.
		return x.errorf(connect.CodeUnavailable, "this partition has yet to hear that the cluster is at level %d", wire.StatedLevel)
	}
	if x.tomb != nil {
		return x.done()
	}
	var called *claim
	if !x.task.Empty() {
		called = x.claimToList(nil)
	}
	switch {
	case called != nil && !x.heir(called).flags.has(flagTwin):
		x.listWithCause(x.heir(called), flagTwin, fmt.Appendf(nil, "this job is also on record as %+q", otherSpelling))
	case called == nil && x.closure == nil:
		x.record(&fact{kind: factClosed, actor: spellingActor, note: fmt.Sprintf("this job is on record as %+q; send that name", otherSpelling)}, nil, nil)
		x.fenceSome()
	}
	return x.done()
}

// refuseNewName is for a request that would make a task or a step, if there is none. step is empty if it names none.
// A task that has another name, or is older than this rule, may go on naming its steps as it did.
func (x *call) refuseNewName(step string) (refusal *v1.Result, refused bool) {
	field, name := "task", x.key.Name
	switch {
	case x.env.Level < wire.StatedLevel, naming.IsComposed(name) && naming.IsComposed(step):
		return nil, false
	case !x.task.Empty() && (!naming.IsComposed(name) || x.mayHoldGuesses() || x.closure != nil || x.findStep(step) != nil):
		return nil, false
	case naming.IsComposed(name):
		field, name = "step", step
	}
	return x.errorf(connect.CodeInvalidArgument, "%s %+q is not in Unicode's form NFC, so its other spelling would be another %s; "+
		"no %s has this name, so send it in NFC", field, name, field, field), true
}
