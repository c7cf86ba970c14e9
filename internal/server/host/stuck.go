package host

import (
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

// A loop is stuck once it has begun no pass in 3 s, as when it reads a disk that hangs. Other nodes lead its
// partitions by then, but the rest of this node still answers, so its clients would wait for it for ever.
// The time is counted in looks, so that a pause of the whole process does not count.
const (
	lookEvery       = 100 * time.Millisecond
	stuckAfterLooks = 30
)

// watchLoops looks at the loops until done is closed.
func (r *nodeRun) watchLoops(done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-time.After(lookEvery):
		}
		for _, each := range r.runners {
			each.looks.Add(1)
		}
	}
}

func (r *runner) stuck() bool { return r.looks.Load() > stuckAfterLooks }

// turnsAway reports whether a call must not wait for the loop.
func (r *runner) turnsAway(c *node.Call) bool {
	return r.stuck() && (c.Command == nil || c.Command.SafeToRepeat())
}

func refuseAsStuck(c *node.Call) {
	c.Done(&wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "a shard of this node is stuck, perhaps on its disk; try another node")})
}

// Stuck reports whether any loop is.
func (h *Host) Stuck() bool { return slices.ContainsFunc(h.current.Load().runners, (*runner).stuck) }

// HeldUp reports whether a call whose Submit has returned was given to a loop that is now stuck.
func (h *Host) HeldUp(c *node.Call) bool {
	run := h.current.Load()
	i, ok := run.node.AssignedTo(c)
	return ok && run.runners[i].stuck()
}

// Dismissals changes whenever the node is sick, and its clients should look for another.
func (h *Host) Dismissals() int { return h.current.Load().node.Dismissals() }
