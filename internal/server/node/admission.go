package node

import (
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/admission"
	"intentledger/internal/server/partition"
	"intentledger/internal/server/wire"
)

// Memory is freed as attempts end and claims are settled, which takes seconds.
const memoryRetryAfter = time.Second

// admit reports whether a call may go to its local leader now. If not, it has been refused, or
// admitWaiting will see to it.
func (n *Node) admit(c *Call) bool {
	c.group.served++
	request, op := (*admitted)(c), c.Command.GetOp()
	switch {
	case op == nil && partition.Task(c.Command) == "", op.GetRenew() != nil, op.GetPollChores() != nil:
		return true // Leases, chores and the cluster's own affairs must go on under any load.
	case op.GetGetTask() != nil, op.GetGetStanding() != nil, op.GetListEffects() != nil:
		return n.admission.OfferRead(&c.ticket, request, n.now)
	case n.memoryShort(c.group) && request.Stage() == admission.NewTask:
		request.refuse("a node is short of memory, so no new tasks begin for now", memoryRetryAfter)
		return false
	}
	return n.admission.OfferWrite(&c.ticket, request, c.Command.SizeVT(), n.now)
}

// admitWaiting runs at the end of each pass.
func (n *Node) admitWaiting() {
	n.admission.Advance(n.now)
	overloaded := n.admission.Overloaded(n.now)
	switch {
	case overloaded && !n.wasOverloaded:
		n.Log.Warn("overloaded: new attempts wait, or are shed", "queued", n.admission.Len())
	case !overloaded && n.wasOverloaded:
		n.Log.Info("no longer overloaded")
	}
	n.wasOverloaded = overloaded
}

// admitted implements admission.Request.
type admitted Call

func (a *admitted) Owner() (namespace, task string) {
	return a.Command.Namespace, partition.Task(a.Command)
}

func (a *admitted) Stage() admission.Stage {
	op := a.Command.GetOp()
	switch {
	case a.Command.GetSettlement() != nil:
		return admission.Chore
	case op.GetBegin() == nil && op.GetSetTask() == nil:
		return admission.Ongoing
	}
	switch p := a.group.replica.Machine().(*partition.Partition); {
	case p.Repeats(a.Command):
		return admission.Ongoing
	case p.Underway(a.Command):
		return admission.NextStep
	}
	return admission.NewTask
}

func (a *admitted) Parked() bool { return a.request.Unpark != nil }

func (a *admitted) Start() {
	if r := a.group.replica; r != nil && r.Serving() {
		r.Serve(&a.request)
		return
	}
	a.request.Bounce()
}

func (a *admitted) Shed(retryAfter time.Duration) {
	a.refuse("the node is overloaded, and begins no new attempts for now", retryAfter)
}

func (a *admitted) refuse(why string, retryAfter time.Duration) {
	a.node.counts.Shed++
	(*Call)(a).finish(&wire.Reply{Result: wire.Failed(&v1.Error{
		Code:    uint32(connect.CodeResourceExhausted),
		Message: why,
		Refusal: &v1.Refusal{RetryAfterMs: uint32(retryAfter.Milliseconds())},
	})})
}
